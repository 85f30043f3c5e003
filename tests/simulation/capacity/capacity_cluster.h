// A cluster whose nodes have a limited message rate (support/capacity_model.h), with its load.
//
//   CapacityCluster cluster({.client_count = 150});
//   ASSERT_TRUE(cluster.start().ok());
//   cluster.set_load({.factor = 2, .hot_read_fraction = 0.2});
//   const DurationRange period = cluster.run_for(3s);
//   EXPECT_LE(cluster.summarize(period).all_calls.get_latency(0.99), 100ms);
//   EXPECT_THAT(cluster.finish(), IsEmpty());
//
// PICKET_SIMULATION_SEED selects another execution, PICKET_SIMULATION_WEAKEN disables a rule, and
// PICKET_SIMULATION_SECONDS=1 makes finish() print a summary of each second.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulation/capacity/load_recorder.h"

namespace picket::sim {

struct CapacityOptions {
  // Without a value, it comes from the environment, as does the weakened rule.
  std::optional<uint64_t> seed;
  uint32_t rack_count = 5;
  uint32_t nodes_per_rack = 4;  // Node n is in rack n / nodes_per_rack.
  uint32_t zone_count = 0;      // As in ClusterOptions.
  uint64_t groups_per_node = 20;
  uint32_t client_count = 150;
  bool warms_connections = true;
  size_t hot_key_count = 3;  // They share no node, as far as the cluster's size allows.
  size_t cold_keys_per_node = 100;
  size_t cold_object_bytes = 100;
  size_t hot_object_bytes = 100;
  SettingValues settings;
  HostCapacity capacity;
  // Each host is drawn for both. A weak one's packets cost `weak_cost_factor` times as much.
  double weak_host_fraction = 0;
  double weak_cost_factor = 1.5;
  double stalling_host_fraction = 0;
  double long_stall_probability = 1.0 / 2000;
  DurationRange long_stall_duration{std::chrono::milliseconds(20), std::chrono::milliseconds(90)};
  TranscriptLevel transcript_level = get_default_transcript_level();
};

// Open loop: Poisson arrivals, each at a random client.
struct Load {
  // Of 300 reads and 42 writes of new keys per second and node.
  double factor = 1;
  // Of those reads. Hot key number k has 1/k of the first one's rate, for writes too.
  double hot_read_fraction = 0;
  double hot_writes_per_s = 0;       // Of the first hot key.
  double extra_hot_reads_per_s = 0;  // Of all hot keys, beside the fraction.
  // This fraction of the new keys has a size in the range, and the others have 100 bytes.
  double large_write_fraction = 0;
  size_t min_large_bytes = size_t{1} << 20;
  size_t max_large_bytes = size_t{4} << 20;
  bool has_reads = true;
};

class CapacityCluster {
 public:
  explicit CapacityCluster(const CapacityOptions& options);

  // Starts the cluster, stores the keys, and then limits the nodes' hosts. There is no load yet.
  Status start();
  // Replaces the open-loop load.
  void set_load(const Load& load);
  // Keeps `concurrency` calls of `client` in progress until stop_load().
  void start_closed_loop(SimulatedClient& client, size_t concurrency, CallKind kind);
  void stop_load();
  // Stops the load, and waits for its calls. Returns the violations of P1 to P4. Only the hot keys'
  // calls are in the history.
  [[nodiscard]] std::vector<std::string> finish();

  // Returns the period that has passed.
  DurationRange run_for(Duration duration);
  // Runs the cold load for two seconds, and returns the factor at which the busiest host would have
  // `utilization`.
  double measure_load_factor(double utilization);
  [[nodiscard]] PeriodSummary summarize(DurationRange period,
                                        std::optional<NodeId> primary = {}) const {
    return recorder_->summarize(period, primary);
  }
  // One line for each second since start().
  [[nodiscard]] std::string format_seconds();

  Cluster& get_cluster() { return cluster_; }
  World& get_world() { return cluster_.get_world(); }
  Network& get_network() { return cluster_.get_network(); }
  Duration get_time() { return get_world().get_time(); }
  NodeServer& get_node(uint32_t node) { return cluster_.get_nodes()[node]; }
  std::vector<NodeServer*> get_rack(uint32_t rack);
  SimulatedClient& get_client(size_t index) { return *clients_[index]; }
  [[nodiscard]] const std::string& get_hot_key(size_t index) const { return hot_keys_[index]; }
  NodeId find_primary(const std::string& key);
  [[nodiscard]] size_t count_primaries(NodeId node) const;

 private:
  void choose_hot_keys();
  Status store_keys();
  void limit_hosts();
  void schedule_calls(double calls_per_s, CallKind kind);
  void run_closed_loop(SimulatedClient& client, CallKind kind);
  void start_call(SimulatedClient& client, CallKind kind, std::function<void()> on_end = {});
  std::string draw_key(CallKind kind);
  const std::string& draw_hot_key();
  Buffer draw_body();
  Buffer make_body(size_t size);

  CapacityOptions options_;
  Cluster cluster_;
  std::optional<LoadRecorder> recorder_;
  std::vector<SimulatedClient*> clients_;
  std::vector<std::string> hot_keys_;
  std::vector<double> hot_weight_sums_;  // Of the first k keys.
  Buffer body_;
  Load load_;
  uint64_t load_generation_ = 0;
  bool has_closed_loops_ = false;
  uint64_t new_key_count_ = 0;
  Duration start_time_{};
};

// For an issue that only some executions show. Tries seeds 1 to 20 until `shows_issue` holds.
bool has_seed_with_issue(const std::function<bool(uint64_t seed)>& shows_issue);

}  // namespace picket::sim
