#include "client/records/relayed_reads.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <deque>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/records/read_messages.h"
#include "client/records/shared_reads.h"
#include "map/members.h"

namespace picket {
namespace {

// A validation is late after this time beyond the hedge delay. Most stalls of a host are shorter.
constexpr Duration kLateDelay = std::chrono::milliseconds(150);
constexpr Duration kBypassDelay = std::chrono::milliseconds(300);
constexpr Duration kMinResendDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxResendDelay = std::chrono::seconds(1);
// A relay reports a failure after 2 s.
constexpr Duration kSilenceTimeout = std::chrono::seconds(4);
// Members that the map marks down are probed at this interval while reads are late.
constexpr Duration kProbeInterval = std::chrono::seconds(4);
constexpr Duration kProbeCheckInterval = std::chrono::milliseconds(100);
// A member that has returned is normally marked up within this time.
constexpr Duration kMarkUpDelay = std::chrono::seconds(1);
// Each validation earns this part of a hedge.
constexpr double kHedgeFraction = 0.05;

size_t get_depth(RelayTier tier) {
  return tier.relay_count == 0 ? 0 : 1 + get_depth(tier.get_parent());
}

}  // namespace

// The reads of one key. An attempt's context is the number of reads that arrived before it.
class RelayedReads::Queue final : public Operation {
 public:
  Queue(Dispatcher& dispatcher, RelayedReads& owner, uint64_t id, const ReadSpec& spec,
        StatusCallback done)
      : Operation(dispatcher, TimePoint::max()),
        owner_(owner),
        id_(id),
        spec_{.key = spec.key,
              .include_body = spec.include_body,
              .range = spec.range,
              .omits_large_body = spec.omits_large_body,
              .continues_stream = spec.continues_stream},
        done_(std::move(done)) {}

  [[nodiscard]] bool can_share(const ReadSpec& spec) const {
    return spec.key == spec_.key && get_requested_bytes(spec) == get_requested_bytes(spec_);
  }

  [[nodiscard]] bool is_in_outage() const { return outage_end_ == TimePoint::max(); }

  // Whether two members keep answering this client during the outage. They may be cut off from the
  // monitors and the relays, and still serve.
  [[nodiscard]] bool is_group_reachable() const {
    return reachable_time_ && *reachable_time_ + kMarkUpDelay <= dispatcher_.get_time();
  }

  void add_read(ReadSpec spec, const RelayRoute& route, TimePoint deadline, Callback<Record> done,
                Backlog::Entry backlog_entry) {
    if (route.tier != route_.tier) relays_.clear();
    route_ = route;
    unreported_count_ += route.relayed_count;
    const TimePoint now = dispatcher_.get_time();
    if (!std::exchange(has_unsent_reads_, true)) unsent_time_ = now;
    const TimePoint fallback_time = route.self ? deadline : now + (deadline - now) / 2;
    next_fallback_time_ = std::min(next_fallback_time_, fallback_time);
    waiters_.push_back({std::move(spec), now, deadline, fallback_time, std::move(done),
                        std::move(backlog_entry), read_count_++});
    if (PICKET_WEAKENED("relay_joins_sent_validation")) {
      for (Attempt& attempt : attempts_) attempt.context = read_count_;
      if (is_fetching_) fetched_count_ = read_count_;
    }
    advance();
  }

 private:
  struct Waiter {
    ReadSpec spec;
    TimePoint arrival_time;
    TimePoint deadline;
    TimePoint fallback_time;  // From then on, it is read from the members.
    Callback<Record> done;
    Backlog::Entry backlog_entry;
    uint32_t index = 0;  // The number of reads that arrived before it. It may wrap around.

    [[nodiscard]] bool is_among_first(uint32_t read_count) const {
      return static_cast<int32_t>(read_count - index) > 0;
    }
  };

  void start() override {
    owner_.queues_[id_] = this;
    update_outage();
  }

  [[nodiscard]] std::span<const Member> get_group_members() const {
    const ClusterMap& map = dispatcher_.get_map();
    return get_members(map.get_group(map.find_group(get_placement_hash(spec_.key))));
  }

  void update_outage() {
    const ClusterMap& map = dispatcher_.get_map();
    if (map.groups.empty()) return;
    const auto up_count = std::ranges::count_if(
        get_group_members(), [&](Member member) { return is_member_up(map, member); });
    outage_end_ = up_count < 2 ? TimePoint::max() : std::min(outage_end_, dispatcher_.get_time());
    if (!is_in_outage()) probe_time_ = reachable_time_ = std::nullopt;
  }

  // Evaluates the previous probes, and sends new ones after kProbeInterval.
  void probe_members(TimePoint now) {
    const ClusterMap& map = dispatcher_.get_map();
    const auto is_reachable = [&](Member member) {
      return is_member_up(map, member) ||
             (probe_time_ && !map.is_retired(member) &&
              dispatcher_.get_node_state(member.node).last_reply_time >= probe_time_);
    };
    const bool has_quorum = std::ranges::count_if(get_group_members(), is_reachable) >= 2;
    if (has_quorum && !reachable_time_) reachable_time_ = now;
    if (probe_time_ && now < *probe_time_ + kProbeInterval) return;
    if (!has_quorum) reachable_time_.reset();
    probe_time_ = now;
    for (const Member member : get_group_members()) {
      if (!map.is_retired(member) && !is_member_up(map, member))
        dispatcher_.send_probe(member.node);
    }
  }

  void on_map() override {
    update_outage();
    relays_.clear();
    drop_attempts([this](NodeId node) { return !dispatcher_.get_map().get_node(node).up; });
  }

  void on_connection_lost(NodeId lost_node) override {
    drop_attempts([lost_node](NodeId node) { return node == lost_node; });
  }

  void drop_attempts(const auto& is_lost) {
    const auto lost = std::ranges::remove_if(attempts_, is_lost, &Attempt::node);
    if (lost.empty()) return;
    attempts_.erase(lost.begin(), lost.end());
    has_unsent_reads_ = true;
    schedule_timer();
  }

  // The time within which a relay that has not stalled answers.
  [[nodiscard]] Duration get_hedge_delay() const {
    return route_.tier.get_max_delay() + dispatcher_.get_reply_time();
  }

  [[nodiscard]] TimePoint get_first_send_time() const {
    return std::ranges::min(attempts_, {}, &Attempt::tag).send_time;
  }

  // The gaps grow with the time for which no relay has answered.
  [[nodiscard]] TimePoint get_pipelined_time() const {
    return send_time_ + std::max(route_.interval, (send_time_ - get_first_send_time()) / 3);
  }

  // New reads are validated beside earlier validations, until the oldest of those is late.
  [[nodiscard]] bool can_pipeline() const {
    return has_unsent_reads_ && std::max(get_pipelined_time(), unsent_time_) <
                                    get_first_send_time() + get_hedge_delay() + kLateDelay;
  }

  // Otherwise only a hedge or a slow resend adds to what may be an overload.
  [[nodiscard]] TimePoint get_next_send_time() const {
    if (waiters_.empty() || attempts_.empty()) return send_time_ + route_.interval;
    if (can_pipeline()) return get_pipelined_time();
    const Duration backoff = std::min(2 * (send_time_ - get_first_send_time()), kMaxResendDelay);
    return std::min(
        send_time_ + std::max(backoff, can_hedge() ? get_hedge_delay() : kMinResendDelay),
        get_bypass_time());
  }

  // Relays are few, so they can ask the members once the tier above has not answered.
  [[nodiscard]] TimePoint get_bypass_time() const {
    return route_.self ? waiters_.front().arrival_time + kBypassDelay : TimePoint::max();
  }

  // One hedge is in flight at most.
  [[nodiscard]] bool can_hedge() const {
    return owner_.hedge_credit_ >= 1 &&
           std::ranges::count(attempts_, hedge_tag_, &Attempt::tag) == 0;
  }

  void add_hedge_credit(double credit) {
    owner_.hedge_credit_ = std::clamp(owner_.hedge_credit_ + credit, 0.0, kMaxHedgeCredit);
  }

  void schedule_timer() {
    const TimePoint time =
        std::min(is_fetching_ ? TimePoint::max() : get_next_send_time(), next_fallback_time_);
    if (std::exchange(timer_time_, time) != time && time != TimePoint::max()) set_timer(time);
  }

  void advance() {
    if (!waiters_.empty() && !is_fetching_ && dispatcher_.get_time() >= get_next_send_time()) {
      send_validation();
    }
    schedule_timer();
  }

  // Only this ends the queue, so that no waiter's callback can.
  void on_timer() override {
    timer_time_ = TimePoint::max();
    const TimePoint now = dispatcher_.get_time();
    // Before reads are overdue: a burst of fallbacks would give the key a second tier.
    const bool has_late_read =
        !waiters_.empty() && now >= waiters_.front().arrival_time + kBypassDelay;
    if (is_in_outage() && has_late_read && !route_.self &&
        !PICKET_WEAKENED("outage_without_probes")) {
      probe_members(now);
    }
    if (now >= next_fallback_time_) check_waiters(now);
    if (!waiters_.empty() || is_fetching_ || now < get_next_send_time()) return advance();
    owner_.queues_.erase(id_);
    finish(done_, Status());
  }

  // The members can take the readers of one tier for a while, but not those of more. So those
  // readers keep waiting for relays that answer, even with failures. So do the reads that have met
  // an outage of the group: all clients would ask its members as they return, and starve the
  // relays. An outage that is only in the map does not count.
  void check_waiters(TimePoint now) {
    const bool do_relays_answer = now < reply_time_ + kSilenceTimeout;
    // It is rounded, so that one pass covers all overdue reads.
    const TimePoint recheck_time =
        now + kProbeCheckInterval - now.time_since_epoch() % kProbeCheckInterval;
    next_fallback_time_ = TimePoint::max();
    for (Waiter& waiter : std::exchange(waiters_, {})) {
      const bool awaits_body = is_fetching_ && waiter.is_among_first(fetched_count_);
      const bool has_met_outage = waiter.arrival_time < outage_end_ && !is_group_reachable() &&
                                  !PICKET_WEAKENED("fall_back_in_outage");
      const bool keeps_waiting = do_relays_answer && (get_depth(route_.tier) > 1 || has_met_outage);
      if (waiter.fallback_time <= now && (keeps_waiting || awaits_body)) {
        waiter.fallback_time = waiter.deadline;
        if (is_in_outage()) waiter.fallback_time = std::min(waiter.deadline, recheck_time);
      }
      if (waiter.fallback_time <= now) {
        dispatcher_.release_request();
        read_from_members(std::move(waiter));
      } else {
        next_fallback_time_ = std::min(next_fallback_time_, waiter.fallback_time);
        waiters_.push_back(std::move(waiter));
      }
    }
  }

  void read_from_members(Waiter waiter) {
    if (waiter.deadline <= dispatcher_.get_time()) {
      return dispatcher_.defer_result(
          std::move(waiter.done),
          Status(StatusCode::kUnavailable,
                 fmt::format("timed out after {} ms: the relays of a hot object have not delivered "
                             "it; its group needs 2 reachable replicas",
                             to_milliseconds(dispatcher_.get_settings().request_timeout))));
    }
    PICKET_COVER("relayed_read_falls_back");
    owner_.callbacks_.read_shared(std::move(waiter.spec), waiter.deadline, std::move(waiter.done));
  }

  // Prefers a relay that has no unanswered request of this client.
  std::optional<NodeId> choose_relay() {
    if (relays_.empty() && route_.tier.relay_count != 0) {
      relays_ = list_relays(dispatcher_.get_map(), spec_.key, route_.tier);
      std::erase(relays_, route_.self);
    }
    if (relays_.empty()) return std::nullopt;
    const size_t first_index = dispatcher_.get_runtime().get_random() % relays_.size();
    for (size_t step = 0; step < relays_.size(); ++step) {
      const NodeId node = relays_[(first_index + step) % relays_.size()];
      if (std::ranges::count(attempts_, node, &Attempt::node) == 0 && !dispatcher_.is_late(node)) {
        return node;
      }
    }
    return relays_[first_index];
  }

  void send_validation() {
    const bool is_hedge = !attempts_.empty() && !can_pipeline();
    send_time_ = dispatcher_.get_time();
    has_unsent_reads_ = false;
    if (is_hedge) PICKET_COVER("relayed_read_hedged");
    add_hedge_credit(is_hedge ? -1 : kHedgeFraction);
    const std::optional<NodeId> relay =
        send_time_ < get_bypass_time() ? choose_relay() : std::nullopt;
    if (!relay) return start_fetch(read_count_, nullptr);
    const std::shared_ptr<const Record> cached = owner_.callbacks_.find_cached(spec_);
    proto::Envelope& envelope = make_read_request(dispatcher_, spec_, proto::READ_RELAY, true,
                                                  cached ? cached->version : Version{});
    proto::ReadRequest& request = *envelope.mutable_client_request()->mutable_read();
    route_.tier.encode(*request.mutable_tier());
    request.set_relayed_count(std::exchange(unreported_count_, 0));
    ++dispatcher_.get_counters().relay_request_count;
    const uint64_t tag = send(*relay, dispatcher_.get_map().epoch, envelope, read_count_);
    if (is_hedge) hedge_tag_ = tag;
  }

  void on_reply(const Attempt& attempt, const proto::ClientReply& reply,
                const Buffer& body) override {
    reply_time_ = dispatcher_.get_time();
    if (reply.status() == proto::REPLY_NO_BUCKET) {
      for (Waiter& waiter : take_waiters(read_count_)) read_from_members(std::move(waiter));
      return advance();
    }
    if (reply.status() != proto::REPLY_OK && reply.status() != proto::REPLY_NOT_FOUND &&
        reply.status() != proto::REPLY_BODY_MISSING) {
      attempts_.push_back(attempt);  // It counts towards the backoff.
      return;
    }
    // A hedge that is answered in time has passed a stall. One that is late has met an overload.
    if (attempt.tag == hedge_tag_ &&
        dispatcher_.get_time() < attempt.send_time + get_hedge_delay()) {
      add_hedge_credit(1);
    }
    const auto is_earlier = [&](const Attempt& other) { return other.tag < attempt.tag; };
    attempts_.erase(std::ranges::remove_if(attempts_, is_earlier).begin(), attempts_.end());
    if (reply.status() == proto::REPLY_NOT_FOUND) {
      return finish_reads(attempt.context,
                          Status(StatusCode::kNotFound, "the object does not exist"));
    }
    Record record = make_record(reply.object());
    spec_.cached = owner_.callbacks_.find_cached(spec_);
    if (take_body(dispatcher_, spec_, record, reply, body)) {
      return finish_reads(attempt.context, std::move(record));
    }
    // One body is fetched at a time. The reads that it does not answer are validated again.
    if (!is_fetching_ && !waiters_.empty() && waiters_.front().is_among_first(attempt.context)) {
      const bool has_body = reply.status() == proto::REPLY_OK;
      start_fetch(
          attempt.context,
          has_body ? std::make_shared<ResolvedRecord>(std::move(record), attempt.node) : nullptr);
    }
    advance();
  }

  // Reads the body of `resolved`, or else the record from the members, for the first reads.
  void start_fetch(uint32_t read_count, std::shared_ptr<const ResolvedRecord> resolved) {
    is_fetching_ = true;
    fetched_count_ = read_count;
    ReadSpec spec = waiters_.front().spec;
    waiters_.front().spec.transfer = nullptr;
    spec.resolved = std::move(resolved);
    spec.is_popular = true;
    spec.is_for_relay = route_.self && !PICKET_WEAKENED("relay_hedges_like_client");
    if (!spec.resolved) spec.relayed_count = std::exchange(unreported_count_, 0);
    owner_.callbacks_.read_record(std::move(spec), dispatcher_.make_deadline(),
                                  [this](const Result<Record>& result) { on_fetched(result); });
  }

  void on_fetched(const Result<Record>& result) {
    is_fetching_ = false;
    attempts_.clear();
    finish_reads(fetched_count_, result);
  }

  std::vector<Waiter> take_waiters(uint32_t read_count) {
    std::vector<Waiter> batch;
    while (!waiters_.empty() && waiters_.front().is_among_first(read_count)) {
      batch.push_back(std::move(waiters_.front()));
      waiters_.pop_front();
      dispatcher_.release_request();
    }
    return batch;
  }

  void finish_reads(uint32_t read_count, const Result<Record>& result) {
    owner_.callbacks_.store_result(spec_, result);
    const std::vector<Waiter> batch = take_waiters(read_count);
    if (!batch.empty()) dispatcher_.get_counters().shared_read_count += batch.size() - 1;
    advance();
    for (const Waiter& waiter : batch) waiter.done(result);
  }

  RelayedReads& owner_;
  const uint64_t id_;
  ReadSpec spec_;
  StatusCallback done_;
  RelayRoute route_;               // Of the latest read.
  std::vector<NodeId> relays_;     // Of its tier. Empty if they must be computed again.
  std::deque<Waiter> waiters_;     // In the order of their arrival.
  uint32_t read_count_ = 0;        // Of all reads that have arrived.
  uint32_t fetched_count_ = 0;     // Those that the fetch answers.
  uint32_t unreported_count_ = 0;  // For ReadRequest.relayed_count.
  uint64_t hedge_tag_ = 0;         // Of the latest hedge.
  bool has_unsent_reads_ = false;  // No validation in flight can answer them.
  bool is_fetching_ = false;
  TimePoint send_time_ = TimePoint::min();   // Of the latest validation.
  TimePoint unsent_time_;                    // When the first of the unsent reads arrived.
  TimePoint reply_time_ = TimePoint::min();  // Of the latest reply.
  // Until then, the map had under two members of the key's group up.
  TimePoint outage_end_ = TimePoint::min();
  std::optional<TimePoint> probe_time_;  // Of the latest probes in this outage.
  std::optional<TimePoint>
      reachable_time_;  // Since then, two members have been up or answered them.
  TimePoint timer_time_ = TimePoint::max();
  TimePoint next_fallback_time_ = TimePoint::max();  // At most that of any waiter.
};

void RelayedReads::read(ReadSpec spec, uint64_t key_hash, const RelayRoute& route,
                        TimePoint deadline, Callback<Record> done) {
  uint64_t id = key_hash;
  boost::hash_combine(id, get_requested_bytes(spec));
  boost::hash_combine(id, get_depth(route.tier));
  Backlog::Entry backlog_entry = make_backlog_entry(dispatcher_, spec.key);
  if (Status status = dispatcher_.admit_request(backlog_entry); !status.ok()) {
    return dispatcher_.defer_result(std::move(done), std::move(status));
  }
  if (!queues_.contains(id)) {
    dispatcher_.start_operation<Queue>(StatusCallback([](const Status&) {}), *this, id, spec);
  }
  const auto found = queues_.find(id);
  if (found == queues_.end() || !found->second->can_share(spec)) {
    dispatcher_.release_request();
    return callbacks_.read_shared(std::move(spec), deadline, std::move(done));
  }
  // No primary can renew the hint now, and the relays are needed most when the group returns.
  if (found->second->is_in_outage() && !found->second->is_group_reachable() &&
      !PICKET_WEAKENED("hint_expires_in_outage")) {
    dispatcher_.get_hot_keys().renew_hint(key_hash, dispatcher_.get_time());
  }
  found->second->add_read(std::move(spec), route, deadline, std::move(done),
                          std::move(backlog_entry));
}

}  // namespace picket
