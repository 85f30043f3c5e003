#include "simulation/cluster/rebuild.h"

namespace picket::sim {

Result<std::string> fetch_monitor_backup(Cluster& cluster) {
  proto::AdminRequest request;
  request.mutable_get_backup();
  const Result<proto::AdminResult> result = cluster.get_admin().run_command(request);
  if (!result.ok()) return result.status();
  return result->backup();
}

void replace_monitors(Cluster& cluster) {
  for (MonitorServer& monitor : cluster.get_monitors()) {
    monitor.cut_power();
    monitor.wipe_disk();
  }
  for (MonitorServer& monitor : cluster.get_monitors()) {
    monitor.permit_bootstrap();
    monitor.start();
  }
}

proto::AdminRequest make_rebuild_command(const std::string& backup, bool force) {
  proto::AdminRequest request;
  request.mutable_rebuild()->set_backup(backup);
  request.mutable_rebuild()->set_force(force);
  return request;
}

bool is_rebuilt(const Status& status) {
  return status.ok() || status.message().find("already have a map") != std::string::npos;
}

}  // namespace picket::sim
