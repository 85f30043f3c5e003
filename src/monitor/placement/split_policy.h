// Decides when groups split. A split is safe in every state of a group (S20b), so the conditions
// here only keep its pause short. journal/split-policy.md has the measurements.
#pragma once

#include <optional>
#include <string>

#include "monitor/cluster_view.h"
#include "monitor/commands/command_reply.h"
#include "monitor/placement/planner.h"

namespace picket {

// The first feature version whose servers and clients can follow a split.
inline constexpr uint32_t kSplitFeatureVersion = 5;

// Notes that a client below kSplitFeatureVersion is in use. An empty `address` stands for any.
// Returns whether that has changed the stored record.
bool record_old_client(ClusterView& view, const std::string& address);
// Fails, with the cause, if such a client has pinged within a day, and can still read the map.
Status check_old_clients(const ClusterView& view);

class SplitPolicy {
 public:
  SplitPolicy(ClusterView& view, Planner& planner) : view_(view), planner_(planner) {}

  // Starts a doubling if the nodes have too few replicas. Call about once a second.
  void update_target();
  // Splits the groups below the map's split_target that are ready, in the order of their ids.
  void split_ready_groups();
  CommandResult run_command(const proto::SplitRequest& request);
  // S20j: splits groups until every replica on the disk of a booting node has an id of the map.
  void follow_disk(const proto::BootRequest& request);

  void fill_status(proto::SplitStatus& status) const;

 private:
  [[nodiscard]] bool is_doubling_due() const;
  [[nodiscard]] std::string explain_cluster_wait() const;
  [[nodiscard]] std::string explain_group_wait(GroupId group) const;
  [[nodiscard]] std::string explain_node_wait(GroupId group, NodeId node) const;
  void set_target(uint32_t split_target);
  void split_next_group();

  ClusterView& view_;
  Planner& planner_;
  std::string wait_reason_;            // Empty unless a split is due.
  uint32_t deferred_group_count_ = 0;  // The target of a doubling that cannot start yet.
  TimePoint progress_time_ = view_.get_time();
  TimePoint pace_time_ = view_.get_time();  // The earliest for the next split.
};

}  // namespace picket
