// Whether the copies of a group are in different failure domains, and whether they can stay so.
#pragma once

#include <span>
#include <string>

#include "monitor/cluster_view.h"

namespace picket {

// The failure domain is the zone in a cluster of three or more, and else the rack. In a cluster of
// one rack it is the host, and a cluster on one host has none.
class FailureDomains {
 public:
  explicit FailureDomains(const ClusterView& view);

  // Returns the domain that holds two members, such as "rack 2", or an empty string.
  [[nodiscard]] std::string find_shared_domain(const GroupRecord& record) const;
  [[nodiscard]] std::string_view get_kind() const {
    if (has_zones_) return "zone";
    return has_racks_ ? "rack" : "host";
  }

 private:
  const ClusterView& view_;
  bool has_zones_ = false;
  bool has_racks_ = false;
  bool has_hosts_ = false;
};

// Fails if fewer zones, racks or hosts could hold a group's copies, or a set's fragments, once
// `leaving` hold none.
Status check_separation(const ClusterView& view, std::span<const NodeId> leaving);

}  // namespace picket
