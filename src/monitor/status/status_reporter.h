// Answers an operator's questions from the leader's view. It is conservative: what no current
// report confirms is neither active nor clean.
#pragma once

#include <string>

#include "monitor/commands/admin_commands.h"
#include "monitor/erasure/erasure_reporter.h"
#include "monitor/placement/planner.h"
#include "monitor/status/cut_links.h"
#include "monitor/status/recovery_estimator.h"

namespace picket {

// Fills in what the map and the tables alone can tell.
proto::ClusterStatus describe_map(const ClusterMap& map, const MonitorTables& tables);

class StatusReporter {
 public:
  StatusReporter(const ClusterView& view, const Planner& planner);

  // Updates the recovery rates, and notes which groups are active. Call about once a second.
  void sample_progress();

  // Leaves `monitors`, `monitor_leader` and `health` to the caller.
  [[nodiscard]] proto::ClusterStatus make_status();
  [[nodiscard]] CommandResult describe_group(uint32_t group) const;
  [[nodiscard]] CommandResult list_events(uint32_t limit) const;
  [[nodiscard]] CommandResult check_stop(const proto::NodeSelector& selector,
                                         const proto::ClusterStatus& status) const;

 private:
  [[nodiscard]] bool holds_copy(GroupId group, Member member) const;
  [[nodiscard]] size_t count_copies(GroupId group) const;
  [[nodiscard]] bool is_clean(GroupId group) const;
  // Whether `group` can commit no write, whatever its primary reports.
  [[nodiscard]] bool is_stalled(GroupId group) const;
  // Requires a group that is not active.
  [[nodiscard]] bool is_blocked(GroupId group) const;
  [[nodiscard]] std::string explain_member(GroupId group, Member member) const;
  [[nodiscard]] std::string explain_group(GroupId group) const;
  void add_groups(proto::ClusterStatus& status) const;
  void add_separation(proto::ClusterStatus& status) const;
  void add_recovery(proto::ClusterStatus& status);

  const ClusterView& view_;
  const Planner& planner_;
  TimePoint sample_time_;
  std::vector<TimePoint> active_times_;  // When a sample last found each group active.
  uint64_t sampled_body_count_ = 0;
  uint64_t sampled_bytes_ = 0;
  double bodies_per_s_ = 0;
  double bytes_per_s_ = 0;
  RecoveryEstimator recovery_estimator_;
  CutLinks cut_links_{view_};
  ErasureReporter erasure_reporter_{view_};
};

}  // namespace picket
