#include "node/erasure/coding_context.h"

#include "base/test_hooks.h"
#include "map/fragment_sets.h"

namespace picket {
namespace {

// A holder with less than this share of its capacity left needs deleted fragments erased soon.
constexpr double kFullAvailableShare = 0.15;

}  // namespace

void HolderState::record_answer(const Result<HolderAnswer>& answer, Version base) {
  boot_id = answer.ok() ? answer->boot_id : BootId{};
  if (!answer.ok()) return;
  const proto::FragmentRangeState& state = answer->state;
  has_list = (get_version(state) == base && state.list_checksum() == list_checksum &&
              !state.needs_list()) ||
             PICKET_WEAKENED("trust_holder_with_old_list");
  missing_count = state.missing_count();
  missing_bytes = state.missing_bytes();
  available_bytes = state.available_bytes();
  is_full = static_cast<double>(available_bytes) <
            kFullAvailableShare * static_cast<double>(state.capacity_bytes());
}

bool GroupCoding::can_code(const ClusterMap& map) const {
  return !holders.empty() && are_holders_complete(map) &&
         (find_set(map, group)->is_separated || PICKET_WEAKENED("code_in_unseparated_set"));
}

void GroupCoding::update_set(const SetRecord& set, ErasureCode code) {
  set_epoch = set.epoch;
  is_listed = false;
  holders.resize(set.holders.size());
  for (uint32_t index = 0; index < holders.size(); ++index) {
    const Member member = set.holders[index];
    const FragmentTableId table{code, index};
    if (holders[index].member != member || holders[index].address.table != table) {
      holders[index] = {.address = {member.node, table}, .member = member};
    }
  }
}

proto::CodingReport GroupCoding::make_report(const ClusterMap& map) const {
  proto::CodingReport report = totals;
  report.set_set_epoch(to_number(set_epoch));
  uint64_t missing_count = 0;
  uint64_t missing_bytes = 0;
  for (const HolderState& holder : holders) {
    const bool is_known =
        holder.has_current_answer(map) && holder.has_list && totals.other_code_count() == 0;
    report.add_holder_boot_ids(is_known && holder.is_complete(map) ? to_number(holder.boot_id) : 0);
    missing_count +=
        is_known ? holder.missing_count : totals.coded_count() + totals.pending_count();
    missing_bytes += is_known ? holder.missing_bytes
                              : (totals.coded_bytes() + totals.pending_bytes()) /
                                    holder.address.table.code.data_count;
  }
  report.set_missing_fragment_count(missing_count);
  report.set_missing_fragment_bytes(missing_bytes);
  return report;
}

}  // namespace picket
