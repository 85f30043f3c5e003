// Network partitions between the processes of a local cluster, as nftables rules.
//
// Each server of a local cluster listens on its own address in 127.0.0.0/8, and the transport binds
// its outgoing connections to that address. Clients connect from 127.0.0.1.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "picket/result.h"

namespace picket {

inline constexpr const char* kLocalClientAddress = "127.0.0.1";

// Addresses are in 127.0.0.0/8, without a port. `inside` never contains kLocalClientAddress.
struct Partition {
  std::vector<std::string> inside;
  std::vector<std::string> outside;
  bool drop_inbound = true;   // From `outside` to `inside`.
  bool drop_outbound = true;  // From `inside` to `outside`.
};

// Fails if an address breaks the rules above.
Status validate_partitions(std::span<const Partition> partitions);

// Atomically replaces the nftables table `picket_<cluster_name>` with rules that silently drop the
// packets of `partitions`. With no partitions, it removes the table. `cluster_name` consists of
// letters, digits and underscores. Fails with kPermissionDenied if `nft` is missing or refuses.
Status install_packet_filter(const std::string& cluster_name,
                             std::span<const Partition> partitions);

}  // namespace picket
