// A linearizable read of one record, in two steps that usually take one reply.
//
// The version comes from the primary (S9), or from both backups of one interval if they report the
// same one (S11): every committed write is on at least one of them, and a version on both is
// committed. A hot key's version may also come from one of its relays, which answers as the primary
// would. Every request is sent after the read began, so any such answer is current.
//
// The body of that version is immutable, so it may come from the cache or from any holder. If no
// holder has it, the version may have been replaced, and the read starts again.
#include <algorithm>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/key_operation.h"
#include "client/record.h"

namespace picket {
namespace {

// An attempt's context is its ReadKind, and above that the number of the body fetch.
constexpr uint32_t kKindBits = 2;
// A hot key's replicas are late because of its own reads, and hedging would double them.
constexpr Duration kHotKeyHedgeDelay = std::chrono::milliseconds(40);

class ReadOperation final : public KeyOperation {
 public:
  ReadOperation(Dispatcher& dispatcher, ReadSpec spec, TimePoint deadline, Callback<Record> done)
      : KeyOperation(dispatcher, spec.key, deadline),
        spec_(std::move(spec)),
        done_(std::move(done)) {}

 private:
  struct Answer {
    NodeId node{};
    Epoch interval_epoch{};
    bool exists = false;
    bool is_complete = false;  // `record` has the requested bytes.
    Record record;
  };

  // What only a hedged read or a body fetch needs.
  struct SlowPath {
    std::vector<Answer> backup_answers;
    Epoch hedged_interval{};
    uint32_t charged_hedge_count = 0;
    uint32_t denied_hedge_count = 0;
    Record fetched_record;
    uint32_t fetch_number = 0;
    std::vector<NodeId> holders;  // Not asked yet; the last is asked next.
  };

  SlowPath& get_slow_path() {
    if (!slow_path_) slow_path_ = std::make_unique<SlowPath>();
    return *slow_path_;
  }

  proto::Envelope& make_request(proto::ReadKind kind, bool include_body, Version version) {
    proto::Envelope& envelope = dispatcher_.get_envelope(proto::ClientRequest::kRead);
    proto::ReadRequest& request = *envelope.mutable_client_request()->mutable_read();
    request.set_key(spec_.key);
    request.set_kind(kind);
    request.set_include_body(include_body && spec_.include_body);
    set_version(request, version);
    const ByteRange range = spec_.range.value_or(ByteRange{});
    request.set_has_range(spec_.range.has_value());
    request.set_range_offset(static_cast<uint32_t>(std::min(range.offset, kMaxBodyBytes)));
    request.set_range_length(static_cast<uint32_t>(std::min(range.length, kMaxBodyBytes)));
    return envelope;
  }

  [[nodiscard]] Version get_cached_version() const {
    return spec_.cached ? spec_.cached->version : Version{};
  }

  Duration get_hedge_delay(size_t bytes, bool loads_group = true) {
    return std::max({dispatcher_.get_settings().hedge_min_delay,
                     dispatcher_.get_hedge_delay().get_delay(dispatcher_.get_load()),
                     spec_.is_hot && loads_group ? kHotKeyHedgeDelay : Duration::zero()}) +
           get_transfer_time(bytes);
  }

  bool is_unresponsive(NodeId node) {
    return dispatcher_.get_node_state(node).late_read_count >= kUnresponsiveLateReadCount;
  }

  void send_attempt() override {
    if (slow_path_) slow_path_->holders.clear();
    if (std::exchange(is_first_attempt_, false) && ask_relay()) {
      spec_.ask_backups_first = false;
      hedge_time_ = dispatcher_.get_time() + get_hedge_delay(spec_.expected_bytes, false);
      return;
    }
    if (std::exchange(spec_.ask_backups_first, false) && can_ask_backups()) {
      ask_backups();
      hedge_time_ = dispatcher_.get_time() + get_hedge_delay(spec_.expected_bytes);
      return;
    }
    has_asked_primary_ = true;
    send_to_primary(make_request(proto::READ_PRIMARY, true, get_cached_version()),
                    proto::READ_PRIMARY, spec_.expected_bytes);
    if (!dispatcher_.get_settings().hedged_reads) return;
    if (is_unresponsive(route_.primary)) return start_hedge();
    hedge_time_ = attempts_.back().send_time + get_hedge_delay(spec_.expected_bytes);
  }

  void on_hedge_time() override {
    if (slow_path_ && !slow_path_->holders.empty()) return ask_next_holder();
    if (has_asked_primary_) return start_hedge();
    if (!std::exchange(can_hedge_relay_, false)) return send_attempt();
    // All relays are late while a write waits for them, so the primary is asked only much later.
    const TimePoint now = dispatcher_.get_time();
    if (dispatcher_.get_settings().hedged_reads &&
        dispatcher_.get_hedge_budget().take_tokens(now, get_hedge_cost())) {
      ask_relay();
    }
    hedge_time_ = now + kHotKeyHedgeDelay;
  }

  // Returns false if the key has no usable relay that was not asked yet.
  bool ask_relay() {
    RelayTable::Relays relays =
        dispatcher_.get_relay_table().get_relays(placement_hash_, dispatcher_.get_time());
    const ClusterMap& map = dispatcher_.get_map();
    const auto unusable = std::ranges::remove_if(relays, [&](NodeId node) {
      return to_number(node) >= map.nodes.size() || !map.get_node(node).up ||
             std::ranges::count(attempts_, node, &Attempt::node) != 0;
    });
    relays.erase(unusable.begin(), unusable.end());
    if (relays.empty() || get_key_space(spec_.key) != KeySpace::kObject) return false;
    can_hedge_relay_ = attempts_.empty();
    send(relays[dispatcher_.get_runtime().get_random() % relays.size()], map.epoch,
         make_request(proto::READ_RELAY, true, get_cached_version()), proto::READ_RELAY);
    return true;
  }

  [[nodiscard]] bool can_ask_backups() const {
    const ClusterMap& map = dispatcher_.get_map();
    const GroupRecord& group = map.get_group(route_.group);
    return group.interval_epoch == route_.interval_epoch && group.members.size() == kReplicaCount &&
           group.next_members.empty() && std::ranges::all_of(group.members, [&](Member member) {
             return member.node == group.primary ||
                    (map.get_node(member.node).up && !map.is_retired(member));
           });
  }

  // If the client's own link is what makes chunks late, hedging them makes it worse.
  [[nodiscard]] double get_hedge_cost() const {
    constexpr double kBytesPerToken = 64 << 10;
    return 1 + static_cast<double>(spec_.expected_bytes) / kBytesPerToken;
  }

  // A hedge that wins returns its tokens, so the budget limits only the hedges that are wasted.
  void start_hedge() {
    if (!can_ask_backups()) return;
    const TimePoint now = dispatcher_.get_time();
    SlowPath& slow_path = get_slow_path();
    if (!dispatcher_.get_hedge_budget().take_tokens(now, get_hedge_cost())) {
      PICKET_COVER("client_hedge_budget_spent");
      hedge_time_ =
          now + dispatcher_.get_backoff(get_hedge_delay(0) * 2, slow_path.denied_hedge_count++);
      return;
    }
    ++slow_path.charged_hedge_count;
    ++dispatcher_.get_counters().hedge_count;
    ask_backups();
  }

  void ask_backups() {
    const ClusterMap& map = dispatcher_.get_map();
    boost::container::static_vector<NodeId, kReplicaCount> backups;
    for (const Member member : map.get_group(route_.group).members) {
      if (member.node != route_.primary) backups.push_back(member.node);
    }
    if (backups.size() != 2) return;
    if (dispatcher_.get_runtime().get_random() % 2 == 0) std::swap(backups[0], backups[1]);
    if (map.get_node(backups[0]).slow || is_unresponsive(backups[0])) {
      std::swap(backups[0], backups[1]);
    }
    get_slow_path().hedged_interval = route_.interval_epoch;
    for (const NodeId backup : backups) {
      send(backup, map.epoch,
           make_request(proto::READ_BACKUP, backup == backups[0], get_cached_version()),
           proto::READ_BACKUP);
    }
  }

  // Sets `record.body` from the cache or the reply, and returns whether that was possible.
  bool take_body(Record& record, const proto::ClientReply& reply, const Buffer& body) {
    if (!spec_.include_body) return true;
    if (spec_.cached && spec_.cached->version == record.version &&
        spec_.cached->checksum == record.checksum) {
      ++dispatcher_.get_counters().cache_hit_count;
      record.body = spec_.cached->body;
      return true;
    }
    const ByteRange range = spec_.range.value_or(ByteRange{0, record.size});
    const uint64_t length =
        std::min(range.length, record.size - std::min<uint64_t>(range.offset, record.size));
    if (length == 0) return true;
    if (!reply.has_body()) return false;
    const uint64_t checksum = length == record.size ? record.checksum : reply.range_checksum();
    if (body.size() != length || compute_checksum(body.view()) != checksum) {
      PICKET_COVER("client_checksum_failure");
      ++dispatcher_.get_counters().checksum_failure_count;
      return false;
    }
    record.body = body;
    return true;
  }

  Answer make_answer(NodeId node, const proto::ClientReply& reply, const Buffer& body) {
    const proto::ObjectRecord& object = reply.object();
    Answer answer{.node = node,
                  .interval_epoch = Epoch{reply.interval_epoch()},
                  .exists = reply.status() != proto::REPLY_NOT_FOUND,
                  .record = {.version = get_version(object),
                             .size = object.size(),
                             .checksum = object.checksum(),
                             .attributes = object.attributes()}};
    answer.is_complete = answer.exists && take_body(answer.record, reply, body);
    return answer;
  }

  void on_reply(const Attempt& attempt, const proto::ClientReply& reply,
                const Buffer& body) override {
    const uint32_t kind = attempt.context % (1U << kKindBits);
    if (kind == proto::READ_BODY) return on_body_reply(attempt, reply, body);
    const bool is_answer = reply.status() == proto::REPLY_OK ||
                           reply.status() == proto::REPLY_NOT_FOUND ||
                           reply.status() == proto::REPLY_BODY_MISSING;
    if (kind == proto::READ_BACKUP) {
      if (is_answer) return on_backup_answer(make_answer(attempt.node, reply, body));
      if (!has_asked_primary_) begin_attempt();
      return;
    }
    dispatcher_.get_relay_table().update_relays(placement_hash_, reply, dispatcher_.get_time());
    if (kind == proto::READ_RELAY) {
      if (reply.status() == proto::REPLY_OK) {
        ++dispatcher_.get_counters().relayed_read_count;
        return accept_answer(make_answer(attempt.node, reply, body));
      }
      if (!has_asked_primary_) begin_attempt();
      return;
    }
    if (!is_answer) {
      Status failure = handle_refusal(attempt, reply);
      if (!failure.ok()) finish(done_, std::move(failure));
      return;
    }
    dispatcher_.get_node_state(attempt.node).late_read_count = 0;
    if (spec_.expected_bytes == 0) {
      dispatcher_.get_hedge_delay().add_sample(dispatcher_.get_time() - attempt.send_time,
                                               body.size());
    }
    accept_answer(make_answer(attempt.node, reply, body));
  }

  void on_backup_answer(Answer answer) {
    SlowPath& slow_path = *slow_path_;
    const bool ignores_interval = PICKET_WEAKENED("hedge_across_intervals");
    std::erase_if(slow_path.backup_answers, [&](const Answer& earlier) {
      return earlier.node == answer.node ||
             (earlier.interval_epoch != slow_path.hedged_interval && !ignores_interval);
    });
    if (answer.interval_epoch != slow_path.hedged_interval && !ignores_interval) return;
    const auto match = std::ranges::find_if(slow_path.backup_answers, [&](const Answer& other) {
      return other.exists == answer.exists && other.record.version == answer.record.version;
    });
    if (match == slow_path.backup_answers.end() && !PICKET_WEAKENED("hedge_with_one_backup")) {
      slow_path.backup_answers.push_back(std::move(answer));
      if (slow_path.backup_answers.size() < 2) return;
      PICKET_COVER("client_hedge_versions_differ");
      if (!has_asked_primary_) begin_attempt();
      return;
    }
    if (match != slow_path.backup_answers.end() && match->is_complete) answer = std::move(*match);
    slow_path.backup_answers.clear();
    if (slow_path.charged_hedge_count > 0) {
      PICKET_COVER("client_hedge_won");
      --slow_path.charged_hedge_count;
      dispatcher_.get_hedge_budget().deposit(get_hedge_cost());
      ++dispatcher_.get_counters().hedge_win_count;
      uint32_t& late_read_count = dispatcher_.get_node_state(route_.primary).late_read_count;
      late_read_count = std::min(late_read_count + 1, kUnresponsiveLateReadCount);
    }
    accept_answer(std::move(answer));
  }

  void accept_answer(Answer answer) {
    if (!answer.exists) {
      return finish(done_, Status(StatusCode::kNotFound, "the object does not exist"));
    }
    if (answer.is_complete) return finish(done_, std::move(answer.record));
    start_body_fetch(std::move(answer.record));
  }

  void start_body_fetch(Record record) {
    PICKET_COVER("client_body_fetch");
    SlowPath& slow_path = get_slow_path();
    if (record.version != slow_path.fetched_record.version) ++slow_path.fetch_number;
    slow_path.fetched_record = std::move(record);
    last_refusal_ = proto::REPLY_BODY_MISSING;

    const ClusterMap& map = dispatcher_.get_map();
    const GroupRecord& group = map.get_group(route_.group);
    std::vector<NodeId>& holders = slow_path.holders;
    holders = {group.primary};
    const auto add_holders = [&](const auto& members) {
      for (const Member member : members) {
        if (std::ranges::count(holders, member.node) == 0) holders.push_back(member.node);
      }
    };
    add_holders(group.learners);
    add_holders(group.next_members);
    add_holders(group.former_members);
    add_holders(group.members);
    std::ranges::stable_partition(holders, [&](NodeId node) { return !map.get_node(node).up; });
    ask_next_holder();
    update_timer();
  }

  // Holders are asked in turn: the next one after a miss, or when the last is late.
  void ask_next_holder() {
    SlowPath& slow_path = *slow_path_;
    const Record& record = slow_path.fetched_record;
    send(slow_path.holders.back(), dispatcher_.get_map().epoch,
         make_request(proto::READ_BODY, true, record.version),
         slow_path.fetch_number << kKindBits | proto::READ_BODY);
    slow_path.holders.pop_back();
    const TimePoint late_time = dispatcher_.get_time() + get_hedge_delay(record.size);
    hedge_time_ = slow_path.holders.empty() ? TimePoint::max() : late_time;
    retry_time_ = late_time + dispatcher_.get_settings().resend_interval;
  }

  void on_body_reply(const Attempt& attempt, const proto::ClientReply& reply, const Buffer& body) {
    SlowPath& slow_path = *slow_path_;
    if (attempt.context >> kKindBits != slow_path.fetch_number) return;
    if (reply.status() == proto::REPLY_OK && take_body(slow_path.fetched_record, reply, body)) {
      return finish(done_, std::move(slow_path.fetched_record));
    }
    if (!slow_path.holders.empty()) {
      ask_next_holder();
      update_timer();
    } else if (std::ranges::count(attempts_, attempt.context, &Attempt::context) == 0) {
      PICKET_COVER("client_body_fetch_restarts_read");
      schedule_retry(std::chrono::milliseconds(2));
    }
  }

  void on_deadline() override { finish(done_, describe_timeout()); }

  ReadSpec spec_;
  Callback<Record> done_;
  bool is_first_attempt_ = true;
  bool can_hedge_relay_ = false;
  bool has_asked_primary_ = false;
  std::unique_ptr<SlowPath> slow_path_;
};

}  // namespace

void read_record(Dispatcher& dispatcher, ReadSpec spec, TimePoint deadline, Callback<Record> done) {
  ++dispatcher.get_counters().read_count;
  dispatcher.get_hedge_budget().deposit(
      dispatcher.get_settings().hedge_budget +
      dispatcher.get_hedge_delay().get_early_fraction(dispatcher.get_load()));
  dispatcher.start_operation<ReadOperation>(std::move(done), std::move(spec), deadline);
}

}  // namespace picket
