// A node's foreground latency without background work, and the limits that follow from it. A
// sample is the 99th percentile of one period.
//
// Clients' targets are relative to their own tail. So a period is late only beyond the tail of the
// reference: on a host that stalls for 60 ms, a period of 20 ms instead of 10 means nothing. A long
// tail would hide a standing queue, so several periods in a row are also late beyond the median.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "base/types.h"

namespace picket {

class LatencyReference {
 public:
  struct Limits {
    Duration tail{};      // Of each period.
    Duration standing{};  // Several consecutive periods beyond it are late.
    // The share of the reference that exceeds `tail`, plus its standard error.
    double usual_late_share = 0;
  };

  void add_idle_period(Duration latency);
  // Adds the periods of one pause of the work, at least one. Returns whether the host has become
  // noisier: `min_late_count` of them exceed the tail limit, or all exceed the standing limit.
  // After a change either way, the pause makes up half of the reference.
  bool add_pause(std::span<const Duration> latencies, size_t min_late_count);
  [[nodiscard]] const Limits& get_limits();

 private:
  void keep_last_samples(size_t count);

  std::deque<Duration> samples_{Duration()};
  std::optional<Limits> limits_;  // Empty after `samples_` has changed.
};

}  // namespace picket
