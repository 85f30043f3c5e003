// The monitors' status page: one HTML document, and the script that refreshes it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace picket {

namespace proto {
class ClusterStatus;
}

// The page links to every monitor but `own_monitor_id`, which serves it.
std::string render_status_page(const proto::ClusterStatus& status,
                               std::optional<uint32_t> own_monitor_id = std::nullopt);
std::string_view get_status_script();

}  // namespace picket
