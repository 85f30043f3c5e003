// Sends a peer's messages through a third member while the link to that peer is cut and the third
// member's disk hangs. The group's only two working disks then still commit together.
//
// The third member keeps no state. A detour is only another path of the network, which may delay,
// repeat and reorder messages anyway. It is no evidence that the link works.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "node/hosted_groups.h"
#include "node/peer_watcher.h"

namespace picket {

class PeerDetours {
 public:
  PeerDetours(NodeContext& context, const HostedGroups& groups, const PeerWatcher& watcher)
      : context_(context), groups_(groups), watcher_(watcher) {}

  void on_direct_message(NodeId sender, const proto::PeerMessage& message);
  // `message` has a detour. Returns its origin if it is for this node, and otherwise forwards it.
  std::optional<NodeId> accept_message(NodeId sender, const proto::PeerMessage& message,
                                       std::span<const Buffer> bodies);
  // Call it periodically.
  void update_routes();

 private:
  NodeContext& context_;
  const HostedGroups& groups_;
  const PeerWatcher& watcher_;
  std::set<NodeId> hung_nodes_;  // By their last messages.
};

}  // namespace picket
