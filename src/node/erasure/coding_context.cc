#include "node/erasure/coding_context.h"

#include <fmt/format.h>

#include "base/fill_limit.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "map/fragment_sets.h"

namespace picket {
SourceBoots list_source_boots(const ClusterMap& map, GroupId group) {
  SourceBoots sources;
  const auto add_source = [&](Member member, std::optional<FragmentTableId> table) {
    const NodeRecord& node = map.get_node(member.node);
    if (node.up) sources.emplace(member.node, node.boot_id, table);
  };
  const SetRecord& set = *find_set(map, group);
  for (uint32_t index = 0; index < set.holders.size(); ++index) {
    add_source(set.holders[index], FragmentTableId{map.erasure_code, index});
  }
  for (const FormerHolder& former : set.former_holders) add_source(former.member, former.table);
  for (const Member member : list_holders(map.get_group(group))) add_source(member, std::nullopt);
  return sources;
}

void HolderState::record_answer(const Result<HolderAnswer>& answer, Version base) {
  boot_id = answer.ok() ? answer->boot_id : BootId{};
  if (!answer.ok()) return;
  const proto::FragmentRangeState& state = answer->state;
  has_list = (get_version(state) == base && state.list_checksum() == list_checksum &&
              !state.needs_list()) ||
             PICKET_WEAKENED("trust_holder_with_old_list");
  missing_count = state.missing_count();
  missing_bytes = state.missing_bytes();
  needs_kept_list |= state.damaged_marked_count() > damaged_marked_count;
  damaged_marked_count = state.damaged_marked_count();
  available_bytes = subtract_saturating(state.available_bytes(), state.reserved_bytes());
  // Such a holder needs deleted fragments erased soon.
  is_full = static_cast<double>(state.available_bytes()) <
            (1 - kMaxFill) * static_cast<double>(state.capacity_bytes());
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

std::vector<std::pair<BootId, uint64_t>> GroupCoding::get_answers() const {
  std::vector<std::pair<BootId, uint64_t>> answers;
  answers.reserve(holders.size());
  for (const HolderState& holder : holders) {
    answers.emplace_back(holder.has_list ? holder.boot_id : BootId{}, holder.missing_count);
  }
  return answers;
}

Result<Buffer> GroupCoding::get_undecodable_list(const ClusterMap& map) const {
  if (totals.coded_count() + totals.pending_count() == 0) return Buffer();
  if (holders.empty() || totals.other_code_count() != 0) {
    return Status(StatusCode::kUnavailable, "some of its bodies have no known holders yet");
  }
  const auto is_complete = [&](const HolderState& holder) { return holder.is_complete(map); };
  if (std::cmp_greater_equal(std::ranges::count_if(holders, is_complete),
                             map.erasure_code.data_count)) {
    return Buffer();
  }
  std::vector<uint32_t> silent_nodes;
  for (const HolderState& holder : holders) {
    if (!holder.has_current_answer(map)) silent_nodes.push_back(to_number(holder.member.node));
  }
  for (const FormerHolder& former : find_set(map, group)->former_holders) {
    if (!is_member_up(map, former.member) && !map.is_retired(former.member)) {
      silent_nodes.push_back(to_number(former.member.node));
    }
  }
  if (!silent_nodes.empty()) {
    return Status(StatusCode::kUnavailable,
                  fmt::format("the holders on nodes {} do not answer its primary: start them, or "
                              "declare them lost and let other nodes replace them",
                              fmt::join(silent_nodes, ", ")));
  }
  if (get_answers() != undecodable_answers ||
      (!std::ranges::includes(undecodable_sources, list_source_boots(map, group)) &&
       !PICKET_WEAKENED("list_ignores_new_source"))) {
    return Status(StatusCode::kUnavailable,
                  "its repair has no answer from every node that may have them yet: try again "
                  "later, and resume a paused recovery");
  }
  return undecodable_list;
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
    missing_count += is_known ? holder.missing_count + holder.missing_kept_count
                              : totals.coded_count() + totals.pending_count();
    missing_bytes += is_known ? holder.missing_bytes
                              : (totals.coded_bytes() + totals.pending_bytes()) /
                                    holder.address.table.code.data_count;
  }
  if (totals.unavailable_count() != 0 && get_undecodable_list(map).ok()) {
    for (const Member former : map.get_group(group).former_members) {
      if (map.get_node(former.node).up) report.add_exhausted_nodes(to_number(former.node));
    }
  }
  report.set_missing_fragment_count(missing_count);
  report.set_missing_fragment_bytes(missing_bytes);
  return report;
}

}  // namespace picket
