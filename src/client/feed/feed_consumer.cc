#include "client/feed/feed_consumer.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/lifetime.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "client/records/dispatcher.h"

namespace picket {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTickInterval = milliseconds(100);
constexpr Duration kIdleTickInterval = milliseconds(500);  // Without subscriptions.
constexpr Duration kPollWait = std::chrono::seconds(10);
// A node waits up to 2 s for its echoes. Each timeout in a row doubles this, up to the maximum.
constexpr Duration kReplyTimeout = milliseconds(2500);
constexpr uint32_t kMaxTimeoutDoublings = 2;
constexpr Duration kReconnectDelay = milliseconds(200);
constexpr Duration kRefusalDelay = std::chrono::seconds(10);
constexpr Duration kUpdateDelay = milliseconds(5);  // The outcomes of this time share one request.
constexpr int kMaxUpdateSize = 1024;
// All nodes together may lease this many times a subscription's concurrency. One node may always
// lease kMinLeaseLimit, unless the concurrency is far lower.
constexpr size_t kPrefetchFactor = 8;
constexpr size_t kMinLeaseLimit = 32;
// A limit falls only after this time, so a concurrency that is briefly 0 replaces no poll.
constexpr Duration kLimitTime = std::chrono::seconds(3);

class Consumer final : public FeedConsumer {
 public:
  Consumer(ClientCore& client, Options options)
      : dispatcher_(client.get_dispatcher()), options_(std::move(options)) {
    dispatcher_.set_feed_listener({std::bind_front(&Consumer::on_reply, this),
                                   std::bind_front(&Consumer::on_connection_lost, this)});
    runtime_.defer(lifetime_.guard_callback([this] { on_tick(); }));
  }
  Consumer(const Consumer&) = delete;
  ~Consumer() override { dispatcher_.set_feed_listener({}); }

  void finish_delivery(DeliveryId id, proto::FeedOutcome outcome, Duration retry_delay,
                       std::string_view error) override {
    const auto entry = leases_.extract(id);
    if (!entry) return;
    acknowledge_lease(entry.mapped(), outcome, retry_delay, error);
    const SubscriptionId subscription = entry.mapped().subscription;
    if (const auto queue = queues_.find(subscription); queue != queues_.end()) {
      --queue->second.running_count;
      start_deliveries(queue->second);
    }
  }

  [[nodiscard]] std::optional<TimePoint> find_lease_end(DeliveryId id) const override {
    const auto found = leases_.find(id);
    if (found == leases_.end() || found->second.end_time <= runtime_.get_time()) return {};
    return found->second.end_time;
  }

  void stop_polling() override {
    is_stopping_ = true;
    for (auto& [id, queue] : queues_) return_leases(queue, TimePoint::max());
    // A poll without subscriptions replaces the one that waits.
    for (auto& [node, link] : links_) {
      if (link.poll) send_poll(node, link);
    }
  }

  [[nodiscard]] bool is_idle() const override {
    return leases_.empty() && std::ranges::all_of(links_, [](const auto& item) {
             return item.second.acknowledgements.empty();
           });
  }

 private:
  struct Lease {
    NodeId node{};
    uint64_t lease_id = 0;
    SubscriptionId subscription{};
    TimePoint end_time;
    TimePoint renewal_time;
    Epoch map_epoch{};  // The node's.
  };
  // One subscription's deliveries.
  struct Queue {
    std::shared_ptr<const BucketSubscription> subscription;
    std::deque<FeedDelivery> waiting;
    size_t running_count = 0;
    uint32_t lease_limit = 0;  // For each node.
    TimePoint limit_time;
    bool is_starting = false;
  };
  struct Request {
    uint64_t sequence = 0;
    TimePoint send_time;
    TimePoint timeout_time;
  };
  struct Acknowledgement {
    proto::FeedAcknowledgement message;
    TimePoint lease_end;
  };
  // The state of one node's process.
  struct Link {
    BootId boot_id{};
    std::optional<Request> poll;
    uint64_t received_sequence = 0;
    bool has_answered =
        false;  // Until then, polls do not wait, so that a lost one is noticed soon.
    uint32_t timeout_count = 0;
    TimePoint retry_time = TimePoint::min();
    std::optional<Request> update;
    bool is_update_scheduled = false;
    size_t lease_count = 0;  // Of those that are not in `acknowledgements` yet.
    std::deque<Acknowledgement> acknowledgements;
    ptrdiff_t sent_count = 0;                 // Of those, in `update`.
    std::map<uint64_t, DeliveryId> renewals;  // Due or in `update`, by lease id.
  };

  void on_tick() {
    const bool has_new_limit = update_queues();
    runtime_.start_timer(queues_.empty() ? kIdleTickInterval : kTickInterval,
                         lifetime_.guard_callback([this] { on_tick(); }));
    if (queues_.empty() && is_idle()) return links_.clear();
    const TimePoint now = runtime_.get_time();
    for (auto& [id, queue] : queues_) {
      return_leases(queue, now);
      start_deliveries(queue);
    }
    for (const auto& [id, lease] : leases_) {
      if (lease.renewal_time <= now && now < lease.end_time) {
        links_[lease.node].renewals[lease.lease_id] = id;
      }
    }
    const std::vector<NodeRecord>& nodes = dispatcher_.get_map().nodes;
    for (uint32_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index].up || links_.contains(NodeId{index})) {
        update_link(NodeId{index}, nodes[index], has_new_limit);
      }
    }
  }

  [[nodiscard]] size_t get_concurrency(const BucketSubscription& subscription) const {
    return subscription.is_suspended ? 0 : options_.get_concurrency(subscription);
  }

  // Returns whether a subscription takes events again, which the waiting polls do not ask for.
  bool update_queues() {
    const ClusterMap& map = dispatcher_.get_map();
    if (std::exchange(map_epoch_, map.epoch) != map.epoch) {
      auto subscriptions = list_subscriptions(map);
      for (auto& [id, queue] : queues_) {
        if (!subscriptions.contains(id)) return_leases(queue, TimePoint::max());
      }
      std::erase_if(queues_, [&](const auto& item) { return !subscriptions.contains(item.first); });
      for (auto& [id, subscription] : subscriptions) {
        queues_[id].subscription = std::make_shared<BucketSubscription>(std::move(subscription));
      }
    }
    bool has_new_limit = false;
    for (auto& [id, queue] : queues_) {
      const size_t prefetch_count = kPrefetchFactor * get_concurrency(*queue.subscription);
      const size_t limit = std::max(prefetch_count / std::max<size_t>(map.nodes.size(), 1),
                                    std::min(prefetch_count / 4, kMinLeaseLimit));
      has_new_limit = has_new_limit || (queue.lease_limit == 0 && limit != 0);
      if (limit < queue.lease_limit && runtime_.get_time() < queue.limit_time + kLimitTime)
        continue;
      queue.lease_limit = static_cast<uint32_t>(limit);
      queue.limit_time = runtime_.get_time();
    }
    return has_new_limit;
  }

  void update_link(NodeId node, const NodeRecord& record, bool has_new_limit) {
    Link& link = links_[node];
    const TimePoint now = runtime_.get_time();
    if (std::exchange(link.boot_id, record.boot_id) != record.boot_id) reset_link(link, now);
    for (std::optional<Request>* request : {&link.poll, &link.update}) {
      if (!*request || now < (*request)->timeout_time) continue;
      request->reset();
      link.has_answered = false;
      ++link.timeout_count;
    }
    // The node would ignore these.
    if (!link.update) {
      std::erase_if(link.acknowledgements, [&](const Acknowledgement& item) {
        return item.lease_end + kReplyTimeout < now;
      });
    }
    if (now < link.retry_time) return;
    if (record.up && !is_stopping_ && (!link.poll || has_new_limit)) send_poll(node, link);
    send_update(node);
  }

  static void reset_link(Link& link, TimePoint retry_time) {
    link.poll.reset();
    link.update.reset();
    link.has_answered = false;
    link.retry_time = retry_time;
  }

  void on_connection_lost(NodeId node) {
    const auto found = links_.find(node);
    if (found == links_.end()) return;
    reset_link(found->second, runtime_.get_time() + dispatcher_.add_jitter(kReconnectDelay));
  }

  Request send_request(NodeId node, const Link& link, proto::Envelope& envelope, Duration wait) {
    proto::FeedRequest& request = *envelope.mutable_feed_request();
    request.set_consumer_id(consumer_id_);
    request.set_sequence(++last_sequence_);
    request.set_map_epoch(to_number(dispatcher_.get_map().epoch));
    const TimePoint now = runtime_.get_time();
    runtime_.send(make_endpoint(node), Lane::kData, envelope, {});
    return {last_sequence_, now,
            now + wait + kReplyTimeout * (1 << std::min(link.timeout_count, kMaxTimeoutDoublings))};
  }

  void send_poll(NodeId node, Link& link) {
    proto::Envelope envelope;
    proto::FeedPoll& poll = *envelope.mutable_feed_request()->mutable_poll();
    const Duration wait =
        link.has_answered && !is_stopping_ ? dispatcher_.add_jitter(kPollWait) : Duration();
    poll.set_received_sequence(link.received_sequence);
    poll.set_wait_ms(wait / milliseconds(1));
    for (const auto& [id, queue] : queues_) {
      if (is_stopping_ || queue.lease_limit == 0) continue;
      poll.add_subscriptions(to_number(id));
      poll.add_lease_limits(queue.lease_limit);
    }
    link.poll = send_request(node, link, envelope, wait);
  }

  void send_update(NodeId node) {
    Link& link = links_[node];
    std::erase_if(link.renewals, [this](const auto& item) { return !find_lease_end(item.second); });
    if (link.update || (link.acknowledgements.empty() && link.renewals.empty())) return;
    proto::Envelope envelope;
    proto::FeedUpdate& update = *envelope.mutable_feed_request()->mutable_update();
    link.sent_count = std::min<ptrdiff_t>(std::ssize(link.acknowledgements), kMaxUpdateSize);
    for (const Acknowledgement& item : std::views::take(link.acknowledgements, link.sent_count)) {
      *update.add_acknowledgements() = item.message;
    }
    for (const auto& [lease_id, id] : link.renewals) update.add_renewed_lease_ids(lease_id);
    link.update = send_request(node, link, envelope, {});
  }

  void schedule_update(NodeId node) {
    if (std::exchange(links_[node].is_update_scheduled, true)) return;
    runtime_.start_timer(kUpdateDelay, lifetime_.guard_callback([this, node] {
      Link& link = links_[node];
      link.is_update_scheduled = false;
      if (runtime_.get_time() >= link.retry_time) send_update(node);
    }));
  }

  void acknowledge_lease(const Lease& lease, proto::FeedOutcome outcome, Duration retry_delay = {},
                         std::string_view error = {}) {
    Link& link = links_[lease.node];
    Acknowledgement& item = link.acknowledgements.emplace_back();
    item.message.set_lease_id(lease.lease_id);
    item.message.set_outcome(outcome);
    item.message.set_retry_delay_ms(
        std::clamp<int64_t>(retry_delay / milliseconds(1), 0, UINT32_MAX));
    item.message.set_error(std::string(error.substr(0, kMaxDeliveryErrorBytes)));
    item.lease_end = lease.end_time;
    // No other outcome could share the request, and the key's next event may wait for this one.
    if (--link.lease_count == 0 && runtime_.get_time() >= link.retry_time) send_update(lease.node);
    schedule_update(lease.node);
  }

  void on_reply(NodeId node, const proto::FeedReply& reply) {
    const auto found = links_.find(node);
    if (found == links_.end()) return;
    Link& link = found->second;
    const bool is_poll = link.poll && link.poll->sequence == reply.sequence();
    if (!is_poll && (!link.update || link.update->sequence != reply.sequence())) return;
    const TimePoint now = runtime_.get_time();
    if (!reply.error().empty()) {
      log(LogLevel::kWarning, "node {} refuses to lease events: {}", to_number(node),
          reply.error());
      return reset_link(link, now + kRefusalDelay);
    }
    const Request request = std::exchange(is_poll ? link.poll : link.update, std::nullopt).value();
    link.timeout_count = 0;
    const Duration duration = milliseconds(reply.lease_ms());
    const TimePoint end_time =
        (PICKET_WEAKENED("feed_lease_from_reply") ? now : request.send_time) + duration -
        get_drift_margin(duration);
    const Lease lease{.node = node,
                      .end_time = end_time,
                      .renewal_time = now + (end_time - now) / 3,
                      .map_epoch = Epoch{reply.map_epoch()}};
    is_poll ? on_leases(link, reply, lease) : on_update_reply(link, reply, lease);
  }

  void on_leases(Link& link, const proto::FeedReply& reply, Lease lease) {
    link.has_answered = true;
    link.received_sequence = reply.sequence();
    if (!is_stopping_) send_poll(lease.node, link);
    link.lease_count += reply.leases().size();
    for (const proto::FeedLease& granted : reply.leases()) {
      lease.lease_id = granted.lease_id();
      lease.subscription = SubscriptionId{granted.subscription()};
      const auto found = queues_.find(lease.subscription);
      if (found == queues_.end() || is_stopping_) {
        acknowledge_lease(lease, proto::FEED_NOT_STARTED);
        continue;
      }
      const DeliveryId id{++last_delivery_id_};
      leases_[id] = lease;
      found->second.waiting.push_back({id, nullptr, get_version(granted), granted.event(),
                                       granted.failure_count(), granted.may_be_repeat()});
      start_deliveries(found->second);
    }
  }

  void on_update_reply(Link& link, const proto::FeedReply& reply, const Lease& renewed) {
    auto& acknowledgements = link.acknowledgements;
    acknowledgements.erase(acknowledgements.begin(), acknowledgements.begin() + link.sent_count);
    const auto set_times = [&](uint64_t lease_id, TimePoint end_time, TimePoint renewal_time) {
      const auto renewal = link.renewals.find(lease_id);
      if (renewal == link.renewals.end() || !find_lease_end(renewal->second)) return;
      Lease& lease = leases_.at(renewal->second);
      lease.end_time = end_time;
      lease.renewal_time = renewal_time;
    };
    for (const uint64_t id : reply.renewed_lease_ids()) {
      set_times(id, renewed.end_time, renewed.renewal_time);
    }
    const TimePoint now = runtime_.get_time();
    for (const uint64_t id : reply.lost_lease_ids()) set_times(id, now, now);
    link.renewals.clear();
    if (acknowledgements.empty()) return;
    link.lease_count == 0 ? send_update(renewed.node) : schedule_update(renewed.node);
  }

  // A delivery that has not started by its renewal time goes to another consumer.
  void return_leases(Queue& queue, TimePoint time) {
    std::erase_if(queue.waiting, [&](const FeedDelivery& delivery) {
      if (leases_.at(delivery.id).renewal_time > time) return false;
      PICKET_COVER("feed_lease_returned");
      acknowledge_lease(leases_.extract(delivery.id).mapped(), proto::FEED_NOT_STARTED);
      return true;
    });
  }

  void start_deliveries(Queue& queue) {
    if (std::exchange(queue.is_starting, true)) return;
    while (!queue.waiting.empty() && leases_.at(queue.waiting.front().id).map_epoch <= map_epoch_ &&
           queue.running_count < get_concurrency(*queue.subscription)) {
      FeedDelivery delivery = std::move(queue.waiting.front());
      queue.waiting.pop_front();
      if (leases_.at(delivery.id).renewal_time <= runtime_.get_time()) {
        acknowledge_lease(leases_.extract(delivery.id).mapped(), proto::FEED_NOT_STARTED);
        continue;
      }
      ++queue.running_count;
      delivery.subscription = queue.subscription;
      options_.start_delivery(std::move(delivery));
    }
    queue.is_starting = false;
  }

  Dispatcher& dispatcher_;
  Runtime& runtime_ = dispatcher_.get_runtime();
  const Options options_;
  const uint64_t consumer_id_ = runtime_.get_random();
  uint64_t last_sequence_ = 0;
  uint64_t last_delivery_id_ = 0;
  Epoch map_epoch_{};
  bool is_stopping_ = false;
  std::map<SubscriptionId, Queue> queues_;
  std::map<NodeId, Link> links_;
  std::map<DeliveryId, Lease> leases_;  // Waiting or running.
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<FeedConsumer> FeedConsumer::create(ClientCore& client, Options options) {
  return std::make_unique<Consumer>(client, std::move(options));
}

}  // namespace picket
