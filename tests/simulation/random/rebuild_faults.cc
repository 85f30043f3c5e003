// The loss of every monitor's disk, and the operator's rebuild from a backup of any age.
#include <algorithm>

#include "base/log.h"
#include "map/placement.h"
#include "simulation/cluster/rebuild.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

bool has_map_on_every_monitor(Cluster& cluster) {
  return std::ranges::all_of(cluster.get_monitors(), [](const MonitorServer& monitor) {
    return monitor.is_running() && !monitor.get_monitor().get_map().groups.empty();
  });
}

}  // namespace

void FaultInjector::take_monitor_backups() {
  proto::AdminRequest request;
  request.mutable_get_backup();
  cluster_.get_admin().get_core().run_command(
      request, [this](const Result<proto::AdminResult>& result) {
        if (result.ok()) monitor_backups_.push_back(result->backup());
        schedule(random_.draw_duration({0s, 3s}), [this] { take_monitor_backups(); });
      });
}

// The monitors forget which disks are damaged, so none is until the rebuilt cluster is clean.
bool FaultInjector::lose_monitors(const Target& /*target*/) {
  const bool has_empty_disk =
      cluster_.get_nodes().size() > plan_.cluster.node_racks.size() && !cluster_.is_clean();
  if (monitor_backups_.empty() || damaged_node_ || has_empty_disk ||
      damaged_monitor_ == make_endpoint(kNoNode)) {
    return false;
  }
  damaged_node_ = make_endpoint(kNoNode);
  damaged_monitor_ = damaged_node_;
  ++pending_declaration_count_;
  for (MonitorServer& monitor : cluster_.get_monitors()) {
    server_states_[monitor.get_endpoint()].images.clear();
    monitor.cut_power();
    monitor.get_disk().conditions = {};
    monitor.get_disk().set_hung(false);
  }
  replace_monitors(cluster_);
  const double power_loss_probability = random_.draw_choice({0.0, 0.4, 0.7, 1.0});
  for (NodeServer& node : cluster_.get_nodes()) {
    if (random_.draw_bool(power_loss_probability)) {
      stop_server(node, /*cut_power=*/true, draw_fault_duration() / 4);
    }
  }
  recovery_tasks_.rebuild_backup = random_.draw_element(monitor_backups_);
  recovery_tasks_.has_lost_monitors = recovery_tasks_.may_discard_copies = true;
  // V3: the rebuild may enable versioning.
  rebuild_call_ = &cluster_.get_version_model().add_versioning_call(
      {Versioning::kEnabled, cluster_.get_world().get_time()});
  request_rebuild();
  return true;
}

void FaultInjector::request_rebuild() {
  cluster_.get_admin().get_core().run_command(
      make_rebuild_command(*recovery_tasks_.rebuild_backup, /*force=*/false),
      [this](const Result<proto::AdminResult>& result) {
        log(LogLevel::kInfo, "*** rebuild: {}",
            result.ok() ? result->message() : result.status().message());
        if (!is_rebuilt(result.status())) return schedule(500ms, [this] { request_rebuild(); });
        rebuild_call_->end_time = cluster_.get_world().get_time();
        recovery_tasks_.rebuild_backup.reset();
        --pending_declaration_count_;
        schedule_when([this] { return has_map_on_every_monitor(cluster_); },
                      [this] { damaged_monitor_.reset(); });
      });
}

}  // namespace picket::sim
