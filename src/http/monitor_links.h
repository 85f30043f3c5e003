// The addresses to which the status page links.
#pragma once

#include <string>

#include "proto/admin.pb.h"

namespace picket {

// Returns the address of the status page of `monitor`, or an empty string if it is unknown.
// For a monitor that has not reported, it assumes the offset between the two ports of one that
// has, as in every generated configuration.
std::string find_status_address(const proto::ClusterStatus& status,
                                const proto::MonitorStatus& monitor);

}  // namespace picket
