// The edits of a group's lists. None of them drops a replica that may hold the last copy of a body:
// whoever leaves a list becomes a former member. A retired disk does too, since it may return.
#pragma once

#include "map/cluster_map.h"

namespace picket {

void add_former_member(const ClusterMap& map, Member member, GroupRecord& record);
void add_learner(Member member, GroupRecord& record);
// S13: returns to `members`. The nodes that were to join are learners again.
void abort_joint_interval(const ClusterMap& map, GroupRecord& record);
// S13: makes `next_members` the members.
void finish_joint_interval(const ClusterMap& map, GroupRecord& record);

}  // namespace picket
