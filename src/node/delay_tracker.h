// Measures this node's load, and how late its peers' messages and its large writes are. Every peer
// message echoes a clock stamp, so this sends nothing. See journal/health-model.md.
//
// A delay that one peer shows may be that peer's. One that several peers show is this node's own.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "picket/buffer.h"
#include "proto/peer.pb.h"
#include "proto/report.pb.h"

namespace picket {

class DelayTracker {
 public:
  DelayTracker(BootId boot_id, TimePoint now) : boot_id_(boot_id), window_start_time_(now) {}

  void set_rack(NodeId peer, uint32_t rack) { racks_[peer] = rack; }
  // Call for every peer message and request.
  void count_message(std::span<const Buffer> bodies);
  void on_peer_message(NodeId sender, const proto::PeerMessage& message,
                       std::span<const Buffer> bodies, TimePoint now);
  // A staged body waits until `receiver` acknowledges it.
  void on_body_sent(NodeId receiver, uint64_t body_id, uint64_t size_bytes, TimePoint now);
  // The bodies that are sent until `time` wait only from then on.
  void excuse_bodies_until(TimePoint time) { excused_time_ = time; }
  // From `due_time` on, the wait for a large body from any of `senders` is a backlog.
  void await_test_body(std::span<const NodeId> senders, TimePoint due_time);
  void end_inbound_test() { test_waits_.clear(); }
  void on_tick(bool has_long_write_queue, TimePoint now);
  // A timer's lateness is a stall of the event loop.
  void on_timer(TimePoint due_time, TimePoint now);
  // Judges the messages since the last call. A round trip below `floor` is never late.
  void end_window(Duration floor, TimePoint now);

  // By how much the last few peers' messages were all late.
  [[nodiscard]] Duration get_queue_delay() const;
  // Whether a large body was sent, awaited or received in the last second.
  [[nodiscard]] bool has_recent_bodies(TimePoint now) const;
  // Whether a queue has formed, or the backlog or the stalls have doubled, since fill_report().
  [[nodiscard]] bool needs_report() const;
  void fill_report(proto::NodeReport& report, TimePoint now);

 private:
  // The staged bodies that are exchanged with one peer.
  struct Transfers {
    std::deque<std::pair<uint64_t, TimePoint>> sent_bodies;  // The unacknowledged ones.
    std::optional<Duration> tick_wait;                       // The longest since the last tick.
    Duration peak_wait{};
    TimePoint peak_time;
  };
  // The measurements of one report interval.
  struct Window {
    uint64_t load = 0;
    std::vector<Duration> queue_delays;
    Duration backlog{};
    Duration stall_duration{};
    uint64_t sent_bytes = 0;
  };

  void update_sent_bodies(NodeId receiver, uint64_t received_body_id, TimePoint now);
  Duration measure_link_backlog(TimePoint now);
  Duration find_second_rack_wait(TimePoint now);
  Duration measure_inbound_backlog(TimePoint now);
  [[nodiscard]] Duration get_stall_duration() const;

  BootId boot_id_;
  boost::unordered_flat_map<NodeId, Duration> longest_round_trips_;  // In this window.
  std::vector<std::pair<NodeId, Duration>> late_peers_;              // Of the last one.
  std::vector<std::pair<Duration, NodeId>>
      recent_round_trips_;  // One for each of the last senders.
  TimePoint next_sample_time_;
  Duration base_round_trip_ = Duration::max();  // Without queues.

  boost::unordered_flat_map<NodeId, Transfers> transfers_;
  boost::unordered_flat_map<NodeId, uint32_t> racks_;
  // By how much the test body was overdue when each of its senders was last heard.
  boost::unordered_flat_map<NodeId, Duration> test_waits_;
  TimePoint test_due_time_;
  TimePoint body_time_ = TimePoint::min();
  TimePoint timer_time_ = TimePoint::min();
  std::array<Duration, 6> stall_durations_{};  // Of the last windows, the newest first.
  TimePoint excused_time_ = TimePoint::min();
  TimePoint long_queue_time_ = TimePoint::max();  // Since when the write queue has been long.

  TimePoint window_start_time_;
  Window window_;
  proto::LoadReport last_window_;
  proto::LoadReport reported_;
};

}  // namespace picket
