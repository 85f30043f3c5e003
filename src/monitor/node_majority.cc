#include "monitor/node_majority.h"

#include <algorithm>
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

}  // namespace picket
