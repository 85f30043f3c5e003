#include "monitor/commands/gateway_versions.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/feature_version.h"

namespace picket {

Status check_gateway_versions(const Draft& draft) {
  const proto::GatewayList& list = draft.get_tables().gateways;
  for (const proto::GatewayStatus& gateway : list.gateways()) {
    if (gateway.feature_version() >= kVersioningFeatureVersion ||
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
