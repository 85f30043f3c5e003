#include "monitor/commands/subscription_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "map/recovered_names.h"
#include "monitor/commands/destination_commands.h"
#include "monitor/commands/gateway_versions.h"

namespace picket {
namespace {

// An id is at least its epoch times this, so monitors that are rebuilt from an outdated map use no
// id again.
constexpr uint64_t kIdsPerEpoch = 256;
constexpr size_t kMaxRetiredWebhookCount = 2 * kMaxBucketSubscriptionCount;  // In one bucket.

Status make_invalid_error(std::string message) {
  return {StatusCode::kInvalidArgument, std::move(message)};
}

Status validate_puts(const proto::SubscriptionChange& change) {
  if (!proto::SubscriptionKind_IsValid(change.kind())) {
    return make_invalid_error("the kind of the subscriptions is unknown");
  }
  std::set<std::string_view> names;
  for (const proto::Subscription& put : change.puts()) {
    if (put.name().empty() || put.destination().empty() ||
        std::max({put.name().size(), put.destination().size(), put.remote_bucket().size()}) >
            kMaxSubscriptionNameBytes) {
      return make_invalid_error(
          fmt::format("the name and the destination of a subscription must have 1 to {} bytes",
                      kMaxSubscriptionNameBytes));
    }
    if (put.prefix().size() + put.suffix().size() > kMaxKeyBytes) {
      return make_invalid_error(fmt::format(
          "the prefix and suffix of subscription {:?} exceed {} bytes", put.name(), kMaxKeyBytes));
    }
    if (put.s3_names().size() > kMaxS3NamesBytes) {
      return make_invalid_error(
          fmt::format("the ARN and event names of subscription {:?} exceed {} bytes", put.name(),
                      kMaxS3NamesBytes));
    }
    if (change.kind() == proto::SUBSCRIPTION_WEBHOOK && put.event_mask() == 0) {
      return make_invalid_error(fmt::format("webhook {:?} selects no event", put.name()));
    }
    if (!names.insert(put.name()).second) {
      return make_invalid_error(fmt::format("two subscriptions have the name {:?}", put.name()));
    }
  }
  return {};
}

// A replication's copy is complete only for the keys and the bucket that it was made for.
bool keeps_backlog(const Subscription& old, const Subscription& put) {
  return !put.is_replication() ||
         (old.destination == put.destination && old.remote_bucket == put.remote_bucket &&
          old.prefix == put.prefix && old.suffix == put.suffix);
}

// The greater it is, the more `put` continues `old`. A tool may number the names by position, so
// they count least.
int compute_similarity(const Subscription& old, const proto::Subscription& put) {
  const int name_score = old.name == put.name() ? 1 : 0;
  if (old.destination != put.destination()) return name_score;
  const bool has_equal_filter = old.prefix == put.prefix() && old.suffix == put.suffix() &&
                                old.event_mask == put.event_mask();
  return (has_equal_filter ? 4 : 2) + name_score;
}

using Successors = std::map<SubscriptionId, const proto::Subscription*>;

// Returns the put that takes over the id, and so the pending events, of each configured webhook.
Successors match_webhooks(const proto::SubscriptionChange& change,
                          const std::vector<Subscription>& subscriptions) {
  constexpr int kMaxSimilarity = 5;
  Successors successors;
  std::set<std::string> used_names;
  for (int similarity = kMaxSimilarity; similarity > 0; --similarity) {
    for (const proto::Subscription& put : change.puts()) {
      for (const Subscription& old : subscriptions) {
        if (old.is_configured_webhook() && !successors.contains(old.id) &&
            compute_similarity(old, put) == similarity && used_names.insert(put.name()).second) {
          successors[old.id] = &put;
        }
      }
    }
  }
  return successors;
}

// Returns the put that has taken over a webhook of `destination`, or null. It prefers one that
// keeps that destination.
const proto::Subscription* find_merging_put(const std::string& destination,
                                            const Successors& successors,
                                            const std::vector<Subscription>& subscriptions) {
  const proto::Subscription* put = nullptr;
  for (const Subscription& old : subscriptions) {
    const auto successor = successors.find(old.id);
    if (successor == successors.end() || old.destination != destination) continue;
    put = successor->second;
    if (put->destination() == destination) break;
  }
  return put;
}

bool has_configured_webhook(const std::vector<Subscription>& subscriptions,
                            const std::string& destination) {
  return std::ranges::any_of(subscriptions, [&](const Subscription& subscription) {
    return subscription.is_configured_webhook() && subscription.destination == destination;
  });
}

// Gives each webhook the name of the put that takes over its pending events. A put has only one
// outbox, so each further webhook of that destination is retired. The others are removed, except
// for a retired one whose destination had no configured webhook: the client cannot have meant that.
std::vector<Subscription> rename_replaced_webhooks(const proto::SubscriptionChange& change,
                                                   const std::vector<Subscription>& subscriptions) {
  const Successors successors = match_webhooks(change, subscriptions);
  std::vector<Subscription> remaining;
  for (Subscription old : subscriptions) {
    if (const auto successor = successors.find(old.id); successor != successors.end()) {
      old.name = successor->second->name();
    } else if (!old.is_replication() && has_configured_webhook(subscriptions, old.destination)) {
      const proto::Subscription* put = find_merging_put(old.destination, successors, subscriptions);
      if (put == nullptr) continue;
      old.destination = put->destination();
      old.event_mask = 0;
      old.is_suspended = false;
    }
    remaining.push_back(std::move(old));
  }
  return remaining;
}

// The new subscriptions of the result have no id.
std::vector<Subscription> apply_change(const proto::SubscriptionChange& change,
                                       std::vector<Subscription> subscriptions) {
  const auto kind = static_cast<SubscriptionKind>(change.kind());
  if (change.removes_others() && kind == SubscriptionKind::kWebhook) {
    subscriptions = rename_replaced_webhooks(change, subscriptions);
  }
  std::erase_if(subscriptions, [&](const Subscription& old) {
    if (old.kind != kind) return false;
    if (std::ranges::count(change.removed_names(), old.name) != 0) return true;
    if (old.is_retired()) return std::ranges::count(change.drained_ids(), to_number(old.id)) != 0;
    return change.removes_others() &&
           std::ranges::count(change.puts(), old.name, &proto::Subscription::name) == 0;
  });
  for (const proto::Subscription& encoded : change.puts()) {
    Subscription put = decode_subscription(encoded);
    put.kind = kind;
    auto old = std::ranges::find_if(subscriptions, [&](const Subscription& other) {
      return other.kind == kind && other.name == put.name && !other.is_retired();
    });
    if (old == subscriptions.end()) old = subscriptions.emplace(old);
    if (!keeps_backlog(*old, put)) *old = {};
    put.id = old->id;
    put.creation_epoch = old->creation_epoch;
    put.gap_epoch = old->gap_epoch;
    *old = std::move(put);
    // S3's clients expect to read a whole configuration back in its order.
    if (change.removes_others()) std::rotate(old, old + 1, subscriptions.end());
  }
  for (Subscription& subscription : subscriptions) {
    if (change.clears_gaps() && subscription.kind == kind) subscription.gap_epoch = {};
  }
  return subscriptions;
}

// A server of release 0.5.0 would take a retired webhook for a configured one.
Status check_retirements(const Draft& draft, const std::vector<Subscription>& before,
                         const std::vector<Subscription>& after) {
  const auto retired = std::ranges::find_if(after, [&](const Subscription& subscription) {
    return subscription.is_retired() &&
           !std::ranges::find(before, subscription.id, &Subscription::id)->is_retired();
  });
  if (retired == after.end()) return {};
  const Status status = check_gateway_versions(draft, kRetiredWebhookFeatureVersion);
  if (status.ok() && draft.get_map().feature_version >= kRetiredWebhookFeatureVersion) return {};
  return {StatusCode::kUnavailable,
          fmt::format("the pending events of webhook {:?} can be kept only with feature version {} "
                      "and upgraded gateways: finish the upgrade, or first discard them with "
                      "`picket feed remove`{}{}",
                      retired->name, kRetiredWebhookFeatureVersion, status.ok() ? "" : "; ",
                      status.message())};
}

Status check_limits(const ClusterMap& map, const BucketRecord& bucket,
                    const std::vector<Subscription>& subscriptions) {
  const size_t retired_count = std::ranges::count_if(subscriptions, &Subscription::is_retired);
  const size_t new_count = subscriptions.size() - retired_count;
  if (retired_count > kMaxRetiredWebhookCount) {
    return {StatusCode::kUnavailable,
            fmt::format("bucket {:?} would have over {} merged webhooks: wait until their events "
                        "are delivered, or run `picket feed remove`",
                        bucket.name, kMaxRetiredWebhookCount)};
  }
  if (new_count > kMaxBucketSubscriptionCount) {
    return make_invalid_error(fmt::format(
        "bucket {:?} would have {} subscriptions; the limit for webhooks and replications "
        "together is {}",
        bucket.name, new_count, kMaxBucketSubscriptionCount));
  }
  size_t total_count = subscriptions.size() - bucket.subscriptions.size();
  for (const auto& [id, other] : map.buckets) total_count += other.subscriptions.size();
  if (total_count <= kMaxSubscriptionCount) return {};
  return {StatusCode::kNoSpace,
          fmt::format("the cluster would have {} subscriptions; the limit is {}", total_count,
                      kMaxSubscriptionCount)};
}

void add_events(Draft& draft, const proto::SubscriptionChange& change,
                const std::vector<Subscription>& before, const std::vector<Subscription>& after) {
  const auto add_event = [&](std::string_view verb, const Subscription& subscription) {
    draft.add_event(fmt::format(
        "{} {} {:?} of bucket {:?} to destination {:?}{}", verb,
        subscription.is_replication() ? "replication" : "webhook", subscription.name,
        change.bucket(), subscription.destination,
        change.access_key_id().empty()
            ? ""
            : fmt::format(", with access key {:?}",
                          change.access_key_id().substr(0, kMaxSubscriptionNameBytes))));
  };
  for (const Subscription& old : before) {
    if (std::ranges::count(after, old.id, &Subscription::id) == 0) add_event("removed", old);
  }
  for (const Subscription& subscription : after) {
    const auto old = std::ranges::find(before, subscription.id, &Subscription::id);
    if (old == before.end() || *old != subscription) {
      add_event(old == before.end()         ? "added"
                : subscription.is_retired() ? "retired"
                                            : "changed",
                subscription);
    }
  }
}

}  // namespace

CommandResult change_subscriptions(ClusterView& view, const proto::SubscriptionChange& change) {
  if (Status status = check_bucket_name(change.bucket()); !status.ok()) return status;
  if (Status status = validate_puts(change); !status.ok()) return status;
  const auto found = view.get_map().bucket_ids.find(change.bucket());
  if (found == view.get_map().bucket_ids.end()) {
    return make_missing_bucket_error(view.get_map(), change.bucket());
  }
  if (!change.puts().empty() && view.get_map().feature_version < kFeedFeatureVersion) {
    return Status(StatusCode::kUnavailable,
                  fmt::format("subscriptions need feature version {}, and the cluster has {}: "
                              "finish its upgrade",
                              kFeedFeatureVersion, view.get_map().feature_version));
  }
  for (const proto::Subscription& put : change.puts()) {
    Status status =
        check_destination(view.get_draft().get_tables(), put.destination(), change.bucket());
    if (!status.ok()) return status;
  }
  const BucketId bucket_id = found->second;
  const BucketRecord& bucket = view.get_map().buckets.at(bucket_id);
  std::vector<Subscription> subscriptions = apply_change(change, bucket.subscriptions);
  if (subscriptions == bucket.subscriptions) return proto::AdminResult();
  Status status = check_limits(view.get_map(), bucket, subscriptions);
  if (status.ok())
    status = check_retirements(view.get_draft(), bucket.subscriptions, subscriptions);
  if (!status.ok()) return status;
  Draft& draft = view.get_draft();
  ClusterMap& map = draft.edit_bucket(bucket_id);
  for (Subscription& subscription : subscriptions) {
    if (subscription.id != SubscriptionId{}) continue;
    subscription.creation_epoch = draft.get_next_epoch();
    subscription.id = map.last_subscription_id = SubscriptionId{std::max(
        to_number(map.last_subscription_id) + 1, to_number(draft.get_next_epoch()) * kIdsPerEpoch)};
  }
  add_events(draft, change, bucket.subscriptions, subscriptions);
  map.buckets.at(bucket_id).subscriptions = std::move(subscriptions);
  return proto::AdminResult();
}

void record_feed_gaps(ClusterView& view) {
  if (PICKET_WEAKENED("loss_without_feed_gap")) return;
  Draft& draft = view.get_draft();
  for (const auto& [id, listed] : list_subscriptions(view.get_map())) {
    BucketRecord& bucket = draft.edit_bucket(listed.bucket_id).buckets.at(listed.bucket_id);
    std::ranges::find(bucket.subscriptions, id, &Subscription::id)->gap_epoch =
        draft.get_next_epoch();
    // F9: a gateway then reads the state again before its next delivery.
    if (listed.is_replication()) {
      draft.edit_globals().access_key_version = to_number(draft.get_next_epoch());
    }
  }
}

std::string record_feed_gaps(Epoch epoch, ClusterMap& map) {
  size_t subscription_count = 0;
  for (auto& [id, bucket] : map.buckets) {
    for (Subscription& subscription : bucket.subscriptions) subscription.gap_epoch = epoch;
    subscription_count += bucket.subscriptions.size();
  }
  return fmt::format(
      "{}; create again any webhook or replication that is newer than that map",
      subscription_count == 0
          ? ""
          : fmt::format("; {} subscriptions may have missed events", subscription_count));
}

}  // namespace picket
