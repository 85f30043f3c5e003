// Calls the store of a simulated node from outside its process.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

// Runs the simulation until the call has finished.
template <class T>
Result<T> call_store(Cluster& cluster, NodeServer& node,
                     const std::function<void(Store&, Store::Done<T>)>& start_call) {
  auto outcome = std::make_shared<std::optional<Result<T>>>();
  if (node.is_running()) {
    start_call(node.get_store(), [outcome](Result<T> result) { *outcome = std::move(result); });
  }
  if (!cluster.get_world().run_until([&] { return outcome->has_value(); },
                                     std::chrono::seconds(10))) {
    return Status(StatusCode::kUnavailable, "P5: a store does not answer");
  }
  return **outcome;
}

}  // namespace picket::sim
