#include "group/index_comparison.h"

#include <algorithm>

#include "base/log.h"

namespace picket {
namespace {

// Each comparison scans three indexes, and one that repairs nothing is repeated.
constexpr Duration kMinRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(60);

}  // namespace

void IndexComparison::start_comparison() {
  if (!environment_.is_up(environment_.self)) return;
  proto::LogEntry entry;
  entry.set_is_scrub_point(true);
  sequence_ = replicator_.append_entry(std::move(entry), std::nullopt);
  is_for_scrub_ = true;
  next_start_time_ = replica_.get_time() + kComparisonTimeout;
}

std::optional<ComparisonResult> IndexComparison::poll_result() {
  return is_for_scrub_ ? finish_if_reported() : std::nullopt;
}

void IndexComparison::on_tick() {
  if (!is_for_scrub_) finish_if_reported();
  if (!has_failed_member()) {
    retry_delay_ = {};
    if (!is_for_scrub_) sequence_ = 0;
  } else if (replica_.get_time() >= next_start_time_) {
    start_comparison();
    is_for_scrub_ = false;
  }
}

bool IndexComparison::is_member(Member member) const {
  return contains_member(get_members(replica_.get_record()), member);
}

bool IndexComparison::has_failed_member() const {
  return replica_.has_failed_check() ||
         std::ranges::any_of(replicator_.get_followers(), [this](const auto& follower) {
           return follower.progress.has_failed_check() && is_member(follower.member);
         });
}

bool IndexComparison::is_blocked_by_snapshot() const {
  return !has_failed_member() &&
         std::ranges::any_of(replicator_.get_followers(), [this](const auto& follower) {
           return follower.needs_snapshot() && is_member(follower.member);
         });
}

bool IndexComparison::has_same_rows(const Scan& left, const Scan& right) const {
  return left.digest.object_count() == right.digest.object_count() &&
         left.digest.hash_sum() == right.digest.hash_sum();
}

// The first scan is this replica's. A member that waits for a snapshot is left out if a check has
// failed, because that snapshot may depend on the result.
std::optional<std::vector<IndexComparison::Scan>> IndexComparison::collect_scans() const {
  if (replica_.get_digest().sequence() != sequence_) return std::nullopt;
  std::vector<Scan> scans{{environment_.self, replica_.get_digest(), replica_.is_verified()}};
  for (const Replicator::Follower& follower : replicator_.get_followers()) {
    if (!is_member(follower.member)) continue;
    if (follower.progress.digest().sequence() == sequence_) {
      scans.push_back({follower.member, follower.progress.digest(), follower.progress.caught_up()});
    } else if (!follower.needs_snapshot() || !has_failed_member()) {
      return std::nullopt;
    }
  }
  return scans;
}

std::optional<ComparisonResult> IndexComparison::finish_if_reported() {
  if (!is_running()) return std::nullopt;
  replicator_.request_progress();
  const std::optional<std::vector<Scan>> scans = collect_scans();
  if (!scans) return std::nullopt;
  const bool has_failed_check =
      std::ranges::any_of(*scans, [](const Scan& scan) { return scan.digest.has_failed_check(); });
  ComparisonResult result = has_failed_check && !PICKET_WEAKENED("vote_with_failed_check")
                                ? resolve_failed_checks(*scans)
                                : count_votes(*scans);
  result.object_count = scans->front().digest.object_count() - scans->front().digest.trace_count();
  for (const Scan& scan : *scans) {
    if (scan.digest.repair_epoch() != 0)
      result.repair_epochs.push_back(Epoch{scan.digest.repair_epoch()});
  }
  result.is_complete = std::ranges::all_of(get_members(replica_.get_record()), [&](Member member) {
    return environment_.map.is_retired(member) ||
           std::ranges::find(*scans, member, &Scan::member) != scans->end();
  });
  sequence_ = 0;
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  next_start_time_ = replica_.get_time() + retry_delay_;
  return result;
}

// A member that is down may hold the only complete index, so its scan is needed too.
bool IndexComparison::can_accept_scans(const std::vector<Scan>& scans) const {
  const std::span<const Member> members = get_members(replica_.get_record());
  const auto is_down = [this](Member member) {
    return !environment_.is_up(member) && !environment_.map.is_retired(member);
  };
  // Two damaged indexes can end their scans at the same row.
  const size_t min_scan_count =
      replica_.is_scan_short() && !PICKET_WEAKENED("accept_two_scans") ? kReplicaCount : 2;
  return (scans.size() >= min_scan_count || members.size() == 1) &&
         (std::ranges::none_of(members, is_down) || PICKET_WEAKENED("accept_two_scans")) &&
         std::ranges::all_of(scans,
                             [&](const Scan& scan) { return has_same_rows(scan, scans[0]); });
}

ComparisonResult IndexComparison::resolve_failed_checks(const std::vector<Scan>& scans) {
  std::vector<Scan> failed;
  std::vector<Scan> passed;
  for (const Scan& scan : scans) (scan.digest.has_failed_check() ? failed : passed).push_back(scan);
  ComparisonResult result{.mismatch_count = failed.size()};
  // A replica whose scans differ from each other has a right checksum, and unreliable files.
  const bool has_unreliable_scans = std::ranges::any_of(
      failed, [](const Scan& scan) { return !scan.digest.differs_from_stored(); });
  if (can_accept_scans(scans) && (passed.empty() || !has_unreliable_scans) &&
      !PICKET_WEAKENED("never_accept_scans")) {
    PICKET_COVER("scans_replace_checksums");
    replica_.accept_scan(sequence_);
    replicator_.accept_scans(sequence_);
  } else if (passed.empty() || !has_same_rows(passed.front(), passed.back())) {
    PICKET_COVER("failed_check_without_source");
    log(LogLevel::kError,
        "group {}: {} members failed the index check, and no other index can replace theirs",
        to_number(replica_.get_id()), failed.size());
  } else if (std::ranges::count_if(scans, &Scan::is_caught_up) == kReplicaCount ||
             PICKET_WEAKENED("rebuild_beside_absent_member")) {
    rebuild_member(failed.front().member, result);
  } else if (failed.front().member == environment_.self) {
    PICKET_COVER("failed_primary_requests_handover");
    requests_handover_ = true;
    output_.report_change();
  }
  return result;
}

ComparisonResult IndexComparison::count_votes(const std::vector<Scan>& scans) {
  const auto is_in_majority = [&](const Scan& scan) {
    return std::ranges::count_if(scans,
                                 [&](const Scan& other) { return has_same_rows(scan, other); }) > 1;
  };
  if (std::ranges::none_of(scans, is_in_majority)) return {.mismatch_count = scans.size() - 1};
  ComparisonResult result;
  if (const auto loser = std::ranges::find_if_not(scans, is_in_majority); loser != scans.end()) {
    PICKET_COVER("scrub_vote_lost");
    result.mismatch_count = 1;
    rebuild_member(loser->member, result);
  }
  return result;
}

void IndexComparison::rebuild_member(Member member, ComparisonResult& result) {
  result.has_verdict = true;
  if (member == environment_.self) {
    replica_.request_rebuild();
    output_.report_change();
  } else {
    replicator_.rebuild_follower(member);
  }
}

}  // namespace picket
