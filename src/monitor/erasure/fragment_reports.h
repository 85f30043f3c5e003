// What the primaries and the holders have reported about fragments in this term. It takes no memory
// until one of them does.
#pragma once

#include <map>
#include <vector>

#include "map/cluster_map.h"
#include "proto/report.pb.h"

namespace picket {

struct RangeObservation {
  uint64_t missing_count = 0;
  uint64_t stored_bytes = 0;
  bool is_kept = false;
};

// From the newest FragmentReport of a node. It outlasts the node's process.
struct HolderObservation {
  BootId boot_id{};
  Epoch map_epoch{};
  // The sets may have split since.
  std::map<std::pair<SetId, FragmentTableId>, RangeObservation> ranges;
  std::map<GroupId, Version> kept_bases;       // E5.
  std::map<GroupId, Version> discarded_bases;  // Those that an operator has discarded.
  uint64_t fragment_bytes = 0;
  // The reported counters.
  uint64_t repaired_bytes = 0;
  uint64_t eligible_read_count = 0;
  uint64_t coded_read_count = 0;
};

// The newest CodingReport of a group, which may be of an earlier interval.
struct CodingObservation {
  Epoch interval_epoch{};  // 0 once the primary has reported the group without it.
  proto::CodingReport report;
};

// Sums over all nodes and their boots since the term started.
struct FragmentTotals {
  uint64_t repaired_bytes = 0;
  uint64_t eligible_read_count = 0;
  uint64_t coded_read_count = 0;
};

class FragmentReports {
 public:
  // Both take only the reports of the current boot and interval.
  void accept_node_report(const ClusterMap& map, const proto::NodeReport& report);
  void accept_group_report(const ClusterMap& map, const proto::GroupReport& report);
  // Call before `map` splits its lowest live id.
  void split_next_group(const ClusterMap& map);
  void forget_node(NodeId node) { holders_.erase(node); }
  // Whether, since the last call, a primary has reported coded rows that lack the map's code.
  bool take_other_code_report() { return std::exchange(has_other_code_report_, false); }

  // Each returns null without a report.
  [[nodiscard]] const CodingObservation* find_coding(const ClusterMap& map, GroupId group) const;
  [[nodiscard]] const HolderObservation* find_holder(NodeId node) const;
  [[nodiscard]] const RangeObservation* find_range(const ClusterMap& map, NodeId node, SetId set,
                                                   FragmentTableId table) const;
  // Only nodes that have reported fragments or their counters.
  [[nodiscard]] const std::map<NodeId, HolderObservation>& get_holders() const { return holders_; }
  std::map<NodeId, HolderObservation>& get_holders() { return holders_; }
  [[nodiscard]] const FragmentTotals& get_totals() const { return totals_; }

 private:
  std::vector<std::optional<CodingObservation>> codings_;  // Indexed like ClusterMap::groups.
  std::map<NodeId, HolderObservation> holders_;
  FragmentTotals totals_;
  bool has_other_code_report_ = false;
};

}  // namespace picket
