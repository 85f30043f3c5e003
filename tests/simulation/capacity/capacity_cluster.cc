#include "simulation/capacity/capacity_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/test_hooks.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

constexpr double kReadsPerNodeAndSecond = 300;
constexpr double kWritesPerNodeAndSecond = 42;
constexpr size_t kSmallBodyBytes = 100;
// Longer than the clients' request timeout.
constexpr Duration kCallTimeout = 30s;

// Returns a value in (0, 1].
double draw_fraction(Random& random) {
  return static_cast<double>((random.draw_bits() >> 11) + 1) * 0x1p-53;
}

uint64_t read_environment() {
  const char* rule = std::getenv("PICKET_SIMULATION_WEAKEN");
  test_hooks.weakened_rule = rule == nullptr ? "" : rule;
  const char* seed = std::getenv("PICKET_SIMULATION_SEED");
  return seed == nullptr ? 1 : std::stoull(seed);
}

ClusterOptions make_cluster_options(const CapacityOptions& options) {
  const uint32_t node_count = options.rack_count * options.nodes_per_rack;
  ClusterOptions cluster{.seed = options.seed ? *options.seed : read_environment(),
                         .node_racks = {},
                         .zone_count = options.zone_count,
                         .group_count = node_count * options.groups_per_node,
                         .settings = options.settings,
                         .transcript_level = options.transcript_level,
                         .check_node_maps = false,
                         .check_writes = false};
  for (uint32_t node = 0; node < node_count; ++node) {
    cluster.node_racks.push_back(node / options.nodes_per_rack);
  }
  return cluster;
}

}  // namespace

CapacityCluster::CapacityCluster(const CapacityOptions& options)
    : options_(options), cluster_(make_cluster_options(options)) {}

Status CapacityCluster::start() {
  if (Status status = cluster_.start(); !status.ok()) {
    return status;
  }
  for (uint32_t index = 0; index < options_.client_count; ++index) {
    clients_.push_back(&cluster_.add_client(
        {{"client_warm_connections", options_.warms_connections ? "true" : "false"}}));
  }
  choose_hot_keys();
  if (Status status = store_keys(); !status.ok()) {
    return status;
  }
  limit_hosts();
  recorder_.emplace(cluster_);
  start_time_ = get_time();
  return {};
}

void CapacityCluster::choose_hot_keys() {
  constexpr int kMaxDisjointAttempts = 1000;
  std::set<NodeId> used_nodes;
  for (int index = 0; hot_keys_.size() < options_.hot_key_count; ++index) {
    const std::string key = fmt::format("hot{}", index);
    const auto& members = cluster_.get_map().get_group(cluster_.find_group(key)).members;
    if (index < kMaxDisjointAttempts &&
        std::ranges::any_of(members, [&](Member one) { return used_nodes.contains(one.node); })) {
      continue;
    }
    for (const Member member : members) {
      used_nodes.insert(member.node);
    }
    hot_keys_.push_back(key);
    hot_weight_sums_.push_back((hot_weight_sums_.empty() ? 0 : hot_weight_sums_.back()) +
                               1 / static_cast<double>(hot_keys_.size()));
  }
}

// The cold keys bypass the history, which would take gigabytes.
Status CapacityCluster::store_keys() {
  const size_t key_count = options_.cold_keys_per_node * cluster_.get_nodes().size();
  const auto stored_count = std::make_shared<size_t>(0);
  for (size_t index = 0; index < key_count; ++index) {
    clients_[index % clients_.size()]->get_core().put(
        kBucket, fmt::format("cold{}", index), make_body(options_.cold_object_bytes), {},
        [stored_count](const Result<Version>& result) { *stored_count += result.ok() ? 1 : 0; });
    get_world().run_for(Duration(1ms) / cluster_.get_nodes().size());
  }
  const auto put_key = [this](const std::string& key) {
    return clients_[0]->put(key, {.size = options_.hot_object_bytes}).is_ok();
  };
  if (!std::ranges::all_of(hot_keys_, put_key) ||
      !cluster_.wait_until([&] { return *stored_count == key_count; }, kCallTimeout)) {
    return {StatusCode::kUnavailable, "a put of the preload failed"};
  }
  return {};
}

void CapacityCluster::limit_hosts() {
  Random& random = get_world().get_random();
  for (const NodeServer& node : cluster_.get_nodes()) {
    HostCapacity capacity = options_.capacity;
    if (random.draw_bool(options_.weak_host_fraction)) {
      for (Duration* cost : {&capacity.packet_cost, &capacity.batched_message_cost}) {
        *cost = std::chrono::duration_cast<Duration>(*cost * options_.weak_cost_factor);
      }
    }
    if (random.draw_bool(options_.stalling_host_fraction)) {
      capacity.stall_probability = options_.long_stall_probability;
      capacity.stall_duration = options_.long_stall_duration;
    }
    get_network().get_capacity_model().set_capacity(node.get_host(), capacity);
  }
}

void CapacityCluster::set_load(const Load& load) {
  load_ = load;
  ++load_generation_;
  const double scale = load.factor * static_cast<double>(cluster_.get_nodes().size());
  const double reads_per_s = load.has_reads ? kReadsPerNodeAndSecond * scale : 0;
  schedule_calls(reads_per_s * (1 - load.hot_read_fraction), CallKind::kColdRead);
  schedule_calls(kWritesPerNodeAndSecond * scale, CallKind::kColdWrite);
  if (!hot_keys_.empty()) {
    schedule_calls(reads_per_s * load.hot_read_fraction + load.extra_hot_reads_per_s,
                   CallKind::kHotRead);
    schedule_calls(load.hot_writes_per_s * hot_weight_sums_.back(), CallKind::kHotWrite);
  }
}

void CapacityCluster::schedule_calls(double calls_per_s, CallKind kind) {
  if (calls_per_s <= 0) {
    return;
  }
  const double gap_s = -std::log(draw_fraction(get_world().get_random())) / calls_per_s;
  get_world().schedule(std::chrono::duration_cast<Duration>(1s * gap_s),
                       [this, calls_per_s, kind, generation = load_generation_] {
                         if (generation != load_generation_) {
                           return;
                         }
                         start_call(*get_world().get_random().draw_element(clients_), kind);
                         schedule_calls(calls_per_s, kind);
                       });
}

void CapacityCluster::start_closed_loop(SimulatedClient& client, size_t concurrency,
                                        CallKind kind) {
  has_closed_loops_ = true;
  for (size_t index = 0; index < concurrency; ++index) {
    run_closed_loop(client, kind);
  }
}

void CapacityCluster::run_closed_loop(SimulatedClient& client, CallKind kind) {
  if (!has_closed_loops_) {
    return;
  }
  start_call(client, kind, [this, &client, kind] { run_closed_loop(client, kind); });
}

void CapacityCluster::start_call(SimulatedClient& client, CallKind kind,
                                 std::function<void()> on_end) {
  const std::string key = draw_key(kind);
  const auto done = [record_end = recorder_->begin_call(kind, find_primary(key)),
                     on_end = std::move(on_end)](bool is_ok) {
    record_end(is_ok);
    if (on_end) on_end();
  };
  const auto on_result = [done](const auto& result) { done(result.ok()); };
  if (kind == CallKind::kColdRead) {
    client.get_core().get(kBucket, key, {}, on_result);
  } else if (kind == CallKind::kColdWrite) {
    client.get_core().put(kBucket, key, draw_body(), {}, on_result);
  } else {
    client.set_callback(kind == CallKind::kHotRead
                            ? client.start_get(key)
                            : client.start_put(key, {.size = options_.hot_object_bytes}),
                        [done](const Call& call) { done(call.is_ok()); });
  }
}

NodeId CapacityCluster::find_primary(const std::string& key) {
  return cluster_.get_map().get_group(cluster_.find_group(key)).primary;
}

std::string CapacityCluster::draw_key(CallKind kind) {
  if (kind == CallKind::kColdWrite) return fmt::format("new{}", new_key_count_++);
  if (kind != CallKind::kColdRead) return draw_hot_key();
  const size_t key_count = options_.cold_keys_per_node * cluster_.get_nodes().size();
  return fmt::format("cold{}", get_world().get_random().draw_index(key_count));
}

const std::string& CapacityCluster::draw_hot_key() {
  const double weight = draw_fraction(get_world().get_random()) * hot_weight_sums_.back();
  return hot_keys_[std::ranges::lower_bound(hot_weight_sums_, weight) - hot_weight_sums_.begin()];
}

Buffer CapacityCluster::draw_body() {
  Random& random = get_world().get_random();
  return make_body(random.draw_bool(load_.large_write_fraction)
                       ? random.draw_integer(load_.min_large_bytes, load_.max_large_bytes)
                       : kSmallBodyBytes);
}

// All bodies share one buffer.
Buffer CapacityCluster::make_body(size_t size) {
  if (body_.size() < size) {
    body_ = Buffer::from_string(std::string(size, 'x'));
  }
  return body_.slice(0, size);
}

void CapacityCluster::stop_load() {
  ++load_generation_;
  has_closed_loops_ = false;
}

std::vector<std::string> CapacityCluster::finish() {
  stop_load();
  const bool has_ended =
      cluster_.wait_until([this] { return recorder_->get_pending_count() == 0; }, kCallTimeout);
  if (std::getenv("PICKET_SIMULATION_SECONDS") != nullptr) {
    fmt::print("{}", format_seconds());
    std::fflush(stdout);
  }
  std::vector<std::string> violations = cluster_.find_violations();
  if (!has_ended) {
    violations.push_back(fmt::format("{} calls never ended", recorder_->get_pending_count()));
  }
  return violations;
}

DurationRange CapacityCluster::run_for(Duration duration) {
  const Duration start_time = get_time();
  get_world().run_for(duration);
  return {start_time, get_time()};
}

double CapacityCluster::measure_load_factor(double utilization) {
  constexpr double kTrialFactor = 0.5;
  constexpr double kMinFactor = 0.1;
  stop_load();
  const double idle_utilization = summarize(run_for(1s)).median_utilization;
  set_load({.factor = kTrialFactor});
  const double trial_utilization = summarize(run_for(1s)).max_utilization;
  return std::max(kMinFactor, kTrialFactor * (utilization - idle_utilization) /
                                  (trial_utilization - idle_utilization));
}

std::string CapacityCluster::format_seconds() {
  std::string text;
  for (Duration time = start_time_; time < get_time(); time += 1s) {
    text +=
        fmt::format("{:5.1f} s: {}\n", time / 1.0s, format_summary(summarize({time, time + 1s})));
  }
  return text;
}

std::vector<NodeServer*> CapacityCluster::get_rack(uint32_t rack) {
  std::vector<NodeServer*> nodes(options_.nodes_per_rack);
  for (uint32_t index = 0; index < nodes.size(); ++index) {
    nodes[index] = &get_node(rack * options_.nodes_per_rack + index);
  }
  return nodes;
}

size_t CapacityCluster::count_primaries(NodeId node) const {
  return std::ranges::count(cluster_.get_map().groups, node, &GroupRecord::primary);
}

bool has_seed_with_issue(const std::function<bool(uint64_t seed)>& shows_issue) {
  constexpr uint64_t kMaxSeed = 20;
  return std::ranges::any_of(std::views::iota(uint64_t{1}, kMaxSeed + 1), shows_issue);
}

}  // namespace picket::sim
