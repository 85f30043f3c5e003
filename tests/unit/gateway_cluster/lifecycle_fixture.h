// Lifecycle rules on a simulated cluster, with days of one minute. Each node's expirer has a host
// of its own, so faults can hit it while the node stays the primary.
#pragma once

#include <list>
#include <vector>

#include "jobs/expiry/expirer.h"
#include "unit/client/version_calls.h"
#include "unit/gateway_cluster/gateway_fixture.h"

namespace picket::gateway {

inline constexpr Duration kDay = std::chrono::seconds(60);
inline constexpr Duration kLifecycleInterval = std::chrono::seconds(1);
// A 16th of the age, the drift margin, and a few intervals.
inline constexpr Duration kMaxLateness = std::chrono::seconds(10);

class LifecycleTest : public GatewayTest {
 protected:
  struct ExpirerHost {
    ExpirerHost(LifecycleTest& test, NodeId node, const std::string& log_path);

    sim::SimulatedClient& client;
    AccessLog access_log;
    expiry::Expirer expirer;
  };

  explicit LifecycleTest(uint64_t seed = 1)
      : GatewayTest({.seed = seed, .upload_expiry = std::chrono::hours(1000)}) {}
  void SetUp() override;

  void store_rules(const LifecycleRules& rules);
  // Stores one enabled rule for the prefix "tmp/".
  void store_rule(ExpiryAges ages = {.object_days = 1});
  void put_objects(const std::string& prefix, int count);
  size_t count_objects(const std::string& prefix);
  void run_until_time(Duration time) { world.run_for(time - world.get_time()); }
  void split_groups(uint32_t group_count);

  // The former process stays paused, unless the test resumes it.
  void restart_expirer(size_t node, const std::string& log_path = "");
  void restart_expirers();
  void freeze_expirers();
  void resume_expirers();
  void disconnect_expirers_from_monitors();
  void jump_monotonic_clock(sim::Host& host, Duration duration);
  // From then on, the expirers get no budget for deletes until release_deletes().
  void hold_deletes() { are_deletes_held_ = true; }
  void release_deletes();
  // Runs until an expirer has scanned expired rows, and waits for the budget to delete them.
  void wait_for_held_deletes();

  std::vector<sim::SimulatedClient*> expirers;  // The current process of each node.
  std::optional<VersionCalls> version_calls;
  expiry::ExpiryCounters counters;
  uint64_t charged_bytes = 0;

 private:
  std::list<ExpirerHost> expirer_hosts_;
  bool are_deletes_held_ = false;
  std::vector<std::function<void()>> held_grants_;
};

}  // namespace picket::gateway
