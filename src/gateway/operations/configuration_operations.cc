// The calls that get, put and delete a bucket's CORS rules, lifecycle rules and tags.
//
// A document must not give its author a right that it lacks: a lifecycle rule needs the right to
// delete, purge or abort what it expires. Removing or replacing the rule needs the same right.
#include <set>

#include "gateway/auth/authorization.h"
#include "gateway/operations/document_calls.h"
#include "gateway/operations/operations.h"
#include "gateway/protocol/tags.h"

namespace picket::gateway {
namespace {

// No rule has a transition, so the value is only stored and reported.
constexpr std::string_view kTransitionSizeHeader = "x-amz-transition-default-minimum-object-size";
constexpr std::string_view kFixedTransitionSize = "all_storage_classes_128K";
constexpr std::string_view kVaryingTransitionSize = "varies_by_storage_class";

// Generates the missing ids, as S3 does. Stored rules may have empty and equal ones.
void assign_rule_ids(LifecycleRules& rules, Runtime& runtime) {
  std::set<std::string_view> ids;
  for (LifecycleRule& rule : rules) {
    if (rule.id.empty()) rule.id = fmt::format("{:016x}", runtime.get_random());
    if (!ids.insert(rule.id).second)
      throw_s3_error(kInvalidArgument, "two rules have the ID {:?}", rule.id);
  }
}

void require_rule_rights(const Exchange& exchange, const LifecycleRules& rules) {
  const std::string& bucket = exchange.request.bucket;
  for (const LifecycleRule& rule : rules) {
    if (rule.ages.object_days) require_rights(exchange, kDeleteRight, bucket, rule.prefix);
    if (rule.removes_versions()) require_rights(exchange, kPurgeRight, bucket, rule.prefix);
    if (rule.ages.upload_days) require_rights(exchange, kPutRight, bucket, rule.prefix);
  }
}

Task<> authorize_replacing_rules(Exchange& exchange, BucketId bucket) {
  const DocumentPointer document = co_await exchange.services.configuration.get_stored_document(
      bucket, proto::DOCUMENT_LIFECYCLE);
  require_rule_rights(exchange, document->lifecycle_rules);
}

}  // namespace

Task<> get_bucket_cors(Exchange& exchange) {
  return send_xml_document(exchange, proto::DOCUMENT_CORS, kNoSuchCors);
}

Task<> put_bucket_cors(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxCorsBytes);
  const std::string normalized_text = format_cors_rules(parse_cors_rules(text));
  co_await store_text(exchange, proto::DOCUMENT_CORS, normalized_text);
}

Task<> delete_bucket_cors(Exchange& exchange) {
  return delete_document(exchange, proto::DOCUMENT_CORS);
}

Task<> get_bucket_lifecycle(Exchange& exchange) {
  const DocumentPointer document =
      co_await load_document(exchange, proto::DOCUMENT_LIFECYCLE, kNoSuchLifecycle);
  exchange.add_header(kTransitionSizeHeader, document->has_varying_transition_size
                                                 ? kVaryingTransitionSize
                                                 : kFixedTransitionSize);
  exchange.set_xml_body(document->text);
}

Task<> put_bucket_lifecycle(Exchange& exchange) {
  const std::string_view transition_size =
      exchange.request.headers.find_value(kTransitionSizeHeader).value_or(kFixedTransitionSize);
  const bool is_varying = transition_size == kVaryingTransitionSize;
  if (!is_varying && transition_size != kFixedTransitionSize) {
    throw_s3_error(kInvalidRequest, "{} must be {} or {}, not {:?}", kTransitionSizeHeader,
                   kFixedTransitionSize, kVaryingTransitionSize, transition_size);
  }
  const std::string text = co_await receive_text(exchange, kMaxLifecycleBytes);
  LifecycleRules rules = parse_lifecycle_rules(text);
  assign_rule_ids(rules, exchange.services.runtime);
  require_rule_rights(exchange, rules);
  const std::string normalized_text = format_lifecycle_rules(rules);
  co_await store_text(exchange, proto::DOCUMENT_LIFECYCLE, normalized_text,
                      authorize_replacing_rules, is_varying);
  exchange.add_header(kTransitionSizeHeader, transition_size);
}

Task<> delete_bucket_lifecycle(Exchange& exchange) {
  return delete_document(exchange, proto::DOCUMENT_LIFECYCLE, authorize_replacing_rules);
}

Task<> get_bucket_tagging(Exchange& exchange) {
  return send_xml_document(exchange, proto::DOCUMENT_TAGS, kNoSuchTagSet);
}

Task<> put_bucket_tagging(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxTaggingBytes);
  const Tags tags = parse_tagging(text, kMaxBucketTagCount);
  const std::string normalized_text = tags.empty() ? "" : format_tagging(tags);
  co_await store_text(exchange, proto::DOCUMENT_TAGS, normalized_text);
  exchange.status = 204;
}

Task<> delete_bucket_tagging(Exchange& exchange) {
  return delete_document(exchange, proto::DOCUMENT_TAGS);
}

}  // namespace picket::gateway
