#include "simulation/random/damage_evidence.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "monitor/monitor_state.h"
#include "store/startup/open_store.h"

namespace picket::sim {
namespace {

// Opens a copy of `image` in a world of its own.
RecoveredState recover_image(ServerImage image, const StoreSettings& settings,
                             const NodeServer& node) {
  World world(1);
  Host& host = world.add_host("image");
  host.get_disk().restore_image(std::move(image.files));
  BodyDisk body_disk;
  if (node.has_body_directory()) {
    host.get_body_disk().restore_image(std::move(image.body_files));
    move_extent_files(host.get_disk(), host.get_body_disk());
    body_disk = {&host.get_body_disk(), node.get_id()};
  }
  Process& process = host.start_process({Role::kNode});
  Result<std::unique_ptr<Store>> store =
      open_store(process, host.get_disk(), create_memory_index(image.index), settings, body_disk);
  PICKET_CHECK(store.ok());
  return process.adopt(std::move(*store)).start({});
}

}  // namespace

void DamageEvidence::request_backup() {
  if (std::exchange(is_request_pending_, true)) {
    return;
  }
  proto::AdminRequest request;
  request.mutable_get_backup();
  cluster_.get_admin().get_core().run_command(request,
                                              [this](const Result<proto::AdminResult>& result) {
                                                is_request_pending_ = false;
                                                if (result.ok()) {
                                                  record_backup(result->backup());
                                                }
                                              });
}

void DamageEvidence::record_backup(const std::string& backup) {
  proto::MonitorBackup message;
  MonitorState state;
  PICKET_CHECK(message.ParseFromString(backup) && state.load_snapshot(message.state()).ok());
  for (const proto::NodeDetails& details : state.get_tables().nodes) {
    const NodeId node{details.node()};
    const NodeRecord& record = state.get_map().get_node(node);
    if (details.store_position() != 0) {
      auto& known = known_positions_[{node, record.incarnation}];
      known = std::max(known, {record.boot_id, details.store_position()});
    }
  }
}

bool DamageEvidence::is_evidently_old(NodeId node, const ServerImage& image) const {
  const RecoveredState disk =
      recover_image(image, cluster_.get_settings().store, cluster_.get_node(node));
  const auto known = known_positions_.find({node, disk.boot.incarnation});
  return disk.boot.incarnation == 0 ||
         (known != known_positions_.end() &&
          std::pair(disk.boot.boot_id, disk.position) < known->second);
}

}  // namespace picket::sim
