// S17: the replicas that nodes still hold although their groups no longer name them.
//
// A node erases such a stray only when the leader releases it. The map cannot decide that: the
// members may have lost bodies since the node left `former_members`, and that list is bounded.
#pragma once

#include "monitor/cluster_view.h"
#include "monitor/placement/planner.h"
#include "proto/monitor.pb.h"

namespace picket {

// Whether `group` is active, and each of three members holds every body. E11: of the coded bodies,
// k + 1 holders must have their fragments.
bool can_release_copies(const ClusterView& view, GroupId group);

// E11: whether `node` may have full copies that `group` needs for a repair of its fragments. As a
// learner, it would apply the coded state and free them.
bool may_hold_needed_copies(const ClusterView& view, GroupId group, NodeId node);

// Whether `group` lacks a member, and would wait for `node` for as long as a body is undecodable.
bool should_avoid_stray(const ClusterView& view, GroupId group, NodeId node);

// Whether `node` is up, and has a stray that a group which lacks bodies has yet to ask for them.
bool has_unasked_stray(const ClusterView& view, NodeId node);

// For a node that is down. Fails if it may have a stray with the last copies of bodies, or lost
// writes.
Status check_unlisted_copies(const ClusterView& view, NodeId node);

// Returns the strays that `node` has reported and may erase. A stray of a group that lacks
// bodies or holders becomes a former member again, so that members and clients ask it for them. So
// does a stray that the plan gives back to its node.
proto::ReplicaRelease resolve_stray_replicas(ClusterView& view, const Planner& planner,
                                             NodeId node);

}  // namespace picket
