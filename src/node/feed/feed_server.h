// F2: leases the outbox rows of this node's primaries to consumers, which keep one long poll each.
//
// A replication's lease is granted or renewed only once a quorum has echoed a later stamp. The next
// primary activates after that, so it knows when every earlier lease has ended (F8).
//
// A consumer ignores the replies to all but its latest poll, and names the last one that it used.
// So the leases of a lost reply return at once, and need no hold.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>

#include "node/feed/stream_table.h"

namespace picket {

class FeedServer {
 public:
  FeedServer(NodeContext& context, HostedGroups& groups);

  void on_request(const Endpoint& sender, const proto::FeedRequest& request);
  void on_connection_lost(const Endpoint& client);
  void on_map(const MapChange& change);
  void on_tick();

  [[nodiscard]] const StreamTable& get_streams() const { return streams_; }
  void fill_report(proto::NodeReport& report) const;
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Lease : OutboxStream::Lease {
    StreamTable::SlotRef slot;
    SubscriptionId subscription{};
    uint64_t consumer_id = 0;
  };
  using Leases = boost::unordered_flat_map<uint64_t, Lease>;
  struct Call {
    Endpoint client;
    uint64_t sequence = 0;
    TimePoint arrival_time;
  };
  struct Consumer {
    Call poll;  // The latest one.
    TimePoint poll_end;
    bool is_waiting = false;
    std::vector<uint64_t> granted_ids;  // In the reply to `poll`.
    std::map<SubscriptionId, uint32_t> lease_limits;
    std::map<SubscriptionId, uint32_t> lease_counts;  // Without zeros.
  };
  struct PendingReply;

  void on_poll(const Call& call, uint64_t consumer_id, const proto::FeedPoll& poll);
  void on_update(const Call& call, uint64_t consumer_id, const proto::FeedUpdate& update);
  void end_lease(uint64_t id, proto::FeedOutcome outcome, Duration retry_delay = {});
  void schedule_grants();
  void grant_leases();
  void answer_poll(uint64_t consumer_id, Consumer& consumer);
  // Sends the reply once each of its replications' groups has an echo.
  void confirm_reply(const std::shared_ptr<PendingReply>& pending);
  void finish_reply(PendingReply& pending);
  void send_reply(const Call& call, proto::FeedReply reply);
  void expire_leases();

  NodeContext& context_;
  HostedGroups& groups_;
  StreamTable streams_;
  std::set<SubscriptionId> suspended_ids_;  // A gateway of release 0.5.0 polls for these too.
  std::map<uint64_t, Consumer> consumers_;
  Leases leases_;
  uint64_t last_lease_id_ = 0;
  bool is_grant_scheduled_ = false;
  TimePoint next_grant_time_ = TimePoint::min();
  TimePoint next_expiry_time_ = TimePoint::min();
  std::array<uint64_t, proto::FeedOutcome_ARRAYSIZE> outcome_counts_{};
  uint64_t expired_count_ = 0;
};

}  // namespace picket
