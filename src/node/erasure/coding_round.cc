#include "node/erasure/coding_round.h"

#include "base/coding_state.h"
#include "base/log.h"
#include "erasure/codec.h"
#include "map/fragment_sets.h"

namespace picket {
namespace {

constexpr uint64_t kMaxRoundBytes = uint64_t{1} << 30;
// One round may take this part of a node's free space. Other groups use the node meanwhile.
constexpr uint64_t kSpaceDivisor = 16;
// After this, a later round finishes the conversion.
constexpr Duration kFetchTimeout = std::chrono::minutes(10);

// Admits bodies until they have used up their share of the free space. The first needs only to fit.
class SpaceQuota {
 public:
  explicit SpaceQuota(uint64_t available_bytes) : available_bytes_(available_bytes) {}

  bool admit_body(uint64_t size) {
    const uint64_t limit = used_bytes_ == 0
                               ? available_bytes_ / 2
                               : std::min(available_bytes_ / kSpaceDivisor, kMaxRoundBytes);
    if (used_bytes_ + size > limit) return false;
    used_bytes_ += size;
    return true;
  }

 private:
  uint64_t available_bytes_;
  uint64_t used_bytes_ = 0;
};

}  // namespace

CodingRound::CodingRound(CodingContext& context, GroupCoding& state, RoundKind kind,
                         std::function<void()> on_finished)
    : context_(context), state_(state), kind_(kind), on_finished_(std::move(on_finished)) {
  ++context_.counters.round_count;
}

void CodingRound::enter_phase(Phase phase) {
  phase_ = phase;
  phase_start_time_ = runtime_.get_time();
}

void CodingRound::on_tick() {
  if (is_finished()) return;
  std::optional<CodingLog> log = find_coding_log(context_, state_);
  if (!log) return finish_round();
  const bool is_late = runtime_.get_time() - phase_start_time_ > kComparisonTimeout;
  if (phase_ == Phase::kStarting) {
    if (const std::optional<uint64_t> sequence = log->append_scrub_point()) {
      base_ = {state_.interval_epoch, *sequence};
      return enter_phase(Phase::kApplying);
    }
  }
  if (phase_ <= Phase::kApplying && is_late) return finish_round();
  if (phase_ == Phase::kAgreeing) {
    const std::optional<bool> is_agreed = log->poll_agreement(base_.sequence, scanned_.checksum);
    is_agreed_ = is_agreed.value_or(false);
    if (is_agreed || is_late) make_lists();
  }
  if (phase_ == Phase::kEncoding && encoder_ && state_.needs_repair(map_)) encoder_->stop_jobs();
  if (phase_ == Phase::kFetching) poll_fetches(*log);
}

void CodingRound::on_scrub_point(uint64_t sequence) {
  if (phase_ == Phase::kScanning || phase_ == Phase::kAgreeing) has_later_scrub_point_ = true;
  if (phase_ != Phase::kApplying || sequence != base_.sequence) return;
  enter_phase(Phase::kScanning);
  scan_.emplace(context_, state_.group, std::bind_front(&CodingRound::on_scan, this));
}

void CodingRound::on_scan(Result<CodingScanResult> result) {
  scan_.reset();
  if (!result.ok()) return finish_round();
  scanned_ = *std::move(result);
  enter_phase(Phase::kAgreeing);
  on_tick();
}

void CodingRound::make_lists() {
  enter_phase(Phase::kListing);
  run_codec_job(
      runtime_,
      [rows = scanned_.rows, code = map_.erasure_code, count = state_.holders.size()] {
        std::vector<Buffer> lists;
        for (uint32_t index = 0; index < count; ++index) {
          lists.push_back(make_fragment_list(*rows, {code, index}));
        }
        return lists;
      },
      lifetime_.guard_callback(std::bind_front(&CodingRound::send_lists, this)));
}

// A holder that was complete stays so until it answers: the rows that this list adds are pending.
void CodingRound::send_lists(const std::vector<Buffer>& lists) {
  scanned_.totals.set_completed_map_epoch(state_.totals.completed_map_epoch());
  scanned_.totals.set_unavailable_count(state_.totals.unavailable_count());
  state_.totals = scanned_.totals;
  state_.base = base_;
  state_.scanned_sequence = base_.sequence;
  state_.row_count = scanned_.checksum.row_count;
  state_.has_young_bodies = scanned_.has_young_bodies;
  pending_request_count_ = lists.size();
  for (uint32_t index = 0; index < lists.size(); ++index) {
    state_.holders[index].list_checksum = get_checksum(lists[index]);
    context_.client.merge_list(
        state_.holders[index].address, {state_.group, base_, is_agreed_, lists[index]},
        lifetime_.guard_callback(std::bind_front(&CodingRound::on_merge, this, index)));
  }
  if (lists.empty()) list_kept_fragments();
}

void CodingRound::on_merge(uint32_t index, const Result<HolderAnswer>& answer) {
  HolderState& holder = state_.holders[index];
  holder.needs_kept_list |=
      !holder.is_complete(map_) && may_repair_kept_fragments(map_, state_.group);
  holder.record_answer(answer, base_);
  has_every_answer_ &= answer.ok();
  if (answer.ok()) {
    for (const FragmentId& fragment : answer->missing_fragments) {
      const std::optional<size_t> row_index = find_listed_row(*scanned_.rows, fragment);
      if (row_index && has_map_code((*scanned_.rows)[*row_index])) {
        missing_[*row_index].push_back(index);
      }
    }
  }
  if (--pending_request_count_ == 0) list_kept_fragments();
}

void CodingRound::list_kept_fragments() {
  if (may_repair_kept_fragments(map_, state_.group)) {
    kept_repair_.emplace(context_, state_, scanned_.rows, [this] { repair_fragments(); });
    return;
  }
  state_.needs_kept_list = false;
  for (HolderState& holder : state_.holders) holder.needs_kept_list = false;
  repair_fragments();
}

void CodingRound::repair_fragments() {
  state_.is_listed = state_.has_report = true;
  const bool has_kept_tasks = kept_repair_ && kept_repair_->has_tasks();
  if ((missing_.empty() && !has_kept_tasks) || kind_ == RoundKind::kListing)
    return finish_listing();
  enter_phase(Phase::kRepairing);
  context_.groups.on_report_change();
  repair_.emplace(context_, state_, scanned_.rows, missing_, [this] { repair_kept_fragments(); });
}

void CodingRound::repair_kept_fragments() {
  kept_repair_ ? kept_repair_->store_fragments([this] { query_holders(); }) : query_holders();
}

// E2: a stored fragment counts only once an answer of its holder includes it. The other holders
// are asked too, because a repair may take long.
void CodingRound::query_holders() {
  for (uint32_t index = 0; index < state_.holders.size(); ++index) {
    if (!state_.holders[index].has_current_answer(map_)) continue;
    ++pending_request_count_;
    context_.client.query_state(
        state_.holders[index].address, state_.group,
        lifetime_.guard_callback([this, index](const Result<HolderAnswer>& answer) {
          state_.holders[index].record_answer(answer, base_);
          if (--pending_request_count_ == 0) finish_listing();
        }));
  }
  if (pending_request_count_ == 0) finish_listing();
}

// The monitors keep the former holders until all groups of the set have completed a round, which
// may take longer than the erasure of deleted bodies may.
void CodingRound::send_former_lists() {
  for (const FormerHolder& former : find_set(map_, state_.group)->former_holders) {
    if (!is_member_up(map_, former.member)) continue;
    run_codec_job(
        runtime_,
        [rows = scanned_.rows, former] { return make_fragment_list(*rows, former.table); },
        [&client = context_.client, former, group = state_.group, base = base_](Buffer list) {
          client.merge_list({former.member.node, former.table},
                            {group, base, /*is_agreed=*/true, std::move(list)},
                            [](const Result<HolderAnswer>&) {});
        });
  }
}

// A repair that failed may only have timed out, so only the sources' answers decide.
void CodingRound::list_undecodable_bodies() {
  state_.undecodable_answers.clear();
  if (!has_every_answer_) return;
  std::vector<FragmentId> fragments;
  for (const auto& [row_index, fragment_indexes] : missing_) {
    const proto::ObjectRecord& record = (*scanned_.rows)[row_index].record;
    if (fragment_indexes.size() <= map_.erasure_code.parity_count) continue;
    if (repair_ && repair_->get_unavailable_rows().contains(row_index)) {
      if (!repair_->is_lost(row_index)) return;
      fragments.push_back(get_fragment_id(record, 0));
    } else if (is_coded(record)) {
      return;
    }
  }
  state_.undecodable_list =
      fragments.empty() ? Buffer() : encode_fragment_list(std::move(fragments));
  state_.undecodable_answers = state_.get_answers();
  state_.undecodable_sources = start_sources_;
}

void CodingRound::finish_listing() {
  enter_phase(Phase::kEncoding);
  const size_t unavailable_count = repair_ ? repair_->get_unavailable_rows().size() : 0;
  has_repaired_ = (repair_ && repair_->get_stored_count() != 0) ||
                  (kept_repair_ && kept_repair_->get_stored_count() != 0);
  if (repair_ || missing_.empty()) state_.totals.set_unavailable_count(unavailable_count);
  list_undecodable_bodies();
  if (unavailable_count != 0 && PICKET_WEAKENED("ignore_undecodable_body")) {
    for (HolderState& holder : state_.holders) holder.missing_count = 0;
    state_.totals.clear_unavailable_count();
  }
  const auto has_map_code = std::bind_front(&CodingRound::has_map_code, this);
  const bool has_other_code = !std::ranges::all_of(*scanned_.rows, has_map_code);
  state_.is_agreed = is_agreed_;
  if (is_agreed_ && state_.are_holders_complete(map_) && !has_other_code) {
    state_.totals.set_completed_map_epoch(to_number(start_epoch_));
  }
  if (is_agreed_) send_former_lists();
  context_.groups.on_report_change();

  const bool converts_back =
      has_other_code || (map_.erasure_mode == ErasureMode::kReplicas && !scanned_.rows->empty());
  state_.converts_back = converts_back || (map_.erasure_mode != ErasureMode::kCoding &&
                                           state_.totals.pending_count() != 0);
  const std::optional<CodingLog> log = find_coding_log(context_, state_);
  if (!log || !is_agreed_ || !log->is_clean_at(0)) return finish_round();
  end_pending_states(*log);
  if (kind_ != RoundKind::kConverting) return finish_round();
  converts_back ? convert_rows_back(*log) : encode_bodies();
}

void CodingRound::end_pending_states(const CodingLog& log) {
  const bool is_coding = map_.erasure_mode == ErasureMode::kCoding;
  const bool has_every_fragment =
      state_.can_code(map_) || PICKET_WEAKENED("code_without_every_holder");
  const bool has_every_copy = log.is_clean_at(base_.sequence);
  for (const ListedRow& row : *scanned_.rows) {
    if (is_coded(row.record)) continue;
    if (is_coding && has_map_code(row)) {
      if (has_every_fragment)
        changes_.add_row(row.record, proto::CODING_PENDING, proto::CODING_CODED);
    } else if (has_every_copy) {
      changes_.add_row(row.record, proto::CODING_PENDING, proto::CODING_REPLICATED);
    }
  }
  changes_.flush_rows();
}

void CodingRound::encode_bodies() {
  if (!state_.can_code(map_) || context_.node.store.is_index_space_short()) {
    return finish_round();
  }
  const uint64_t available_bytes =
      std::ranges::min(state_.holders, {}, &HolderState::available_bytes).available_bytes;
  // A holder gets one of k parts of each body.
  SpaceQuota quota(std::min(available_bytes, UINT64_MAX / kMaxDataFragmentCount) *
                   map_.erasure_code.data_count);
  std::vector<proto::ObjectRecord>& records = scanned_.candidates;
  const auto end = std::ranges::find_if_not(
      records, [&](const proto::ObjectRecord& record) { return quota.admit_body(record.size()); });
  if (end == records.begin() && !records.empty()) state_.totals.set_lacks_space(true);
  records.erase(end, records.end());
  encoder_.emplace(
      context_, state_, std::move(records),
      [this](const proto::ObjectRecord& record) {
        changes_.add_row(record, proto::CODING_REPLICATED, proto::CODING_PENDING);
      },
      [this] { finish_round(); });
}

// A body that the members could not fetch would keep the group from becoming clean again.
bool CodingRound::is_decodable(size_t row_index) const {
  if (!has_map_code((*scanned_.rows)[row_index])) return true;
  const auto missing = missing_.find(row_index);
  const auto has_fragment = [&](const HolderState& holder) {
    return holder.is_complete(map_) ||
           (holder.has_current_answer(map_) &&
            (missing == missing_.end() ||
             std::ranges::count(missing->second, holder.address.table.index) == 0));
  };
  return std::cmp_greater_equal(std::ranges::count_if(state_.holders, has_fragment),
                                map_.erasure_code.data_count);
}

void CodingRound::convert_rows_back(const CodingLog& log) {
  if (context_.node.store.is_index_space_short() || map_.recovery_paused) return finish_round();
  SpaceQuota quota(log.get_headroom_bytes());
  const ListedRows& rows = *scanned_.rows;
  for (size_t index = 0; index < rows.size() && fetched_rows_.size() < kMaxRoundBodyCount;
       ++index) {
    const bool is_due = map_.erasure_mode == ErasureMode::kReplicas || !has_map_code(rows[index]);
    if (!is_due || !is_coded(rows[index].record) || !is_decodable(index)) continue;
    if (!quota.admit_body(rows[index].record.size())) {
      if (fetched_rows_.empty()) state_.totals.set_lacks_space(true);
      break;
    }
    fetched_rows_.push_back(index);
    changes_.add_row(rows[index].record, proto::CODING_CODED, proto::CODING_PENDING);
  }
  changes_.flush_rows();
  fetched_rows_.empty() ? finish_round() : enter_phase(Phase::kFetching);
}

// The wait limits how many of a node's groups lack bodies at once.
void CodingRound::poll_fetches(const CodingLog& log) {
  if (log.is_clean_at(changes_.get_last_sequence()) ||
      PICKET_WEAKENED("replicate_before_fetching")) {
    for (const size_t index : fetched_rows_) {
      changes_.add_row((*scanned_.rows)[index].record, proto::CODING_PENDING,
                       proto::CODING_REPLICATED);
    }
    return finish_round();
  }
  const auto is_up = [this](Member member) { return is_member_up(map_, member); };
  if (runtime_.get_time() - phase_start_time_ > kFetchTimeout || state_.needs_repair(map_) ||
      !std::ranges::all_of(map_.get_group(state_.group).members, is_up)) {
    finish_round();
  }
}

void CodingRound::release_rows() {
  repair_.reset();
  runtime_.run_in_background(
      Runtime::kUnorderedQueue, [rows = std::move(scanned_.rows)]() mutable { rows.reset(); },
      [] {});
}

void CodingRound::finish_round() {
  if (is_finished()) return;
  changes_.flush_rows();
  log(LogLevel::kDebug, "group {}: the round at {}.{} ends, {}: {}", to_number(state_.group),
      to_number(base_.epoch), base_.sequence, is_agreed_ ? "agreed" : "not agreed",
      state_.make_report(map_).ShortDebugString());
  enter_phase(Phase::kFinished);
  on_finished_();
}

}  // namespace picket
