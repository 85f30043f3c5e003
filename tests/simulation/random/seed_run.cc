#include "simulation/random/seed_run.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "jobs/reclaimer.h"
#include "simulation/cluster/convergence.h"
#include "simulation/cluster/status_checker.h"
#include "simulation/random/fault_injector.h"
#include "simulation/random/feed_workload.h"
#include "simulation/random/full_disk_faults.h"
#include "simulation/random/overload_faults.h"
#include "simulation/random/version_workload.h"
#include "simulation/random/workload.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

void run_plan(Cluster& cluster, const SeedPlan& plan, SeedResult& result) {
  log(LogLevel::kInfo, "racks {} settings {} clients {}", plan.cluster.node_racks,
      plan.cluster.settings, plan.client_settings);
  if (const Status status = cluster.start(); !status.ok()) {
    result.violations.push_back("P5: " + status.message());
    return;
  }
  if (plan.is_long) {
    start_reclaimers(cluster);
  }
  if (plan.damage_model == DamageModel::kEvidentDamage) {
    cluster.get_history().find_loss_time = [&cluster](const std::string& key) {
      return cluster.find_loss_time(cluster.find_group(key));
    };
  }
  for (const auto& [feature_version, delay] : plan.upgrade_delays) {
    cluster.get_world().schedule(delay, [&cluster, version = feature_version] {
      log(LogLevel::kInfo, "*** the feature version may rise to {}", version);
      cluster.get_settings().monitor.max_feature_version = version;
    });
  }
  std::optional<VersionWorkload> version_workload;
  if (plan.has_versions) version_workload.emplace(cluster, plan);
  std::optional<FeedWorkload> feed_workload;
  if (plan.has_feed) feed_workload.emplace(cluster, plan);
  Workload workload(cluster, plan);
  FaultInjector injector(cluster, plan);
  const auto is_complete = [&] {
    return workload.get_operation_count() >= kMinOperationCount &&
           injector.get_fault_count() >= kMinFaultCount;
  };
  if (!cluster.wait_until(is_complete, 5min, 100ms)) {
    result.violations.emplace_back("the run did not reach its operation and fault counts");
  }
  // The last fault gets some load too, and the load continues into the recovery.
  cluster.get_world().run_for(500ms);
  const ConvergenceOptions convergence = injector.stop();
  if (plan.holds_last_faults) {
    workload.stop();
    result.violations = check_status_during_faults(cluster);
  }
  cluster.get_world().schedule(1s, [&workload] { workload.stop(); });
  std::ranges::copy(injector.get_violations(), std::back_inserter(result.violations));
  end_faults(cluster, convergence);
  cluster.get_world().run_for(1s);
  std::ranges::move(finish_rebuild(cluster, injector.get_recovery_tasks()),
                    std::back_inserter(result.violations));
  if (version_workload && !version_workload->stop())
    result.violations.emplace_back("P5: a call on versions did not finish");
  std::ranges::move(run_recovery_tasks(cluster, convergence, injector.get_recovery_tasks()),
                    std::back_inserter(result.violations));
  if (feed_workload && result.violations.empty()) {
    result.violations = feed_workload->check_deliveries(convergence);
  }
  std::ranges::move(check_convergence(cluster, convergence), std::back_inserter(result.violations));
  if (version_workload && result.violations.empty())
    result.violations = version_workload->check_versions();
  const auto has_reached = [](const char* marker) {
    return test_hooks.coverage_counts.contains(marker);
  };
  // The repair hides a divergence that only an accepted loss may cause.
  if ((has_reached("diverged_log_rebuilt") || has_reached("scrub_vote_lost")) &&
      !has_reached("loss_accepted")) {
    result.violations.emplace_back("P1: a replica's committed state differed from the others'");
  }
  // A failed check is the only other cause of a rebuild.
  if (has_reached("snapshot_rejected") ||
      (has_reached("index_check_failed") && !has_reached("memory_index_scan_shortened"))) {
    result.violations.emplace_back("S21: an intact index did not match its checksum");
  }
  const auto has_newest_features = [&] {
    return cluster.get_map().feature_version == cluster.get_settings().monitor.max_feature_version;
  };
  if (result.violations.empty() && !cluster.wait_until(has_newest_features, 30s)) {
    result.violations.emplace_back("the feature version differs from max_feature_version");
  }
  if (plan.overloads_body_devices && result.violations.empty()) {
    result.violations = check_overload_recovery(cluster);
  }
  if (result.violations.empty()) result.violations = check_converged_status(cluster);
  if (plan.has_small_disks && !plan.has_feed && result.violations.empty()) {
    result.violations = check_full_disk_recovery(cluster, convergence);
  }
  result.operation_count = workload.get_operation_count();
  result.fault_count = injector.get_fault_count();
}

SeedResult run_in_new_cluster(SeedPlan plan, TranscriptLevel transcript_level) {
  plan.cluster.transcript_level = transcript_level;
  Cluster cluster(plan.cluster);
  SeedResult result;
  run_plan(cluster, plan, result);
  result.successful_operation_count =
      std::ranges::count_if(cluster.get_history().get_calls(), [](const Call& call) {
        return call.client != 0 && (call.is_ok() || call.code == StatusCode::kNotFound ||
                                    call.code == StatusCode::kConditionFailed);
      });
  result.event_count = cluster.get_world().get_event_count();
  result.trace_hash = cluster.get_network().get_trace_hash();
  return result;
}

}  // namespace

void start_reclaimers(Cluster& cluster) {
  for (const NodeServer& node : cluster.get_nodes()) {
    Process& process = cluster.get_world()
                           .add_host(fmt::format("reclaimer{}", to_number(node.get_id())))
                           .start_process({Role::kClient});
    process.adopt(Reclaimer::start(process, cluster.get_settings().client,
                                   cluster.get_monitor_addresses(), node.get_id()));
  }
}

SeedResult run_fault_seed(uint64_t seed, TranscriptLevel transcript_level) {
  return run_in_new_cluster(draw_seed_plan(seed, /*forces_coding=*/false), transcript_level);
}

SeedResult run_coding_seed(uint64_t seed, TranscriptLevel transcript_level) {
  return run_in_new_cluster(draw_seed_plan(seed, /*forces_coding=*/true), transcript_level);
}

SeedResult run_status_seed(uint64_t seed, TranscriptLevel transcript_level) {
  SeedPlan plan = draw_seed_plan(seed, /*forces_coding=*/false);
  plan.holds_last_faults = true;
  return run_in_new_cluster(std::move(plan), transcript_level);
}

SeedResult run_seed(uint64_t seed, const std::string& weakened_rule,
                    TranscriptLevel transcript_level, SeedFunction run_function) {
  test_hooks = {.weakened_rule = weakened_rule};
  SeedResult result = run_function(seed, transcript_level);
  const TestHooks hooks = std::exchange(test_hooks, {});
  for (const auto& [name, count] : hooks.coverage_counts) {
    result.coverage_counts.emplace(name, count);
  }
  return result;
}

}  // namespace picket::sim
