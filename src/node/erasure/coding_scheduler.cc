#include "node/erasure/coding_scheduler.h"

#include <array>

#include "map/fragment_sets.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// By RoundKind. A conversion never delays a repair, and neither delays a new primary's report.
constexpr std::array<size_t, 3> kSlotCounts{2, 3, 2};
// A round takes about 600 bytes for each listed row. Beyond this many, each kind has one slot.
constexpr uint64_t kLargeListRowCount = 40'000;
// The parts of store_erase_time_ms and of erasure_min_age_ms that may pass between two rounds.
constexpr int kPeriodDivisor = 8;
// New writes cause a scan at most this often, which bounds the scans' share of the CPU.
constexpr Duration kMinRescanDelay = 1s;
constexpr Duration kRescanDelayPerRow = 2ms;
// A first list waits this long for the members to catch up, so that it can be agreed.
constexpr Duration kCatchUpTimeout = 1s;
constexpr Duration kPollInterval = 30s;
constexpr Duration kPollRetryDelay = 1s;
// After a round without progress.
constexpr Duration kMinRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 30s;

Duration get_scan_delay(const GroupCoding& state) {
  return kMinRescanDelay + static_cast<int64_t>(state.row_count) * kRescanDelayPerRow;
}

}  // namespace

void CodingScheduler::on_map() {
  std::erase_if(groups_, [this](const auto& item) {
    return !map_.is_live(item.first) || map_.sets.empty() ||
           map_.get_group(item.first).interval_epoch != item.second.state.interval_epoch;
  });
  for (auto& [id, group] : groups_) {
    if (find_set(map_, id)->epoch != group.state.set_epoch) restart_group(group);
    const size_t source_count = count_sources(id);
    if (source_count > std::exchange(group.source_count, source_count)) {
      group.retry_time = runtime_.get_time();
      group.retry_delay = {};
      group.state.needs_kept_list |= group.state.may_have_kept_fragments;
    }
  }
}

size_t CodingScheduler::count_sources(GroupId group) const {
  const auto is_up = [this](Member member) { return map_.get_node(member.node).up; };
  const SetRecord& set = *find_set(map_, group);
  return std::ranges::count_if(set.holders, is_up) +
         std::ranges::count_if(set.former_holders, is_up, &FormerHolder::member) +
         std::ranges::count_if(list_holders(map_.get_group(group)), is_up);
}

void CodingScheduler::restart_group(ScheduledGroup& group) {
  group.round.reset();
  group.poll_lifetime = std::make_unique<Lifetime>();
  group.state.update_set(*find_set(map_, group.state.group), map_.erasure_code);
  group.round_time = group.retry_time = runtime_.get_time();
  group.retry_delay = {};
  context_.groups.on_report_change();
}

void CodingScheduler::update_groups() {
  const std::pair thresholds(context_.settings.erasure_min_age,
                             context_.settings.erasure_min_body_bytes);
  const bool has_new_thresholds = std::exchange(thresholds_, thresholds) != thresholds;
  for (const auto& [id, hosted] : context_.groups.get_groups()) {
    const Primary* primary = hosted->get_primary();
    if (primary == nullptr || !primary->is_active()) {
      groups_.erase(id);
    } else if (const auto [item, is_new] = groups_.try_emplace(id); is_new || has_new_thresholds) {
      item->second.state.group = id;
      item->second.state.interval_epoch = map_.get_group(id).interval_epoch;
      restart_group(item->second);
    }
  }
}

void CodingScheduler::on_tick() {
  if (map_.sets.empty()) return;
  update_groups();
  uint64_t missing_bytes = 0;
  for (auto& [id, group] : groups_) {
    if (group.round) group.round->on_tick();
    if (group.state.is_listed && (!group.round || group.round->has_listed())) poll_holders(group);
    for (const HolderState& holder : group.state.holders) missing_bytes += holder.missing_bytes;
  }
  context_.node.budget.set_fragment_repair_cost(static_cast<double>(missing_bytes) *
                                                map_.erasure_code.data_count);
  start_rounds();
}

void CodingScheduler::on_scrub_point(GroupId group, uint64_t sequence) {
  const auto found = groups_.find(group);
  if (found != groups_.end() && found->second.round) found->second.round->on_scrub_point(sequence);
}

void CodingScheduler::on_fragment_lost(GroupId group) {
  const auto found = groups_.find(group);
  if (found == groups_.end()) return;
  for (HolderState& holder : found->second.state.holders) {
    if (holder.poll_time != TimePoint::max()) holder.poll_time = {};
  }
}

// A holder that does not answer is polled again, and only an answer causes a round.
void CodingScheduler::poll_holders(ScheduledGroup& group) {
  const TimePoint now = runtime_.get_time();
  GroupCoding& state = group.state;
  for (HolderState& holder : state.holders) {
    const bool has_booted = holder.boot_id != BootId{} && !holder.has_current_answer(map_);
    if (!is_member_up(map_, holder.member) || holder.poll_time == TimePoint::max() ||
        (now < holder.poll_time && !has_booted)) {
      continue;
    }
    holder.poll_time = TimePoint::max();
    const auto on_answer = [this, &group, &holder](const Result<HolderAnswer>& answer) {
      const auto get_condition = [&] {
        return std::pair(holder.is_complete(map_), holder.needs_repair(map_));
      };
      const auto previous_condition = get_condition();
      holder.record_answer(answer, group.state.base);
      holder.poll_time = runtime_.get_time() + (answer.ok() ? kPollInterval : kPollRetryDelay);
      if (get_condition() == previous_condition) return;
      group.retry_time = runtime_.get_time();
      context_.groups.on_report_change();
    };
    context_.client.query_state(holder.address, state.group,
                                group.poll_lifetime->guard_callback(on_answer));
  }
}

// A list erases the fragments of deleted bodies, and a scan finds the bodies that have come of age.
Duration CodingScheduler::get_rescan_delay(const GroupCoding& state, bool has_new_writes) const {
  const Duration erase_delay = context_.node.store.get_erase_time() / kPeriodDivisor;
  if (!has_new_writes && !state.has_young_bodies) return erase_delay;
  Duration delay = get_scan_delay(state);
  if (!has_new_writes || std::ranges::none_of(state.holders, &HolderState::is_full)) {
    delay = std::max(delay, context_.settings.erasure_min_age / kPeriodDivisor);
  }
  return std::min(delay, erase_delay);
}

bool CodingScheduler::has_conversion(const GroupCoding& state) const {
  return state.converts_back || (state.totals.backlog_bytes() != 0 && state.can_code(map_));
}

CodingScheduler::Reason CodingScheduler::find_reason(const ScheduledGroup& group) const {
  const TimePoint now = runtime_.get_time();
  if (group.round || now < group.retry_time) return Reason::kNone;
  const GroupCoding& state = group.state;
  const Group& hosted = *context_.groups.find_without_waking(state.group);
  if (!hosted.get_primary()->is_active()) return Reason::kNone;
  const CodingLog log = hosted.get_primary()->get_coding_log();
  if (!state.is_listed) {
    return log.can_agree() || now - group.round_time >= kCatchUpTimeout ? Reason::kFirstList
                                                                        : Reason::kNone;
  }
  if (state.needs_repair(map_)) return Reason::kRepair;
  if (!log.can_agree()) return Reason::kNone;
  const bool has_new_writes =
      hosted.get_replica().get_log().get_last_sequence() != state.scanned_sequence;
  const bool is_uncompleted = Epoch{state.totals.completed_map_epoch()} < state.set_epoch &&
                              state.are_holders_complete(map_);
  if (!state.is_agreed || now - group.round_time >= get_rescan_delay(state, has_new_writes) ||
      (is_uncompleted && !state.converts_back)) {
    return Reason::kList;
  }
  if (!log.is_clean_at(0)) return Reason::kNone;
  if (has_conversion(state)) return Reason::kConversion;
  return state.totals.pending_count() != 0 && state.can_code(map_) ? Reason::kList : Reason::kNone;
}

// Groups are of similar size, so those that have been scanned stand for the others.
bool CodingScheduler::may_have_large_lists() const {
  std::optional<uint64_t> max_count;
  for (const auto& [id, group] : groups_) {
    const proto::CodingReport& totals = group.state.totals;
    if (!group.state.has_report) continue;
    max_count = std::max(max_count.value_or(0), totals.coded_count() + totals.pending_count());
  }
  return max_count.value_or(UINT64_MAX) > kLargeListRowCount;
}

bool CodingScheduler::can_serve(RoundKind kind, Reason reason) {
  return kind >= (reason == Reason::kConversion ? RoundKind::kConverting
                  : reason == Reason::kRepair   ? RoundKind::kRepairing
                                                : RoundKind::kListing);
}

// Groups with the fewest complete holders go first, and then those that have waited longest. Each
// takes the free slot in which it can do most. Regular lists would starve the conversions if they
// could take their slots.
void CodingScheduler::start_rounds() {
  std::array<size_t, 3> used_counts{};
  std::vector<std::tuple<Reason, ptrdiff_t, TimePoint, GroupId>> candidates;
  for (const auto& [id, group] : groups_) {
    if (group.round) ++used_counts.at(to_number(group.round->get_kind()));
    const Reason reason = find_reason(group);
    if (reason == Reason::kNone) continue;
    const auto is_complete = [this](const HolderState& holder) { return holder.is_complete(map_); };
    candidates.emplace_back(reason, std::ranges::count_if(group.state.holders, is_complete),
                            group.round_time, id);
  }
  std::ranges::sort(candidates);
  const bool has_one_slot = !candidates.empty() && may_have_large_lists();
  for (const auto& [reason, complete_count, round_time, id] : candidates) {
    for (const RoundKind kind :
         {RoundKind::kConverting, RoundKind::kRepairing, RoundKind::kListing}) {
      size_t& used_count = used_counts.at(to_number(kind));
      if (used_count >= (has_one_slot ? 1 : kSlotCounts.at(to_number(kind))) ||
          !can_serve(kind, reason) ||
          (kind == RoundKind::kConverting && reason != Reason::kFirstList &&
           !has_conversion(groups_.at(id).state))) {
        continue;
      }
      ++used_count;
      start_round(groups_.at(id), kind);
      break;
    }
  }
}

void CodingScheduler::start_round(ScheduledGroup& group, RoundKind kind) {
  // An answer about the previous list must not count for this round's.
  group.poll_lifetime = std::make_unique<Lifetime>();
  group.round_time = runtime_.get_time();
  for (HolderState& holder : group.state.holders) {
    holder.poll_time = group.round_time + kPollInterval;
  }
  const auto on_finished = [this, &group] {
    runtime_.defer(group.poll_lifetime->guard_callback([this, &group] { end_round(group); }));
  };
  group.round = std::make_unique<CodingRound>(context_, group.state, kind, on_finished);
  group.round->on_tick();
}

void CodingScheduler::end_round(ScheduledGroup& group) {
  const TimePoint now = runtime_.get_time();
  const std::unique_ptr<CodingRound> round = std::move(group.round);
  for (HolderState& holder : group.state.holders) {
    if (!holder.has_current_answer(map_) && holder.poll_time != TimePoint::max()) {
      holder.poll_time = now;
    }
  }
  round->release_rows();
  // A round that only lacked another kind of slot has not failed. Neither has a preempted one: with
  // a retry delay near a multiple of scrub_interval_ms, every retry would be preempted too.
  const Reason reason = find_reason(group);
  const bool has_failed = !round->has_made_progress() && !round->is_preempted() &&
                          reason != Reason::kNone && can_serve(round->get_kind(), reason);
  const Duration max_delay = kMaxRetryDelay + get_scan_delay(group.state);
  group.retry_delay =
      has_failed ? std::clamp(2 * group.retry_delay, kMinRetryDelay, max_delay) : Duration();
  group.retry_time = now + group.retry_delay;
  start_rounds();
}

Result<Buffer> CodingScheduler::get_undecodable_list(GroupId group) const {
  const auto found = groups_.find(group);
  if (found != groups_.end() && found->second.state.has_report) {
    return found->second.state.get_undecodable_list(context_.node.map);
  }
  return Status(StatusCode::kUnavailable, "its primary has not checked its fragments yet");
}

void CodingScheduler::fill_groups(proto::NodeReport& report) const {
  if (groups_.empty()) return;
  for (proto::GroupReport& group_report : *report.mutable_groups()) {
    const auto found = groups_.find(GroupId{group_report.group()});
    if (found != groups_.end() && found->second.state.has_report) {
      *group_report.mutable_coding() = found->second.state.make_report(map_);
    }
  }
}

}  // namespace picket
