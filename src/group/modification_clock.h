// Gives each object that a primary stores its modification time.
//
// The times of a group increase with its log, which carries the latest one across snapshots and
// primaries. So a key's time never decreases, whatever the clocks, and also across a delete. A time
// is the earlier of the writer's and the primary's: a single clock that is far ahead would
// otherwise put all later times of the group into the future.
//
// HTTP dates have whole seconds. A version is marked if an earlier one of its key may have the same
// second, because a date then does not show which of the two a cache holds.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <chrono>
#include <cstdint>

#include "proto/object.pb.h"

namespace picket {

// For one interval of one group.
class ModificationClock {
 public:
  // Beyond this many keys in one second, all further versions of that second are marked.
  static constexpr size_t kMaxKeyCount = 1024;

  // Sets the time in `entry`, a put or a marker, and in the attributes of its record if that is an
  // object. `latest_time_us` is the time in the log's last entry.
  void assign_time(proto::LogEntry& entry, int64_t latest_time_us,
                   std::chrono::system_clock::time_point now);

 private:
  // Returns whether the key may already have a version in `second`.
  bool record_key(uint64_t key_hash, int64_t second, int64_t latest_second);

  // The second for which `key_hashes_` is complete. A former primary's keys are not known.
  int64_t tracked_second_ = -1;
  boost::unordered_flat_set<uint64_t> key_hashes_;
};

}  // namespace picket
