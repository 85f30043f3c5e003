#include "simulation/cluster/feed_checker.h"

#include <fmt/format.h>

#include "base/storage_key.h"

namespace picket::sim {
namespace {

bool describes_write(const proto::FeedEvent& event, const RecordedWrite& write) {
  const proto::WriteRequest& request = write.request;
  const proto::VersionResult& result = write.record.value().version_result();
  if (event.is_versioned() != result.is_versioned() ||
      Version{Epoch{event.target_epoch()}, event.target_sequence()} != get_version(result)) {
    return false;
  }
  const bool names_version = is_history_key(request.object().key());
  if (request.is_delete()) {
    return event.type() == (result.is_delete_marker() && !names_version ? proto::FEED_DELETE_MARKER
                                                                        : proto::FEED_DELETE);
  }
  if (names_version) {
    return event.type() == (request.object().version_state().tags().empty()
                                ? proto::FEED_DELETE_TAGS
                                : proto::FEED_PUT_TAGS);
  }
  // A manifest stands for chunks, whose size is larger.
  return event.type() == proto::FEED_PUT && !event.etag().empty() &&
         (request.object().needs_reclaim() ? event.size() > 0
                                           : event.size() == request.object().size());
}

}  // namespace

void FeedChecker::on_started(const FeedDelivery& delivery, Duration time) {
  events_[delivery.subscription->id].try_emplace({delivery.event.key(), delivery.version},
                                                 delivery.event, time);
}

void FeedChecker::on_delivered(const FeedDelivery& delivery, Duration time) {
  Event& event = events_[delivery.subscription->id].at({delivery.event.key(), delivery.version});
  event.delivery_time = std::min(event.delivery_time, time);
}

void FeedChecker::check_subscription(const BucketSubscription& subscription, Duration start_time,
                                     const WriteRecorder& recorder,
                                     std::vector<std::string>& violations) const {
  const auto report = [&](const Events::key_type& id, std::string_view fault) {
    violations.push_back(fmt::format("F1: event {}.{} of key {} for subscription {} {}",
                                     to_number(id.second.epoch), id.second.sequence, id.first,
                                     subscription.name, fault));
  };
  Events events = events_.contains(subscription.id) ? events_.at(subscription.id) : Events();
  const Events::value_type* previous = nullptr;
  for (const auto& item : events) {
    if (previous != nullptr && previous->first.first == item.first.first &&
        item.second.start_time < previous->second.delivery_time) {
      report(item.first, "started before the previous one was delivered");
    }
    previous = &item;
  }
  for (const auto& [request_id, write] : recorder.get_writes()) {
    const std::string& key = write.request.object().key();
    if (!write.record || write.record->condition_failed() ||
        get_bucket_id(key) != subscription.bucket_id ||
        !subscription.matches_key(get_user_key(key))) {
      continue;
    }
    const Events::key_type id(get_user_key(key), get_version(*write.record));
    const auto event = events.extract(id);
    if (event ? event.mapped().delivery_time == Duration::max() : write.send_time > start_time) {
      report(id, "was never delivered");
    } else if (event && !describes_write(event.mapped().event, write)) {
      report(id, "is wrong: " + event.mapped().event.ShortDebugString());
    }
  }
  for (const auto& [id, event] : events) report(id, "has no committed write that matches");
}

std::vector<std::string> FeedChecker::find_violations(const WriteRecorder& recorder) const {
  std::vector<std::string> violations;
  for (const auto& [id, item] : subscriptions_) {
    check_subscription(item.first, item.second, recorder, violations);
  }
  return violations;
}

}  // namespace picket::sim
