#include "gateway/lifecycle/expiration_header.h"

namespace picket::gateway {
namespace {

const std::vector<LifecycleRule>* find_rules(Exchange& exchange) {
  const auto& documents = exchange.services.cache.get_documents();
  if (!documents || documents->empty()) return nullptr;
  const std::optional<BucketId> bucket = find_bucket_id(exchange.client, exchange.request.bucket);
  if (!bucket) return nullptr;
  const auto stored = documents->find({*bucket, proto::DOCUMENT_LIFECYCLE});
  return stored == documents->end() ? nullptr : &stored->second.document->lifecycle_rules;
}

}  // namespace

void add_possible_expiry_header(Exchange& exchange) {
  const auto* rules = find_rules(exchange);
  const auto may_apply = [&](const LifecycleRule& rule) {
    return rule.ages.object_days && exchange.request.key.starts_with(rule.prefix);
  };
  if (rules != nullptr && std::ranges::any_of(*rules, may_apply)) {
    exchange.add_header("x-picket-may-expire", "1");
  }
}

void add_expiration_header(Exchange& exchange, WallTime modified_time, const Tags& tags,
                           uint64_t size) {
  const auto* rules = find_rules(exchange);
  if (rules == nullptr) return;
  const LifecycleRule* rule = find_first_expiry(*rules, exchange.request.key, tags, size);
  if (rule == nullptr) return;
  // S3 rounds up to midnight, and deletes only then. Here the object could be gone by that time.
  const WallTime date = std::chrono::ceil<std::chrono::seconds>(modified_time) +
                        std::chrono::days(rule->ages.object_days.value_or(0));
  exchange.add_header("x-amz-expiration",
                      fmt::format(R"(expiry-date="{}", rule-id="{}")", format_http_time(date),
                                  encode_uri(rule->id, UriPart::kPath)));
}

}  // namespace picket::gateway
