// The fixture of the scenarios that check an operator's commands and the status.
#pragma once

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {

class OperatorScenario : public ErasureScenario {
 protected:
  Result<proto::AdminResult> run_command(const proto::AdminRequest& request) {
    return cluster->get_admin().run_command(request);
  }

  proto::ClusterStatus get_status() {
    proto::AdminRequest request;
    request.mutable_get_status();
    return run_command(request)->status();
  }

  proto::ScrubStatus run_scrub() {
    scrub_cluster();
    proto::AdminRequest request;
    request.mutable_get_scrub();
    return run_command(request)->scrub();
  }

  NodeServer& get_node(uint32_t id) { return cluster->get_node(NodeId{id}); }
  uint32_t count_replicas(const NodeServer& node) {
    return get_status().nodes(static_cast<int>(to_number(node.get_id()))).replica_count();
  }
  bool try_drain(const NodeServer& node) {
    return run_command(make_node_command(node.get_id(), proto::NODE_DRAIN)).ok();
  }

  void stop_node(NodeServer& node) {
    node.kill();
    wait_until([&] { return !is_up(node); });
  }
  void declare_lost(NodeServer& node) {
    stop_node(node);
    run_for(2s);
    change_node(node, proto::NODE_DECLARE_LOST);
  }

  // Lets a node work on a disk of a few MiB.
  void use_small_segments() {
    options.settings.insert({{"store_min_segment_bytes", "262144"},
                             {"store_max_segment_bytes", "262144"},
                             {"store_reserve_bytes", "0"}});
  }

  // For a test that leaves an accepted loss, or a state that an open bug prevents from converging.
  void skip_final_checks() { cluster.reset(); }
};

}  // namespace picket::sim
