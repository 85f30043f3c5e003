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
  [[nodiscard]] const std::string& get_bucket_name() const { return bucket_name_; }
  void stop() { sync_.stop(); }
  // Whether it has stopped, and no task runs any more.
  [[nodiscard]] bool is_finished() const { return sync_task_.await_ready() && active_count_ == 0; }

 private:
  Task<> wait_for_check();
  [[nodiscard]] TimePoint get_write_deadline(const FeedDelivery& delivery) const;
  // Whether the source has accepted a loss after `epoch`.
  [[nodiscard]] bool has_loss_after(const FeedDelivery& delivery, uint64_t epoch) const;
  // Returns the epoch of a loss that may be the cause of the key's state, if there is one.
  [[nodiscard]] std::optional<Epoch> find_possible_loss(const FeedDelivery& delivery,
                                                        const SourceObject* source) const;
  Task<> require_replaceable_copy(const FeedDelivery& delivery, SourceObject* source);

  Runtime& runtime_;
  ClientCore& client_;
  const FeedConsumer& consumer_;
  std::shared_ptr<Destination> destination_;
  std::string bucket_name_;
  RemoteBucket remote_;
  KeyCopier copier_;
  BucketSync sync_;
  uint64_t active_count_ = 0;
  Task<> sync_task_ = sync_.run();
};

}  // namespace picket::gateway
