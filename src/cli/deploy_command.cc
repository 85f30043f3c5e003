// `picket deploy`: the configuration of a cluster on real hosts.
#include "cli/commands.h"
#include "cli/output.h"
#include "deploy/deployment.h"
#include "deploy/layout_checks.h"

namespace picket {
namespace {

struct DeployArguments {
  std::string inventory_path;
  std::string output_directory;
  bool is_json = false;
};

void run_deploy(const DeployArguments& arguments) {
  const Inventory inventory = load_inventory(arguments.inventory_path);
  Json servers = Json::array();
  Json racks = Json::object();
  Json zones = Json::object();
  size_t new_count = 0;
  std::vector<std::string> warnings = list_layout_warnings(inventory);
  for (const DeployedServer& server : write_deployment(inventory, arguments.output_directory)) {
    servers.push_back({{"role", server.role},
                       {"id", server.id},
                       {"host", server.host},
                       {"config", server.config_name},
                       {"address", server.address},
                       {"status_address", server.status_address},
                       {"new", server.is_new}});
    if (server.is_new) ++new_count;
    if (server.previous_rack) {
      warnings.push_back(fmt::format(
          "host {} has moved from rack:{} to rack {}: copy its files and restart its nodes",
          server.host, *server.previous_rack, server.rack_name));
    }
    if (server.zone && server.zone_name != fmt::to_string(*server.zone)) {
      zones[server.zone_name] = *server.zone;
    }
    if (server.rack && server.rack_name != fmt::to_string(*server.rack)) {
      racks[server.rack_name] = *server.rack;
    }
  }
  for (const std::string& warning : warnings) fmt::print(stderr, "warning: {}\n", warning);
  if (arguments.is_json) {
    return print_json(
        {{"servers", servers}, {"racks", racks}, {"zones", zones}, {"warnings", warnings}});
  }
  for (const auto& [name, number] : zones.items()) {
    fmt::print("Zone {} is zone:{} in commands and in the status.\n", name, number.dump());
  }
  for (const auto& [name, number] : racks.items()) {
    fmt::print("Rack {} is rack:{} in commands and in the status.\n", name, number.dump());
  }
  fmt::print(
      "Configured {1} servers ({2} new) on {3} hosts.\n"
      "  {0}/hosts/NAME/  becomes /etc/picket on that host\n"
      "  {0}/client/      is for applications\n"
      "  {0}/admin/       is for operators\n"
      "  {0}/prometheus-targets.json lists the metrics endpoints\n"
      "Keep {0} private and backed up: adding a host needs it.\n",
      arguments.output_directory, servers.size(), new_count, inventory.hosts.size());
}

}  // namespace

void add_deploy_command(Command& program) {
  const auto arguments = std::make_shared<DeployArguments>();
  program.add_command("deploy", "Generate each host's configuration, credentials and certificate")
      .add("INVENTORY", arguments->inventory_path, "The hosts, their racks and their roles")
      .add("--output", arguments->output_directory, "The directory to create or update")
      .require_option()
      .add("--json", arguments->is_json, "Print every server, as one JSON object")
      .set_footer(R"(An inventory is a TOML file:
  [[hosts]]
  names = ["monitor{0..2}.example.com"]
  roles = ["monitor"]
  [[hosts]]
  names = ["store{01..40}.example.com"]
  roles = ["node"]
  rack = 0
  data_dirs = ["/srv/disk0/picket", "/srv/disk1/picket"])")
      .set_action([arguments] { run_deploy(*arguments); });
}

}  // namespace picket
