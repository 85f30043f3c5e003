// What a round of erasure coding needs from the log of an active primary: it appends scrub points
// and state changes, and learns what the members hold at those entries.
#pragma once

#include <cstdint>
#include <optional>

#include "group/index_comparison.h"

namespace picket {

class CodingLog {
 public:
  CodingLog(Replica& replica, Replicator& replicator, const IndexComparison& comparison)
      : replica_(replica), replicator_(replicator), comparison_(comparison) {}

  // Returns the entry's sequence. Appends nothing while this node is marked down (S15 b), or while
  // a comparison of the indexes waits for the digests that a new scrub point would replace.
  std::optional<uint64_t> append_scrub_point();
  // Likewise, but only a node that is marked down appends nothing.
  std::optional<uint64_t> append_change(proto::CodingChange change);

  // Whether the group has three members, which have caught up. They may lack bodies.
  [[nodiscard]] bool can_agree() const;
  // E4: whether all three members have scanned the rows of `checksum` at the scrub point
  // `sequence`, and retain no others. Returns nothing while a scan is still expected.
  std::optional<bool> poll_agreement(uint64_t sequence, IndexChecksum checksum);
  // Whether the group is not being moved, and its three members have applied the entry `sequence`
  // and hold every body that they should (E8).
  [[nodiscard]] bool is_clean_at(uint64_t sequence) const;
  // The least space that a member has left below kMaxFill.
  [[nodiscard]] uint64_t get_headroom_bytes() const;

 private:
  [[nodiscard]] const Replicator::Follower* find_follower(Member member) const;

  Replica& replica_;
  Environment& environment_ = replica_.get_environment();
  Replicator& replicator_;
  const IndexComparison& comparison_;
};

}  // namespace picket
