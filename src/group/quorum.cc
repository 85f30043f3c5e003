#include "group/quorum.h"

namespace picket {
namespace {

// S15: whether two replies suffice although one may come from a disk that lost entries.
bool can_omit_member(const ClusterMap& map, Member absent, const PeeringReply& first,
                     const PeeringReply& second) {
  // (a) The absent disk is the one that was lost, so these two were not.
  if (map.is_retired(absent)) {
    PICKET_COVER("peering_without_retired_member");
    return true;
  }
  const NodeRecord& node = map.get_node(absent.node);
  if (node.up) return false;
  // (b) All that the absent member acknowledged precedes an entry that the other replier holds.
  const auto is_covered = [&](const PeeringReply& reply, const PeeringReply& other) {
    return reply.verified || other.last_map_epoch >= node.down_since_epoch;
  };
  if (is_covered(first, second) && is_covered(second, first)) {
    PICKET_COVER("peering_with_entry_after_down");
    return true;
  }
  // No time suffices: a rollback that no record shows would lose the absent member's writes.
  return PICKET_WEAKENED("long_down_at_once") && !first.rolled_back && !second.rolled_back;
}

bool has_enough_replies(const ClusterMap& map, std::span<const Member> members,
                        const PeeringReplies& replies) {
  std::vector<const PeeringReply*> present;
  Member absent;
  for (const Member member : members) {
    const auto found = replies.find(member);
    if (found == replies.end()) {
      absent = member;
    } else {
      present.push_back(&found->second);
    }
  }
  // A committed entry may have been on exactly the two disks that are known to have lost entries.
  const auto is_damaged = [&](Member member) {
    const auto found = replies.find(member);
    return map.is_retired(member) || (found != replies.end() && found->second.rolled_back);
  };
  if (std::ranges::count_if(members, is_damaged) >= 2 && !PICKET_WEAKENED("outvote_damage")) {
    PICKET_COVER("peering_refused_for_damage");
    return false;
  }
  if (present.size() == members.size()) return true;
  if (PICKET_WEAKENED("peer_with_one_reply")) return !present.empty();
  if (present.size() < 2) return false;
  return (present[0]->verified && present[1]->verified) ||
         can_omit_member(map, absent, *present[0], *present[1]);
}

// After an accepted loss the only member is the only copy, so one rollback is one too many.
bool has_lost_accepted_copy(const GroupRecord& record, const PeeringReplies& replies) {
  return record.members.size() == 1 && !record.losses.empty() &&
         !PICKET_WEAKENED("trust_only_member") &&
         replies.at(record.members.front()).last_version < record.losses.back().version;
}

}  // namespace

bool has_peering_quorum(const ClusterMap& map, const GroupRecord& record,
                        const PeeringReplies& replies) {
  return has_enough_replies(map, get_members(record), replies) &&
         !has_lost_accepted_copy(record, replies) &&
         (PICKET_WEAKENED("ignore_next_members") ||
          has_enough_replies(map, record.next_members, replies));
}

}  // namespace picket
