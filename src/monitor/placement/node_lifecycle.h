// The transitions of a node's record, and the timers that cause some of them.
#pragma once

#include <string>

#include "monitor/cluster_view.h"

namespace picket {

// Returns whether a new process may boot now, or why it never may. It waits, and is then refused,
// while another process with its id still reports.
Result<bool> admit_boot(ClusterView& view, const proto::BootRequest& request);
// Announces a new process of `request.node()`, as up (S1, S3). The request must be valid.
void boot_node(ClusterView& view, const proto::BootRequest& request);
// Describes the current boot of `node`.
proto::BootReply make_boot_reply(const ClusterView& view, NodeId node);

// S14: returns false unless `stop` comes from the current process of `node`.
bool store_stop_record(ClusterView& view, NodeId node, const proto::StopRecord& stop);
// Gives `node` an incarnation that no disk has, so that its members are retired.
void retire_disk(ClusterView& view, NodeId node);
// Whether retire_disk() was called since the node last booted.
bool is_declared_lost(const ClusterView& view, NodeId id);
// Raises the map's feature version to the lowest of `monitor_version` and the nodes' versions.
void raise_feature_version(ClusterView& view, uint32_t monitor_version);

void mark_node_down(ClusterView& view, NodeId node, const std::string& reason);
void mark_node_up(ClusterView& view, NodeId node);
void mark_node_out(ClusterView& view, NodeId node, proto::OutReason reason,
                   const std::string& explanation);
void mark_node_in(ClusterView& view, NodeId node);

// Applies mark-out, the expiry of maintenance and the decay of penalties.
void run_node_timers(ClusterView& view);
// Copies the store positions (S14) and the remaining maintenance times to the replicated state.
void persist_observations(ClusterView& view);

}  // namespace picket
