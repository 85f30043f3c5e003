// The quorum rules: who must hold an entry (S4), and whose replies complete peering (S15).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/test_hooks.h"
#include "map/cluster_map.h"
#include "map/members.h"

namespace picket {

// Returns the highest value that a majority of `members`, and of `next_members` if set, has
// reached.
template <class GetValue>
uint64_t compute_quorum_value(const GroupRecord& record, const GetValue& get_value) {
  const auto compute_majority_value = [&](std::span<const Member> members) {
    std::array<uint64_t, kReplicaCount> values{};
    const size_t count = std::min(members.size(), kReplicaCount);
    for (size_t index = 0; index < count; ++index) values[index] = get_value(members[index]);
    std::ranges::sort(values, std::greater());
    return values[count / 2];
  };
  const uint64_t value = compute_majority_value(get_members(record));
  if (record.next_members.empty() || PICKET_WEAKENED("ignore_next_members")) return value;
  return std::min(value, compute_majority_value(record.next_members));
}

template <class Predicate>
bool has_quorum(const GroupRecord& record, const Predicate& predicate) {
  return compute_quorum_value(record, [&](Member member) { return predicate(member) ? 1U : 0U; });
}

struct PeeringReply {
  Version last_version;
  Epoch last_map_epoch{};
  bool verified = false;
  bool rolled_back = false;
  BootId boot_id{};
  bool has_failed_check = false;
  bool has_unknown_predecessor = false;
};

using PeeringReplies = std::map<Member, PeeringReply>;

// Whether the highest log among `replies` is certain to contain every committed entry.
bool has_peering_quorum(const ClusterMap& map, const GroupRecord& record,
                        const PeeringReplies& replies);

}  // namespace picket
