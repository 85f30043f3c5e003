#include "gateway/feed/retired_webhooks.h"

#include "client/feed/feed_calls.h"

namespace picket::gateway {
namespace {

// Each check asks every group.
constexpr Duration kCheckInterval = std::chrono::seconds(2);

}  // namespace

void RetiredWebhookRemover::follow_map() {
  if (runtime_.get_time() < next_check_time_) return;
  next_check_time_ = runtime_.get_time() + kCheckInterval;
  const ClusterMap& map = client_.get_map();
  if (std::exchange(epoch_, map.epoch) != map.epoch) {
    webhooks_.clear();
    for (const auto& [id, subscription] : list_subscriptions(map)) {
      if (subscription.is_retired()) webhooks_.push_back(subscription);
    }
  }
  if (!webhooks_.empty()) check_webhook(webhooks_[check_count_++ % webhooks_.size()]);
}

// F1: a primary reports its backlog only once it has the client's map, and has applied its log.
void RetiredWebhookRemover::check_webhook(const BucketSubscription& webhook) {
  proto::SubscriptionChange change;
  change.set_bucket(webhook.bucket_name);
  change.add_drained_ids(to_number(webhook.id));
  next_check_time_ = TimePoint::max();
  read_backlog(client_, webhook.id, [this, change](const Result<proto::FeedBacklog>& backlog) {
    next_check_time_ = runtime_.get_time() + kCheckInterval;
    if (!backlog.ok() || backlog->pending_count() != 0) return;
    // After a failure, the webhook is checked again.
    change_subscriptions(client_, change, [](const Status&) {});
  });
}

}  // namespace picket::gateway
