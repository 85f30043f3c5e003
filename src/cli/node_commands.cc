// The commands that change where data lives and which nodes serve it.
#include <algorithm>

#include "cli/arguments.h"
#include "cli/commands.h"

namespace picket {
namespace {

struct NodeArguments {
  std::vector<std::string> targets;
  std::string target;
  double value = 0;
  double duration_s = 3600;
  bool wait = false;
  bool ignores_separation = false;
  double timeout_s = 0;
};

void wait_until_empty(Session& session, const proto::NodeSelector& selector, double timeout_s) {
  const auto is_selected = [&](const proto::NodeStatus& node) {
    return std::ranges::count(selector.nodes(), node.id()) > 0 ||
           std::ranges::count(selector.racks(), node.rack()) > 0 ||
           (node.has_zone() && std::ranges::count(selector.zones(), node.zone()) > 0);
  };
  const auto may_hold_replicas = [&](const proto::NodeStatus& node) {
    return is_selected(node) &&
           (node.replica_count() + node.fragment_range_count() > 0 || node.is_listing_copies());
  };
  proto::AdminRequest query;
  query.mutable_get_status();
  const proto::AdminResult drained = session.wait_until(
      query, timeout_s, "the nodes hold no replica or fragment", [&](const auto& result) {
        // Monitors that wait for a rebuild list no node, at epoch 0.
        return result.status().epoch() != 0 &&
               std::ranges::none_of(result.status().nodes(), may_hold_replicas);
      });
  for (const proto::NodeStatus& node : drained.status().nodes()) {
    if (!is_selected(node) || node.kept_copy_count() == 0) continue;
    throw_error(StatusCode::kConditionFailed,
                "the drain has ended, but node {} holds {} kept copies or ranges of kept "
                "fragments: save the lost writes with "
                "`picket read-copy`, then run `picket discard-copies`",
                node.id(), node.kept_copy_count());
  }
}

void change_nodes(Session& session, const NodeArguments& arguments, proto::NodeAction action) {
  proto::AdminRequest request;
  proto::NodeChange& change = *request.mutable_change_nodes();
  *change.mutable_selector() = parse_node_targets(
      arguments.targets.empty() ? std::vector{arguments.target} : arguments.targets);
  change.set_action(action);
  change.set_force(arguments.ignores_separation);
  change.set_value(arguments.value);
  change.set_duration_ms(static_cast<uint64_t>(arguments.duration_s * 1000));
  session.run_and_report(request);
  if (arguments.wait) wait_until_empty(session, change.selector(), arguments.timeout_s);
}

void set_recovery_paused(Session& session, bool paused) {
  proto::AdminRequest request;
  request.set_set_recovery_paused(paused);
  session.run_and_report(request);
}

// Adds commands that each apply one NodeAction.
class NodeCommandBuilder {
 public:
  explicit NodeCommandBuilder(Session& session) : session_(session) {}

  Command add_change(Command& parent, const std::string& name, const std::string& description,
                     proto::NodeAction action) {
    return add_command(parent, name, description, action)
        .add("TARGET", arguments->targets, kTargetHelp);
  }

  void add_value_change(Command& parent, const std::string& name, const std::string& description,
                        proto::NodeAction action, const std::string& value_description) {
    add_command(parent, name, description, action)
        .add("TARGET", arguments->target, kTargetHelp)
        .add("VALUE", arguments->value, value_description);
  }

  std::shared_ptr<NodeArguments> arguments = std::make_shared<NodeArguments>();

 private:
  Command add_command(Command& parent, const std::string& name, const std::string& description,
                      proto::NodeAction action) {
    Command command = session_.add_command(parent, name, description);
    if (action == proto::NODE_MARK_OUT || action == proto::NODE_DRAIN ||
        action == proto::NODE_SET_WEIGHT) {
      command.add("--force", arguments->ignores_separation,
                  "Proceed although copies of a group will then share a zone, a rack or a host");
    }
    command.set_action(session_.bind_action(
        [action](Session& session, const auto& values) { change_nodes(session, values, action); },
        arguments));
    return command;
  }

  Session& session_;
};

}  // namespace

void add_node_commands(Command& node, Session& session) {
  NodeCommandBuilder builder(session);
  builder.add_change(node, "out", "Copy the nodes' data elsewhere now", proto::NODE_MARK_OUT);
  builder.add_change(node, "in", "Let the nodes hold data again", proto::NODE_MARK_IN);
  builder
      .add_change(node, "drain", "As `out`, but only if the other nodes can hold three copies",
                  proto::NODE_DRAIN)
      .add("--wait", builder.arguments->wait, "Wait until the nodes hold nothing")
      .add("--timeout", builder.arguments->timeout_s, kTimeoutHelp);
  builder.add_change(node, "lost", "Declare that the disks of down nodes are gone for good",
                     proto::NODE_DECLARE_LOST);
  builder.add_change(node, "remove", "Forget drained and stopped nodes", proto::NODE_REMOVE);
  builder.add_value_change(node, "weight", "Set the nodes' share of the data",
                           proto::NODE_SET_WEIGHT, "The weight, relative to other nodes");
  builder.add_change(node, "auto-weight", "Let the nodes' share follow their capacity",
                     proto::NODE_SET_CAPACITY_WEIGHT);
}

void add_maintenance_commands(Command& program, Session& session) {
  NodeCommandBuilder builder(session);
  Command maintenance =
      session.add_command(program, "maintenance", "Announce that nodes will be down for a while");
  builder
      .add_change(maintenance, "start", "Move primaries away, and do not mark the nodes out",
                  proto::NODE_START_MAINTENANCE)
      .add("--duration", builder.arguments->duration_s, "Seconds until the maintenance expires");
  builder.add_change(maintenance, "end", "End the maintenance", proto::NODE_END_MAINTENANCE);

  Command recovery = session.add_command(program, "recovery", "Pause or resume background copying");
  session.add_command(recovery, "pause", "Pause it").set_action([&session] {
    set_recovery_paused(session, true);
  });
  session.add_command(recovery, "resume", "Resume it").set_action([&session] {
    set_recovery_paused(session, false);
  });

  builder.add_value_change(program, "primary-affinity", "Make nodes primary more or less often",
                           proto::NODE_SET_PRIMARY_AFFINITY,
                           "From 0 (only as a last resort) over 1 (the default) to 100 (always)");
  add_split_command(program, session);
  add_loss_commands(program, session);
}

}  // namespace picket
