#include "simulation/capacity/capacity_seed.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulation/capacity/capacity_cluster.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

enum class Trigger : uint8_t {
  kSurge,
  kHotKeySurge,
  kSilentRack,
  kRackPowerLoss,
  kSilentHotPrimary,
  kPausedHotPrimary,
  kSilentMonitorLeader,
  kSlowDisk,
  kLossyLink,
  kDelayedLink,
};
constexpr std::array kTriggerNames{"surge",
                                   "hot key surge",
                                   "silent rack",
                                   "rack power loss",
                                   "silent hot primary",
                                   "paused hot primary",
                                   "silent monitor leader",
                                   "slow disk",
                                   "lossy link",
                                   "delayed link"};

constexpr Duration kWarmUpDuration = 500ms;
constexpr Duration kMeasuredDuration = 1500ms;
constexpr Duration kRecoveryDuration = 1s;
// T6's limit for admitted requests.
constexpr Duration kMaxSteadyLatency = 300ms;
constexpr double kMaxRequestsPerCall = 1.3;

struct CapacityPlan {
  CapacityOptions options;
  double utilization = 0;  // Of the busiest host.
  Load load;
  Trigger trigger{};
  Duration trigger_duration{};
  double surge_factor = 0;
  uint32_t rack = 0;  // A trigger acts on this rack, or on its first node.
};

CapacityPlan draw_plan(uint64_t seed) {
  Random random(~seed);
  CapacityPlan plan;
  plan.options = {.seed = seed,
                  .rack_count = random.draw_choice<uint32_t>({4, 5, 6}),
                  .nodes_per_rack = 2,
                  .groups_per_node = 12,
                  .client_count = random.draw_choice<uint32_t>({2, 12, 150}),
                  .hot_key_count = random.draw_choice<size_t>({1, 3}),
                  .cold_keys_per_node = 50,
                  // Half the default rate, which halves the cost of a seed.
                  .capacity = {.packet_cost = 400us, .batched_message_cost = 100us},
                  .weak_host_fraction = random.draw_choice({0.0, 0.2}),
                  .stalling_host_fraction = random.draw_choice({0.0, 0.0, 0.2})};
  plan.utilization = random.draw_choice({0.4, 0.6, 0.85});
  plan.load = {.hot_read_fraction = random.draw_choice({0.02, 0.1, 0.2}),
               .hot_writes_per_s = random.draw_choice({0.0, 2.0, 20.0})};
  plan.trigger =
      random.draw_bool(0.2) ? Trigger::kSurge : Trigger(random.draw_index(kTriggerNames.size()));
  plan.trigger_duration = random.draw_integer(3, 25) * LoadRecorder::kSampleInterval;
  plan.surge_factor = random.draw_choice({2.0, 3.0, 5.0});
  plan.rack = random.draw_index(plan.options.rack_count);
  return plan;
}

std::string describe_plan(const CapacityPlan& plan) {
  return fmt::format(
      "{} racks, {} clients, {:.0f}% weak and {:.0f}% stalling hosts, {:.0f}% busy at load {:.2f}, "
      "{} hot keys with {:.0f}% of the reads and {} writes/s; {} for {} ms (surge {}, rack {})",
      plan.options.rack_count, plan.options.client_count, 100 * plan.options.weak_host_fraction,
      100 * plan.options.stalling_host_fraction, 100 * plan.utilization, plan.load.factor,
      plan.options.hot_key_count, 100 * plan.load.hot_read_fraction, plan.load.hot_writes_per_s,
      kTriggerNames[to_number(plan.trigger)], plan.trigger_duration / 1ms, plan.surge_factor,
      plan.rack);
}

void start_trigger(CapacityCluster& cluster, const CapacityPlan& plan) {
  Cluster& servers = cluster.get_cluster();
  Network& network = cluster.get_network();
  const std::vector<NodeServer*> rack = cluster.get_rack(plan.rack);
  NodeServer& hot_primary = servers.get_primary(servers.find_group(cluster.get_hot_key(0)));
  Load surge = plan.load;
  surge.factor *= plan.surge_factor;
  switch (plan.trigger) {
    case Trigger::kHotKeySurge:
      surge.hot_read_fraction = 1 - (1 - plan.load.hot_read_fraction) / plan.surge_factor;
      return cluster.set_load(surge);
    case Trigger::kSurge:
      return cluster.set_load(surge);
    case Trigger::kSilentRack:
      std::ranges::for_each(rack, [&](NodeServer* node) { network.isolate(node->get_host()); });
      return;
    case Trigger::kRackPowerLoss:
      std::ranges::for_each(rack, &NodeServer::cut_power);
      return;
    case Trigger::kSilentHotPrimary:
      return network.isolate(hot_primary.get_host());
    case Trigger::kPausedHotPrimary:
      return hot_primary.pause();
    case Trigger::kSilentMonitorLeader:
      return network.isolate(servers.find_leader()->get_host());
    case Trigger::kSlowDisk:
      rack[0]->get_disk().conditions.slow_probability = 1;
      return;
    case Trigger::kLossyLink:
      return network.set_link_conditions(rack[0]->get_host(), {.loss_probability = 0.1});
    case Trigger::kDelayedLink:
      return network.set_link_conditions(rack[0]->get_host(), {.delay = 100ms});
  }
}

void end_trigger(CapacityCluster& cluster, const CapacityPlan& plan) {
  cluster.set_load(plan.load);
  cluster.get_network().heal();
  for (NodeServer& node : cluster.get_cluster().get_nodes()) {
    node.get_disk().conditions = {};
    node.resume();
    node.start();
  }
}

std::string describe_miss(const CapacityPlan& plan, const char* limit, const std::string& details) {
  return fmt::format("{}{}: {}; plan: {}", kMissedLimitPrefix, limit, details, describe_plan(plan));
}

// One stall can decide the tail of so short a period, so the longest one counts as normal.
void check_recovery(const CapacityPlan& plan, const PeriodSummary& steady,
                    const PeriodSummary& recovered, std::vector<std::string>& violations) {
  const Duration stall_duration = plan.options.stalling_host_fraction > 0
                                      ? plan.options.long_stall_duration.maximum
                                      : plan.options.capacity.stall_duration.maximum;
  const Duration steady_tail = steady.all_calls.get_latency(0.99);
  if (steady.all_calls.error_count > 0 || steady_tail > kMaxSteadyLatency) {
    violations.push_back(
        describe_miss(plan, "steady", "not normal before the trigger: " + format_summary(steady)));
  }
  if (recovered.all_calls.error_count > 0 || recovered.requests_per_call > kMaxRequestsPerCall ||
      recovered.all_calls.get_latency(0.5) > 2 * steady.all_calls.get_latency(0.5) + 5ms ||
      recovered.all_calls.get_latency(0.99) > 2 * (steady_tail + stall_duration)) {
    violations.push_back(
        describe_miss(plan, "recovery",
                      fmt::format("not normal 1 s after the trigger: {}; before it: {}",
                                  format_summary(recovered), format_summary(steady))));
  }
}

void check_roles(const CapacityPlan& plan, const PeriodSummary& summary,
                 std::vector<std::string>& violations) {
  const bool is_rack_fault =
      plan.trigger == Trigger::kSilentRack || plan.trigger == Trigger::kRackPowerLoss;
  const bool is_node_fault = plan.trigger != Trigger::kSurge &&
                             plan.trigger != Trigger::kHotKeySurge &&
                             plan.trigger != Trigger::kSilentMonitorLeader;
  const size_t faulty_count = is_rack_fault ? plan.options.nodes_per_rack : is_node_fault ? 1 : 0;
  if (summary.down_count > faulty_count || summary.demotion_count > faulty_count ||
      std::ranges::max(summary.failover_counts) > 3) {
    violations.push_back(
        describe_miss(plan, "roles",
                      fmt::format("{} nodes were faulty, but {} were marked down and {} slow, with "
                                  "up to {} failovers of a "
                                  "group",
                                  faulty_count, summary.down_count, summary.demotion_count,
                                  std::ranges::max(summary.failover_counts))));
  }
}

SeedResult run_plan(CapacityPlan plan) {
  CapacityCluster cluster(plan.options);
  if (const Status status = cluster.start(); !status.ok()) {
    return {.violations = {"P5: " + status.message()}};
  }
  const Duration start_time = cluster.get_time();
  // The hot keys add to their members' load, so a second trial has them.
  plan.load.factor = cluster.measure_load_factor(plan.utilization / 2);
  cluster.set_load(plan.load);
  plan.load.factor *= plan.utilization / cluster.summarize(cluster.run_for(1s)).max_utilization;
  cluster.set_load(plan.load);
  cluster.run_for(kWarmUpDuration);
  const DurationRange steady_period = cluster.run_for(kMeasuredDuration);
  const PeriodSummary steady = cluster.summarize(steady_period);
  start_trigger(cluster, plan);
  cluster.run_for(plan.trigger_duration);
  end_trigger(cluster, plan);
  cluster.run_for(kRecoveryDuration);
  const DurationRange recovered_period = cluster.run_for(kMeasuredDuration);

  SeedResult result{.violations = cluster.finish(), .fault_count = 1};
  if (!result.violations.empty()) {
    result.violations.front() += "; plan: " + describe_plan(plan);
  }
  const PeriodSummary total = cluster.summarize({start_time, cluster.get_time()});
  check_recovery(plan, steady, cluster.summarize(recovered_period), result.violations);
  check_roles(plan, total, result.violations);
  result.operation_count = total.all_calls.get_call_count();
  result.successful_operation_count = total.all_calls.latencies.size();
  result.event_count = cluster.get_world().get_event_count();
  result.trace_hash = cluster.get_network().get_trace_hash();
  return result;
}

}  // namespace

SeedResult run_capacity_seed(uint64_t seed, TranscriptLevel transcript_level) {
  CapacityPlan plan = draw_plan(seed);
  plan.options.transcript_level = transcript_level;
  return run_plan(plan);
}

}  // namespace picket::sim
