// F8: the intervals in which no primary has leased a replicated key with a row of an earlier
// interval, as far as one replica has seen its log grow.
//
// An interval fences all earlier ones before its activation entry is appended. If that entry
// announces it, its primary leases no inherited row until an entry that says so is committed. So
// while the log has no such entry, a row was last leased before the first activation after it, and
// the wait for that lease does not start again with each primary.
#pragma once

#include <optional>
#include <vector>

#include "base/types.h"
#include "proto/object.pb.h"

namespace picket {

class ActivationHistory {
 public:
  // `previous_epoch` is that of the entry before `entry`.
  void add_entry(const proto::LogEntry& entry, Epoch previous_epoch, TimePoint now);
  // Call it when the log changes in any other way.
  void clear() { activations_.clear(); }
  // Returns a copy without the intervals outside (`after`, `before`).
  [[nodiscard]] ActivationHistory select_intervals(Epoch after, Epoch before) const;
  // Returns a time after which no row of `row_epoch` was leased or had its lease renewed.
  [[nodiscard]] std::optional<TimePoint> find_fence_time(Epoch row_epoch) const;

 private:
  struct Activation {
    Epoch epoch{};
    TimePoint time;  // When this replica appended it.
  };

  std::vector<Activation> activations_;  // Oldest first. Omitting one only lengthens a wait.
};

}  // namespace picket
