// The outbox streams of the groups that this node is primary for. It creates them, runs their scans
// and passes their trims to the groups. A group without outbox rows has none.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "node/feed/outbox_stream.h"
#include "node/hosted_groups.h"

namespace picket {

class StreamTable {
 public:
  struct Slot {
    Slot(StreamContext& context, SubscriptionId subscription_id, OutboxStream::Kind kind,
         GroupId group_id, Epoch epoch, ActivationHistory earlier_activations)
        : subscription(subscription_id),
          group(group_id),
          interval_epoch(epoch),
          stream(context, subscription_id, kind, epoch, std::move(earlier_activations)),
          activity_time(context.runtime.get_time()) {}

    SubscriptionId subscription;
    GroupId group;
    Epoch interval_epoch;
    OutboxStream stream;
    TimePoint activity_time;  // When it was last not empty.
    bool is_dirty = false;
    bool is_in_scan_queue = false;
    bool is_in_ready_queue = false;
  };
  // It expires with the interval, or the subscription.
  using SlotRef = std::weak_ptr<Slot>;

  // `on_ready` runs when a stream has a row to lease. It must not call back.
  StreamTable(NodeContext& context, HostedGroups& groups, std::function<void()> on_ready);

  void on_map(const MapChange& change);
  // Runs within the group's event, after the store has applied `entry`.
  void on_entry(GroupId group, const proto::LogEntry& entry);
  void on_tick();

  // Returns the subscription's next stream with a ready row, in rotation, or null. It omits a
  // primary that may be cut off.
  std::shared_ptr<Slot> find_ready_stream(SubscriptionId subscription);
  [[nodiscard]] bool has_ready_stream() const { return !ready_queues_.empty(); }
  OutboxStream::Lease lease_row(Slot& slot, proto::FeedLease& output);
  void finish_lease(const std::shared_ptr<Slot>& slot, const OutboxStream::Lease& lease,
                    proto::FeedOutcome outcome, Duration retry_delay);
  // Null unless the stream's primary serves, and a quorum has answered it recently.
  Primary* find_connected_primary(const Slot& slot);

  // F4: the subscription's bytes on this node that count towards feed_max_bytes.
  [[nodiscard]] uint64_t get_bounded_bytes(SubscriptionId subscription) const;
  // Whether the group should take no more enqueued keys.
  [[nodiscard]] bool is_backlog_deep(SubscriptionId subscription, GroupId group) const;
  // The index must have all applied entries of `groups`. A backup counts every row as pending.
  void fill_backlog(SubscriptionId subscription, std::span<const GroupId> groups,
                    proto::FeedBacklog& backlog) const;
  // Sets `is_recheck` in the events among `records` that have been delivered.
  void mark_delivered_events(std::vector<proto::ObjectRecord>& records) const;
  [[nodiscard]] std::map<SubscriptionId, proto::FeedBacklog> list_backlogs() const;
  [[nodiscard]] uint64_t get_scan_count() const { return scan_count_; }

 private:
  struct SlotKey {
    SubscriptionId subscription{};
    GroupId group{};

    // Surveys and reports go group by group, and so find the slots in their order.
    bool operator<(const SlotKey& other) const {
      return std::tie(group, subscription) < std::tie(other.group, other.subscription);
    }
  };

  // Returns the group's interval if its primary may have streams.
  [[nodiscard]] std::optional<Epoch> find_interval(GroupId group) const;
  [[nodiscard]] OutboxStream::Kind get_kind(SubscriptionId subscription) const;
  [[nodiscard]] uint64_t get_stored_bytes(SubscriptionId subscription) const;
  [[nodiscard]] bool offers_gap(SubscriptionId subscription) const;
  [[nodiscard]] const Slot* find_slot(SubscriptionId subscription, GroupId group) const;
  void add_group_backlog(SlotKey key, const OutboxTotals& totals,
                         proto::FeedBacklog& backlog) const;
  const std::shared_ptr<Slot>& get_slot(SlotKey key, Epoch interval_epoch);
  void erase_outdated_slots();
  void find_stored_rows();
  void update_exempt_bytes();
  void tick_busy_slots();
  void mark_dirty(const std::shared_ptr<Slot>& slot);
  void update_dirty_slots();
  void update_slot(const std::shared_ptr<Slot>& slot);
  void start_scans();
  void log_due_trims();

  NodeContext& context_;
  HostedGroups& groups_;
  std::function<void()> on_ready_;
  StreamContext stream_context_{context_.runtime, context_.settings};
  std::map<SubscriptionId, BucketSubscription> subscriptions_ = list_subscriptions(context_.map);
  std::map<SlotKey, std::shared_ptr<Slot>> slots_;
  std::vector<SlotRef> dirty_slots_;
  std::deque<SlotRef> scan_queue_;
  size_t running_scan_count_ = 0;
  uint64_t scan_count_ = 0;
  std::map<SubscriptionId, std::deque<SlotRef>> ready_queues_;  // None is empty.
  std::set<SlotKey> busy_slots_;                                // Those that need ticks.
  SlotKey last_ticked_key_;
  std::map<GroupId, TimePoint> trim_times_;  // When each group must log its queued trims.
  std::map<SubscriptionId, uint64_t> exempt_bytes_;
  TimePoint survey_time_ = TimePoint::min();
};

}  // namespace picket
