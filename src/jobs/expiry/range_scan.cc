#include "jobs/expiry/range_scan.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "jobs/expiry/row_selector.h"
#include "map/losses.h"

namespace picket::expiry {
namespace {

using gateway::ExpiryAction;
using gateway::LifecycleRule;

constexpr size_t kDeleteBatchSize = 32;
constexpr uint64_t kPageCostBytes = 2000;
constexpr uint64_t kRowCostBytes = 64;

struct KindProperties {
  std::string_view operation;  // In the access log.
  std::atomic<uint64_t> ExpiryCounters::* counter;
};
// By ExpiryKind.
constexpr std::array<KindProperties, 3> kKinds{{{"ExpireObject", &ExpiryCounters::object_count},
                                                {"ExpireVersion", &ExpiryCounters::version_count},
                                                {"ExpireUpload", &ExpiryCounters::upload_count}}};

class RangeScan : ScanScope {
 public:
  explicit RangeScan(const ScanScope& scope) : ScanScope(scope) {}

  Task<> run_scan() {
    if (!is_in_force()) co_return;
    std::vector<RuleLimits> limits = compute_limits();
    const uint64_t limits_hash = hash_limits(limits);
    if (limits.empty() || range.scanned_limits[group] == limits_hash) co_return;
    RowSelector selector(std::move(limits));
    ScanSpec spec{.prefix = make_storage_key(has_history() ? KeySpace::kHistory : range.space,
                                             bucket.bucket, range.prefix),
                  .groups = {{group}}};
    for (size_t row_count = kMaxListLimit; row_count == kMaxListLimit;) {
      const std::vector<proto::ObjectRecord> rows = co_await context.scan_page(spec, kMaxListLimit);
      row_count = rows.size();
      context.counters.scanned_row_count += row_count;
      for (const proto::ObjectRecord& row : rows) selector.add_row(row);
      if (row_count < kMaxListLimit) selector.finish_key();
      if (!rows.empty()) spec.start_after = rows.back().key();
      co_await context.wait_for_budget(kPageCostBytes + (row_count * kRowCostBytes));
      const std::vector<Deletion> deletions = selector.take_deletions();
      co_await run_deletions(deletions);
      if (!is_in_force()) co_return;
    }
    if (!selector.needs_rescan() && !has_skipped_row_) range.scanned_limits[group] = limits_hash;
  }

 private:
  [[nodiscard]] bool is_in_force() const {
    const ClusterMap& map = context.get_map();
    const auto current = rules.get_buckets().find(bucket.bucket);
    const bool has_same_rules =
        (current != rules.get_buckets().end() && current->second.get() == &bucket) ||
        PICKET_WEAKENED("expiry_ignores_rule_changes");
    return has_same_rules && map.buckets.contains(bucket.bucket) && map.is_live(group) &&
           map.get_group(group).primary == context.node;
  }

  [[nodiscard]] bool has_history() const {
    return range.space == KeySpace::kObject &&
           context.get_map().buckets.at(bucket.bucket).versioning != Versioning::kOff;
  }

  [[nodiscard]] const gateway::AgeOrigin& get_origin(const LifecycleRule& rule,
                                                     ExpiryAction action) const {
    return bucket.document->age_origins.at(gateway::hash_age_scope(rule, action));
  }

  Version find_limit(const LifecycleRule& rule, ExpiryAction action, uint32_t days) {
    return ages.find_expired_version(get_origin(rule, action).epoch, days * context.get_day_ms());
  }

  PrefixProgress find_progress(const LifecycleRule& rule, ExpiryAction action) {
    if (!get_origin(rule, action).has_gateway_ages && !PICKET_WEAKENED("outdated_gateway_ages")) {
      return {};
    }
    const proto::ExpiryProgress* record = progress.find_record(bucket.bucket, rule.prefix);
    return {record, record == nullptr ? 0 : ages.measure_progress_age_ms(progress.hash)};
  }

  // Leaves out the rules under which nothing can have expired.
  std::vector<RuleLimits> compute_limits() {
    std::vector<RuleLimits> all_limits;
    for (const LifecycleRule* rule : range.rules) {
      RuleLimits limits{rule};
      if (const auto days = rule->ages.upload_days; days && range.space == KeySpace::kUpload) {
        limits.upload_version = find_limit(*rule, ExpiryAction::kUploads, *days);
        limits.upload_progress = find_progress(*rule, ExpiryAction::kUploads);
        limits.upload_age_ms = *days * context.get_day_ms();
      }
      if (const auto days = rule->ages.object_days; days && range.space == KeySpace::kObject) {
        limits.object_version =
            std::max(find_limit(*rule, ExpiryAction::kObjects, *days),
                     find_progress(*rule, ExpiryAction::kObjects)
                         .find_expired_version(find_initial_group(context.get_map(), group),
                                               *days * context.get_day_ms()));
      }
      if (const auto days = rule->ages.noncurrent_days; days && has_history()) {
        limits.noncurrent_version = find_limit(*rule, ExpiryAction::kNoncurrentVersions, *days);
      }
      if (limits.upload_progress.record != nullptr ||
          (has_history() && rule->expires_sole_markers()) ||
          std::max({limits.object_version, limits.upload_version, limits.noncurrent_version}) !=
              Version()) {
        all_limits.push_back(limits);
      }
    }
    return all_limits;
  }

  // The limits of a rule of 30 days change about every two days, however often the pass runs.
  [[nodiscard]] uint64_t hash_limits(const std::vector<RuleLimits>& all_limits) const {
    std::string bytes;
    for (const RuleLimits& limits : all_limits) {
      for (const Version version :
           {limits.object_version, limits.upload_version, limits.noncurrent_version}) {
        append_number(bytes, to_number(version.epoch));
        append_number(bytes, version.sequence);
      }
      // Under such a rule, a row can expire while the versions stay.
      if (limits.upload_progress.record != nullptr || !limits.rule->tags.empty() ||
          limits.rule->expires_sole_markers() || limits.rule->ages.retained_count != 0) {
        append_number(bytes, context.dispatcher.get_time().time_since_epoch() /
                                 (context.day / kCheckpointsPerAge));
      }
    }
    return compute_checksum(bytes);
  }

  Task<> run_deletions(std::span<const Deletion> deletions) {
    while (!deletions.empty() && is_in_force()) {
      const size_t count = std::min(deletions.size(), kDeleteBatchSize);
      co_await context.wait_for_budget(count * kDeleteCostBytes);
      // If the monitors are down, only this call waits for them.
      co_await rules.confirm_rules();
      std::vector<Task<>> tasks;
      for (const Deletion& deletion : deletions.first(count)) {
        tasks.push_back(run_deletion(deletion));
      }
      co_await gateway::wait_for_all(tasks);
      deletions = deletions.subspan(count);
    }
  }

  // A change of any key or document cancels the delete, which is then repeated.
  Task<> run_deletion(const Deletion& deletion) {
    while (is_in_force()) {
      const ClusterMap& map = context.get_map();
      if (deletion.kind == ExpiryKind::kUpload &&
          precedes_undiscarded_loss(map.get_group(group), deletion.write.if_version.value())) {
        has_skipped_row_ = true;
        co_return;
      }
      const std::string bucket_name = map.buckets.at(bucket.bucket).name;
      const uint64_t version = rules.get_version();
      WriteSpec write = deletion.write;
      write.access_key_version = version;
      write.is_cancelled = [&map, version] { return map.access_key_version != version; };
      Completion<Result<Version>> removal;
      write_record(context.dispatcher, std::move(write), context.dispatcher.make_deadline(),
                   removal.get_callback());
      const Result<Version> result = co_await removal;
      const Status status = result.status();
      record_outcome(deletion, bucket_name, status);
      if (status.ok() || status.code() == StatusCode::kConditionFailed) co_return;
      // A full disk can refuse a marker, and the removals of later rows free space.
      if (status.code() == StatusCode::kNoSpace) {
        if (!std::exchange(has_skipped_row_, true)) context.count_failure(status.message());
        co_return;
      }
      if (map.access_key_version == version) gateway::check_status(status);
      co_await rules.confirm_rules();
    }
  }

  // The access log gets every delete but those that certainly had no effect.
  void record_outcome(const Deletion& deletion, std::string_view bucket_name,
                      const Status& status) const {
    if (!status.ok() && status.code() != StatusCode::kOutcomeUnknown) return;
    const KindProperties& kind = kKinds.at(to_number(deletion.kind));
    if (status.ok()) ++(context.counters.*kind.counter);
    context.access_log.add_record({.time = context.dispatcher.get_runtime().get_wall_time(),
                                   .operation = kind.operation,
                                   .bucket = bucket_name,
                                   .key = deletion.object_key,
                                   .version_id = deletion.version_id,
                                   .error = status.ok() ? "" : gateway::kInternalError.code,
                                   .status = status.ok() ? 204U : gateway::kInternalError.status});
  }

  bool has_skipped_row_ = false;
};

}  // namespace

Task<> scan_range(const ScanScope& scope) {
  RangeScan scan(scope);
  co_await scan.run_scan();
}

}  // namespace picket::expiry
