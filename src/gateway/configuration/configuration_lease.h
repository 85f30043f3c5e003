// Bounds the age of the keys and policies that authorize a request.
//
// The lease lasts kDuration from the start of a confirmation that the copy is current. The monitors
// give one, and so does a quorum with at least half of the nodes. So the lease outlasts an outage
// of the monitors, and ends on the smaller side of a partition, even if a withdrawal is
// unconfirmed.
//
// Any clock may have stopped with its host. So a request is verified only by evidence from after
// its arrival: a confirmation, or probes that find no newer map on a quorum of the nodes
// (monitor_client/probe_quorum.h).
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "client/client_core.h"
#include "gateway/server/task.h"
#include "monitor_client/command_kind.h"
#include "proto/lifecycle.pb.h"

namespace picket::proto {
class ClientReply;
}

namespace picket::gateway {

class ConfigurationLease final : public MessageHandler {
 public:
  static constexpr Duration kDuration = kConfigurationLeaseDuration;
  // How often the owner asks the monitors for a confirmation.
  static constexpr Duration kRenewalInterval = std::chrono::seconds(2);

  struct Callbacks {
    std::function<bool()> is_copy_outdated;  // Compared with the client's map.
    std::function<void()> request_confirmation;
  };

  // Probes, confirmations and requests draw their `sequence` from one counter, which orders them.
  struct Confirmation {
    TimePoint start_time = TimePoint::min();
    uint64_t sequence = 0;
  };

  // Becomes the runtime's handler, and passes every other event on to `client`. The runtime must
  // run no callback after the lease is destroyed.
  ConfigurationLease(Runtime& runtime, ClientCore& client, Callbacks callbacks);

  Confirmation start_confirmation();
  // The copy must include every change that was reported before the confirmation's start.
  void finish_confirmation(Confirmation confirmation);

  // By the gateway's own clock.
  [[nodiscard]] bool is_valid() const {
    return confirmation_.start_time > runtime_.get_time() - kDuration;
  }
  // Whether it ended less than kDuration ago, so that its renewal may only be late.
  [[nodiscard]] bool has_just_expired() const {
    return !is_valid() && confirmation_.start_time > runtime_.get_time() - 2 * kDuration;
  }
  // Waits for evidence that the copy has every withdrawal that was confirmed before the call.
  // Returns false if that takes longer than kDuration.
  Task<bool> verify_request();
  // Probes `nodes`, and returns the clocks of those that answer in time, as read during the call.
  Task<std::vector<proto::NodeClockSample>> sample_clocks(std::span<const NodeId> nodes);

  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override;
  void on_connection_lost(const Endpoint& peer, bool refused) override {
    client_.on_connection_lost(peer, refused);
  }

 private:
  struct Waiter {
    uint64_t sequence = 0;
    TimePoint start_time;
    Completion<bool>* completion = nullptr;
  };

  struct ProbeReply {
    uint64_t sequence = 0;
    Epoch map_epoch{};
    uint64_t boot_id = 0;
    int64_t monotonic_time_ns = 0;
  };

  // Drops `last_quorum_` and `rounds_` if a new map has other nodes.
  const std::vector<NodeId>& get_node_ids();
  bool is_quorum(std::span<const NodeId> nodes);
  void on_probe_reply(NodeId node, const proto::ClientReply& reply);
  // Starts one round, whose probes share a sequence.
  void send_probes(std::span<const NodeId> nodes);
  // Probes a quorum, if possible `last_quorum_`, and `extra_count` other nodes.
  void probe_quorum(size_t extra_count);
  void request_confirmation();
  void schedule_retry();
  // Completes the waiters below `verified_sequence`, and those that have timed out.
  void release_waiters(uint64_t verified_sequence);
  void on_tick();
  void poll_nodes(Confirmation poll);

  Runtime& runtime_;
  ClientCore& client_;
  Callbacks callbacks_;
  uint64_t sequence_ = 0;
  std::map<NodeId, ProbeReply> replies_;  // To the latest probe that each node has answered.
  // For each unfinished round's sequence, the nodes that have answered without a newer map.
  std::map<uint64_t, std::vector<NodeId>> rounds_;
  std::vector<NodeId> last_quorum_;
  std::vector<NodeId> node_ids_;  // Of the map with `node_ids_epoch_`.
  Epoch node_ids_epoch_{};
  Confirmation confirmation_;
  bool is_confirmed_by_nodes_ = false;
  std::optional<Confirmation> poll_;       // The confirmation that the nodes are asked for.
  std::optional<TimePoint> request_time_;  // Since when a waiter needs a new confirmation.
  std::deque<Waiter> waiters_;             // At most one for each connection.
  bool is_probe_scheduled_ = false;
  bool is_retry_scheduled_ = false;
};

}  // namespace picket::gateway
