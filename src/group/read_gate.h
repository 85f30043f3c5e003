// Decides when an active primary may answer a read from its committed state (S9).
//
// Two conditions must hold. No later interval had activated at some instant after the read arrived,
// which a quorum of grants shows. And every write to the key that was in the log when the read
// arrived is committed, because a hedged read may already have returned it (S11).
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "group/replica.h"

namespace picket {

class ReadGate {
 public:
  // Receives false if the interval ended, or the wait took too long.
  using Done = std::function<void(bool)>;

  explicit ReadGate(Replica& replica) : replica_(replica) {}

  [[nodiscard]] bool is_key_readable(std::string_view key, TimePoint arrival_stamp) const;
  void wait_for_key(std::string_view key, TimePoint arrival_stamp, Done done);
  // Waits until the index reflects every write that is in the log now, and a quorum has applied the
  // map of `quorum_epoch`. May call back at once.
  void wait_for_index(TimePoint arrival_stamp, Epoch quorum_epoch, Done done);

  // Call when the log, the grants or the time has advanced.
  void release_reads();
  void abandon_reads();

 private:
  struct Waiter {
    TimePoint arrival_stamp;
    uint64_t commit_sequence = 0;
    uint64_t applied_sequence = 0;
    Done done;
    Epoch quorum_epoch{};
    bool is_confirmed = false;
  };

  [[nodiscard]] uint64_t find_uncommitted_write(std::string_view key) const;
  [[nodiscard]] bool is_interval_confirmed(TimePoint arrival_stamp, Epoch quorum_epoch) const;
  [[nodiscard]] bool is_ready(const Waiter& waiter) const;
  void add_waiter(Waiter waiter);

  Replica& replica_;
  std::vector<Waiter> waiters_;
};

}  // namespace picket
