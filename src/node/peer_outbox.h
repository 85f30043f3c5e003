// Batches the messages of all groups into one message for each peer, lane and loop iteration.
#pragma once

#include <google/protobuf/arena.h>

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "base/runtime.h"
#include "client/records/hot_key_table.h"
#include "group/echo_table.h"
#include "group/output.h"
#include "node/body_stager.h"
#include "node/delay_tracker.h"
#include "proto/envelope.pb.h"
#include "store/store.h"

namespace picket {

class PeerOutbox {
 public:
  PeerOutbox(Runtime& runtime, const GroupSettings& settings, Store& store, const ClusterMap& map,
             EchoTable& echoes, DelayTracker& delays, HotKeyTable& hot_keys);

  // Returns a message to fill at once. `bodies` travel with it; `size_bytes` estimates the rest.
  proto::GroupMessage& add_message(NodeId receiver, Delivery delivery, GroupId group,
                                   Epoch interval_epoch, std::span<const Buffer> bodies = {},
                                   size_t size_bytes = 0);
  // Any batch carries what a heartbeat does, so this sends one only if `receiver` has had no
  // message for `max_gap`, or, because the data lane may be blocked, no heartbeat for `interval`
  // longer.
  void send_heartbeat(NodeId receiver, Duration max_gap, Duration interval);
  // Whether a batch has left since the last call.
  bool take_activity() { return std::exchange(has_activity_, false); }
  // Sends a stamp at the end of this loop iteration, and so the newest echo too.
  void send_stamp(NodeId receiver, bool reply_requested);
  void acknowledge_body(NodeId receiver, BootId receiver_boot_id, uint64_t body_id,
                        uint64_t unstored_body_id);
  // Every later message carries this flag.
  void set_hung_disk(bool has_hung_disk) { has_hung_disk_ = has_hung_disk; }
  // The messages of node `self` for each key of `forwarders` go through its value.
  void set_detours(NodeId self, std::map<NodeId, NodeId> forwarders) {
    self_ = self;
    forwarders_ = std::move(forwarders);
  }
  BodyStager& get_stager() { return stager_; }

 private:
  struct Batch {
    proto::Envelope* envelope = nullptr;  // In arena_, or Peer::heartbeat.
    std::vector<Buffer> bodies;
    size_t size_bytes = 0;
  };
  struct Peer {
    NodeId node{};
    BootId boot_id{};  // The process that the queued messages were created for.
    std::array<Batch, 3> batches;
    proto::Envelope heartbeat;
    TimePoint heartbeat_time = TimePoint::min();
    TimePoint send_time = TimePoint::min();  // Of the last heartbeat or batch.
  };

  Peer& get_peer(NodeId node);
  Batch& open_batch(Peer& peer, Lane lane);
  void send_batch(Peer& peer, Lane lane);
  void send_envelope(const Peer& peer, Lane lane, proto::Envelope& envelope,
                     std::span<const Buffer> bodies);
  void send_staged_body(NodeId receiver, uint64_t body_id, const Buffer& body, bool is_new);
  void flush_batches();

  Runtime& runtime_;
  const Store& store_;
  const ClusterMap& map_;
  EchoTable& echoes_;
  DelayTracker& delays_;
  HotKeyTable& hot_keys_;
  std::vector<char> arena_block_;
  google::protobuf::Arena arena_;
  std::map<NodeId, Peer> peers_;
  std::vector<std::pair<Peer*, Lane>> open_batches_;
  NodeId self_{};
  std::map<NodeId, NodeId> forwarders_;
  bool has_activity_ = false;
  bool has_hung_disk_ = false;
  BodyStager stager_;
};

}  // namespace picket
