#include "monitor/node_majority.h"

#include <algorithm>
#include <map>
#include <vector>

namespace picket {

bool can_majority_lack(const ClusterView& view, Epoch epoch,
                       const std::function<Epoch(NodeId)>& get_node_epoch,
                       const std::function<Epoch(NodeId)>& get_join_epoch) {
  std::vector<Epoch> node_epochs;
  std::vector<Epoch> join_epochs;
  for (const NodeId id : view.get_node_ids()) {
    node_epochs.push_back(get_node_epoch(id));
    join_epochs.push_back(get_join_epoch(id));
  }
  std::ranges::sort(node_epochs);
  std::ranges::sort(join_epochs);
  size_t vote_count = 0;
  for (const Epoch node_epoch : node_epochs) {
    if (node_epoch >= epoch) break;
    const size_t node_count =
        std::ranges::upper_bound(join_epochs, node_epoch) - join_epochs.begin();
    if (++vote_count > node_count / 2) return true;
  }
  return false;
}

// Finds the oldest map for which that is still possible.
bool can_all_lack(std::span<const NodeId> nodes, Epoch epoch,
                  const std::function<Epoch(NodeId)>& get_node_epoch,
                  const std::function<Epoch(NodeId)>& get_join_epoch) {
  std::multimap<Epoch, NodeId> nodes_by_join_epoch;
  for (const NodeId id : nodes) nodes_by_join_epoch.emplace(get_join_epoch(id), id);
  if (nodes_by_join_epoch.empty()) return false;
  Epoch min_epoch = nodes_by_join_epoch.begin()->first;
  for (const auto& [join_epoch, id] : nodes_by_join_epoch) {
    if (join_epoch > min_epoch) break;
    min_epoch = std::max(min_epoch, get_node_epoch(id));
  }
  return min_epoch < epoch;
}

}  // namespace picket
