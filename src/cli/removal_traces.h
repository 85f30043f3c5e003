// Reads what the cluster remembers about the destroyed versions of a key (V9).
#pragma once

#include <chrono>
#include <string>

#include "client/client_core.h"

namespace picket {

// Both are upper bounds, because keys share a trace. They cover only the removals at
// kRemovalTraceFeatureVersion or later.
struct KeyRemovals {
  // No destroyed object of the key was current after this time.
  std::chrono::system_clock::time_point current_until;
  Version last_emptying;  // The last removal of a newest version that promoted no object.
};

// Call it on the client's thread. It covers each removal that was acknowledged before the call.
void read_key_removals(ClientCore& client, BucketId bucket, const std::string& key,
                       Callback<KeyRemovals> done);

}  // namespace picket
