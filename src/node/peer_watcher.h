// Watches the nodes that share a group with this one, and reports those that are silent. The only
// evidence is silence and refused connections, never a slow disk or a client's timeout.
//
// A peer is a suspect once it misses its heartbeats. It has stalled, much sooner, if it sends
// nothing on any connection after a probe. A peer is probed when clients' requests suggest that it
// is late, so this needs no faster heartbeats. See journal/fast-handover.md.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "node/delay_tracker.h"
#include "node/node_settings.h"
#include "node/peer_outbox.h"
#include "proto/envelope.pb.h"

namespace picket {

class PeerWatcher {
 public:
  // `send_report` runs, in a later event, when the leader must learn of a change at once.
  PeerWatcher(Runtime& runtime, const NodeSettings& settings, const ClusterMap& map,
              PeerOutbox& outbox, DelayTracker& delays, std::function<void()> send_report);

  // Call after every new map.
  void set_peers(const std::set<NodeId>& nodes);
  [[nodiscard]] bool is_peer(NodeId node) const { return peers_.contains(node); }
  // The peers that are up and have missed no heartbeat, in the order of their ids.
  [[nodiscard]] std::vector<NodeId> list_responsive_peers() const;
  [[nodiscard]] uint64_t get_available_bytes(NodeId node) const;
  [[nodiscard]] uint64_t get_headroom_bytes(NodeId node) const;
  [[nodiscard]] proto::SpaceLevel get_space_level(NodeId node) const;
  [[nodiscard]] bool is_suspect(NodeId node) const;
  [[nodiscard]] uint64_t get_probe_count() const { return probe_count_; }

  void on_message(NodeId sender, const proto::PeerMessage& message, TimePoint now);
  // A reply to a probe, or to a request that this node has forwarded.
  void on_reply(NodeId sender);
  void on_connection_refused(NodeId node);
  // A client has asked this node because `primary` was late.
  void on_hedged_read(NodeId primary);
  // This node has forwarded a client's probe to `node`, which serves as its own.
  void on_forwarded_probe(NodeId node) { start_probe_timeout(node); }
  void on_probe_request(const proto::ProbeRequest& request);
  // A client's large body is overdue. If no large packet passes, the test bodies wait.
  void test_large_packets();
  // A peer's request for a test body.
  void on_link_test(NodeId sender, const proto::ProbeRequest& message);

  // Sends those that would be overdue at the next call, which comes after `period`.
  void send_heartbeats(Duration period);
  // `tick_delay` is how late this call is. A node whose own loop stalled suspects no one for it.
  void check_timeouts(Duration tick_delay);
  void fill_report(proto::NodeReport& report);

 private:
  struct Peer {
    BootId boot_id{};
    TimePoint heard_time;
    bool was_ever_heard = false;
    bool is_suspect = false;
    bool is_stalled = false;
    bool has_hung_disk = false;
    proto::SpaceLevel space_level = proto::SPACE_NORMAL;
    uint64_t available_bytes = UINT64_MAX;
    uint64_t headroom_bytes = UINT64_MAX;
    std::optional<TimePoint> hedge_time;  // Of a hedged read that no message has followed.
    std::optional<TimePoint> probe_time;  // Of a probe that no message has followed.
    TimePoint next_probe_time;
    TimerId probe_timer{};
    TimePoint echo_request_time;
  };

  Peer* find_peer(NodeId node);
  // The longest time between two messages to a peer that is not overdue.
  [[nodiscard]] Duration get_heartbeat_gap() const;
  void set_flag(bool& flag, bool value);
  void schedule_report();
  // Does nothing if `node` is no running peer, or has an unanswered probe.
  void send_probe(NodeId node);
  bool start_probe_timeout(NodeId node);
  void schedule_probe_check(NodeId node, int check_count);
  void end_probe(Peer& peer);
  // A request without an operation, which the receiver answers at once.
  void send_empty_request(NodeId node);
  // Sends `size_bytes` to two peers, and requests a small staged body from both.
  void test_link(size_t size_bytes, Duration allowance);
  // The body's wait counts after `allowance`.
  void send_test_body(const std::vector<NodeId>& receivers, size_t size_bytes, Duration allowance);
  void schedule_body_probes();

  Runtime& runtime_;
  const FailoverTimings& timings_;
  const ClusterMap& map_;
  PeerOutbox& outbox_;
  DelayTracker& delays_;
  std::function<void()> send_report_;
  boost::container::flat_map<NodeId, Peer> peers_;
  TimePoint next_single_probe_time_;
  TimePoint next_packet_test_time_ = TimePoint::min();
  bool is_report_due_ = false;
  bool has_body_timer_ = false;
  uint64_t probe_count_ = 0;
};

}  // namespace picket
