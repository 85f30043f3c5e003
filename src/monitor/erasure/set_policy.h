// Gives the sets their holders, and replaces and moves those. Placement runs on a background thread
// from the sets as they are, so a new leader needs no stored plan.
#pragma once

#include <memory>

#include "map/fragment_placement.h"
#include "monitor/cluster_view.h"

namespace picket {

class SetPolicy {
 public:
  explicit SetPolicy(ClusterView& view) : view_(view) {}

  // Call in each step. It does nothing while the map has no sets.
  void update_sets();

 private:
  struct Job {
    ErasureCode code;
    std::vector<FragmentNode> nodes;
    std::vector<SetId> ids;
    std::vector<Epoch> epochs;  // Of the sets.
    std::vector<SetPlacement> sets;
    Epoch start_epoch{};
    uint32_t next_id = 0;    // The sets below it are in the input.
    bool is_settled = true;  // Those sets are complete, and every node has space.
    bool is_running = false;
    bool is_done = false;
  };

  void adopt_reported_code();
  void update_set(SetId set, const std::vector<FragmentNode>& nodes);
  [[nodiscard]] SetPlacement describe_set(SetId set, std::vector<FragmentNode>& nodes) const;
  void create_job();
  // Returns whether the job has every set.
  bool add_next_sets(Job& job);
  void start_job();
  void adopt_job(const Job& job);

  ClusterView& view_;
  std::shared_ptr<Job> job_;
  TimePoint next_time_;
  // Set if the last job began at this epoch, and found every set complete.
  std::optional<Epoch> settled_epoch_;
  uint32_t skip_count_ = 0;  // Of the jobs that were skipped for that reason.
};

}  // namespace picket
