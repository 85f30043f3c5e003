// `picket deploy`: turns an inventory into the files that each host needs.
//
//   OUTPUT/hosts/NAME/   the host's /etc/picket: monitor.toml, node-0.toml, ..., gateway.toml
//   OUTPUT/client/       client.toml for applications
//   OUTPUT/admin/        client.toml with an administrator's credential
//   OUTPUT/secrets/      the cluster secret and the certificate authority, which no host needs
//   OUTPUT/state.json    the id of each server and the number of each named rack and zone
//   OUTPUT/prometheus-targets.json
//
// A later run keeps the secrets, certificates and ids, and never gives an id to a second server.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "deploy/inventory.h"

namespace picket {

struct DeployedServer {
  std::string role;
  uint64_t id = 0;
  std::string host;
  std::string config_name;
  std::string address;
  std::string status_address;
  std::string rack_name;  // As in the inventory.
  std::string zone_name;
  std::optional<uint64_t> zone;
  std::optional<uint64_t> rack;           // Only of a node.
  std::optional<uint64_t> previous_rack;  // Only of the first node of a host that has moved.
  bool is_new = false;

  [[nodiscard]] std::string get_status_address_at_host() const {
    return address.substr(0, address.rfind(':')) + status_address.substr(status_address.rfind(':'));
  }
};

// Throws StatusError or std::filesystem::filesystem_error.
std::vector<DeployedServer> write_deployment(const Inventory& inventory,
                                             const std::string& output_directory);

}  // namespace picket
