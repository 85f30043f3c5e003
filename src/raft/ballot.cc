#include "raft/ballot.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket::raft {

BallotResult count_votes(const proto::RaftConfiguration& configuration,
                         const MonitorIds& electorate, const Votes& votes) {
  if (has_majority(configuration, [&](uint32_t id) {
        return votes.contains(id) && votes.at(id).trust == proto::RAFT_TRUST_VERIFIED;
      })) {
    return BallotResult::kMajority;
  }
  if (!has_majority(configuration, [&](uint32_t id) { return votes.contains(id); })) {
    return BallotResult::kUndecided;
  }
  MonitorIds absent_ids;
  bool has_lost_disk = false;
  for (const auto& [id, vote] : votes) {
    absent_ids.insert(vote.absent_ids.begin(), vote.absent_ids.end());
    has_lost_disk = has_lost_disk || vote.trust == proto::RAFT_TRUST_EMPTY ||
                    vote.trust == proto::RAFT_TRUST_ROLLED_BACK;
  }
  const bool is_unanimous = std::ranges::all_of(electorate, [&](uint32_t id) {
    return votes.contains(id) || (!has_lost_disk && absent_ids.contains(id)) ||
           (PICKET_WEAKENED("raft_unanimity_of_voters_only") && !is_voter(configuration, id));
  });
  return is_unanimous ? BallotResult::kUnanimous : BallotResult::kUndecided;
}

}  // namespace picket::raft
