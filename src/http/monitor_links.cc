#include "http/monitor_links.h"

#include <fmt/format.h>

#include <optional>

#include "config/config_file.h"

namespace picket {
namespace {

struct Address {
  std::string_view host;
  int port = 0;
};

std::optional<Address> parse_address(std::string_view address) {
  const size_t colon_offset = address.rfind(':');
  if (colon_offset == std::string_view::npos) return std::nullopt;
  const auto port = parse_unsigned<uint16_t>(address.substr(colon_offset + 1));
  if (!port) return std::nullopt;
  return Address{address.substr(0, colon_offset), *port};
}

}  // namespace

std::string find_status_address(const proto::ClusterStatus& status,
                                const proto::MonitorStatus& monitor) {
  const bool has_reported = !monitor.status_address().empty() || !monitor.version().empty();
  const auto address = parse_address(monitor.address());
  if (has_reported || !address) return monitor.status_address();
  for (const proto::MonitorStatus& other : status.monitors()) {
    const auto other_address = parse_address(other.address());
    const auto other_page = parse_address(other.status_address());
    if (!other_address || !other_page || other_page->host != other_address->host) continue;
    const int port = address->port + other_page->port - other_address->port;
    if (port > 0 && port <= UINT16_MAX) return fmt::format("{}:{}", address->host, port);
  }
  return {};
}

}  // namespace picket
