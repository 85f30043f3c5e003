// Measures this node's load, and how late its peers' messages and its large writes are. Every peer
// message echoes a clock stamp, so this sends nothing. See journal/health-model.md.
//
// A delay that one peer shows may be that peer's. One that several peers show in a row is this
// node's own.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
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

  // Call for every peer message and request.
  void count_message(std::span<const Buffer> bodies);
  void on_peer_message(NodeId sender, const proto::PeerMessage& message,
                       std::span<const Buffer> bodies, TimePoint now);
  // A staged body waits until one of its receivers acknowledges it.
  void on_body_sent(NodeId receiver, uint64_t body_id, TimePoint now);
  // The body that was sent last may take `allowance` longer.
  void extend_last_body(Duration allowance);
  void on_tick(bool has_long_write_queue, TimePoint now);
  // Judges the messages since the last call. A round trip below `floor` is never late.
  void end_window(Duration floor, TimePoint now);

  // By how much the last few peers' messages were all late.
  [[nodiscard]] Duration get_queue_delay() const;
  // Whether a queue has formed, or the backlog has doubled, since fill_report().
  [[nodiscard]] bool needs_report() const;
  void fill_report(proto::NodeReport& report, TimePoint now);

 private:
  // The minimum of the newest samples of the last few senders.
  class SharedDelay {
   public:
    void add_sample(NodeId sender, Duration delay);
    // Zero until two senders have samples.
    [[nodiscard]] Duration get_delay() const;

   private:
    std::array<std::pair<NodeId, Duration>, 3> samples_{};  // Newest first.
    size_t sample_count_ = 0;
  };
  struct SentBody {
    uint64_t body_id = 0;
    TimePoint start_time;
    Duration wait{};  // Until a receiver was last heard, so that silent ones count for nothing.
    std::vector<NodeId> receivers;
  };
  // The measurements of one report interval.
  struct Window {
    uint64_t load = 0;
    std::vector<Duration> queue_delays;
    Duration backlog{};
  };

  void update_sent_bodies(NodeId receiver, uint64_t received_body_id, TimePoint now);

  BootId boot_id_;
  boost::unordered_flat_map<NodeId, Duration> longest_round_trips_;  // In this window.
  std::vector<std::pair<NodeId, Duration>> late_peers_;              // Of the last one.
  SharedDelay round_trip_;
  TimePoint next_sample_time_;
  Duration base_round_trip_ = Duration::max();  // Without queues.

  std::deque<SentBody> sent_bodies_;
  SharedDelay transfer_time_;  // Of the staged bodies that arrive.
  Duration longest_transfer_time_{};
  TimePoint short_queue_time_ = TimePoint::max();  // When the write queue was last short.
  Duration tick_backlog_{};

  TimePoint window_start_time_;
  Window window_;
  proto::LoadReport last_window_;
  proto::LoadReport reported_;
};

}  // namespace picket
