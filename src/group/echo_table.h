// What one node knows from the headers of its peers' messages.
//
// Each message carries a stamp of its sender and echoes the newest stamp of its receiver. Stamps
// increase even if the clock stops. So the echo of a stamp that was made after a request arrived
// proves that the peer still had the echo's map epoch after that arrival (S9).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/types.h"
#include "map/cluster_map.h"
#include "proto/peer.pb.h"

namespace picket {

class EchoTable {
 public:
  // A former peer's clock may have been set since.
  static constexpr Duration kWallSampleLifetime = std::chrono::seconds(3);

  EchoTable(const ClusterMap& map, BootId boot_id) : map_(map), boot_id_(boot_id) {}

  // Returns `now`, or just after the previous stamp if the clock has not advanced.
  TimePoint make_stamp(TimePoint now) {
    return last_stamp_ = std::max(now, last_stamp_ + Duration(1));
  }
  // Fills the sender's identity, its stamp and its echo.
  void fill_header(NodeId receiver, TimePoint now, proto::PeerMessage& message);
  void on_message(NodeId sender, const proto::PeerMessage& message, TimePoint now);

  // Whether `member` has echoed a stamp after `stamp`, with a map from `min_epoch` to this node's.
  [[nodiscard]] bool has_echo(Member member, Epoch min_epoch, TimePoint stamp) const;
  // An echo for each group's reads would lengthen the queue of an overloaded peer, so one that is
  // late is not asked again. If this returns false, take_deferred_echo() returns true once the late
  // echo has arrived.
  [[nodiscard]] bool try_request_echo(NodeId node, TimePoint now);
  [[nodiscard]] bool take_deferred_echo(NodeId node, TimePoint now);
  // Call it before fill_header() and find_median_wall_time(). Returns a stamp of when this node's
  // wall clock last stepped against `now`, as it also does when the host resumes from a freeze. An
  // echo of an earlier stamp says nothing about the present.
  TimePoint detect_clock_step(TimePoint now, std::chrono::system_clock::time_point wall_time);
  // The median of the most that the peers' wall clocks can read at `now`, by their recent echoes.
  [[nodiscard]] std::optional<std::chrono::system_clock::time_point> find_median_wall_time(
      TimePoint now);

 private:
  struct Echo {
    Epoch epoch{};
    TimePoint stamp = TimePoint::min();
  };
  // The peer's wall clock read at most `wall_time_s` when it had held this node's `stamp` for
  // `age`. That bound holds however long the message was delayed.
  struct WallSample {
    TimePoint stamp = TimePoint::min();
    Duration age{};
    uint32_t wall_time_s = 0;
  };
  struct Peer {
    BootId boot_id{};
    TimePoint received_stamp = TimePoint::min();
    TimePoint received_time;  // Of received_stamp, on this node's clock.
    WallSample wall_sample;
    Echo newest;
    Echo previous;  // Still counts while `newest` is tagged with a map that has not arrived.
    TimePoint echo_request_time = TimePoint::min();  // Of the first that is unanswered.
    bool has_deferred_echo = false;
  };

  const ClusterMap& map_;
  BootId boot_id_;
  TimePoint last_stamp_ = TimePoint::min();
  boost::unordered_flat_map<NodeId, Peer> peers_;
  // From this node's monotonic clock to its wall clock, and to the median.
  std::optional<Duration> own_wall_offset_;
  Duration wall_offset_{};
  TimePoint clock_step_stamp_ = TimePoint::min();
  TimePoint wall_offset_expiry_ = TimePoint::min();
};

}  // namespace picket
