// The commands that let groups continue without some of their disks (S17). They choose by the last
// version of each copy, and erase nothing: each records what it chose in the map, and a replica
// that proves newer keeps its copy until discard_kept_copies().
#pragma once

#include <span>

#include "monitor/commands/admin_commands.h"

namespace picket {

Status validate_lost_nodes(const ClusterView& view, std::span<const NodeId> nodes);
// Retires the disks of `nodes`, so that two other members suffice for peering (S15 a).
CommandResult declare_nodes_lost(ClusterView& view, std::span<const NodeId> nodes);

// Continues each selected group that is blocked from its newest reachable copy alone.
CommandResult accept_loss(ClusterView& view, const proto::GroupSelector& selector);
CommandResult preview_loss(const ClusterView& view, const proto::GroupSelector& selector);
CommandResult preview_discard(const ClusterView& view, const proto::GroupSelector& selector);
CommandResult discard_kept_copies(ClusterView& view, const proto::GroupSelector& selector);
// Fails if the removal of `node` would forget a replaced disk that may hold lost writes.
Status check_replaced_disk(const ClusterView& view, NodeId node);

// Adds the blocked groups and the kept copies, each with the command that resolves it.
void add_loss_problems(const ClusterView& view, proto::ClusterStatus& status);

// S15: those that are missing, retired, reported as rolled back, or hold a kept copy.
size_t count_damaged_members(const ClusterView& view, GroupId group);
// As `node` last reported them, without those that have been discarded since.
size_t count_kept_copies(const ClusterView& view, NodeId node);

}  // namespace picket
