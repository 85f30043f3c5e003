#include "monitor/recovery/suspended_subscriptions.h"

#include <fmt/format.h>

#include "monitor/commands/destination_commands.h"

namespace picket {
namespace {

std::string describe_suspended_webhooks(const ClusterMap& map) {
  auto subscriptions = list_subscriptions(map);
  std::erase_if(subscriptions, [](const auto& entry) { return !entry.second.is_suspended; });
  if (subscriptions.empty()) return "";
  const BucketSubscription& example = subscriptions.begin()->second;
  return fmt::format(
      "{} webhooks may have been removed after the backup, and are suspended (such as {:?} of "
      "bucket {:?}): put each notification configuration again, or run `picket feed remove`",
      subscriptions.size(), example.name, example.bucket_name);
}

}  // namespace

std::string suspend_webhooks(ClusterMap& map) {
  for (auto& [id, bucket] : map.buckets) {
    for (Subscription& subscription : bucket.subscriptions) {
      subscription.is_suspended = !subscription.is_replication();
    }
  }
  const std::string text = describe_suspended_webhooks(map);
  return text.empty() ? "" : "; " + text;
}

// No sync has checked a replication without a state. A gateway that kept running has a revision
// below `epoch`, so it cannot store its own state again.
std::string suspend_replications(const ClusterMap& map, Epoch epoch, MonitorTables& tables) {
  for (auto& [id, state] : tables.replications) {
    invalidate_check(state);
    state.set_revision(to_number(epoch));
  }
  auto subscriptions = list_subscriptions(map);
  std::erase_if(subscriptions, [](const auto& entry) { return !entry.second.is_replication(); });
  if (subscriptions.empty()) return "";
  const BucketSubscription& example = subscriptions.begin()->second;
  return fmt::format(
      "; {} replications are suspended (such as that of bucket {:?} to {}): run `picket "
      "replication remove` for each that was removed after the backup, and sync the others",
      subscriptions.size(), example.bucket_name, example.name);
}

void add_suspended_webhook_problem(const ClusterMap& map, proto::ClusterStatus& status) {
  if (std::string text = describe_suspended_webhooks(map); !text.empty()) {
    status.add_problems(std::move(text));
  }
}

}  // namespace picket
