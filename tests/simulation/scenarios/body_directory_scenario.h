// The fixture of the scenarios in which nodes run without their body directories (S33).
#pragma once

#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {

class BodyDirectoryScenario : public ErasureScenario {
 protected:
  using BodyImages = std::map<NodeServer*, DiskImage>;

  BodyDirectoryScenario() {
    options.body_directory_mask = UINT64_MAX;
    options.settings["store_body_dir_min_bytes"] = "1000";
  }

  // More than 2+2 can lose.
  std::vector<NodeServer*> list_three_holders() {
    return {&get_holder(0), &get_holder(1), &get_holder(2)};
  }

  // Restarts `nodes` on empty body directories, each after the repair of the previous one.
  BodyImages unmount_in_turn(const std::vector<NodeServer*>& nodes) {
    BodyImages images;
    for (NodeServer* node : nodes) {
      run_for(2s);
      node->kill();
      images[node] = node->get_body_disk().get_image();
      node->get_body_disk().wipe();
      node->start();
      wait_until_booted(*node);
      wait_until_settled();
    }
    return images;
  }

  // Restarts the nodes of `images` at once, in the order of their ids.
  void mount_directories(const BodyImages& images) {
    for (NodeServer& node : cluster->get_nodes()) {
      if (!images.contains(&node)) continue;
      node.kill();
      node.get_body_disk().restore_image(images.at(&node));
      node.start();
    }
    for (NodeServer& node : cluster->get_nodes()) {
      if (images.contains(&node)) wait_until_booted(node);
    }
  }

  uint64_t count_undecodable_bodies() {
    return cluster->find_leader()->get_monitor().get_status().erasure().undecodable_count();
  }
};

}  // namespace picket::sim
