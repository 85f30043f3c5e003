#include "monitor/commands/gateway_versions.h"

#include <fmt/format.h>

#include <algorithm>

namespace picket {

Status check_gateway_versions(const Draft& draft, uint32_t feature_version) {
  const proto::GatewayList& list = draft.get_tables().gateways;
  for (const proto::GatewayStatus& gateway : list.gateways()) {
    if (gateway.feature_version() >= feature_version ||
        std::ranges::count(list.stopped_process_tokens(), gateway.process_token()) > 0) {
      continue;
    }
    return {
        StatusCode::kUnavailable,
        fmt::format("the gateway at {:?} on {:?} runs release {:?}, which does not support this: "
                    "upgrade it, or stop it and run `picket gateway forget`",
                    gateway.address(), gateway.host(), gateway.version())};
  }
  return {};
}

}  // namespace picket
