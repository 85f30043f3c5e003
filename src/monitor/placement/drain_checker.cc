#include "monitor/placement/drain_checker.h"

#include "base/test_hooks.h"
#include "monitor/commands/admin_commands.h"
#include "monitor/erasure/holder_state.h"

namespace picket {

bool DrainChecker::defer_command(const proto::AdminRequest& request, std::function<void()> resume) {
  const proto::NodeChange& change = request.change_nodes();
  if (change.action() != proto::NODE_DRAIN || result_ || view_.get_map().groups.empty()) {
    return false;
  }
  Result<std::vector<NodeId>> nodes = select_nodes(view_, change.selector());
  if (!nodes.ok()) return false;
  if (std::exchange(is_running_, true)) return true;
  const auto result = std::make_shared<Status>();
  view_.get_runtime().run_in_background(
      Runtime::kUnorderedQueue,
      [result, input = make_input(*std::move(nodes), change.force())] {
        *result = run_drain_trial(input);
      },
      lifetime_.guard_callback([this, result, resume = std::move(resume)] {
        is_running_ = false;
        result_ = *result;
        resume();
        result_.reset();
      }));
  return true;
}

// A forced drain may wait for nodes that are down.
DrainInput DrainChecker::make_input(std::vector<NodeId> nodes, bool is_forced) const {
  const ClusterMap& map = view_.get_map();
  const ReceiveSpace space(view_);
  DrainInput input{.leaving_nodes = std::move(nodes),
                   .replica_bytes = space.get_unit_bytes(),
                   .code = map.erasure_code,
                   .fragment_nodes = list_fragment_nodes(view_, space)};
  planner_.add_replicas(space, input);
  for (PlacementNode& node : input.nodes) node.can_receive |= is_forced;
  for (FragmentNode& node : input.fragment_nodes) node.can_receive |= is_forced;
  if (map.sets.empty() || PICKET_WEAKENED("space_ignores_fragments")) return input;
  for (const SetId id : map.get_set_ids()) {
    SetPlacement set{.size = map.get_set_layout().get_size(id),
                     .range_bytes = estimate_range_bytes(view_, id),
                     .mobility = SetMobility::kIncomplete};
    for (const Member& holder : map.get_set(id).holders) set.holders.push_back(holder.node);
    // A set whose bodies have been converted back loses its holders.
    if (!set.holders.empty() &&
        (set.range_bytes != 0 || map.erasure_mode == ErasureMode::kCoding)) {
      input.sets.push_back(std::move(set));
    }
  }
  return input;
}

}  // namespace picket
