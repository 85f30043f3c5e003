// S16 for a log with a single voter, whose disk is the only copy of the state. The reply to a
// change of buckets, access keys or documents waits until so many nodes have its epoch on their
// disks that no earlier state could pass SoleMonitorGuard.
//
// The other commands do not wait, because an operator needs them while most nodes are down.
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
  void on_synced_epoch(uint64_t node, Epoch epoch);
  // Call it periodically.
  void send_due_messages();

 private:
  struct PendingReply {
    proto::CommandReply reply;
    ReplySender send_reply;
    TimePoint deadline;
  };

  [[nodiscard]] bool is_active() const;
  [[nodiscard]] Epoch get_join_epoch(NodeId id) const;
  [[nodiscard]] Epoch get_synced_epoch(NodeId id) const;
  [[nodiscard]] bool is_confirmed(Epoch epoch) const;
  void send_due_replies();
  void request_syncs();

  ClusterView& view_;
  const ReplicatedLog& log_;
  std::map<uint64_t, PendingReply> replies_;  // By command id.
  std::map<NodeId, std::pair<Epoch, TimePoint>> last_requests_;
};

}  // namespace picket
