// Takes apart the batches that other nodes send: it records the heartbeat and the echo, and gives
// each message to its group. A message of an interval that this node's map does not have yet waits,
// for a bounded time, for that map (S2).
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "node/body_inbox.h"
#include "node/body_recovery.h"
#include "node/hosted_groups.h"
#include "node/peer_detours.h"
#include "node/peer_watcher.h"

namespace picket {

class PeerRouter {
 public:
  PeerRouter(NodeContext& context, HostedGroups& groups, PeerWatcher& watcher,
             BodyRecovery& recovery)
      : context_(context),
        groups_(groups),
        watcher_(watcher),
        recovery_(recovery),
        inbox_(context.runtime, context.store, context.peers),
        detours_(context, groups, watcher) {}

  void on_message(NodeId sender, const proto::PeerMessage& message, std::span<const Buffer> bodies);
  void on_detour_message(NodeId sender, const proto::PeerMessage& message,
                         std::span<const Buffer> bodies);
  // Call after every new map and local split, and periodically.
  void retry_messages();

 private:
  struct Origin {
    NodeId node{};
    BootId boot_id{};
    Epoch map_epoch{};
    TimePoint arrival_time;
  };
  struct HeldMessage {
    Origin origin;
    proto::GroupMessage message;
    std::vector<Buffer> bodies;
    size_t size_bytes = 0;
  };

  // Returns false if the message must wait for the sender's map, or for a local split.
  bool deliver_message(const Origin& origin, const proto::GroupMessage& message,
                       std::span<const Buffer> bodies);
  void hold_message(const Origin& origin, const proto::GroupMessage& message,
                    std::span<const Buffer> bodies);

  NodeContext& context_;
  HostedGroups& groups_;
  PeerWatcher& watcher_;
  BodyRecovery& recovery_;
  BodyInbox inbox_;
  PeerDetours detours_;
  std::deque<HeldMessage> held_;
  size_t held_bytes_ = 0;
};

}  // namespace picket
