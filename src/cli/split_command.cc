// `picket split`. The monitors normally split groups by themselves.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/output.h"

namespace picket {
namespace {

struct SplitArguments {
  std::optional<uint32_t> group_count;
  bool force = false;
  bool wait = false;
  double timeout_s = 0;
};

void split_groups(Session& session, const SplitArguments& arguments) {
  if (arguments.group_count == 0) {
    throw_error(StatusCode::kInvalidArgument, "--groups must be at least 1");
  }
  proto::AdminRequest request;
  request.mutable_split_groups()->set_group_count(arguments.group_count.value_or(0));
  request.mutable_split_groups()->set_force(arguments.force);
  if (!arguments.wait) return session.run_and_report(request);
  session.run_command(request);
  request.mutable_get_status();
  const proto::AdminResult result = session.wait_until(
      request, arguments.timeout_s, "the groups have split", [](const proto::AdminResult& reply) {
        const proto::ClusterStatus& status = reply.status();
        // Monitors that wait for a rebuild count no group, at epoch 0.
        return status.epoch() != 0 &&
               status.groups().active() == status.splits().target_group_count() &&
               status.splits().unsplit_replica_count() == 0;
      });
  const uint32_t group_count = result.status().groups().total();
  if (session.is_json()) return print_json({{"group_count", group_count}});
  fmt::print("The cluster has {} groups.\n", group_count);
}

}  // namespace

void add_split_command(Command& program, Session& session) {
  const auto arguments = std::make_shared<SplitArguments>();
  session.add_command(program, "split", "Double the groups now, instead of when the cluster grows")
      .add("--groups", arguments->group_count, "Split until there are this many instead")
      .add(
          "--force", arguments->force,
          "Split the next group at once, whatever it waits for. Clients of release 0.4.0 then fail")
      .add("--wait", arguments->wait, "Wait until the groups have split")
      .add("--timeout", arguments->timeout_s, kTimeoutHelp)
      .set_action(session.bind_action(split_groups, arguments));
}

}  // namespace picket
