#include "gateway/server/node_probe.h"

#include <fmt/format.h>

#include <algorithm>

namespace picket::gateway {

NodeProbe::NodeProbe(Runtime& runtime, ClientCore& client)
    : runtime_(runtime), client_(client), contact_time_(runtime.get_time()) {
  send_probe();
}

void NodeProbe::send_probe() {
  constexpr Duration kProbeInterval = std::chrono::seconds(1);
  runtime_.start_timer(kProbeInterval, [this] { send_probe(); });
  const auto on_result = [this, start_time = runtime_.get_time()](const auto& result) {
    // An overloaded cluster is reachable, and removing its gateways would not help it.
    const StatusCode code = result.status().code();
    if (code != StatusCode::kUnavailable && code != StatusCode::kOutcomeUnknown &&
        code != StatusCode::kPermissionDenied) {
      contact_time_ = std::max(contact_time_, start_time);
    }
  };
  // Nodes answer no lookup of an absent key in a bucket that is being deleted.
  for (const auto& [id, bucket] : client_.get_map().buckets) {
    if (bucket.deleting) continue;
    return client_.stat(bucket.name, fmt::format("probe-{:x}", runtime_.get_random()), on_result);
  }
  contact_time_ = runtime_.get_time();
}

}  // namespace picket::gateway
