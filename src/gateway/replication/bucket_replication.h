// One gateway's part in one replication: it delivers events, and may run the sync.
#pragma once

#include "gateway/feed/delivery_handler.h"
#include "gateway/replication/bucket_sync.h"
#include "gateway/replication/key_copier.h"

namespace picket::gateway {

class BucketReplication {
 public:
  BucketReplication(Runtime& runtime, ClientCore& client, const FeedConsumer& consumer,
                    const BucketSubscription& subscription,
                    std::shared_ptr<Destination> destination, SyncOwner owner);

  Task<DeliveryResult> deliver_event(const FeedDelivery& delivery);

  [[nodiscard]] const Destination& get_destination() const { return *destination_; }
  void stop() { sync_.stop(); }
  // Whether it has stopped, and no task runs any more.
  [[nodiscard]] bool is_finished() const { return sync_task_.await_ready() && active_count_ == 0; }

 private:
  Task<> wait_for_check();
  Task<bool> may_destroy_last_copy(const FeedDelivery& delivery);

  Runtime& runtime_;
  ClientCore& client_;
  const FeedConsumer& consumer_;
  std::shared_ptr<Destination> destination_;
  RemoteBucket remote_;
  KeyCopier copier_;
  BucketSync sync_;
  size_t active_count_ = 0;
  Task<> sync_task_ = sync_.run();
};

}  // namespace picket::gateway
