// The groups that one node holds. It creates and splits them as the map says, erases them when the
// monitors release them, and delivers syncs, echoes and peers' messages to them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "group/group.h"
#include "node/background_budget.h"
#include "node/boot.h"
#include "node/group_driver.h"
#include "node/host_marker.h"
#include "node/local_splitter.h"
#include "node/peer_watcher.h"
#include "proto/monitor.pb.h"

namespace picket {

class HostedGroups {
 public:
  using Groups = std::map<GroupId, std::unique_ptr<Group>>;

  struct DurableWaiter {
    StorePosition position = 0;
    GroupId group{};
    Ticket ticket{};
    uint64_t size_bytes = 0;
  };

  // `on_group_active` runs within a group's event, and must not call into it. `on_split`
  // runs when children have started, or when a copy in advance has become ready.
  HostedGroups(NodeContext& context, HostMarker& marker, PeerWatcher& watcher,
               std::function<void()> on_group_active, std::function<void()> on_split);

  // The group's index is at the scrub point now. It runs within the group's event, likewise.
  std::function<void(GroupId, uint64_t sequence)> on_scrub_point;

  // Both run within a group's event.
  struct FeedListener {
    std::function<void(GroupId, const proto::LogEntry&)> on_entry;  // It has changed the outbox.
    std::function<uint64_t(SubscriptionId)> get_bounded_bytes;
  };
  void set_feed_listener(FeedListener listener) { feed_listener_ = std::move(listener); }

  void load_groups(std::vector<RecoveredGroup> recovered);
  void on_map(const std::vector<GroupId>& changed_groups);
  void on_durable();
  void on_echo();
  void on_tick();
  // Starts no more groups. Returns the verified ones, sorted.
  std::vector<GroupId> shut_down();
  // S14: for a stop that no monitor has confirmed.
  void store_stop_record(const proto::StopRecord& stop);
  void erase_stray_groups(const proto::ReplicaRelease& release);

  // The caller may change the group, so an idle group that is returned gets the next tick.
  [[nodiscard]] Group* find_group(GroupId id) const;
  // Like find_group(), but an idle group keeps skipping its ticks.
  [[nodiscard]] Group* find_without_waking(GroupId id) const;
  // Null unless this node is the group's primary and serves it.
  [[nodiscard]] Primary* find_active_primary(GroupId id) const;
  [[nodiscard]] const Groups& get_groups() const { return groups_; }
  // With those that the local splits will yield.
  [[nodiscard]] std::vector<GroupId> list_held_groups() const;
  // The groups that were not idle at their last tick, or may have changed since.
  [[nodiscard]] std::vector<GroupId> list_awake_groups() const;
  [[nodiscard]] const LocalSplitter& get_splitter() const { return splitter_; }
  void fill_split_report(proto::NodeReport& report) const;
  // Whether a GroupReport changed since the last call.
  bool take_report_change() { return std::exchange(has_report_change_, false); }

  [[nodiscard]] const GroupCounters& get_counters() const { return environment_.counters; }
  // For a message of an older interval, about a group in which this node has no role.
  void reject_message(NodeId sender, const proto::GroupMessage& message) {
    reject_stale_message(environment_, driver_, sender, message);
  }

  // For GroupDriver.
  void wait_for_durable(const DurableWaiter& waiter);
  void wait_for_echo(GroupId group) { echo_waiters_.insert(group); }
  [[nodiscard]] uint64_t get_queued_bytes() const { return queued_bytes_; }
  void update_marker(GroupId id);
  void on_group_active();
  [[nodiscard]] const FeedListener& get_feed_listener() const { return feed_listener_; }
  void on_report_change() { has_report_change_ = true; }

 private:
  struct GroupSlot {
    Group* group = nullptr;
    mutable uint32_t skipped_tick_count = 0;  // Of the ticks to come.
  };

  [[nodiscard]] bool is_holder(GroupId id) const;
  void add_group(RecoveredGroup recovered, InitialTrust trust);
  void add_empty_group(GroupId id);
  void stop_split_groups();
  void add_children(std::vector<LocalSplitter::StoppedReplica> children);
  [[nodiscard]] std::optional<GroupId> find_group_to_split(uint32_t min_id) const;
  void prepare_split();
  void store_peers(const std::vector<GroupId>& held_groups);
  void write_boot_record();
  [[nodiscard]] bool can_erase_group(GroupId id, Epoch released_interval_epoch) const;

  NodeContext& context_;
  HostMarker& marker_;
  PeerWatcher& watcher_;
  std::function<void()> on_group_active_;
  std::function<void()> on_split_;
  FeedListener feed_listener_;
  GroupDriver driver_;
  LocalSplitter splitter_;
  Environment environment_;
  Groups groups_;
  boost::unordered_flat_map<GroupId, GroupSlot> groups_by_id_;  // For requests and ticks.
  std::optional<GroupId> first_unticked_group_;                 // The next tick starts with it.
  std::deque<DurableWaiter> durable_waiters_;
  std::vector<DurableWaiter> durable_batch_;  // Only for on_durable().
  uint64_t queued_bytes_ = 0;
  std::set<GroupId> echo_waiters_;
  std::vector<NodeId> stored_peers_;
  uint32_t stored_group_count_ = 0;
  uint32_t stored_feature_version_ = 0;
  proto::BootDetails stored_details_;
  std::optional<GroupId> prepared_group_;  // Its copy in advance is complete.
  bool has_report_change_ = true;
};

}  // namespace picket
