#include "monitor/erasure/fragment_reports.h"

namespace picket {

void FragmentReports::accept_node_report(const ClusterMap& map, const proto::NodeReport& report) {
  const NodeId id{report.node()};
  if (!report.has_groups() || (!report.has_fragments() && report.repaired_fragment_bytes() == 0 &&
                               !holders_.contains(id))) {
    return;
  }
  const proto::FragmentReport& fragments = report.fragments();
  HolderObservation& holder = holders_[id];
  const bool is_same_boot =
      std::exchange(holder.boot_id, BootId{report.boot_id()}) == BootId{report.boot_id()};
  const auto add_increase = [&](uint64_t& total, uint64_t& last, uint64_t value) {
    if (is_same_boot) total += value - std::min(value, last);
    last = value;
  };
  add_increase(totals_.repaired_bytes, holder.repaired_bytes, report.repaired_fragment_bytes());
  add_increase(totals_.eligible_read_count, holder.eligible_read_count,
               fragments.eligible_read_count());
  add_increase(totals_.coded_read_count, holder.coded_read_count, fragments.coded_read_count());
  holder.map_epoch = Epoch{report.map_epoch()};
  holder.fragment_bytes = fragments.fragment_bytes();
  holder.ranges.clear();
  holder.kept_bases.clear();
  if (map.groups.empty()) return;
  for (const proto::FragmentRange& range : fragments.ranges()) {
    const FragmentTableId table = get_fragment_table(range.table());
    if (!table.is_valid() || range.set() >= map.get_set_layout().get_end_id()) continue;
    holder.ranges[{SetId{range.set()}, table}] = {range.missing_count(), range.stored_bytes(),
                                                  range.is_kept()};
  }
  for (const proto::ReplicaPosition& base : fragments.kept_bases()) {
    for (const GroupId group : map.get_layout().list_live_descendants(GroupId{base.group()})) {
      holder.kept_bases[group] = std::max(holder.kept_bases[group], get_version(base));
    }
  }
  // A later loss must not find the discard still in force.
  std::erase_if(holder.discarded_bases, [&](const auto& discard) {
    const auto kept = holder.kept_bases.find(discard.first);
    return kept == holder.kept_bases.end() || kept->second != discard.second;
  });
}

void FragmentReports::accept_group_report(const ClusterMap& map, const proto::GroupReport& report) {
  if (!report.has_coding() && codings_.empty()) return;
  codings_.resize(map.groups.size());
  std::optional<CodingObservation>& coding =
      codings_[map.get_layout().get_index(GroupId{report.group()})];
  if (report.has_coding()) {
    if (!coding) coding.emplace();
    coding->interval_epoch = Epoch{report.interval_epoch()};
    coding->report = report.coding();
    has_other_code_report_ |= report.coding().other_code_count() != 0;
  } else if (coding) {
    coding->interval_epoch = {};
  }
}

// Until the children report, each is taken to have half of the rows.
void FragmentReports::split_next_group(const ClusterMap& map) {
  if (codings_.empty()) return;
  codings_.resize(map.groups.size());
  std::optional<CodingObservation>& parent =
      codings_[map.get_layout().get_index(GroupId{map.split_count})];
  if (parent) {
    proto::CodingReport& report = parent->report;
    report.set_coded_count((report.coded_count() + 1) / 2);
    report.set_coded_bytes(report.coded_bytes() / 2);
    report.set_pending_count((report.pending_count() + 1) / 2);
    report.set_pending_bytes(report.pending_bytes() / 2);
    report.set_backlog_bytes(report.backlog_bytes() / 2);
    report.set_missing_fragment_count((report.missing_fragment_count() + 1) / 2);
    report.set_missing_fragment_bytes(report.missing_fragment_bytes() / 2);
  }
  codings_.push_back(std::optional(parent));
}

const CodingObservation* FragmentReports::find_coding(const ClusterMap& map, GroupId group) const {
  const uint32_t index = map.get_layout().get_index(group);
  if (index >= codings_.size()) return nullptr;
  const std::optional<CodingObservation>& coding = codings_[index];
  return coding ? &*coding : nullptr;
}

const HolderObservation* FragmentReports::find_holder(NodeId node) const {
  const auto found = holders_.find(node);
  return found == holders_.end() ? nullptr : &found->second;
}

const RangeObservation* FragmentReports::find_range(const ClusterMap& map, NodeId node, SetId set,
                                                    FragmentTableId table) const {
  const HolderObservation* holder = find_holder(node);
  if (holder == nullptr) return nullptr;
  for (std::optional id = set; id; id = map.get_set_layout().find_parent(*id)) {
    const auto found = holder->ranges.find({*id, table});
    if (found != holder->ranges.end()) return &found->second;
  }
  return nullptr;
}

}  // namespace picket
