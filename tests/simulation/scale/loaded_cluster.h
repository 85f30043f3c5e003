// A cluster under Cinderlane's load per node, whose latencies a test can read for any period.
// PICKET_SIMULATION_SEED selects another execution, and PICKET_SIMULATION_WEAKEN disables a rule.
#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <set>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

using namespace std::chrono_literals;

class LoadedCluster : public testing::Test {
 protected:
  enum class Kind : uint8_t { kRead, kNewKey, kReplace, kAnyWrite };

  struct Shape {
    uint32_t rack_count = 5;
    uint32_t nodes_per_rack = 3;
    uint64_t group_count = 200;
    size_t object_size = 100;
    SettingValues settings;
    size_t client_count = 2;
    uint32_t zone_count = 0;
  };

  // Node n is in rack n / nodes_per_rack. The load runs until the test ends.
  void start_cluster(const Shape& shape);
  // Requires that no call has failed, and checks the history.
  void TearDown() override;

  void run_for(Duration duration) { cluster->get_world().run_for(duration); }
  Duration get_time() { return cluster->get_world().get_time(); }
  Host& get_host(uint32_t node) { return cluster->get_nodes()[node].get_host(); }
  size_t count_primaries(uint32_t node);
  // The `quantile` of the latencies of the calls that started in `period`. An unfinished call
  // counts with its age.
  Duration get_latency(Kind kind, DurationRange period, double quantile = 0.999);

  // The calls that started in `period`.
  std::vector<const Call*> list_calls(Kind kind, DurationRange period);

  std::optional<Cluster> cluster;
  std::vector<SimulatedClient*> clients;
  // Since the load began.
  size_t epoch_count = 0;
  std::vector<int> primary_change_counts;  // Of each group.
  std::set<uint32_t> down_nodes;
  std::set<uint32_t> slow_nodes;

 private:
  struct Sample {
    Kind kind;
    const Call* call;
  };

  void start_operation();
  void record_map(const ClusterMap& map);

  Shape shape_;
  bool is_loaded_ = true;
  std::vector<Sample> samples_;
  std::vector<const Call*> uploads_;
  std::vector<NodeId> primaries_;
};

}  // namespace picket::sim
