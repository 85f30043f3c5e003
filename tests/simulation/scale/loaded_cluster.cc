#include "simulation/scale/loaded_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace picket::sim {
namespace {

constexpr int kOperationsPerNodeAndSecond = 342;
constexpr double kWriteProbability = 42.0 / kOperationsPerNodeAndSecond;
constexpr double kReplaceProbability = 0.1;

}  // namespace

void LoadedCluster::start_cluster(const Shape& shape) {
  shape_ = shape;
  const char* seed = std::getenv("PICKET_SIMULATION_SEED");
  ClusterOptions options{.seed = seed == nullptr ? 1 : std::stoull(seed),
                         .monitor_count = 5,
                         .node_racks = {},
                         .zone_count = shape.zone_count,
                         .group_count = shape.group_count,
                         .settings = shape.settings,
                         .check_node_maps = false,
                         .check_writes = false};
  for (uint32_t node = 0; node < shape.rack_count * shape.nodes_per_rack; ++node) {
    options.node_racks.push_back(node / shape.nodes_per_rack);
  }
  const char* weakened_rule = std::getenv("PICKET_SIMULATION_WEAKEN");
  test_hooks.weakened_rule = weakened_rule == nullptr ? "" : weakened_rule;
  cluster.emplace(options);
  ASSERT_TRUE(cluster->start().ok());
  for (size_t index = 0; index < shape.client_count; ++index) {
    clients.push_back(&cluster->add_client({{"client_cache_bytes", "0"}}));
    uploads_.push_back(&clients.back()->put(fmt::format("first{}", index)));
  }
  for (const GroupRecord& group : cluster->get_map().groups) {
    primaries_.push_back(group.primary);
  }
  primary_change_counts.resize(primaries_.size());
  cluster->on_new_epoch = [this](const ClusterMap& map) { record_map(map); };
  start_operation();
  run_for(1s);
}

void LoadedCluster::TearDown() {
  if (!cluster || HasFatalFailure()) {
    return;
  }
  is_loaded_ = false;
  const auto is_finished = [](const Sample& sample) { return sample.call->is_finished(); };
  ASSERT_TRUE(cluster->wait_until([&] { return std::ranges::all_of(samples_, is_finished); }, 30s));
  const auto failed = std::ranges::find_if(samples_, [](const Sample& sample) {
    return !sample.call->is_ok() && sample.call->code != StatusCode::kNotFound;
  });
  EXPECT_TRUE(failed == samples_.end()) << describe_call(*failed->call);
  EXPECT_THAT(cluster->find_violations(), testing::IsEmpty());
}

void LoadedCluster::start_operation() {
  if (!is_loaded_) {
    return;
  }
  Random& random = cluster->get_world().get_random();
  SimulatedClient& client = *clients[random.draw_index(clients.size())];
  const Call* upload = uploads_[random.draw_index(uploads_.size())];
  while (!upload->is_ok()) {
    upload = uploads_[random.draw_index(uploads_.size())];
  }
  const PutOptions options{.size = shape_.object_size};
  if (!random.draw_bool(kWriteProbability)) {
    samples_.push_back({Kind::kRead, &client.start_get(upload->key)});
  } else if (random.draw_bool(kReplaceProbability)) {
    samples_.push_back({Kind::kReplace, &client.start_put(upload->key, options)});
  } else {
    uploads_.push_back(&client.start_put(fmt::format("key{}", uploads_.size()), options));
    samples_.push_back({Kind::kNewKey, uploads_.back()});
  }
  const Duration mean_gap =
      Duration(1s) / kOperationsPerNodeAndSecond / cluster->get_nodes().size();
  cluster->get_world().schedule(random.draw_duration({0s, 2 * mean_gap}),
                                [this] { start_operation(); });
}

void LoadedCluster::record_map(const ClusterMap& map) {
  ++epoch_count;
  for (size_t group = 0; group < primaries_.size(); ++group) {
    const NodeId primary = map.groups[group].primary;
    primary_change_counts[group] += std::exchange(primaries_[group], primary) != primary ? 1 : 0;
  }
  for (uint32_t node = 0; node < map.nodes.size(); ++node) {
    if (!map.nodes[node].up) {
      down_nodes.insert(node);
    }
    if (map.nodes[node].slow) {
      slow_nodes.insert(node);
    }
  }
}

size_t LoadedCluster::count_primaries(uint32_t node) {
  return std::ranges::count(cluster->get_map().groups, NodeId{node}, &GroupRecord::primary);
}

std::vector<const Call*> LoadedCluster::list_calls(Kind kind, DurationRange period) {
  std::vector<const Call*> calls;
  for (const auto& [sample_kind, call] : samples_) {
    const bool has_kind =
        kind == Kind::kAnyWrite ? sample_kind != Kind::kRead : sample_kind == kind;
    if (has_kind && call->start_time >= period.minimum && call->start_time < period.maximum) {
      calls.push_back(call);
    }
  }
  return calls;
}

Duration LoadedCluster::get_latency(Kind kind, DurationRange period, double quantile) {
  std::vector<Duration> latencies;
  for (const Call* call : list_calls(kind, period)) {
    latencies.push_back(call->end_time.value_or(get_time()) - call->start_time);
  }
  std::ranges::sort(latencies);
  return latencies.at(static_cast<size_t>(quantile * static_cast<double>(latencies.size() - 1)));
}

}  // namespace picket::sim
