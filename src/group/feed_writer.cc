#include "group/feed_writer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "group/write_admission.h"
#include "proto/attributes.pb.h"
#include "store/version_entries.h"

namespace picket {
namespace {

// An event omits a longer one, so that its row stays far below kMaxAttributeBytes.
constexpr size_t kMaxEtagBytes = 1024;

proto::Attributes parse_attributes(const proto::WriteRequest& request) {
  proto::Attributes attributes;
  if (!attributes.ParseFromString(request.object().attributes())) attributes.Clear();
  return attributes;
}

proto::FeedEventType get_event_type(const proto::WriteRequest& request,
                                    const BucketRecord& bucket) {
  const bool names_version = is_history_key(request.object().key());
  if (request.is_delete()) {
    const bool adds_marker = !names_version && bucket.versioning != Versioning::kOff;
    if (request.access_key_version() != 0) {
      return adds_marker ? proto::FEED_EXPIRE_MARKER : proto::FEED_EXPIRE;
    }
    return adds_marker ? proto::FEED_DELETE_MARKER : proto::FEED_DELETE;
  }
  if (names_version) {
    return request.object().version_state().tags().empty() ? proto::FEED_DELETE_TAGS
                                                           : proto::FEED_PUT_TAGS;
  }
  if (request.event_type() == proto::FEED_COPY || request.event_type() == proto::FEED_POST) {
    return request.event_type();
  }
  return request.object().needs_reclaim() && parse_attributes(request).part_count() != 0
             ? proto::FEED_COMPLETE_UPLOAD
             : proto::FEED_PUT;
}

bool selects_event(const Subscription& webhook, proto::FeedEventType type) {
  return ((webhook.event_mask >> static_cast<unsigned>(type)) & 1U) != 0;
}

void describe_object(const proto::WriteRequest& request, const proto::LogEntry& entry,
                     proto::FeedEvent& event) {
  event.set_is_versioned(entry.object().version_state().is_versioned());
  event.set_is_delete_marker(entry.object().version_state().is_delete_marker());
  event.set_target_epoch(entry.version_change().epoch());
  event.set_target_sequence(entry.version_change().sequence());
  if (entry.type() != proto::ENTRY_PUT) return;
  const proto::Attributes attributes = parse_attributes(request);
  if (attributes.etag().size() <= kMaxEtagBytes) event.set_etag(attributes.etag());
  const uint64_t chunked_size =
      attributes.has_extent() ? attributes.extent().size() : attributes.total_size();
  event.set_size(attributes.has_upload() ? chunked_size : request.object().size());
}

}  // namespace

const BucketRecord* FeedWriter::find_subscribed_bucket(std::string_view storage_key) const {
  const ClusterMap& map = environment_.map;
  if (map.last_subscription_id == SubscriptionId{} ||
      (get_key_space(storage_key) != KeySpace::kObject && !is_history_key(storage_key))) {
    return nullptr;
  }
  const auto found = map.buckets.find(get_bucket_id(storage_key));
  return found == map.buckets.end() || found->second.subscriptions.empty() ? nullptr
                                                                           : &found->second;
}

bool FeedWriter::is_full(SubscriptionId subscription) const {
  return environment_.gauges.get_outbox_bytes(subscription) >=
             environment_.settings.feed_max_bytes &&
         !PICKET_WEAKENED("feed_without_bound");
}

template <class Predicate>
bool FeedWriter::has_matching_webhook(const proto::WriteRequest& request,
                                      const Predicate& predicate) const {
  const std::string& key = request.object().key();
  const BucketRecord* bucket = find_subscribed_bucket(key);
  return bucket != nullptr &&
         std::ranges::any_of(bucket->subscriptions, [&](const Subscription& subscription) {
           return !subscription.is_replication() && predicate(subscription) &&
                  subscription.matches_key(get_user_key(key)) &&
                  selects_event(subscription, get_event_type(request, *bucket));
         });
}

bool FeedWriter::is_webhook_full(const proto::WriteRequest& request) const {
  return has_matching_webhook(request,
                              [this](const Subscription& webhook) { return is_full(webhook.id); });
}

bool FeedWriter::lacks_index_space(const proto::WriteRequest& request) const {
  return has_matching_webhook(
      request, [this](const Subscription&) { return is_index_space_short(replica_); });
}

void FeedWriter::add_events(const proto::WriteRequest& request, proto::LogEntry& entry) const {
  const std::string& key = request.object().key();
  const BucketRecord* bucket = find_subscribed_bucket(key);
  const bool is_enqueued = is_outbox_key(key);
  if ((bucket == nullptr && !is_enqueued) || entry.type() == proto::ENTRY_CONDITION_FAILED) return;
  proto::FeedEvent event;
  if (is_enqueued) {
    event.set_type(request.event_type());
    entry.mutable_feed()->add_subscriptions(to_number(get_subscription_id(key)));
    entry.mutable_feed()->set_storage_key(request.object().attributes());
  } else {
    if (is_version_change(entry) && PICKET_WEAKENED("feed_omits_version_changes")) return;
    event.set_type(get_event_type(request, *bucket));
    for (const Subscription& subscription : bucket->subscriptions) {
      if (!subscription.matches_key(get_user_key(key)) ||
          !(subscription.is_replication() ? changes_current_row(entry)
                                          : selects_event(subscription, event.type()))) {
        continue;
      }
      if (!subscription.is_replication() ||
          !(is_full(subscription.id) || is_index_space_short(replica_))) {
        entry.mutable_feed()->add_subscriptions(to_number(subscription.id));
      } else if (!PICKET_WEAKENED("feed_drops_without_gap")) {
        PICKET_COVER("feed_gap_logged");
        proto::GapRow& gap = *entry.mutable_feed()->add_gaps();
        gap.set_subscription(to_number(subscription.id));
        gap.set_placement_hash(environment_.map.get_layout().get_range(replica_.get_id()).first);
      }
    }
    if (entry.feed().subscriptions().empty()) return;
    describe_object(request, entry, event);
  }
  event.set_time_us(environment_.gauges.get_wall_time().time_since_epoch() /
                    std::chrono::microseconds(1));
  event.SerializeToString(entry.mutable_feed()->mutable_event());
}

void FeedWriter::queue_trim(const OutboxKey& key, Version version) {
  trims_.push_back({key, version, replica_.get_time()});
}

void FeedWriter::move_trims(proto::LogEntry& entry) {
  for (size_t count = 0; count < kMaxTrimsPerEntry && !trims_.empty(); ++count) {
    const Trim trim = trims_.front();
    trims_.pop_front();
    const uint64_t subscription = to_number(trim.key.subscription);
    if (trim.key.is_gap()) {
      proto::GapRow& gap = *entry.mutable_feed()->add_gap_trims();
      gap.set_subscription(subscription);
      gap.set_placement_hash(trim.key.placement_hash);
      set_version(gap, trim.version);
      continue;
    }
    auto& lists = *entry.mutable_feed()->mutable_trims();
    const auto found = std::ranges::find(lists, subscription, &proto::FeedTrim::subscription);
    proto::FeedTrim& list = found == lists.end() ? *lists.Add() : *found;
    list.set_subscription(subscription);
    list.add_epochs(to_number(trim.version.epoch));
    list.add_sequences(trim.version.sequence);
    list.add_placement_hashes(trim.key.placement_hash);
  }
}

proto::ReplyStatus check_enqueued_key(const ClusterMap& map, const proto::ObjectRecord& object) {
  const BucketId bucket = get_bucket_id(object.attributes());
  const Subscription* subscription =
      find_subscription(map, bucket, get_subscription_id(object.key()));
  return subscription != nullptr && subscription->is_replication() &&
                 !map.buckets.at(bucket).deleting
             ? proto::REPLY_OK
             : proto::REPLY_NO_BUCKET;
}

}  // namespace picket
