// F10: applies a delete that a replication never sent, after a failover to its destination. A
// replication in the other direction would otherwise bring the deleted object back.
#pragma once

#include "picket/blocking_client.h"

namespace picket {

struct SiteBucket {
  BlockingClient client;
  std::string name;
};

// `key` has a pending event. Returns whether its copy at `destination` was deleted, or replaced
// with the version that a delete has promoted at `source`. It keeps a copy that has changed since
// `failover_time`. Throws StatusError.
bool apply_unsent_delete(SiteBucket& source, SiteBucket& destination, const std::string& key,
                         std::chrono::system_clock::time_point failover_time);

}  // namespace picket
