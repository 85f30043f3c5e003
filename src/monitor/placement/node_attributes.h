// Applies what a node's process says about its host, and derives weights from capacities.
#pragma once

#include "monitor/cluster_view.h"

namespace picket {

// Call before the boot's configuration is stored. `is_new_node` implies `has_new_disk`.
void apply_boot_attributes(ClusterView& view, const proto::BootRequest& request, bool is_new_node,
                           bool has_new_disk);
// Covers the nodes that booted before feature version 5, or before a rebuild. It changes no weight.
void apply_reported_attributes(ClusterView& view, const proto::NodeReport& report);

// Fails unless set_capacity_weights() knows the capacity of each of `nodes`.
Status check_capacities_known(const ClusterView& view, std::span<const NodeId> nodes);
// Gives `nodes` their capacity times the cluster's median weight per byte, now and after each
// change.
void set_capacity_weights(ClusterView& view, std::span<const NodeId> nodes);

// Returns the number of nodes that share each node's file system, indexed by NodeId. At least 1.
std::vector<double> count_file_system_users(const ClusterView& view);

}  // namespace picket
