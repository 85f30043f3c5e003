#include "gateway/replication/bucket_replication.h"

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "config/status_error.h"
#include "group/reservation.h"

namespace picket::gateway {
namespace {

constexpr Duration kCheckPollInterval = std::chrono::milliseconds(100);
constexpr Duration kCheckTimeout = std::chrono::seconds(10);

// Such an error concerns only its key.
bool is_key_error(StatusCode code) {
  return code == StatusCode::kInvalidArgument || code == StatusCode::kConditionFailed;
}

struct LastCopyError : StatusError {
  LastCopyError()
      : StatusError({StatusCode::kInvalidArgument,
                     "the destination may have the only copy of a lost object: copy it back, or "
                     "delete it there"}) {}
};

// Whether a client has deleted the key since `epoch`, whatever the key had before. The removal of
// one version does not count, even of a new one: that may be the marker of an expiry.
bool is_delete_since(const FeedDelivery& delivery, Epoch epoch) {
  const proto::FeedEvent& event = delivery.event;
  return delivery.version.epoch >= epoch &&
         (event.type() == proto::FEED_DELETE_MARKER ||
          (event.type() == proto::FEED_DELETE && event.target_epoch() == 0));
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
      bucket_name_(subscription.bucket_name),
      remote_(runtime, *destination_->http, destination_->signer, subscription.remote_bucket),
      copier_(runtime, client, subscription.bucket_name, remote_),
      sync_(runtime, client, subscription, *destination_, remote_, std::move(owner)) {}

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

TimePoint BucketReplication::get_write_deadline(const FeedDelivery& delivery) const {
  if (sync_.get_state().is_being_removed()) return {};
  return consumer_.find_lease_end(delivery.id).value_or(TimePoint());
}

bool BucketReplication::has_loss_after(const FeedDelivery& delivery, uint64_t epoch) const {
  const BucketSubscription& subscription = *delivery.subscription;
  const Subscription* current =
      find_subscription(client_.get_map(), subscription.bucket_id, subscription.id);
  return current != nullptr && to_number(current->gap_epoch) > epoch;
}

// F9: only a client's put or delete after the loss shows that the copy is no longer needed. An
// expiry, a change of tags and a promotion all follow from the older version that the loss has
// left.
std::optional<Epoch> BucketReplication::find_possible_loss(const FeedDelivery& delivery,
                                                           const SourceObject* source) const {
  const proto::ReplicationState& state = sync_.get_state();
  const uint64_t resolved_epoch =
      state.protection_epoch() != 0 ? state.protection_epoch() : state.start_epoch();
  if (!has_loss_after(delivery, resolved_epoch) || PICKET_WEAKENED("replica_follows_loss")) {
    return std::nullopt;
  }
  const ClusterMap& map = client_.get_map();
  // A rebuild can return a whole bucket empty, without a loss in any group.
  if (source == nullptr && is_sync_event(delivery.event)) return map.epoch;
  const std::string key =
      make_storage_key(KeySpace::kObject, delivery.subscription->bucket_id, delivery.event.key());
  const auto& losses = map.get_group(map.find_group(get_placement_hash(key))).losses;
  if (losses.empty()) return std::nullopt;
  const Epoch epoch = std::ranges::max(losses, {}, &GroupLoss::epoch).epoch;
  if (to_number(epoch) <= resolved_epoch || is_delete_since(delivery, epoch) ||
      (source != nullptr && source->get_info().version.epoch >= epoch) ||
      (delivery.version.epoch >= epoch && PICKET_WEAKENED("replica_follows_expiry_after_loss"))) {
    return std::nullopt;
  }
  return epoch;
}

Task<> BucketReplication::require_replaceable_copy(const FeedDelivery& delivery,
                                                   SourceObject* source) {
  const std::optional<Epoch> loss_epoch = find_possible_loss(delivery, source);
  if (!loss_epoch) co_return;
  const KeyPresence presence = co_await remote_.find_key(delivery.event.key());
  if (presence != KeyPresence::kPresent) co_return;
  if (source != nullptr) {
    const CopyComparison comparison = co_await compare_copy(*source, remote_);
    const bool has_new_tags = source->get_info().change_version.epoch >= *loss_epoch;
    if (comparison.state == CopyState::kEqual ||
        (comparison.state == CopyState::kHasOtherTags && has_new_tags)) {
      co_return;
    }
  }
  // A sync may have started, and then needs its events.
  if (has_loss_after(delivery, sync_.get_state().start_epoch())) co_await sync_.fetch_state();
  if (find_possible_loss(delivery, source)) throw LastCopyError();
}

Task<DeliveryResult> BucketReplication::deliver_event(const FeedDelivery& delivery) {
  const proto::FeedEventType type = delivery.event.type();
  KeyCopy copy{.key = delivery.event.key(),
               .may_be_equal = delivery.may_be_repeat || delivery.failure_count > 0 ||
                               delivery.event.is_recheck() || type == proto::FEED_COMPARE_KEY ||
                               type == proto::FEED_PUT_TAGS || type == proto::FEED_DELETE_TAGS};
  copy.lease.get_end_time = [&] { return get_write_deadline(delivery); };
  copy.check_source = [&](SourceObject* source) {
    return require_replaceable_copy(delivery, source);
  };
  DeliveryResult result;
  const Reservation activity(active_count_, 1);
  try {
    if (type == proto::FEED_GAP) {
      co_await sync_.record_gap();
    } else {
      co_await wait_for_check();
      const bool is_being_removed = sync_.get_state().is_being_removed();
      copy.is_from_sync = is_sync_event(delivery.event);
      copy.limits = sync_.get_state().key_limits();
      if (delivery.may_be_repeat) co_await copier_.abort_earlier_uploads(copy);
      if (!is_being_removed) co_await copier_.copy_key(copy);
    }
  } catch (const std::runtime_error& error) {
    const auto* status_error = dynamic_cast<const StatusError*>(&error);
    result.outcome =
        copy.lease.has_unknown_outcome ? proto::FEED_OUTCOME_UNKNOWN : proto::FEED_FAILED;
    result.is_destination_down = status_error != nullptr && !is_key_error(status_error->get_code());
    result.error = fmt::format("{}, for key {:?}", error.what(), copy.key);
    // The replication is incomplete until a sync, which finds this key again. But a sync that
    // protects the copies of an earlier loss must not end without it.
    if (dynamic_cast<const LastCopyError*>(&error) != nullptr &&
        (sync_.get_state().protection_epoch() == 0 ||
         PICKET_WEAKENED("second_loss_ends_protection")) &&
        has_loss_after(delivery, sync_.get_state().start_epoch())) {
      result = {};
    }
  }
  co_return result;
}

}  // namespace picket::gateway
