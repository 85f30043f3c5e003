// How long a read waits for its primary before it is hedged. See journal/hedging.md.
//
// A hedge at the 98th percentile ends too late to lower the 99th. One at the 95th does, but adds a
// tenth to the requests, so it is used only while bodies are small and few requests are in flight.
// Large bodies add a margin, because a hedge gains little if their transfer takes longer anyway.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace picket {

class HedgeDelay {
 public:
  struct Load {
    size_t request_count = 0;  // In flight.
    size_t node_count = 0;
  };

  explicit HedgeDelay(int early_percentile = kEarlyPercentile)
      : early_{early_percentile}, late_{kLatePercentile} {}

  // `announced_bytes` is the size of an object whose large body follows the reply.
  void add_sample(Duration latency, size_t body_bytes, size_t announced_bytes = 0);
  [[nodiscard]] Duration get_delay(Load load) const;
  // The fraction of reads that are hedged only because the delay is the early one.
  [[nodiscard]] double get_early_fraction(Load load) const {
    return (kLatePercentile - choose_percentile(load).percent) / 100.0;
  }

 private:
  static constexpr int kEarlyPercentile = 95;
  static constexpr int kLatePercentile = 98;

  // Tracked in constant space: for the 98th, the estimate rests where 1 step up balances 49 steps
  // down. One outlier moves it by one step, however large the outlier is.
  struct Percentile {
    int percent = 0;
    Duration estimate = std::chrono::milliseconds(2);

    void add_sample(Duration latency);
  };

  [[nodiscard]] const Percentile& choose_percentile(Load load) const;

  Percentile early_;
  Percentile late_;
  double mean_body_bytes_ = 0;
  double mean_announced_bytes_ = 0;
};

}  // namespace picket
