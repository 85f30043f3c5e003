#include "node/erasure/change_logger.h"

#include "base/numbers.h"

namespace picket {
namespace {

constexpr int kMaxEntryRowCount = 64;
constexpr uint64_t kMaxEntryBytes = kMaxAttributeBytes;

}  // namespace

std::optional<CodingLog> find_coding_log(const CodingContext& context, const GroupCoding& state) {
  Primary* const primary = context.groups.find_active_primary(state.group);
  if (primary == nullptr ||
      context.node.map.get_group(state.group).interval_epoch != state.interval_epoch) {
    return std::nullopt;
  }
  return primary->get_coding_log();
}

void ChangeLogger::add_row(const proto::ObjectRecord& record, proto::CodingState old_state,
                           proto::CodingState new_state) {
  if (change_.old_state() != old_state || change_.new_state() != new_state) flush_rows();
  change_.set_old_state(old_state);
  change_.set_new_state(new_state);
  proto::CodingChange::Row& row = *change_.add_rows();
  row.set_key(record.key());
  set_version(row, get_version(record));
  if (old_state == proto::CODING_REPLICATED) *row.mutable_coding() = record.coding();
  entry_bytes_ += row.ByteSizeLong();
  body_bytes_ += record.size();
  if (change_.rows_size() == kMaxEntryRowCount || entry_bytes_ >= kMaxEntryBytes) flush_rows();
}

void ChangeLogger::flush_rows() {
  if (change_.rows().empty()) return;
  std::optional<CodingLog> log = has_failed_ ? std::nullopt : find_coding_log(context_, state_);
  const std::optional<uint64_t> sequence = log ? log->append_change(change_) : std::nullopt;
  has_failed_ = !sequence;
  if (sequence) {
    last_sequence_ = *sequence;
    ++state_.scanned_sequence;
    adjust_totals(change_.old_state(), /*is_added=*/false, change_.rows_size());
    adjust_totals(change_.new_state(), /*is_added=*/true, change_.rows_size());
    context_.groups.on_report_change();
  }
  change_.Clear();
  entry_bytes_ = body_bytes_ = 0;
}

void ChangeLogger::adjust_totals(proto::CodingState state, bool is_added, uint64_t count) {
  const auto adjust = [is_added](uint64_t total, uint64_t amount) {
    return is_added ? total + amount : subtract_saturating(total, amount);
  };
  proto::CodingReport& totals = state_.totals;
  if (state == proto::CODING_CODED) {
    totals.set_coded_count(adjust(totals.coded_count(), count));
    totals.set_coded_bytes(adjust(totals.coded_bytes(), body_bytes_));
  } else if (state == proto::CODING_PENDING) {
    totals.set_pending_count(adjust(totals.pending_count(), count));
    totals.set_pending_bytes(adjust(totals.pending_bytes(), body_bytes_));
  } else if (is_added) {
    // Only a later list erases their fragments.
    state_.is_agreed = false;
  } else {
    totals.set_backlog_bytes(adjust(totals.backlog_bytes(), body_bytes_));
  }
}

}  // namespace picket
