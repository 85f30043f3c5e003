// Limits the CPU time of listings that ask a node for many groups, while it serves gets and puts.
//
// The budget is a token bucket of index seeks. Its rate starts at the minimum, and grows slowly
// while listings use it. Each late tick of the loop halves it. So about one tick in a hundred is
// late because of listings, and they can still use idle cores. See journal/listing-queue.md.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace picket {

class ListingBudget {
 public:
  // Seeks a second. One takes about 10 us, so this is a twentieth of a core.
  static constexpr double kMinRate = 5000;
  // The bucket holds the seeks of this duration.
  static constexpr double kBurstSeconds = 4;

  // `tick_delay` is how late this call is. `keyed_request_count` is the node's total of reads and
  // writes.
  void on_tick(Duration tick_delay, uint64_t keyed_request_count, TimePoint now);

  // `rank` is from 0 to 1, and a higher one needs a fuller bucket. A listing succeeds only if every
  // node admits it, so it must have the same rank on all nodes.
  [[nodiscard]] bool can_admit(double rank) const {
    return is_idle_ || seek_balance_ > rank * get_capacity() / 2;
  }
  // The balance may become negative, so a listing of any size can be admitted.
  void charge_seeks(double seek_count) { seek_balance_ -= seek_count; }

 private:
  [[nodiscard]] double get_capacity() const { return rate_ * kBurstSeconds; }

  double rate_ = kMinRate;
  double seek_balance_ = kMinRate * kBurstSeconds;
  bool is_idle_ = true;  // No read or write has arrived recently, so no limit applies.
  uint64_t keyed_request_count_ = 0;
  TimePoint idle_time_;  // is_idle_ holds from then on, unless that count changes.
  TimePoint tick_time_;
};

}  // namespace picket
