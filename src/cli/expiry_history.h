// What a return knows about the lifecycle rules that may have deleted a bucket's objects.
#pragma once

#include <string>

#include "client/threaded_client.h"
#include "gateway/lifecycle/lifecycle_rules.h"

namespace picket {

struct ExpiryHistory {
  gateway::LifecycleRules rules;  // The present ones that expire current objects.
  // Before this epoch, the bucket may have had other rules.
  Epoch complete_since{};

  [[nodiscard]] bool has_rule(const std::string& key) const;
  // Whether a rule may have expired `key` after `epoch`.
  [[nodiscard]] bool may_have_expired(const std::string& key, Epoch epoch,
                                      const gateway::LifecycleRules& ignored_rules = {}) const;
};

// Throws StatusError.
ExpiryHistory fetch_expiry_history(ThreadedClient& client, BucketId bucket);

}  // namespace picket
