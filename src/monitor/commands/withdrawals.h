// Holds back the replies to commands that take access away. With a quorum of nodes that lack such a
// command's map (monitor_client/probe_quorum.h), a gateway could go on using the earlier keys and
// documents, so the reply waits until there is none, or until every gateway has that map.
#pragma once

#include <map>

#include "monitor/cluster_view.h"
#include "monitor/commands/command_reply.h"
#include "monitor/status/server_registry.h"

namespace picket {

class Withdrawals {
 public:
  explicit Withdrawals(ClusterView& view) : view_(view) {}

  void on_node_report(const proto::NodeReport& report);
  // Call it before `request` runs. Returns the function to call with its committed reply, which
  // calls `send_reply` when that is due, or with kOutcomeUnknown after a timeout.
  ReplySender delay_reply(const proto::AdminRequest& request, ReplySender send_reply);
  // Call it periodically.
  void send_due_replies(const ServerRegistry& servers);
  // Every map since this epoch has all nodes in their current racks.
  [[nodiscard]] Epoch get_max_rack_epoch() const;

 private:
  struct PendingReply {
    proto::CommandReply reply;
    ReplySender send_reply;
    TimePoint deadline;
  };

  // A lower bound for the epoch of the node's map.
  [[nodiscard]] Epoch get_node_epoch(NodeId id) const;
  // Every map since this epoch has the node in its current rack.
  [[nodiscard]] Epoch get_rack_epoch(NodeId id) const;
  [[nodiscard]] bool can_majority_lack(Epoch epoch) const;
  [[nodiscard]] bool can_minority_quorum_lack(Epoch epoch, Epoch gateway_epoch) const;
  [[nodiscard]] bool is_confirmed(Epoch epoch, const ServerRegistry& servers) const;
  [[nodiscard]] bool can_rebuild_miss(Epoch epoch) const;

  ClusterView& view_;
  std::map<NodeId, Epoch> node_epochs_;
  std::map<uint64_t, PendingReply> replies_;  // By command id.
};

}  // namespace picket
