#include "node/scrubber.h"

#include <algorithm>

#include "base/log.h"

namespace picket {
namespace {

constexpr uint64_t kVerifyBatchBytes = uint64_t{512} << 10;
constexpr size_t kParallelComparisonCount = 8;
constexpr uint32_t kMaxComparisonAttemptCount = 3;
constexpr Duration kRepairTimeout = std::chrono::seconds(30);

}  // namespace

Scrubber::Scrubber(NodeContext& context, const NodeSettings& settings, HostedGroups& groups,
                   BackgroundBudget& budget)
    : context_(context), settings_(settings), groups_(groups), budget_(budget) {
  // Nodes that start together scrub at different times.
  const Duration elapsed(context.runtime.get_random() % (settings.scrub_interval.count() / 2));
  previous_scrub_time_ = context.runtime.get_time() - elapsed;
  // A request from before this boot is not repeated, and is not reported as done.
  current_.set_scrub_id(context.map.scrub_id);
}

void Scrubber::on_tick() {
  if (phase_ == Phase::kComparing) poll_comparisons();
  if (phase_ == Phase::kRepairing) poll_repairs();
  if (phase_ != Phase::kComparing) poll_rechecks();
  if (phase_ == Phase::kIdle &&
      (context_.map.scrub_id > current_.scrub_id() ||
       context_.runtime.get_time() - previous_scrub_time_ > settings_.scrub_interval)) {
    start_scrub();
  }
}

void Scrubber::start_scrub() {
  current_.Clear();
  current_.set_scrub_id(context_.map.scrub_id);
  damaged_counts_.clear();
  for (const auto& [id, group] : groups_.get_groups()) {
    if (group->get_primary() != nullptr) comparisons_[id] = {};
    if (group->get_primary() != nullptr || group->get_backup() != nullptr) {
      unverified_groups_.push_back(id);
    }
  }
  phase_ = Phase::kVerifying;
  verify_bodies("");
}

void Scrubber::verify_bodies(std::string start_after) {
  if (unverified_groups_.empty()) {
    phase_ = Phase::kComparing;
    return;
  }
  budget_.acquire(kVerifyBatchBytes, [this, start_after = std::move(start_after)] {
    if (groups_.find_group(unverified_groups_.back()) == nullptr) {
      on_bodies_verified(VerifyProgress());
      return;
    }
    context_.store.verify_bodies(
        unverified_groups_.back(), start_after, kVerifyBatchBytes,
        [this](Result<VerifyProgress> progress) { on_bodies_verified(std::move(progress)); });
  });
}

void Scrubber::on_bodies_verified(Result<VerifyProgress> progress) {
  const GroupId id = unverified_groups_.back();
  if (!progress.ok()) {
    log(LogLevel::kError, "group {}: scrub failed: {}", to_number(id), progress.status().message());
    current_.set_mismatch_count(current_.mismatch_count() + 1);
    progress = VerifyProgress();
  }
  if (progress->damaged_count != 0) damaged_counts_[id] += progress->damaged_count;
  if (!progress->next_start_after) unverified_groups_.pop_back();
  verify_bodies(progress->next_start_after.value_or(""));
}

void Scrubber::poll_comparisons() {
  auto position = comparisons_.begin();
  for (size_t running = 0; position != comparisons_.end() && running < kParallelComparisonCount;) {
    if (poll_comparison(position->first, position->second)) {
      position = comparisons_.erase(position);
    } else {
      ++position;
      ++running;
    }
  }
  if (!comparisons_.empty()) return;
  phase_ = Phase::kRepairing;
  repair_deadline_ = context_.runtime.get_time() + kRepairTimeout;
}

bool Scrubber::poll_comparison(GroupId id, Comparison& comparison) {
  const GroupRecord& record = context_.map.get_group(id);
  const TimePoint now = context_.runtime.get_time();
  Primary* primary = groups_.find_active_primary(id);
  const bool is_current = comparison.interval_epoch == record.interval_epoch;
  if (is_current && primary != nullptr) {
    if (const std::optional<ComparisonResult> result = primary->get_comparison().poll_result()) {
      current_.set_compared_group_count(current_.compared_group_count() + 1);
      current_.set_object_count(current_.object_count() + result->object_count);
      current_.set_mismatch_count(current_.mismatch_count() + result->mismatch_count);
      current_.set_repaired_count(current_.repaired_count() + result->repaired_count);
      if (result->has_verdict) recheck_times_[id] = now + kComparisonTimeout;
      return true;
    }
  }
  if (is_current && now - comparison.start_time < kComparisonTimeout) return false;
  if (record.primary != context_.self.node ||
      comparison.attempt_count == kMaxComparisonAttemptCount) {
    log(LogLevel::kWarning, "group {}: scrub could not compare the replicas", to_number(id));
    return true;
  }
  comparison = {record.interval_epoch, now, comparison.attempt_count + 1};
  if (primary != nullptr) primary->get_comparison().start_comparison();
  return false;
}

// A crash may lose the verdict before it is durable, so the group is compared again until its
// replicas agree.
void Scrubber::poll_rechecks() {
  const TimePoint now = context_.runtime.get_time();
  const auto is_up = [this](Member member) { return is_member_up(context_.map, member); };
  for (auto position = recheck_times_.begin(); position != recheck_times_.end();) {
    auto& [id, recheck_time] = *position;
    Primary* primary = groups_.find_active_primary(id);
    std::optional<ComparisonResult> result;
    if (primary != nullptr) result = primary->get_comparison().poll_result();
    if (primary == nullptr || !std::ranges::all_of(context_.map.get_group(id).members, is_up)) {
      result.reset();
    } else if (!result && now >= recheck_time) {
      recheck_time = now + kComparisonTimeout;
      primary->get_comparison().start_comparison();
    }
    const bool has_ended = (result && !result->has_verdict) || groups_.find_group(id) == nullptr;
    position = has_ended ? recheck_times_.erase(position) : std::next(position);
  }
}

void Scrubber::poll_repairs() {
  uint64_t damaged_count = 0;
  uint64_t unrepaired_count = 0;
  for (const auto& [id, count] : damaged_counts_) {
    damaged_count += count;
    if (groups_.find_group(id) == nullptr) continue;
    unrepaired_count += std::min(count, context_.store.get_missing_body_count(id));
  }
  const TimePoint now = context_.runtime.get_time();
  if (unrepaired_count != 0 && now < repair_deadline_) return;
  current_.set_mismatch_count(current_.mismatch_count() + damaged_count);
  current_.set_repaired_count(current_.repaired_count() + damaged_count - unrepaired_count);
  log(LogLevel::kInfo, "scrub finished: {} mismatches, {} repaired", current_.mismatch_count(),
      current_.repaired_count());
  total_mismatch_count_ += current_.mismatch_count();
  finished_ = current_;
  previous_scrub_time_ = now;
  phase_ = Phase::kIdle;
}

}  // namespace picket
