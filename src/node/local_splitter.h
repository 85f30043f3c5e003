// Splits this node's replicas of the groups that have split in the map (S20c to S20f).
//
// Such a replica is stopped: it has no role, and gets no event. The store replaces it by its two
// children, one level at a time, and each child continues from the parent's state in memory. So a
// child is its parent after a restart that lost nothing durable, in a new interval.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "group/replica.h"
#include "node/host_marker.h"
#include "node/node_context.h"

namespace picket {

class LocalSplitter {
 public:
  struct StoppedReplica {
    RecoveredGroup state;
    InitialTrust trust = InitialTrust::kUnverified;
    TimePoint stop_time;
  };

  // `on_split` gets both children, once they are durable.
  LocalSplitter(NodeContext& context, HostMarker& marker,
                std::function<void(std::vector<StoppedReplica>)> on_split)
      : context_(context), marker_(marker), on_split_(std::move(on_split)) {}

  // The replica's group has split in the map.
  void add_replica(StoppedReplica replica);
  // Call after replicas were added.
  void start_splits();
  // From now on no child is started. Returns the groups that a restart may find verified.
  std::vector<GroupId> shut_down();

  // Copies the rows of `group`, which is live, in advance, and discards any other such copy.
  // Returns the check of the copy once it is complete.
  std::optional<IndexCheck> prepare_split(std::optional<GroupId> group);

  [[nodiscard]] bool has_ancestor(GroupId group) const;
  [[nodiscard]] bool is_idle() const { return replicas_.empty(); }
  [[nodiscard]] std::vector<GroupId> list_stopped_groups() const;
  // Their live descendants.
  [[nodiscard]] std::vector<GroupId> list_pending_groups() const;
  [[nodiscard]] uint64_t get_split_count() const { return split_count_; }

 private:
  [[nodiscard]] int get_priority(GroupId group) const;
  void start_split(const StoppedReplica& replica);
  void finish_split(GroupId group, const SplitResult& result);

  NodeContext& context_;
  HostMarker& marker_;
  std::function<void(std::vector<StoppedReplica>)> on_split_;
  std::map<GroupId, StoppedReplica> replicas_;
  std::set<GroupId> running_groups_;
  std::optional<GroupId> prepared_group_;
  uint64_t split_count_ = 0;
  bool has_shut_down_ = false;
};

}  // namespace picket
