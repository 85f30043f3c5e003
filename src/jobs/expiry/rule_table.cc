#include "jobs/expiry/rule_table.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"

namespace picket::expiry {
namespace {

using gateway::LifecycleRule;

constexpr Duration kConfirmationLifetime = std::chrono::seconds(2);
constexpr Duration kRefreshPollInterval = std::chrono::milliseconds(10);

void add_ranges(BucketRules& bucket, KeySpace space) {
  std::vector<const LifecycleRule*> rules;
  for (const LifecycleRule& rule : bucket.document->lifecycle_rules) {
    const bool has_action =
        space == KeySpace::kUpload ? rule.ages.upload_days.has_value() : rule.deletes_objects();
    if (rule.is_enabled && has_action) rules.push_back(&rule);
  }
  std::ranges::sort(rules, {}, &LifecycleRule::prefix);
  for (const LifecycleRule* rule : rules) {
    if (rule == rules.front() || !rule->prefix.starts_with(bucket.ranges.back().prefix)) {
      bucket.ranges.push_back({space, rule->prefix});
    }
    bucket.ranges.back().rules.push_back(rule);
  }
}

// A document that cannot be parsed has no rules. The gateways report it.
std::shared_ptr<BucketRules> make_bucket_rules(const proto::BucketDocument& stored) {
  auto rules = std::make_shared<BucketRules>(BucketRules{
      BucketId{stored.bucket_id()}, Epoch{stored.epoch()}, gateway::parse_document(stored)});
  add_ranges(*rules, KeySpace::kUpload);
  add_ranges(*rules, KeySpace::kObject);
  return rules;
}

}  // namespace

Task<> RuleTable::confirm_rules() {
  Runtime& runtime = context_.dispatcher.get_runtime();
  while (is_refreshing_) co_await gateway::sleep_for(runtime, kRefreshPollInterval);
  const bool is_confirmed = confirmation_time_ > runtime.get_time() - kConfirmationLifetime ||
                            PICKET_WEAKENED("expiry_without_monitors");
  if (is_confirmed && !is_outdated()) co_return;
  is_refreshing_ = true;
  try {
    co_await refresh_rules();
  } catch (const S3Error&) {
    is_refreshing_ = false;
    throw;
  }
  is_refreshing_ = false;
}

Task<> RuleTable::refresh_rules() {
  proto::AdminRequest request;
  if (!is_outdated()) {
    request.mutable_sync_map();
    co_await context_.run_command(request);
    confirmation_time_ = context_.dispatcher.get_time();
    if (!is_outdated()) co_return;
  }
  // Each page is read after `version` was in the map, so it has every change up to that.
  const uint64_t version = context_.get_map().access_key_version;
  proto::ConfigurationQuery& query = *request.mutable_list_lifecycle_rules();
  query.set_known_epoch(get_version());
  Buckets buckets;
  for (bool has_more = true; has_more;) {
    const proto::AdminResult page = co_await context_.run_command(request);
    for (const proto::BucketDocument& stored : page.documents().documents()) {
      const BucketId bucket{stored.bucket_id()};
      const auto known = buckets_.find(bucket);
      if (!stored.text().empty()) {
        buckets[bucket] = make_bucket_rules(stored);
      } else if (known != buckets_.end() && known->second->epoch == Epoch{stored.epoch()}) {
        buckets.insert(*known);
      } else {
        version_.reset();
        gateway::throw_s3_error(gateway::kConditionConflict,
                                "the monitors have replaced the rules by older ones");
      }
      query.mutable_start_after_document()->set_bucket_id(stored.bucket_id());
      query.mutable_start_after_document()->set_kind(stored.kind());
    }
    has_more = page.documents().has_more_documents();
  }
  buckets_ = std::move(buckets);
  has_gateway_ages_ = std::ranges::any_of(buckets_, [](const auto& entry) {
    return std::ranges::any_of(entry.second->document->age_origins | std::views::values,
                               &gateway::AgeOrigin::has_gateway_ages);
  });
  version_ = version;
  confirmation_time_ = context_.dispatcher.get_time();
}

}  // namespace picket::expiry
