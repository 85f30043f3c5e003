// F6: removes each retired webhook once its events are delivered. Every gateway does so, because
// the removal is by id, and a retired webhook never gets another event.
#pragma once

#include <vector>

#include "client/client_core.h"

namespace picket::gateway {

// Use it only on the client's loop, and destroy it only after that has stopped.
class RetiredWebhookRemover {
 public:
  RetiredWebhookRemover(Runtime& runtime, ClientCore& client)
      : runtime_(runtime), client_(client) {}

  // Call it periodically.
  void follow_map();

 private:
  void check_webhook(const BucketSubscription& webhook);

  Runtime& runtime_;
  ClientCore& client_;
  Epoch epoch_{};  // Of the map that has `webhooks_`.
  std::vector<BucketSubscription> webhooks_;
  size_t check_count_ = 0;
  TimePoint next_check_time_;
};

}  // namespace picket::gateway
