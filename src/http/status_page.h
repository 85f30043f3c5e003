// The monitors' status page: one HTML document that has no script and loads nothing else.
#pragma once

#include <string>

namespace picket {

namespace proto {
class ClusterStatus;
}

std::string render_status_page(const proto::ClusterStatus& status);

}  // namespace picket
