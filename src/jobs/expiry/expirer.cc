#include "jobs/expiry/expirer.h"

#include <algorithm>
#include <ranges>

#include "group/reservation.h"
#include "jobs/expiry/range_scan.h"

namespace picket::expiry {
namespace {

constexpr size_t kParallelGroupCount = 4;
constexpr int kFirstIntervalDivisor = 16;
constexpr int kMinTicksPerInterval = 8;

}  // namespace

Expirer::Expirer(ExpiryContext context) : context_(std::move(context)), ticks_(run_ticks()) {}

// It waits for nothing else, so neither a long scan nor a group or monitor that is down stops the
// ages of the other groups.
Task<> Expirer::run_ticks() {
  while (true) {
    co_await gateway::sleep_for(
        runtime_, std::min(context_.interval / kMinTicksPerInterval, AgeClock::kReadInterval));
    clock_.get_time_ms();
    tasks_.remove_if([](const Task<>& task) { return task.await_ready(); });
    if (context_.get_map().feature_version < kExpiryFeatureVersion) continue;
    if (rules_.is_outdated() && !is_refreshing_rules_) tasks_.push_back(refresh_rules());
    update_groups();
    if (!is_refreshing_progress_) tasks_.push_back(refresh_gateway_progress());
    for (const GroupPointer& group : groups_ | std::views::values) {
      if (group->is_updating || runtime_.get_time() < group->next_update_time) continue;
      tasks_.push_back(update_age_row(group));
    }
  }
}

void Expirer::update_groups() {
  const ClusterMap& map = context_.get_map();
  const bool has_rules =
      std::ranges::any_of(rules_.get_buckets() | std::views::keys,
                          [&](BucketId bucket) { return map.buckets.contains(bucket); });
  const Epoch epoch = has_rules ? map.epoch : Epoch{};
  if (std::exchange(groups_epoch_, epoch) == epoch) return;
  std::map<GroupId, GroupPointer> groups;
  for (const GroupId id : map.get_group_ids()) {
    if (!has_rules || map.get_group(id).primary != context_.node) continue;
    const auto known = groups_.find(id);
    groups[id] =
        known != groups_.end() ? known->second : std::make_shared<Group>(context_, clock_, id);
  }
  groups_ = std::move(groups);
}

Task<> Expirer::refresh_rules() {
  is_refreshing_rules_ = true;
  try {
    co_await rules_.confirm_rules();
  } catch (const S3Error& error) {
    context_.count_failure(error.what());
  }
  is_refreshing_rules_ = false;
}

// The previous copy stays a lower bound if this fails.
Task<> Expirer::refresh_gateway_progress() {
  if (groups_.empty() || !rules_.has_gateway_ages()) co_return;
  std::set<GroupId> initial_groups;
  for (const GroupId id : groups_ | std::views::keys) {
    initial_groups.insert(find_initial_group(context_.get_map(), id));
  }
  if (runtime_.get_time() < progress_refresh_time_ &&
      std::ranges::includes(progress_->groups, initial_groups)) {
    co_return;
  }
  is_refreshing_progress_ = true;
  try {
    GatewayProgress progress = co_await load_gateway_progress(context_, initial_groups);
    progress_ = std::make_shared<GatewayProgress>(std::move(progress));
    progress_refresh_time_ = runtime_.get_time() + context_.day / kCheckpointsPerAge;
  } catch (const S3Error& error) {
    context_.count_failure(error.what());
  }
  // Each load lists every group and reads every record.
  co_await gateway::sleep_for(runtime_, context_.interval);
  is_refreshing_progress_ = false;
}

Task<> Expirer::update_age_row(GroupPointer group) {
  group->is_updating = true;
  const TimePoint start_time = runtime_.get_time();
  try {
    co_await group->ages.update_row();
    // The intervals start short and double, so a group ages even if no primary lasts for long.
    // The jitter spreads the groups' writes and scans.
    group->update_interval =
        group->update_interval == Duration()
            ? context_.dispatcher.add_jitter(context_.interval / kFirstIntervalDivisor)
            : std::min(2 * group->update_interval, context_.interval);
    group->next_update_time = start_time + group->update_interval;
    if (!std::exchange(group->has_pending_scan, true)) scan_queue_.push_back(group);
    if (running_scan_count_ < kParallelGroupCount) tasks_.push_back(run_queued_scans());
  } catch (const S3Error& error) {
    context_.count_failure(error.what());
  }
  group->is_updating = false;
}

Task<> Expirer::run_queued_scans() {
  const Reservation running_scan(running_scan_count_, 1);
  while (!scan_queue_.empty()) {
    const GroupPointer group = scan_queue_.front();
    scan_queue_.pop_front();
    co_await scan_group(*group);
    group->has_pending_scan = false;
  }
}

Task<> Expirer::scan_group(Group& group) {
  // Both may be replaced during the scans.
  const RuleTable::Buckets buckets = rules_.get_buckets();
  const std::shared_ptr<const GatewayProgress> progress = progress_;
  for (const std::shared_ptr<BucketRules>& bucket : buckets | std::views::values) {
    for (RuleRange& range : bucket->ranges) {
      const ScanScope scope{context_, rules_, *progress, group.id, group.ages, *bucket, range};
      try {
        co_await scan_range(scope);
      } catch (const S3Error& error) {
        // It may concern only this range, such as a full backlog of its bucket's webhook.
        context_.count_failure(error.what());
      }
    }
  }
}

}  // namespace picket::expiry
