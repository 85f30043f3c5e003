// Measures the delays on this node's links, for the monitors' HealthEvaluator, which decides whose
// they are. See journal/health-model.md.
//
// Each peer message echoes a timestamp of this node, which gives a round trip. A link's base round
// trip is its distance. What all links have above their bases is this node's queue, unless it is
// constant: then the distances have grown. A large body's wait counts only while its receiver
// answers small messages, so a stall of either process adds almost nothing to it.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <deque>
#include <functional>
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
  // The caller probes list_silent_receivers() this often, while has_unacknowledged_bodies().
  static constexpr Duration kBodyProbeInterval = std::chrono::milliseconds(20);

  DelayTracker(BootId boot_id, TimePoint now) : boot_id_(boot_id), window_start_time_(now) {}

  // `callback` runs when a body is sent, and when the request rate surges.
  void set_change_callback(std::function<void()> callback) { on_change_ = std::move(callback); }
  // Call the first for every peer message, and the second for every request.
  void count_message(std::span<const Buffer> bodies);
  void count_request(std::span<const Buffer> bodies, TimePoint now);
  void on_peer_message(NodeId sender, const proto::PeerMessage& message,
                       std::span<const Buffer> bodies, TimePoint now);
  // `sender` has answered a probe or a request.
  void on_reply(NodeId sender, TimePoint now);
  // A staged body waits until `receiver` acknowledges it.
  void on_body_sent(NodeId receiver, uint64_t body_id, uint64_t size_bytes, TimePoint now);
  // If only one body waits for `receiver`, the first `allowance` of its wait does not count.
  void excuse_body(NodeId receiver, Duration allowance);
  // `tick_delay` is how late this call is.
  void on_tick(Duration tick_delay, bool has_long_write_queue, TimePoint now);
  // Evaluates the messages since the last call. A round trip below `floor` is never late.
  void end_window(Duration floor, TimePoint now);

  // By how much the last few peers' messages were all late.
  [[nodiscard]] Duration get_queue_delay() const;
  // Zero before the first sample.
  [[nodiscard]] Duration get_base_round_trip(NodeId peer) const;
  // The shortest recent round trip to any peer.
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_; }
  [[nodiscard]] bool has_unacknowledged_bodies() const;
  // The peers that a body waits for, and that have not been heard for half of kBodyProbeInterval.
  [[nodiscard]] std::vector<NodeId> list_silent_receivers(TimePoint now) const;
  // Whether a queue has formed, or a wait has grown by half, since fill_report().
  [[nodiscard]] bool needs_report() const;
  void fill_report(proto::NodeReport& report, TimePoint now);

 private:
  struct SentBody {
    uint64_t id = 0;
    uint64_t size_bytes = 0;
    TimePoint send_time;
    Duration start_running_time{};
  };
  struct Link {
    BootId boot_id{};
    Duration base_round_trip = Duration::max();
    Duration min_round_trip = Duration::max();  // Since the queue delay was last evaluated.
    std::optional<Duration> max_round_trip;     // In this window.
    std::deque<SentBody> bodies;                // The unacknowledged ones.
    Duration running_time{};  // A clock that advances while bodies wait and the peer answers.
    Duration excused_running_time{};
    TimePoint heard_time;
    Duration peak_wait{};
    TimePoint peak_time;
    TimePoint acknowledgement_time;
    // Of the bodies that were acknowledged in this window.
    uint64_t transferred_bytes = 0;
    Duration transfer_duration{};
  };
  // The measurements of one report interval.
  struct Window {
    uint64_t load = 0;
    Duration backlog{};
    Duration stall_duration{};
  };

  [[nodiscard]] bool has_new_queue() const;
  void update_wait(Link& link, TimePoint now);
  void add_round_trip(NodeId sender, Link& link, Duration round_trip, TimePoint now);
  void evaluate_link_capacity();
  void evaluate_queue_delay();
  void evaluate_round_trips(Duration floor);
  void add_body_waits(proto::NodeReport& report, TimePoint now);

  BootId boot_id_;
  std::function<void()> on_change_;
  boost::container::flat_map<NodeId, Link> links_;
  // The round trips of the last senders, less their bases. One for each sender.
  std::vector<std::pair<Duration, NodeId>> recent_excesses_;
  std::vector<Duration> excess_samples_;  // Of the smallest of those.
  TimePoint next_sample_time_;
  Duration queue_delay_{};
  Duration min_round_trip_{};
  std::vector<std::pair<NodeId, Duration>> late_peers_;  // Of the last window.

  TimePoint long_queue_time_ = TimePoint::max();  // Since when the write queue has been long.
  TimePoint window_start_time_;
  std::array<Window, 3> windows_{};  // The current one first.
  uint32_t last_messages_per_s_ = 0;
  uint32_t link_capacity_per_s_ = 0;
  TimePoint surge_period_start_time_;
  uint32_t surge_request_count_ = 0;
  TimePoint surge_end_time_;
  bool is_surge_ = false;

  bool has_reported_queue_ = false;
  Duration reported_wait_{};  // The longest in the last report.
  Duration longest_wait_{};   // Since then.
};

}  // namespace picket
