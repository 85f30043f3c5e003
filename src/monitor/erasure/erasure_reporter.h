// Answers an operator's questions about fragments from the leader's view.
#pragma once

#include <span>
#include <string>

#include "monitor/cluster_view.h"
#include "monitor/status/recovery_estimator.h"

namespace picket {

class ErasureReporter {
 public:
  explicit ErasureReporter(const ClusterView& view) : view_(view) {}

  // Updates the rates. Call about once a second.
  void sample_progress(double elapsed_s);
  // Adds `erasure`, its problems, and the fragments of each of `nodes`.
  void add_status(proto::ClusterStatus& status);

 private:
  void add_rates(proto::ErasureStatus& erasure);

  const ClusterView& view_;
  FragmentTotals sampled_totals_;
  double repaired_bytes_per_s_ = 0;
  double eligible_reads_per_s_ = 0;
  double coded_reads_per_s_ = 0;
  double read_window_s_ = 0;  // The time over which those two are means.
  RecoveryEstimator estimator_;
};

void add_coding_details(const ClusterView& view, GroupId group, proto::GroupDetails& details);
// Returns why `group` lacks fragments, or an empty string.
std::string explain_fragments(const ClusterView& view, GroupId group);

// E10: returns why `group` cannot spare the fragments of `nodes`, which are sorted, or an empty
// string.
std::string explain_holder_stop(const ClusterView& view, GroupId group,
                                std::span<const NodeId> nodes, bool is_whole_zone);

}  // namespace picket
