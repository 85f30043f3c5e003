// Steal time: other tenants take a virtual machine's core. The host's process and its network stack
// both stop, in stalls whose durations are log-normal.
#pragma once

#include <map>

#include "support/world.h"

namespace picket::sim {

class StealTime {
 public:
  // The stalls depend only on `seed`, so they are the same for every version of the protocol.
  StealTime(World& world, uint64_t seed) : world_(world), random_(seed) {}

  // From now on, `host` stalls for `fraction` of the time, which is in [0, 1). A process that is
  // already paused stays paused. One that a test pauses during a stall resumes at its end, so use
  // Network::isolate() instead.
  void set_fraction(Host& host, double fraction);
  [[nodiscard]] double get_fraction(const Host& host) const;

 private:
  struct State {
    double fraction = 0;
    bool is_scheduled = false;
  };

  double draw_fraction();
  void schedule_stall(Host& host);

  World& world_;
  Random random_;
  std::map<uint32_t, State> states_;  // By the host's index.
};

}  // namespace picket::sim
