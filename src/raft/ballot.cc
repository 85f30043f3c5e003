#include "raft/ballot.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket::raft {
namespace {

// Of the voters whose disks are known to be damaged, only one counts.
bool has_majority_plus_one(const proto::RaftConfiguration& configuration, const Votes& votes) {
  size_t damaged_count = 0;
  const auto is_counted = [&](uint32_t id) {
    return votes.contains(id) && (!is_damaged(votes.at(id).trust) || ++damaged_count == 1 ||
                                  PICKET_WEAKENED("raft_count_two_damaged_votes"));
  };
  const size_t extra_count = PICKET_WEAKENED("raft_elect_by_unverified_majority") ? 0 : 1;
  return compute_majority_value(configuration, is_counted, extra_count) != 0;
}

}  // namespace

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
    // With intact voters, `configuration` has every committed promotion. So a learner has counted
    // towards no commit.
    has_lost_disk = has_lost_disk || (is_damaged(vote.trust) && is_voter(configuration, id));
  }
  const bool is_unanimous = std::ranges::all_of(electorate, [&](uint32_t id) {
    return votes.contains(id) || (!has_lost_disk && absent_ids.contains(id)) ||
           (PICKET_WEAKENED("raft_unanimity_of_voters_only") && !is_voter(configuration, id));
  });
  if (is_unanimous) {
    return BallotResult::kUnanimous;
  }
  return has_majority_plus_one(configuration, votes) ? BallotResult::kMajorityPlusOne
                                                     : BallotResult::kUndecided;
}

}  // namespace picket::raft
