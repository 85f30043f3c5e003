// A scenario with a second process that has the id of a running node.
#pragma once

#include "simulation/scenarios/scenario.h"

namespace picket::sim {

class CloneScenario : public Scenario {
 protected:
  NodeServer& make_clone_of(const NodeServer& node) {
    context_.emplace(cluster->get_settings(), cluster->get_monitor_addresses(),
                     [](Role, const ClusterMap&) {});
    return clone_.emplace(*context_, cluster->get_world().add_host("clone:1"), node.get_id(),
                          node.get_rack());
  }
  void TearDown() override {
    Scenario::TearDown();
    cluster.reset();
  }

 private:
  std::optional<ServerContext> context_;
  std::optional<NodeServer> clone_;
};

}  // namespace picket::sim
