// `picket local`: a cluster on this machine.
#include "cli/commands.h"
#include "cli/output.h"
#include "local/faults.h"
#include "local/life_cycle.h"

namespace picket {
namespace {

struct LocalArguments {
  std::string directory;
  bool is_json = false;
  ClusterShape shape;
  std::vector<std::string> assignments;
  double timeout_s = 300;
  std::string action;
  std::string target;
};

void run_up(LocalArguments& arguments) {
  arguments.shape.settings = get_or_throw(parse_assignments(arguments.assignments));
  check_shape(arguments.shape, arguments.directory);
  LocalCluster cluster(arguments.directory, /*may_create=*/true);
  bring_up(cluster, arguments.shape, arguments.timeout_s);
  const std::string config_path = cluster.get_client_config_path();
  const std::string status_page =
      "http://" + cluster.get_status_address(*cluster.select_servers(kMonitorRole).at(0));
  if (arguments.is_json) return print_json({{"config", config_path}, {"status_page", status_page}});
  fmt::print("{} monitors and {} nodes are running, and every group is active.\n",
             cluster.select_servers(kMonitorRole).size(), cluster.select_servers(kNodeRole).size());
  std::vector<TableRow> rows{{"Client configuration:", config_path}, {"Status page:", status_page}};
  for (const LocalServer* gateway : cluster.select_servers(kGatewayRole)) {
    rows.push_back({"S3 endpoint:", fmt::format("{} (the key is in cluster.json)",
                                                cluster.get_s3_endpoint(*gateway))});
  }
  print_table(rows);
}

void run_down(LocalArguments& arguments) {
  LocalCluster cluster(arguments.directory, /*may_create=*/false);
  bring_down(cluster);
  if (arguments.is_json) return print_json({{"directory", cluster.get_directory()}});
  fmt::print("The cluster is stopped. Its data stays in {}.\n", cluster.get_directory().string());
}

void run_fault(LocalArguments& arguments) {
  const SettingValues parameters = get_or_throw(parse_assignments(arguments.assignments));
  LocalCluster cluster(arguments.directory, /*may_create=*/false);
  const std::vector<std::string> servers =
      inject_fault(cluster, arguments.action, arguments.target, parameters);
  if (arguments.is_json) return print_json({{"action", arguments.action}, {"servers", servers}});
  fmt::print("{}: {}\n", arguments.action, fmt::join(servers, " "));
}

}  // namespace

void add_local_commands(Command& program) {
  const auto arguments = std::make_shared<LocalArguments>();
  Command local = program.add_command("local", "Run a cluster on this machine, and inject faults");
  const auto add_command = [&](const char* name, const char* description, auto action) {
    Command command = local.add_command(name, description);
    command.add("--dir", arguments->directory, "The cluster's directory")
        .require_option()
        .add("--json", arguments->is_json, "Print one JSON object")
        .set_action([arguments, action] { action(*arguments); });
    return command;
  };
  ClusterShape& shape = arguments->shape;
  add_command("up", "Create, restart or grow a cluster, and wait until it serves", run_up)
      .add("--nodes", shape.node_count, "The number of storage nodes (default: 6)")
      .add("--racks", shape.rack_count, "Node N is in rack N modulo this (default: 3)")
      .add("--zones", shape.zone_count, "Rack N is in zone N modulo this (default: no zones)")
      .add("--monitors", shape.monitor_count, "The number of monitors (default: 3)")
      .add("--gateways", shape.gateway_count, "The number of S3 gateways (default: 1)")
      .add("--groups", shape.group_count, "A fixed number of groups (default: follows the nodes)")
      .add("--body-dirs", shape.has_body_dirs, "Give each node a body_dir, as for a hard disk")
      .add("--base-port", shape.base_port, "The first port (default: the first free from 9000)")
      .add("--set", arguments->assignments, "KEY=VALUE: a setting of every server and client")
      .add("--timeout", arguments->timeout_s, "Seconds to wait for the groups");
  add_command("down", "Stop a cluster and keep its data", run_down);
  add_command("fault", "Inject a fault, or end one", run_fault)
      .add("ACTION", arguments->action, "See below")
      .add("TARGET", arguments->target,
           "node:N, rack:N, zone:N, monitor:N, monitor:leader, gateway:N or all")
      .add("--param", arguments->assignments, "KEY=VALUE: a parameter of the action")
      .set_footer("Actions [parameters]:\n" + describe_fault_actions());
}

}  // namespace picket
