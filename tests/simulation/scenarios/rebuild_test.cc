// S17: what works after a rebuild of the monitors.
#include "simulation/cluster/rebuild.h"

#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

class Rebuild : public ErasureScenario {
 protected:
  Status run_command(const proto::AdminRequest& request) {
    return cluster->get_admin().run_command(request).status();
  }

  void take_backup() { backup = *fetch_monitor_backup(*cluster); }

  // Replaces the monitors, and cuts the power of `restarted_nodes` meanwhile.
  void rebuild_monitors(const std::vector<NodeServer*>& restarted_nodes, bool force = false) {
    replace_monitors(*cluster);
    for (NodeServer* node : restarted_nodes) {
      node->cut_power();
      node->start();
    }
    run_for(15s);
    const Status status = run_command(make_rebuild_command(backup, force));
    if (!status.ok()) throw std::runtime_error(status.message());
  }

  std::string backup;
};

TEST_F(Rebuild, GroupWhosePrimaryKeptRunningRepairsItsFragments) {
  start_with_coded_objects("1+2");
  take_backup();
  rebuild_monitors({b, c});
  wait_until_clean();
  for (uint32_t index = 0; index < 3; ++index) {
    NodeServer& holder = get_holder(index);
    holder.wipe_disk();
    holder.start();
    wait_until_booted(holder);
    wait_until_settled();
  }
  expect_values(values);
}

}  // namespace
}  // namespace picket::sim
