// Defers each drain command until a trial run of the placements has shown whether it can finish.
// The trial runs on a background thread: at 600 nodes, it can take as long as an election timeout.
#pragma once

#include <functional>

#include "base/lifetime.h"
#include "monitor/placement/planner.h"

namespace picket {

class DrainChecker {
 public:
  DrainChecker(const ClusterView& view, const Planner& planner) : view_(view), planner_(planner) {}

  // Returns false if `request` may run now. Otherwise calls `resume` after its trial, unless
  // another trial is running. Its sender then repeats it, and so each trial sees the drains before
  // it.
  bool defer_command(const proto::AdminRequest& request, std::function<void()> resume);
  // The result of the trial, within `resume`. Success at any other time.
  [[nodiscard]] Status get_result() const { return result_.value_or(Status()); }

 private:
  [[nodiscard]] DrainInput make_input(std::vector<NodeId> nodes, bool is_forced) const;

  const ClusterView& view_;
  const Planner& planner_;
  bool is_running_ = false;
  std::optional<Status> result_;
  Lifetime lifetime_;
};

}  // namespace picket
