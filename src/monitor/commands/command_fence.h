// Keeps a command that has timed out from taking effect after a later one, without any clock.
//
// The leader answers a command's first attempt with a fencing token, and executes only an attempt
// that has a valid one. Executing a different command about the same subject invalidates the token,
// and so does a new term. Only a client that still waits can get a new one. A subject is a bucket's
// name, an access key's id, or the rest of the cluster.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "map/cluster_map.h"
#include "proto/monitor.pb.h"

namespace picket {

// For one term of one leader.
class CommandFence {
 public:
  // `first_token` must be random.
  explicit CommandFence(uint64_t first_token) : slots_(kSlotCount, {.token = first_token}) {}

  // Returns the token with which the client must repeat `command`, or nothing if the caller must
  // execute it now. `map` is the draft's.
  std::optional<uint64_t> admit_command(const ClusterMap& map,
                                        const proto::CommandRequest& command);

 private:
  // Subjects that share a slot only cause further attempts.
  static constexpr size_t kSlotCount = 4096;

  struct Slot {
    uint64_t token = 0;             // Increases with each command that is executed.
    uint64_t request_checksum = 0;  // Of the last one.
    uint64_t repetition_count = 0;  // The number of consecutive commands with that checksum.
  };

  std::vector<Slot> slots_;
};

}  // namespace picket
