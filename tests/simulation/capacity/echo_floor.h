// The floor of the latency: what echoes take on the same hosts, as in tools/multi_host/floor.py.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {

class EchoFloor {
 public:
  // Starts the probes, which have no cost. They use only hosts that are not isolated.
  explicit EchoFloor(CapacityCluster& cluster);

  // `kind` is kColdRead or kColdWrite. `needs_both_members`: the group has one backup, so the limit
  // is the slower of two independent echoes.
  [[nodiscard]] Duration get_limit(CallKind kind, DurationRange period, double quantile,
                                   bool needs_both_members) const;

 private:
  struct Probe {
    Duration start_time{};
    Duration latency{};
  };

  void start_probes();
  Host& draw_host();
  void visit_host(Host& host, Duration extra_delay, std::function<void()> done);

  CapacityCluster& cluster_;
  Random random_{1};
  std::array<std::vector<Probe>, kCallKindCount> probes_;
};

}  // namespace picket::sim
