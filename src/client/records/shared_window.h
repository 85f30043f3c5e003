// Enlarges a node's window if its delay is no queue. See journal/delay-and-queueing.md.
//
// A smaller window does not shorten a link's delay. Only a test tells a link from a queue: behind a
// link, more requests in flight yield more replies at the same latency. One client's part of the
// replies may be too small to show that. So the node counts its replies to all throttled clients,
// whose windows a delay has closed, and they all act on that count:
//
// - Together they may always have 32 requests in flight, each in proportion to its replies.
// - If the latency is steady, they probe: they double their windows at the same time on the node's
//   clock. They keep doubling while the latency is unchanged, or rises far less than the count's
//   rate. Otherwise they halve their windows again.
#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"
#include "proto/client.pb.h"

namespace picket {

class SharedWindow {
 public:
  // For every reply. `is_throttled` says that the node counts this client's requests.
  void on_reply(TimePoint now, const proto::ClientReply& reply, bool is_throttled,
                Duration queueing_delay);
  // Follows on_reply() if the reply has a `latency`, which is divided by the queues on its path.
  // `has_waiters` says that a larger window would admit more requests.
  void add_sample(TimePoint now, Duration latency, bool has_waiters);

  // This client's part of the 32 requests, or 0 if it is unknown.
  [[nodiscard]] double get_share() const;
  // The factor of the window, at least 1.
  [[nodiscard]] double get_gain() const { return gain_; }
  // Whether the window may be about to grow, so that its waiters are no overload yet.
  [[nodiscard]] bool is_probing(TimePoint now) const { return now < probe_end_time_; }

 private:
  struct Round {
    TimePoint start_time;
    uint64_t start_reply_count = 0;
    Duration max_latency{};
    bool has_waiters = false;
  };

  void finish_round(TimePoint now);
  void extend_probe(TimePoint now, Duration latency);

  bool is_throttled_ = false;
  uint64_t reply_count_ = 0;
  double reply_stride_ = 0;  // The counted replies for each one to this client. Smoothed.
  int stride_sample_count_ = 0;
  Round round_;
  // Of the last round with a gain of 1.
  double reference_replies_per_s_ = 0;
  Duration reference_latency_{};
  double gain_ = 1;
  // The node's clock, in probe intervals: at its last reply, and at the last probe since this
  // client became throttled.
  int64_t interval_index_ = 0;
  std::optional<int64_t> probe_index_;
  TimePoint probe_end_time_ = TimePoint::min();
};

}  // namespace picket
