#include "node/feed/feed_server.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "base/utf8.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxConsumerCount = 4096;
constexpr size_t kMaxLeaseCount = 131'072;
constexpr int kMaxReplyLeaseCount = 128;  // At most 300 KiB.
constexpr Duration kMaxPollTime = std::chrono::seconds(30);
constexpr Duration kMaxRetryDelay = std::chrono::hours(1);
// Under load, the events of this time share one reply.
constexpr Duration kGrantInterval = milliseconds(10);
constexpr Duration kExpiryInterval = milliseconds(200);
constexpr Duration kConsumerTimeout = std::chrono::minutes(1);

// What the consumer is told. The node keeps the lease for all of feed_lease_ms.
Duration get_granted_time(const GroupSettings& settings) {
  if (PICKET_WEAKENED("feed_grants_long_lease")) return settings.feed_lease;
  return std::min(settings.feed_lease, settings.max_granted_feed_lease);
}

std::set<SubscriptionId> list_suspended_ids(const ClusterMap& map) {
  std::set<SubscriptionId> ids;
  for (const auto& [id, subscription] : list_subscriptions(map)) {
    if (subscription.is_suspended) ids.insert(id);
  }
  return ids;
}

}  // namespace

struct FeedServer::PendingReply {
  Call call;
  proto::FeedReply reply;
  std::set<GroupId> unconfirmed_groups;
  size_t pending_count = 1;
};

FeedServer::FeedServer(NodeContext& context, HostedGroups& groups)
    : context_(context),
      groups_(groups),
      streams_(context, groups, [this] { schedule_grants(); }),
      suspended_ids_(list_suspended_ids(context.map)) {
  groups_.set_feed_listener({std::bind_front(&StreamTable::on_entry, &streams_),
                             std::bind_front(&StreamTable::get_bounded_bytes, &streams_)});
}

void FeedServer::on_map(const MapChange& change) {
  if (change.has_globals) suspended_ids_ = list_suspended_ids(context_.map);
  streams_.on_map(change);
}

void FeedServer::on_request(const Endpoint& sender, const proto::FeedRequest& request) {
  const Call call{sender, request.sequence(), context_.runtime.get_time()};
  proto::FeedReply refusal;
  if (!sender.is_admin && !sender.is_gateway) {
    refusal.set_error("the change feed needs the credential of a gateway or an administrator");
  } else if (request.has_update()) {
    return on_update(call, request.consumer_id(), request.update());
  } else if (consumers_.size() < kMaxConsumerCount || consumers_.contains(request.consumer_id())) {
    return on_poll(call, request.consumer_id(), request.poll());
  } else {
    refusal.set_error(
        fmt::format("the node has {} consumers, which is the limit", kMaxConsumerCount));
  }
  send_reply(call, std::move(refusal));
}

void FeedServer::on_poll(const Call& call, uint64_t consumer_id, const proto::FeedPoll& poll) {
  Consumer& consumer = consumers_[consumer_id];
  if (call.sequence <= consumer.poll.sequence) return;
  const std::vector<uint64_t> granted_ids = std::exchange(consumer.granted_ids, {});
  if (poll.received_sequence() != consumer.poll.sequence) {
    for (const uint64_t id : granted_ids) {
      PICKET_COVER("feed_lost_reply_returns_lease");
      end_lease(id, proto::FEED_NOT_STARTED);
    }
  }
  consumer.poll = call;
  consumer.poll_end =
      call.arrival_time + std::min<Duration>(milliseconds(poll.wait_ms()), kMaxPollTime);
  consumer.is_waiting = true;
  consumer.lease_limits.clear();
  const int count = std::min(
      {poll.subscriptions_size(), poll.lease_limits_size(), int{2 * kMaxSubscriptionCount}});
  for (int index = 0; index < count; ++index) {
    consumer.lease_limits[SubscriptionId{poll.subscriptions(index)}] = poll.lease_limits(index);
  }
  if (poll.wait_ms() == 0) return answer_poll(consumer_id, consumer);
  schedule_grants();
}

void FeedServer::on_connection_lost(const Endpoint& client) {
  for (auto& [id, consumer] : consumers_) {
    if (consumer.poll.client.id == client.id) consumer.is_waiting = false;
  }
}

void FeedServer::on_update(const Call& call, uint64_t consumer_id,
                           const proto::FeedUpdate& update) {
  const auto find_lease = [&](uint64_t id) {
    const auto found = leases_.find(id);
    return found == leases_.end() || found->second.consumer_id != consumer_id ||
                   found->second.end_time <= call.arrival_time || found->second.slot.expired()
               ? nullptr
               : &found->second;
  };
  bool has_unblocked_row = false;
  for (const proto::FeedAcknowledgement& acknowledgement : update.acknowledgements()) {
    const Lease* lease = find_lease(acknowledgement.lease_id());
    if (lease == nullptr) continue;
    if (const std::string& error = acknowledgement.error(); !error.empty()) {
      lease->slot.lock()->stream.set_last_error(
          make_valid_utf8(error.substr(0, kMaxDeliveryErrorBytes)));
    }
    const proto::FeedOutcome outcome = proto::FeedOutcome_IsValid(acknowledgement.outcome())
                                           ? acknowledgement.outcome()
                                           : proto::FEED_OUTCOME_UNKNOWN;
    ++outcome_counts_.at(outcome);
    if (outcome == proto::FEED_DELIVERED && lease->has_successor) has_unblocked_row = true;
    end_lease(acknowledgement.lease_id(), outcome,
              std::min<Duration>(milliseconds(acknowledgement.retry_delay_ms()), kMaxRetryDelay));
  }
  const auto pending = std::make_shared<PendingReply>(call);
  const Duration duration = context_.settings.feed_lease;
  pending->reply.set_lease_ms(get_granted_time(context_.settings) / milliseconds(1));
  for (const uint64_t id : update.renewed_lease_ids()) {
    Lease* lease = find_lease(id);
    if (lease == nullptr) {
      pending->reply.add_lost_lease_ids(id);
      continue;
    }
    const std::shared_ptr<StreamTable::Slot> slot = lease->slot.lock();
    if (streams_.find_connected_primary(*slot) == nullptr) continue;
    PICKET_COVER("feed_lease_renewed");
    if (!PICKET_WEAKENED("feed_renewal_keeps_end")) {
      lease->end_time = std::max(lease->end_time, call.arrival_time + duration);
    }
    pending->reply.add_renewed_lease_ids(id);
    if (slot->stream.get_kind() == OutboxStream::Kind::kReplication) {
      pending->unconfirmed_groups.insert(slot->group);
    }
  }
  confirm_reply(pending);
  // kGrantInterval would limit a key to 100 events a second. The streams' own update is deferred.
  if (has_unblocked_row) context_.runtime.defer([this] { grant_leases(); });
}

void FeedServer::end_lease(uint64_t id, proto::FeedOutcome outcome, Duration retry_delay) {
  const auto found = leases_.find(id);
  if (found == leases_.end()) return;
  const Lease lease = std::move(found->second);
  leases_.erase(found);
  auto& counts = consumers_.at(lease.consumer_id).lease_counts;
  if (--counts.at(lease.subscription) == 0) counts.erase(lease.subscription);
  if (const std::shared_ptr<StreamTable::Slot> slot = lease.slot.lock()) {
    streams_.finish_lease(slot, lease, outcome, retry_delay);
  }
  schedule_grants();
}

void FeedServer::schedule_grants() {
  if (consumers_.empty() || !streams_.has_ready_stream() ||
      std::exchange(is_grant_scheduled_, true)) {
    return;
  }
  const TimePoint now = context_.runtime.get_time();
  context_.runtime.start_timer(std::max(next_grant_time_, now) - now, [this] {
    is_grant_scheduled_ = false;
    grant_leases();
  });
}

// The consumer that has waited longest comes first, so the consumers take turns.
void FeedServer::grant_leases() {
  next_grant_time_ = context_.runtime.get_time() + kGrantInterval;
  std::vector<std::pair<TimePoint, uint64_t>> polls;
  for (const auto& [id, consumer] : consumers_) {
    if (consumer.is_waiting) polls.emplace_back(consumer.poll.arrival_time, id);
  }
  std::ranges::sort(polls);
  for (const auto& [time, id] : polls) {
    if (streams_.has_ready_stream()) answer_poll(id, consumers_.at(id));
  }
}

void FeedServer::answer_poll(uint64_t consumer_id, Consumer& consumer) {
  const auto pending = std::make_shared<PendingReply>(consumer.poll);
  proto::FeedReply& reply = pending->reply;
  const TimePoint now = context_.runtime.get_time();
  reply.set_lease_ms((now - consumer.poll.arrival_time + get_granted_time(context_.settings)) /
                     milliseconds(1));
  // Each round takes one row of each subscription.
  std::vector<std::pair<SubscriptionId, uint32_t>> limits(consumer.lease_limits.begin(),
                                                          consumer.lease_limits.end());
  if (limits.size() > 1) {
    const auto first = static_cast<ptrdiff_t>(context_.runtime.get_random() % limits.size());
    std::ranges::rotate(limits, limits.begin() + first);
  }
  const auto grant_lease = [&](SubscriptionId subscription, uint32_t limit) {
    const auto count = consumer.lease_counts.find(subscription);
    if ((count == consumer.lease_counts.end() ? 0 : count->second) >= limit ||
        reply.leases_size() == kMaxReplyLeaseCount || leases_.size() >= kMaxLeaseCount ||
        suspended_ids_.contains(subscription)) {
      return false;
    }
    const std::shared_ptr<StreamTable::Slot> slot = streams_.find_ready_stream(subscription);
    if (!slot) return false;
    if (last_lease_id_ == 0) last_lease_id_ = context_.runtime.get_random();
    proto::FeedLease& output = *reply.add_leases();
    output.set_lease_id(++last_lease_id_);
    leases_[last_lease_id_] = {streams_.lease_row(*slot, output), slot, subscription, consumer_id};
    ++consumer.lease_counts[subscription];
    consumer.granted_ids.push_back(last_lease_id_);
    if (slot->stream.get_kind() == OutboxStream::Kind::kReplication) {
      pending->unconfirmed_groups.insert(slot->group);
    }
    return true;
  };
  while (!limits.empty()) {
    std::erase_if(limits, [&](const auto& item) { return !grant_lease(item.first, item.second); });
  }
  if (reply.leases().empty() && now < consumer.poll_end) return;
  consumer.is_waiting = false;
  confirm_reply(pending);
}

void FeedServer::confirm_reply(const std::shared_ptr<PendingReply>& pending) {
  if (PICKET_WEAKENED("feed_lease_without_echo")) pending->unconfirmed_groups.clear();
  const TimePoint stamp = context_.echoes.make_stamp(context_.runtime.get_time());
  for (const GroupId group : std::set(pending->unconfirmed_groups)) {
    ++pending->pending_count;
    groups_.find_active_primary(group)->get_reads().wait_for_quorum(
        stamp, [this, pending, group](bool is_confirmed) {
          if (is_confirmed) pending->unconfirmed_groups.erase(group);
          if (--pending->pending_count != 0) return;
          context_.runtime.defer([this, pending] { finish_reply(*pending); });
        });
  }
  if (--pending->pending_count == 0) finish_reply(*pending);
}

void FeedServer::finish_reply(PendingReply& pending) {
  const auto is_void = [&](uint64_t id) {
    const auto found = leases_.find(id);
    const auto slot = found == leases_.end() ? nullptr : found->second.slot.lock();
    return !slot || pending.unconfirmed_groups.contains(slot->group);
  };
  auto& renewed_ids = *pending.reply.mutable_renewed_lease_ids();
  renewed_ids.erase(std::ranges::remove_if(renewed_ids, is_void).begin(), renewed_ids.end());
  auto& leases = *pending.reply.mutable_leases();
  for (auto lease = leases.begin(); lease != leases.end();) {
    if (is_void(lease->lease_id())) {
      end_lease(lease->lease_id(), proto::FEED_NOT_STARTED);
      lease = leases.erase(lease);
    } else {
      ++lease;
    }
  }
  send_reply(pending.call, std::move(pending.reply));
}

void FeedServer::send_reply(const Call& call, proto::FeedReply reply) {
  reply.set_sequence(call.sequence);
  reply.set_map_epoch(to_number(context_.map.epoch));
  proto::Envelope envelope;
  *envelope.mutable_feed_reply() = std::move(reply);
  context_.runtime.send(call.client, Lane::kData, envelope, {});
}

void FeedServer::on_tick() {
  streams_.on_tick();
  if (consumers_.empty()) return;
  const TimePoint now = context_.runtime.get_time();
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kExpiryInterval;
  expire_leases();
  for (auto& [id, consumer] : consumers_) {
    if (consumer.is_waiting && now >= consumer.poll_end) answer_poll(id, consumer);
  }
  std::erase_if(consumers_, [&](const auto& item) {
    return item.second.lease_counts.empty() && now > item.second.poll_end + kConsumerTimeout;
  });
}

void FeedServer::expire_leases() {
  const TimePoint now = context_.runtime.get_time();
  std::vector<uint64_t> ids;
  for (const auto& [id, lease] : leases_) {
    if (lease.end_time <= now || lease.slot.expired()) ids.push_back(id);
    if (lease.end_time > now) continue;
    PICKET_COVER("feed_lease_expired");
    ++expired_count_;
  }
  for (const uint64_t id : ids) end_lease(id, proto::FEED_OUTCOME_UNKNOWN);
}

void FeedServer::fill_report(proto::NodeReport& report) const {
  for (auto& [id, backlog] : streams_.list_backlogs()) *report.add_feeds() = std::move(backlog);
}

void FeedServer::collect_metrics(MetricSink& sink) const {
  const auto add_deliveries = [&](std::string_view outcome, uint64_t count) {
    sink.add_counter("node_feed_deliveries_total", "Leases of events, by how they ended.",
                     static_cast<double>(count), fmt::format("outcome=\"{}\"", outcome));
  };
  add_deliveries("delivered", outcome_counts_[proto::FEED_DELIVERED]);
  add_deliveries("failed", outcome_counts_[proto::FEED_FAILED]);
  add_deliveries("unknown", outcome_counts_[proto::FEED_OUTCOME_UNKNOWN]);
  add_deliveries("returned", outcome_counts_[proto::FEED_NOT_STARTED]);
  add_deliveries("expired", expired_count_);
  uint64_t size_bytes = 0;
  for (const auto& [id, bytes] : context_.store.get_outbox_bytes()) size_bytes += bytes;
  sink.add_gauge("node_feed_bytes", "Bytes of the outbox rows of all subscriptions.",
                 static_cast<double>(size_bytes), {});
  sink.add_counter("node_feed_scans_total", "Pages of outbox rows that were read from the index.",
                   static_cast<double>(streams_.get_scan_count()), {});
}

}  // namespace picket
