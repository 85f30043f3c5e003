#include "monitor/placement/membership_change.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "monitor/cluster_view.h"

namespace picket {

void add_former_member(const ClusterMap& map, Member member, GroupRecord& record) {
  ThinVector<Member>& former = record.former_members;
  if (map.is_retired(member) && PICKET_WEAKENED("erase_needed_stray")) return;
  former.erase_if([&](Member other) { return other.node == member.node; });
  if (former.size() == kMaxFormerMemberCount) {
    // The oldest that cannot serve bodies now becomes a stray, which keeps its copy too.
    former.erase(*std::ranges::min_element(former, {},
                                           [&](Member other) { return is_member_up(map, other); }));
  }
  former.push_back(member);
}

void add_learner(Member member, GroupRecord& record) {
  if (record.former_members.erase(member) != 0) PICKET_COVER("former_member_returned");
  record.learners.push_back(member);
}

void abort_joint_interval(const ClusterMap& map, GroupRecord& record) {
  PICKET_COVER("joint_interval_aborted");
  for (const Member& member : std::exchange(record.next_members, {})) {
    if (contains_member(record.members, member)) continue;
    if (!map.is_retired(member) && record.learners.size() < kReplicaCount &&
        !contains_node(record.learners, member.node)) {
      add_learner(member, record);
    } else {
      add_former_member(map, member, record);
    }
  }
}

void finish_joint_interval(const ClusterMap& map, GroupRecord& record) {
  for (const Member& member : record.members) {
    if (!contains_member(record.next_members, member)) add_former_member(map, member, record);
  }
  record.members.assign(record.next_members.begin(), record.next_members.end());
  record.next_members.clear();
}

}  // namespace picket
