// Bounds the age of the keys and policies that authorize a request.
//
// The lease lasts kDuration from the start of a confirmation that the copy is current. The monitors
// give one, and so does a quorum with at least half of the nodes. So the lease outlasts an outage
// of the monitors, and ends on the smaller side of a partition, even if a withdrawal is
// unconfirmed.
//
// Any clock may have stopped with its host. So a request is verified only by evidence from after
// its arrival: a confirmation, or replies without a newer map from a quorum of the nodes
// (monitor_client/probe_quorum.h). Every reply carries its node's epoch, so the replies to the
// client's own requests count, and probes go only to the nodes that a quorum still lacks. See
// journal/key-check-with-the-read.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/test_hooks.h"
#include "client/client_core.h"
#include "gateway/server/task.h"
#include "monitor_client/command_kind.h"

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

  // Probes, confirmations and checks draw their `sequence` from the counter of the client's tags,
  // which orders them all.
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
  // Starts to collect evidence that the copy has every withdrawal that was confirmed before the
  // call. Returns the check's sequence. Reads that are sent in the same iteration save probes.
  uint64_t start_check();
  [[nodiscard]] bool is_verified(uint64_t sequence) const {
    return sequence < verified_sequence_ || PICKET_WEAKENED("lease_on_gateway_clock");
  }
  // Waits for that evidence. Returns false if that takes longer than kDuration.
  Task<bool> finish_check(uint64_t sequence);
  Task<bool> verify_request() { return finish_check(start_check()); }

  void on_message(const Endpoint& sender, const proto::Envelope& envelope,
                  std::span<const Buffer> bodies) override;
  void on_connection_lost(const Endpoint& peer, bool refused) override {
    client_.on_connection_lost(peer, refused);
  }

 private:
  struct Waiter {
    TimePoint start_time;
    Completion<bool>* completion = nullptr;
  };

  struct ProbeReply {
    uint64_t sequence = 0;
    Epoch map_epoch{};
  };

  // The latest request that a node has answered.
  struct Evidence {
    NodeId node{};
    uint64_t sequence = 0;
    Epoch map_epoch{};
    uint64_t arrival_index = 0;
  };
  using NodeList = boost::container::small_vector<NodeId, 8>;

  uint64_t allocate_sequence();
  // Drops `last_quorum_` and `evidence_` if a new map has other nodes.
  const std::vector<NodeId>& get_node_ids();
  bool is_quorum(std::span<const NodeId> nodes);
  bool is_quorum(const NodeList& nodes) { return is_quorum(std::span(nodes.data(), nodes.size())); }
  void on_node_reply(NodeId node, uint64_t sequence, const proto::ClientReply& reply);
  // Raises `verified_sequence_` as far as `evidence_` allows.
  void evaluate_evidence();
  void set_last_quorum(size_t evidence_count);
  // Starts one round, whose probes share a sequence.
  void send_probes(std::span<const NodeId> nodes);
  // Completes the quorum of the checks that began in this iteration, the first at `first_sequence`.
  void probe_for_checks(uint64_t first_sequence);
  // Probes the nodes that `asked_nodes` lack for a quorum, and `extra_count` others. It prefers
  // `candidates`, and then `last_quorum_`.
  void probe_quorum(NodeList asked_nodes, NodeList candidates, size_t extra_count);
  void request_confirmation();
  void schedule_retry();
  // Completes the waiters that are verified or have timed out.
  void release_waiters();
  void on_tick();
  void poll_nodes(Confirmation poll);

  Runtime& runtime_;
  ClientCore& client_;
  Callbacks callbacks_;
  uint64_t last_check_sequence_ = 0;
  uint64_t verified_sequence_ = 0;        // Every check below it has succeeded.
  std::map<NodeId, ProbeReply> replies_;  // To the latest probe that each node has answered.
  std::vector<Evidence> evidence_;        // Above `verified_sequence_`, in descending order.
  uint64_t arrival_count_ = 0;
  NodeList last_quorum_;          // In the order of their replies.
  std::vector<NodeId> node_ids_;  // Of the map with `node_ids_epoch_`.
  Epoch node_ids_epoch_{};
  Confirmation confirmation_;
  bool is_confirmed_by_nodes_ = false;
  std::optional<Confirmation> poll_;         // The confirmation that the nodes are asked for.
  std::optional<TimePoint> request_time_;    // Since when a waiter needs a new confirmation.
  std::multimap<uint64_t, Waiter> waiters_;  // By sequence. At most one for each connection.
  bool is_probe_scheduled_ = false;
  bool is_retry_scheduled_ = false;
};

}  // namespace picket::gateway
