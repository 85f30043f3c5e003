#include "node/scrubber.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "map/fragment_sets.h"
#include "store/fragment_store.h"

namespace picket {
namespace {

constexpr uint64_t kVerifyBatchBytes = uint64_t{512} << 10;
constexpr uint64_t kMinStepBytes = uint64_t{16} << 10;  // What the budget is charged at least.
constexpr double kShareDuringRepair = 1.0 / 32;
constexpr size_t kParallelComparisonCount = 8;
constexpr Duration kGroupTimeout = 3 * kComparisonTimeout;
constexpr Duration kRepairTimeout = std::chrono::seconds(30);

int64_t get_wall_time_ms(Runtime& runtime) {
  return runtime.get_wall_time().time_since_epoch() / std::chrono::milliseconds(1);
}

bool is_related(GroupLayout layout, GroupId first, GroupId second) {
  return is_fragment_group(first) || is_fragment_group(second) ? first == second
                                                               : layout.overlaps(first, second);
}

// Whether a former holder that is up supplies the fragments of `table` in `set` to `self`.
bool is_moving_to(const ClusterMap& map, SetId set, FragmentTableId table, Member self) {
  const SetRecord& record = map.get_set(set);
  return find_holder(map, record, table) == self &&
         std::ranges::any_of(record.former_holders, [&](const FormerHolder& former) {
           return former.table == table && is_member_up(map, former.member);
         });
}

}  // namespace

Scrubber::Scrubber(NodeContext& context, const NodeSettings& settings, HostedGroups& groups,
                   BackgroundBudget& budget)
    : context_(context),
      settings_(settings),
      groups_(groups),
      budget_(budget),
      runner_(context, groups, [this](const proto::Comparison& reply) { add_result(reply); }) {
  const uint64_t random = context.runtime.get_random();
  last_request_id_ = random / 2;
  const int64_t end_time_ms = context.store.get_scrub_schedule().end_time_ms;
  const std::chrono::milliseconds age(get_wall_time_ms(context.runtime) - end_time_ms);
  if (end_time_ms == 0) {
    // Nodes that start together scrub at different times.
    restart_schedule(Duration(random % (settings.scrub_interval.count() / 2)));
  } else {
    // A stored time that lies in the future, after a step of the wall clock, must not delay scrubs.
    previous_scrub_time_ = context.runtime.get_time() - std::chrono::abs(age);
  }
  // A request from before this boot is not repeated, and is not reported as done.
  current_.set_scrub_id(requested_id_);
}

// A scrub's id is the epoch that started it, so no group is assigned to two nodes.
void Scrubber::on_map() {
  replace_split_groups();
  if (context_.map.scrub_id <= requested_id_) return;
  requested_id_ = context_.map.scrub_id;
  requested_groups_ = list_primary_groups(Epoch{requested_id_});
}

std::vector<GroupId> Scrubber::list_primary_groups(Epoch since) const {
  std::vector<GroupId> ids = groups_.get_splitter().list_pending_groups();
  std::erase_if(
      ids, [this](GroupId id) { return context_.map.get_group(id).primary != context_.self.node; });
  for (const auto& [id, group] : groups_.get_groups()) {
    if (group->get_primary() != nullptr) ids.push_back(id);
  }
  std::erase_if(ids, [&](GroupId id) { return context_.map.get_group(id).interval_epoch > since; });
  return ids;
}

// A group's descendants take its place in the scrub, whichever nodes are their primaries.
void Scrubber::replace_split_groups() {
  const GroupLayout layout = context_.map.get_layout();
  for (std::vector<GroupId>* ids : {&requested_groups_, &compared_groups_}) {
    if (std::ranges::none_of(*ids, [&](GroupId id) { return layout.has_split(id); })) continue;
    for (const GroupId id : std::exchange(*ids, {})) {
      std::ranges::copy(layout.list_live_descendants(id), std::back_inserter(*ids));
    }
  }
  while (!comparisons_.empty() && layout.has_split(comparisons_.begin()->first)) {
    const GroupId parent = comparisons_.extract(comparisons_.begin()).key();
    for (const GroupId id : layout.list_live_descendants(parent)) comparisons_[id] = {};
  }
}

void Scrubber::on_tick() {
  if (deferred_step_) {
    const std::chrono::duration<double> delay = context_.runtime.get_time() - deferral_time_;
    const double earned_bytes = delay.count() * budget_.get_rate() * kShareDuringRepair;
    if (!budget_.is_repairing() || earned_bytes >= kVerifyBatchBytes) {
      budget_.acquire(kVerifyBatchBytes, std::exchange(deferred_step_, {}));
    }
  }
  if (phase_ == Phase::kComparing) poll_comparisons();
  if (phase_ == Phase::kRepairing) poll_repairs();
  runner_.on_tick();
  if (phase_ == Phase::kIdle &&
      (requested_id_ > current_.scrub_id() ||
       context_.runtime.get_time() - previous_scrub_time_ > settings_.scrub_interval)) {
    start_scrub();
  }
}

void Scrubber::start_scrub() {
  is_periodic_ = requested_id_ == current_.scrub_id();
  start_epoch_ = is_periodic_ ? context_.map.epoch : Epoch{requested_id_};
  current_.Clear();
  compared_groups_.clear();
  unmoved_counts_.reset();
  current_.set_scrub_id(requested_id_);
  for (const GroupId id :
       is_periodic_ ? list_primary_groups(context_.map.epoch) : requested_groups_) {
    comparisons_[id] = {};
  }
  VerifyRequest request{.groups = groups_.get_splitter().list_stopped_groups()};
  for (const GroupId id : request.groups) damaged_counts_[id] = 0;
  if (is_periodic_) request.start = context_.store.get_scrub_schedule().next_location;
  for (const auto& [id, group] : groups_.get_groups()) {
    if (group->get_primary() != nullptr || group->get_backup() != nullptr) {
      request.groups.push_back(id);
      damaged_counts_[id] = 0;
    }
  }
  for (const auto& [table, contents] : context_.store.get_fragments().get_tables()) {
    request.groups.push_back(get_store_group(table));
    damaged_counts_[request.groups.back()] = 0;
  }
  verifier_ = context_.store.create_body_verifier(std::move(request));
  phase_ = Phase::kVerifying;
  verify_index("", 0);
}

// The budget is charged in batches, so that a large table does not block body recovery.
void Scrubber::verify_index(std::string start_after, uint64_t uncharged_bytes) {
  if (uncharged_bytes >= kVerifyBatchBytes) {
    schedule_step([=, this, start_after = std::move(start_after)] {
      verify_index(start_after, uncharged_bytes - kVerifyBatchBytes);
    });
    return;
  }
  context_.store.verify_index_file(
      std::move(start_after), [=, this](Result<VerifyProgress> progress) {
        if (!progress.ok()) {
          log(LogLevel::kError, "scrub of the index failed: {}", progress.status().message());
          current_.set_mismatch_count(current_.mismatch_count() + 1);
          progress = VerifyProgress();
        }
        const std::optional<std::string>& name = progress->next_start_after;
        name ? verify_index(*name, uncharged_bytes + progress->verified_bytes) : verify_bodies();
      });
}

void Scrubber::schedule_step(std::function<void()> step) {
  if (!budget_.is_repairing()) return budget_.acquire(kVerifyBatchBytes, std::move(step));
  deferred_step_ = std::move(step);
  deferral_time_ = context_.runtime.get_time();
}

void Scrubber::verify_bodies() {
  const std::optional<BodyLocation> location = verifier_->get_resume_location();
  if (is_periodic_) {
    context_.store.set_scrub_schedule({context_.store.get_scrub_schedule().end_time_ms,
                                       location.value_or(BodyLocation{.segment = UINT64_MAX})});
  }
  if (!location) {
    verifier_ = nullptr;
    phase_ = Phase::kComparing;
    return;
  }
  schedule_step([this] {
    verifier_->run_step(kVerifyBatchBytes, std::bind_front(&Scrubber::on_bodies_verified, this));
  });
}

void Scrubber::on_bodies_verified(const Result<VerifyStep>& step) {
  if (step.ok()) {
    // It counts for the ancestor that the scrub began with.
    for (auto& [id, count] : damaged_counts_) {
      if (step->damaged_group && is_related(context_.map.get_layout(), id, *step->damaged_group))
        ++count;
    }
    budget_.refund(kVerifyBatchBytes -
                   std::clamp<uint64_t>(step->cost_bytes, kMinStepBytes, kVerifyBatchBytes));
  } else {
    log(LogLevel::kError, "scrub failed: {}", step.status().message());
    current_.set_mismatch_count(current_.mismatch_count() + 1);
  }
  verify_bodies();
}

void Scrubber::poll_comparisons() {
  auto position = comparisons_.begin();
  for (size_t running = 0; position != comparisons_.end() && running < kParallelComparisonCount;) {
    if (poll_comparison(position->first, position->second)) {
      count_comparison(position->first, position->second);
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

// A repair counts only once a later comparison has confirmed it.
bool Scrubber::poll_comparison(GroupId id, Comparison& comparison) {
  if (comparison.result.is_complete() && comparison.result.mismatch_count() == 0) return true;
  const GroupRecord& record = context_.map.get_group(id);
  const TimePoint now = context_.runtime.get_time();
  comparison.deadline = std::min(comparison.deadline, now + kGroupTimeout);
  const auto is_down = [this](Member member) {
    return !is_member_up(context_.map, member) && !context_.map.is_retired(member);
  };
  const bool is_answered = comparison.interval_epoch != Epoch{} && comparison.request_id == 0;
  if (now >= comparison.deadline || (is_answered && std::ranges::any_of(record.members, is_down))) {
    return true;
  }
  if (comparison.interval_epoch != record.interval_epoch || now >= comparison.retry_time) {
    request_comparison(id, comparison);
  }
  return false;
}

void Scrubber::request_comparison(GroupId id, Comparison& comparison) {
  const GroupRecord& record = context_.map.get_group(id);
  comparison.interval_epoch = record.interval_epoch;
  comparison.retry_time = context_.runtime.get_time() + kComparisonTimeout;
  if (comparison.request_id == 0) comparison.request_id = ++last_request_id_;
  proto::Envelope envelope;
  proto::Comparison& request = *envelope.mutable_comparison();
  request.set_request_id(comparison.request_id);
  request.set_group(to_number(id));
  // An earlier primary runs no comparison for its ended interval, but repeats a reply that was
  // lost.
  for (const auto& [node, interval_epoch] : comparison.asked_primaries) {
    if (node == record.primary || node == context_.self.node) continue;
    request.set_interval_epoch(to_number(interval_epoch));
    context_.runtime.send(make_endpoint(node), Lane::kData, envelope, {});
  }
  comparison.asked_primaries[record.primary] = record.interval_epoch;
  request.set_interval_epoch(to_number(record.interval_epoch));
  if (record.primary == context_.self.node) return runner_.on_request(record.primary, request);
  PICKET_COVER("scrub_follows_primary");
  context_.runtime.send(make_endpoint(record.primary), Lane::kData, envelope, {});
}

void Scrubber::on_comparison(NodeId sender, const proto::Comparison& message) {
  message.has_result() ? add_result(message) : runner_.on_request(sender, message);
}

void Scrubber::add_result(const proto::Comparison& reply) {
  const auto found = comparisons_.find(GroupId{reply.group()});
  if (found == comparisons_.end() || found->second.request_id != reply.request_id()) return;
  Comparison& comparison = found->second;
  comparison.request_id = 0;
  comparison.asked_primaries.clear();
  comparison.result = reply.result();
  // A later primary may have found a mismatch, and restarted before its reply arrived.
  const uint64_t repair_count =
      std::ranges::count_if(reply.result().repair_epochs(),
                            [this](uint64_t epoch) { return Epoch{epoch} > start_epoch_; });
  const uint64_t known_count =
      std::max(comparison.max_mismatch_count, reply.result().mismatch_count());
  comparison.max_mismatch_count = std::max(known_count, repair_count);
  comparison.has_verdict |= reply.result().has_verdict() || repair_count > known_count;
  comparison.retry_time = context_.runtime.get_time() + comparison.repeat_delay;
  comparison.repeat_delay *= 2;
}

void Scrubber::count_comparison(GroupId id, const Comparison& comparison) {
  const proto::Comparison::Result& result = comparison.result;
  current_.set_object_count(current_.object_count() + result.object_count());
  current_.set_mismatch_count(current_.mismatch_count() + comparison.max_mismatch_count);
  if (!result.is_complete()) {
    log(LogLevel::kWarning, "group {}: scrub could not compare the replicas", to_number(id));
    return;
  }
  current_.set_repaired_count(current_.repaired_count() + comparison.max_mismatch_count -
                              result.mismatch_count());
  // The bodies that a wrong index hid were not verified, so its group counts as skipped.
  if (!comparison.has_verdict) compared_groups_.push_back(id);
}

// A fragment that has yet to arrive is no damage. The scrub of its former holder verifies it.
void Scrubber::count_unmoved_fragments() {
  unmoved_counts_.emplace();
  const ClusterMap& map = context_.map;
  if (map.sets.empty()) return;
  FragmentStore& store = context_.store.get_fragments();
  for (const FragmentTableId table : store.get_tables() | std::views::keys) {
    const GroupId id = get_store_group(table);
    const auto is_moving = [&](SetId set) { return is_moving_to(map, set, table, context_.self); };
    const auto damaged = damaged_counts_.find(id);
    if (damaged == damaged_counts_.end() || damaged->second != 0 ||
        std::ranges::none_of(map.get_set_ids(), is_moving)) {
      continue;
    }
    for (const SetId set : map.get_set_ids()) {
      ++pending_scan_count_;
      const auto on_counted = [this, id,
                               is_set_moving = is_moving(set)](Result<FragmentCounts> counts) {
        --pending_scan_count_;
        (*unmoved_counts_)[id] += counts.ok() ? counts->count + counts->marked_count -
                                                    (is_set_moving ? counts->absent_count : 0)
                                              : 1;
      };
      const std::vector<GroupId> groups = list_set_groups(map, set);
      const HashRange range{map.get_layout().get_range(groups.front()).first,
                            map.get_layout().get_range(groups.back()).last};
      store.count_missing_fragments(table, range, on_counted);
    }
  }
}

// A body that stays missing is an unrepaired mismatch, even if this scrub did not find its damage.
void Scrubber::poll_repairs() {
  const bool is_overdue = context_.runtime.get_time() >= repair_deadline_;
  if (!groups_.get_splitter().is_idle() && !is_overdue) return;
  if (is_overdue && !unmoved_counts_) count_unmoved_fragments();
  if (pending_scan_count_ != 0) return;
  const GroupLayout layout = context_.map.get_layout();
  for (auto position = damaged_counts_.begin(); position != damaged_counts_.end();) {
    const auto [id, damaged_count] = *position;
    uint64_t missing_count = is_fragment_group(id) ? context_.store.get_missing_body_count(id) : 0;
    if (unmoved_counts_ && unmoved_counts_->contains(id)) missing_count = unmoved_counts_->at(id);
    for (const GroupId live_id : layout.list_live_descendants(id)) {
      if (groups_.find_group(live_id) == nullptr) continue;
      missing_count += context_.store.get_missing_body_count(live_id);
    }
    if (missing_count != 0 && !is_overdue) {
      ++position;
      continue;
    }
    const uint64_t mismatch_count = std::max(damaged_count, missing_count);
    current_.set_mismatch_count(current_.mismatch_count() + mismatch_count);
    current_.set_repaired_count(current_.repaired_count() + mismatch_count - missing_count);
    known_missing_count_ += mismatch_count - damaged_count;
    position = damaged_counts_.erase(position);
  }
  if (!damaged_counts_.empty()) return;
  log(LogLevel::kInfo, "scrub finished: {} mismatches, {} repaired", current_.mismatch_count(),
      current_.repaired_count());
  total_mismatch_count_ += current_.mismatch_count() - std::exchange(known_missing_count_, 0);
  if (!is_periodic_) {
    finished_ = current_;
    finished_.set_compared_group_count(compared_groups_.size());
    for (const GroupId id : compared_groups_) {
      finished_.set_compared_range_size(finished_.compared_range_size() +
                                        1.0 / (1U << layout.get_depth(id)));
    }
  }
  restart_schedule({});
  phase_ = Phase::kIdle;
}

void Scrubber::restart_schedule(Duration age) {
  previous_scrub_time_ = context_.runtime.get_time() - age;
  context_.store.set_scrub_schedule(
      {.end_time_ms = get_wall_time_ms(context_.runtime) - age / std::chrono::milliseconds(1)});
}

}  // namespace picket
