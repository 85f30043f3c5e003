// S16 for a log with a single voter, whose disk is the only copy of the state. The reply to a
// change of buckets, access keys or documents waits until so many nodes have its epoch on their
// disks that no earlier state could pass SoleMonitorGuard.
//
// An operator needs the other commands while most nodes are down. They wait only for the nodes that
// are up, and their reply says if those are too few.
#pragma once

#include <map>

#include "monitor/cluster_view.h"
#include "monitor/commands/command_reply.h"
#include "raft/replicated_log.h"

namespace picket {

class EpochReplicator {
 public:
  EpochReplicator(ClusterView& view, const ReplicatedLog& log) : view_(view), log_(log) {}

  // Returns the function to call with the committed reply to `request`, which calls `send_reply`
  // when that is due, or with kOutcomeUnknown after a timeout.
  ReplySender delay_reply(const proto::AdminRequest& request, ReplySender send_reply);
  // Issues an epoch for an edit of the tables that no command has made, and has the nodes store it.
  void protect_tables();
  void on_synced_epoch(uint64_t node, Epoch epoch);
  // Call it periodically.
  void send_due_messages();

 private:
  struct PendingReply {
    proto::CommandReply reply;
    ReplySender send_reply;
    TimePoint deadline;
    bool is_exempt = false;
  };

  [[nodiscard]] bool is_active() const;
  [[nodiscard]] Epoch get_join_epoch(NodeId id) const;
  [[nodiscard]] Epoch get_synced_epoch(NodeId id) const;
  [[nodiscard]] bool is_confirmed(Epoch epoch) const;
  [[nodiscard]] bool awaits_running_node(Epoch epoch) const;
  // Returns whether it has sent the reply.
  [[nodiscard]] bool send_reply_if_due(const PendingReply& pending) const;
  void send_due_replies();
  void request_syncs();

  ClusterView& view_;
  const ReplicatedLog& log_;
  std::map<uint64_t, PendingReply> replies_;  // By command id.
  Epoch table_epoch_{};                       // Of the last protect_tables().
  std::map<NodeId, std::pair<Epoch, TimePoint>> last_requests_;
};

}  // namespace picket
