#include "simulation/random/feed_workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/storage_key.h"
#include "client/feed/feed_calls.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 10ms;
constexpr Duration kRetryDelay = 300ms;
constexpr Duration kMaxPollTime = 20s;
constexpr size_t kMaxPendingCallCount = 16;

Result<std::optional<Version>> get_change_version(const Result<ObjectInfo>& info) {
  if (info.ok()) return std::optional(info->change_version);
  if (info.status().code() == StatusCode::kNotFound) return std::optional<Version>();
  return info.status();
}

}  // namespace

proto::AdminRequest make_destination_command() {
  proto::AdminRequest request;
  proto::Destination& destination = *request.mutable_put_destination();
  destination.set_name(kDestination);
  destination.set_url("http://receiver.invalid/");
  destination.add_buckets("*");
  destination.set_secret("secret");
  destination.set_region("us-east-1");
  return request;
}

proto::SubscriptionChange make_subscription(const std::string& bucket, proto::SubscriptionKind kind,
                                            const std::string& name) {
  proto::SubscriptionChange change;
  change.set_bucket(bucket);
  change.set_kind(kind);
  proto::Subscription& subscription = *change.add_puts();
  subscription.set_name(name);
  subscription.set_destination(kDestination);
  subscription.set_event_mask(UINT32_MAX);
  return change;
}

FeedWorkload::FeedWorkload(Cluster& cluster, const SeedPlan& plan)
    : cluster_(cluster), plan_(plan) {
  // Below the setting's minimum, so that leases end within a seed.
  cluster.get_settings().node.group.feed_lease = random_.draw_choice<Duration>({1s, 3s});
  cluster.get_settings().node.group.max_granted_feed_lease =
      cluster.get_settings().node.group.feed_lease;
  for (const auto& [id, bucket] : cluster.get_map().buckets) {
    buckets_.push_back(bucket.name);
    cluster.get_write_recorder().watch_bucket(id);
  }
  for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
    Consumer& consumer = consumers_.emplace_back(&cluster.add_client());
    consumer.feed = FeedConsumer::create(
        consumer.client->get_core(),
        {[this](const BucketSubscription&) { return concurrency_; },
         [this, &consumer](const FeedDelivery& delivery) { start_delivery(consumer, delivery); }});
  }
  on_tick();
  register_destination();
}

void FeedWorkload::on_tick() {
  for (Consumer& consumer : consumers_) {
    const TimePoint clock = consumer.client->get_process().get_time();
    if (clock - std::exchange(consumer.clock, clock) < kTickInterval / 2) {
      consumer.clock_error_end = Duration::max();
    } else if (consumer.clock_error_end == Duration::max()) {
      consumer.clock_error_end = world_.get_time() + kMaxPollTime;
    }
  }
  if (random_.draw_bool(failure_probability_ / 100)) {
    outage_end_ = world_.get_time() + random_.draw_duration({100ms, 5s});
  }
  for (auto& [id, destination] : destinations_) enqueue_keys(destination);
  world_.schedule(kTickInterval, [this] { on_tick(); });
}

ClientCore* FeedWorkload::find_ready_client() {
  SimulatedClient& client = *consumers_[random_.draw_index(consumers_.size())].client;
  return client.get_process().is_paused() ? nullptr : &client.get_core();
}

void FeedWorkload::register_destination() {
  const auto retry = [this] { world_.schedule(kRetryDelay, [this] { register_destination(); }); };
  ClientCore* client = find_ready_client();
  if (is_stopped_) return;
  if (client == nullptr) return retry();
  client->run_command(make_destination_command(), [=, this](const auto& result) {
    if (!result.ok() || is_stopped_) return retry();
    for (const std::string& bucket : buckets_) {
      for (const auto kind : {proto::SUBSCRIPTION_WEBHOOK, proto::SUBSCRIPTION_REPLICATION}) {
        proto::SubscriptionChange change =
            make_subscription(bucket, kind, bucket + "/" + proto::SubscriptionKind_Name(kind));
        if (kind == proto::SUBSCRIPTION_WEBHOOK && random_.draw_bool(0.2)) {
          change.mutable_puts(0)->set_suffix("1");
        }
        const Duration max_delay = random_.draw_bool(0.5) ? 1ms : plan_.duration / 2;
        ++pending_count_;
        world_.schedule(random_.draw_duration({0ms, max_delay}), [=, this] { subscribe(change); });
      }
    }
  });
}

// Once it has tried, it continues, because the subscription may exist.
void FeedWorkload::subscribe(const proto::SubscriptionChange& change) {
  const auto retry = [=, this] { world_.schedule(kRetryDelay, [=, this] { subscribe(change); }); };
  ClientCore* client = find_ready_client();
  if (client == nullptr) return retry();
  change_subscriptions(*client, change, [=, this](const Status& status) {
    if (!status.ok()) return retry();
    --pending_count_;
    for (const auto& [id, subscription] : list_subscriptions(client->get_map())) {
      if (subscription.name == change.puts(0).name()) on_subscribed(subscription);
    }
  });
}

void FeedWorkload::on_subscribed(const BucketSubscription& subscription) {
  if (!subscription.is_replication())
    return checker_.on_subscribed(subscription, world_.get_time());
  Destination& destination = destinations_[subscription.id];
  destination.subscription = subscription;
  destination.unsynced_keys = list_keys(subscription.bucket_id);
}

std::set<std::string> FeedWorkload::list_keys(BucketId bucket) const {
  std::set<std::string> keys;
  for (const auto& [id, write] : cluster_.get_write_recorder().get_writes()) {
    const std::string& key = write.request.object().key();
    if (get_bucket_id(key) == bucket) keys.emplace(get_user_key(key));
  }
  return keys;
}

void FeedWorkload::enqueue_keys(Destination& destination) {
  while (!destination.unsynced_keys.empty() && pending_count_ < kMaxPendingCallCount) {
    ClientCore* client = find_ready_client();
    if (client == nullptr) return;
    const std::string key =
        destination.unsynced_keys.extract(destination.unsynced_keys.begin()).value();
    ++pending_count_;
    enqueue_key(*client, destination.subscription.bucket_id, destination.subscription.id, key,
                proto::FEED_COMPARE_KEY, [this, &destination, key](const Status& status) {
                  world_.schedule(status.ok() ? 0ms : kRetryDelay, [=, this, &destination] {
                    --pending_count_;
                    if (!status.ok()) destination.unsynced_keys.insert(key);
                  });
                });
  }
}

// One key fails for the whole run, if any do.
proto::FeedOutcome FeedWorkload::draw_outcome(const FeedDelivery& delivery) {
  const bool has_failed =
      !is_stopped_ && (world_.get_time() < outage_end_ || random_.draw_bool(failure_probability_) ||
                       (failure_probability_ > 0 && delivery.event.key().ends_with("/0")));
  if (!has_failed) return proto::FEED_DELIVERED;
  return random_.draw_choice({proto::FEED_FAILED, proto::FEED_OUTCOME_UNKNOWN});
}

Duration FeedWorkload::draw_delay() {
  const bool is_slow = !is_stopped_ && random_.draw_bool(0.01);
  return random_.draw_duration({0ms, is_slow ? 2 * settings_.feed_lease : 10ms});
}

void FeedWorkload::start_delivery(Consumer& consumer, const FeedDelivery& delivery) {
  if (delivery.subscription->is_replication()) return copy_key(consumer, delivery);
  checker_.on_started(delivery, world_.get_time());
  consumer.client->get_process().start_timer(draw_delay(), [=, this, &consumer] {
    const proto::FeedOutcome outcome = draw_outcome(delivery);
    if (outcome == proto::FEED_DELIVERED) checker_.on_delivered(delivery, world_.get_time());
    consumer.feed->finish_delivery(delivery.id, outcome, random_.draw_duration({0ms, 500ms}));
  });
}

void FeedWorkload::copy_key(Consumer& consumer, const FeedDelivery& delivery) {
  const BucketSubscription& subscription = *delivery.subscription;
  if (delivery.event.type() == proto::FEED_GAP) {
    Destination& destination = destinations_[subscription.id];
    destination.subscription = subscription;
    destination.unsynced_keys = list_keys(subscription.bucket_id);
    consumer.client->get_process().start_timer(draw_delay(), [=, &consumer] {
      consumer.feed->finish_delivery(delivery.id, proto::FEED_DELIVERED);
    });
    return;
  }
  consumer.client->get_core().stat(
      subscription.bucket_name, delivery.event.key(),
      [=, this, &consumer](const Result<ObjectInfo>& info) {
        const Result<std::optional<Version>> version = get_change_version(info);
        if (!version.ok()) {
          return consumer.feed->finish_delivery(delivery.id, proto::FEED_FAILED, kRetryDelay);
        }
        consumer.client->get_process().start_timer(
            draw_delay(), [=, this, &consumer] { send_copy(consumer, delivery, *version); });
      });
}

void FeedWorkload::send_copy(Consumer& consumer, const FeedDelivery& delivery,
                             std::optional<Version> version) {
  Process& process = consumer.client->get_process();
  const Duration now = world_.get_time();
  const std::optional<TimePoint> lease_end = consumer.feed->find_lease_end(delivery.id);
  const proto::FeedOutcome outcome = draw_outcome(delivery);
  if (!lease_end || now < consumer.clock_error_end || outcome == proto::FEED_FAILED) {
    return consumer.feed->finish_delivery(delivery.id, proto::FEED_FAILED, kRetryDelay);
  }
  const Duration lease_time = (*lease_end - process.get_time()) * 98 / 100;  // Clocks drift by 1%.
  Destination& destination = destinations_[delivery.subscription->id];
  const std::string& key = delivery.event.key();
  if (destination.requests[key].second > now) {
    violations_.push_back(
        fmt::format("F8: two leases of key {} overlap at {} ns", key, now.count()));
  }
  const uint64_t request = ++request_count_;
  destination.requests[key] = {request, now + lease_time};
  const bool is_late = outcome == proto::FEED_OUTCOME_UNKNOWN;
  const Duration delay =
      random_.draw_duration({0ms, is_late ? lease_time + settings_.feed_recheck_delay * 9 / 10
                                          : std::min<Duration>(lease_time, 10ms)});
  ++pending_count_;
  world_.schedule(delay, [=, this, &destination] {
    --pending_count_;
    destination.versions[key] = version;
    if (!is_late && destination.requests[key].first == request) destination.requests[key] = {};
  });
  process.start_timer(is_late ? 1ms : 2 * delay + 1ms, [=, this, &consumer] {
    consumer.feed->finish_delivery(delivery.id, outcome, random_.draw_duration({0ms, 100ms}));
  });
}

bool FeedWorkload::is_drained() {
  const auto has_unsynced_keys = [](const auto& item) {
    return !item.second.unsynced_keys.empty();
  };
  if (pending_count_ != 0 || std::ranges::any_of(destinations_, has_unsynced_keys) ||
      !cluster_.are_all_groups_active()) {
    return false;
  }
  return std::ranges::all_of(cluster_.get_map().get_group_ids(), [this](GroupId group) {
    const NodeServer& primary = cluster_.get_primary(group);
    const ReplicaStatus replica = primary.find_replica(group).value();
    return replica.applied_sequence == replica.last_version.sequence &&
           primary.get_store().get_outbox_totals(group).empty();
  });
}

std::string FeedWorkload::describe_backlogs() const {
  std::string text = fmt::format("{} pending calls", pending_count_);
  for (const NodeServer& node : cluster_.get_nodes()) {
    if (!node.is_running()) continue;
    for (const auto& [id, size_bytes] : node.get_store().get_outbox_bytes()) {
      text += fmt::format("\n  {} has {} bytes of {}", node.get_name(), size_bytes, to_number(id));
    }
    for (const ReplicaStatus& replica : node.get_node().get_replica_statuses()) {
      for (const auto& [id, totals] : node.get_store().get_outbox_totals(replica.group)) {
        text += fmt::format("\n    group {} has {} rows of {}", to_number(replica.group),
                            totals.row_count, to_number(id));
      }
    }
  }
  return text;
}

void FeedWorkload::compare_destination(const Destination& destination) {
  for (const std::string& key : list_keys(destination.subscription.bucket_id)) {
    std::optional<Result<std::optional<Version>>> version;
    while (!version || !version->ok()) {
      version.reset();
      cluster_.get_admin().get_core().stat(
          destination.subscription.bucket_name, key,
          [&](const Result<ObjectInfo>& info) { version = get_change_version(info); });
      PICKET_CHECK(world_.run_until([&] { return version.has_value(); }, 1min));
    }
    const auto copy = destination.versions.find(key);
    if (**version != (copy == destination.versions.end() ? std::nullopt : copy->second)) {
      violations_.push_back(fmt::format("F7: the copy of key {} for {} differs from the source",
                                        key, destination.subscription.name));
    }
  }
}

void FeedWorkload::remove_subscriptions() {
  for (const auto& [id, subscription] : list_subscriptions(cluster_.get_map())) {
    proto::AdminRequest request;
    request.mutable_change_subscriptions()->set_bucket(subscription.bucket_name);
    request.mutable_change_subscriptions()->set_kind(
        static_cast<proto::SubscriptionKind>(subscription.kind));
    request.mutable_change_subscriptions()->set_removes_others(true);
    PICKET_CHECK(
        cluster_.wait_until([&] { return cluster_.get_admin().run_command(request).ok(); }, 5min));
  }
}

std::vector<std::string> FeedWorkload::check_deliveries(const ConvergenceOptions& convergence) {
  is_stopped_ = true;
  // The totals lag by an index batch.
  Duration busy_time = world_.get_time();
  const auto has_stayed_drained = [&] {
    std::ignore = is_repaired(cluster_, convergence);  // It restarts the servers that have stopped.
    if (!is_drained()) busy_time = world_.get_time();
    return world_.get_time() - busy_time > 1500ms;
  };
  if (!cluster_.wait_until(has_stayed_drained, 10min, 100ms)) {
    return {"F3: the outboxes did not drain: " + describe_backlogs()};
  }
  for (const auto& [id, destination] : destinations_) compare_destination(destination);
  std::ranges::move(checker_.find_violations(cluster_.get_write_recorder()),
                    std::back_inserter(violations_));
  remove_subscriptions();
  return violations_;
}

}  // namespace picket::sim
