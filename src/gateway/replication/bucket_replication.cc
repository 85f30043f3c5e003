#include "gateway/replication/bucket_replication.h"

#include "base/test_hooks.h"
#include "config/status_error.h"

namespace picket::gateway {
namespace {

constexpr Duration kCheckPollInterval = std::chrono::milliseconds(100);
constexpr Duration kCheckTimeout = std::chrono::seconds(10);

// Such an error concerns only its key.
bool is_key_error(StatusCode code) {
  return code == StatusCode::kInvalidArgument || code == StatusCode::kConditionFailed;
}

}  // namespace

BucketReplication::BucketReplication(Runtime& runtime, ClientCore& client,
                                     const FeedConsumer& consumer,
                                     const BucketSubscription& subscription,
                                     std::shared_ptr<Destination> destination, SyncOwner owner)
    : runtime_(runtime),
      client_(client),
      consumer_(consumer),
      destination_(std::move(destination)),
      remote_(runtime, *destination_->http, destination_->signer, subscription.remote_bucket),
      copier_(runtime, client, subscription.bucket_name, remote_),
      sync_(runtime, client, subscription, destination_->record, remote_, std::move(owner)) {}

Task<> BucketReplication::wait_for_check() {
  const TimePoint deadline = runtime_.get_time() + kCheckTimeout;
  // Any change of a destination raises it.
  const uint64_t key_version = client_.get_map().access_key_version;
  while (!sync_.is_destination_checked(key_version) &&
         !PICKET_WEAKENED("replica_written_before_check")) {
    if (runtime_.get_time() >= deadline) {
      throw_error(StatusCode::kUnavailable, "no sync has checked the destination");
    }
    co_await sleep_for(runtime_, kCheckPollInterval);
  }
}

// After `accept-loss`, the destination may have the only copy of an object. An event from before
// the loss, or from a sync, would replace it with the source's older state.
Task<bool> BucketReplication::may_destroy_last_copy(const FeedDelivery& delivery) {
  const BucketSubscription& subscription = *delivery.subscription;
  const auto has_new_loss = [&] {
    const Subscription* current =
        find_subscription(client_.get_map(), subscription.bucket_id, subscription.id);
    return current != nullptr && to_number(current->gap_epoch) > sync_.get_state().start_epoch();
  };
  if (!has_new_loss() || PICKET_WEAKENED("replica_follows_loss")) co_return false;
  if (!is_sync_event(delivery.event)) {
    Completion<Result<Location>> lookup;
    client_.locate(subscription.bucket_name, delivery.event.key(), lookup.get_callback());
    Result<Location> location = co_await lookup;
    const GroupId group{get_or_throw(std::move(location)).group};
    if (std::ranges::none_of(client_.get_map().get_group(group).losses, [&](const GroupLoss& loss) {
          return loss.epoch > delivery.version.epoch;
        })) {
      co_return false;
    }
  }
  // A new sync may have accepted the loss, and needs its events.
  co_await sync_.fetch_state();
  co_return has_new_loss();
}

Task<DeliveryResult> BucketReplication::deliver_event(const FeedDelivery& delivery) {
  const proto::FeedEventType type = delivery.event.type();
  KeyCopy copy{.key = delivery.event.key(),
               .may_be_equal = delivery.may_be_repeat || delivery.failure_count > 0 ||
                               delivery.event.is_recheck() || type == proto::FEED_COMPARE_KEY ||
                               type == proto::FEED_PUT_TAGS || type == proto::FEED_DELETE_TAGS};
  copy.lease.get_end_time = [&] {
    return consumer_.find_lease_end(delivery.id).value_or(TimePoint());
  };
  DeliveryResult result;
  ++active_count_;
  try {
    if (type == proto::FEED_GAP) {
      co_await sync_.record_gap();
    } else {
      co_await wait_for_check();
      copy.is_from_sync = is_sync_event(delivery.event);
      copy.limits = sync_.get_state().key_limits();
      if (delivery.may_be_repeat) co_await copier_.abort_earlier_uploads(copy);
      const bool is_skipped = co_await may_destroy_last_copy(delivery);
      if (!is_skipped) co_await copier_.copy_key(copy);
    }
  } catch (const std::runtime_error& error) {
    const auto* status_error = dynamic_cast<const StatusError*>(&error);
    result.outcome =
        copy.lease.has_unknown_outcome ? proto::FEED_OUTCOME_UNKNOWN : proto::FEED_FAILED;
    result.is_destination_down = status_error != nullptr && !is_key_error(status_error->get_code());
    result.error = fmt::format("{}, for key {:?}", error.what(), copy.key);
  }
  --active_count_;
  co_return result;
}

}  // namespace picket::gateway
