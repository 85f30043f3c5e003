#include "group/coding_log.h"

#include <algorithm>

namespace picket {

std::optional<uint64_t> CodingLog::append_scrub_point() {
  if (!environment_.is_up(environment_.self) || comparison_.is_awaiting_scans())
    return std::nullopt;
  proto::LogEntry entry;
  entry.set_is_scrub_point(true);
  return replicator_.append_entry(std::move(entry), std::nullopt);
}

std::optional<uint64_t> CodingLog::append_change(proto::CodingChange change) {
  if (!environment_.is_up(environment_.self)) return std::nullopt;
  proto::LogEntry entry;
  *entry.mutable_coding_change() = std::move(change);
  return replicator_.append_entry(std::move(entry), std::nullopt);
}

const Replicator::Follower* CodingLog::find_follower(Member member) const {
  const std::vector<Replicator::Follower>& followers = replicator_.get_followers();
  const auto found = std::ranges::find(followers, member, &Replicator::Follower::member);
  return found == followers.end() ? nullptr : &*found;
}

bool CodingLog::can_agree() const {
  const std::span<const Member> members = get_members(replica_.get_record());
  return members.size() == kReplicaCount && std::ranges::all_of(members, [this](Member member) {
           const Replicator::Follower* follower = find_follower(member);
           return member == environment_.self || (follower != nullptr && follower->caught_up);
         });
}

std::optional<bool> CodingLog::poll_agreement(uint64_t sequence, IndexChecksum checksum) {
  if (PICKET_WEAKENED("erase_by_one_index")) return true;
  if (!can_agree()) return false;
  bool is_scan_expected = false;
  for (const Member member : get_members(replica_.get_record())) {
    const Replicator::Follower* follower = find_follower(member);
    const proto::IndexDigest& digest =
        follower == nullptr ? replica_.get_digest() : follower->progress.digest();
    if (digest.sequence() < sequence) {
      is_scan_expected = true;
    } else if (digest.sequence() > sequence || digest.has_failed_check() ||
               (digest.retains_rows() && !PICKET_WEAKENED("erase_retained_fragments")) ||
               checksum != IndexChecksum{digest.object_count(), digest.hash_sum()}) {
      return false;
    }
  }
  if (!is_scan_expected) return true;
  replicator_.request_progress();
  return std::nullopt;
}

// A follower's positions and its `complete` are from one message, and it applies every entry that
// is both committed and durable before it sends that.
bool CodingLog::is_clean_at(uint64_t sequence) const {
  const GroupRecord& record = replica_.get_record();
  const auto is_complete = [&](Member member) {
    if (member == environment_.self) {
      return !replica_.has_failed_check() && replica_.is_complete(sequence);
    }
    const Replicator::Follower* follower = find_follower(member);
    return follower != nullptr && follower->complete &&
           std::min(follower->progress.durable_sequence(), follower->progress.commit_sequence()) >=
               sequence;
  };
  return record.members.size() == kReplicaCount && record.next_members.empty() &&
         std::ranges::all_of(record.members, is_complete);
}

uint64_t CodingLog::get_headroom_bytes() const {
  uint64_t bytes = UINT64_MAX;
  for (const Member member : list_replicas(replica_.get_record())) {
    bytes = std::min(bytes, environment_.gauges.get_headroom_bytes(member.node));
  }
  return bytes;
}

}  // namespace picket
