// Compares the indexes of a group's members, for a scrub or after a failed check (S21). The primary
// logs a scrub point, at which each member scans its index, and then acts on the scans:
//
// - If all agree, they replace the stored checksums that differ from them.
// - A member that failed its check has no vote. It is rebuilt if those that passed agree.
// - Of three that passed, one that differs from the other two is rebuilt.
//
// A rebuild counts as a damaged disk (S15), so it needs the scans of all three members. A member
// that is being rebuilt applies no scrub point, and so only one is rebuilt at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "group/replica.h"
#include "group/replicator.h"

namespace picket {

// A member that has not reported its scan by then never will, unless its disk hangs.
inline constexpr Duration kComparisonTimeout = std::chrono::seconds(20);

struct ComparisonResult {
  uint64_t object_count = 0;
  uint64_t mismatch_count = 0;            // Replicas whose index or stored checksum is wrong.
  bool has_verdict = false;               // A replica is being rebuilt.
  bool is_complete = false;               // Every member that is not retired has reported its scan.
  std::vector<Epoch> repair_epochs = {};  // Of the members' last repairs: see IndexDigest.
};

class IndexComparison {
 public:
  IndexComparison(Replica& replica, Replicator& replicator)
      : replica_(replica), replicator_(replicator) {}

  // Starts a comparison for a scrub, which then calls poll_result() on each of its ticks.
  void start_comparison();
  // Returns the result once every member that is up has reported its scan.
  std::optional<ComparisonResult> poll_result();
  // Repeats comparisons while a member has a failed check.
  void on_tick();

  // A comparison that starts now would have no result, because a member waits for a snapshot.
  [[nodiscard]] bool is_blocked_by_snapshot() const;
  [[nodiscard]] bool is_running() const { return sequence_ != 0; }
  [[nodiscard]] bool is_awaiting_scans() const {
    return is_running() && replica_.get_time() < next_start_time_;
  }
  // This replica failed its check and cannot be rebuilt yet, and another member passed.
  [[nodiscard]] bool requests_handover() const { return requests_handover_; }

 private:
  struct Scan {
    Member member;
    proto::IndexDigest digest;
    bool is_caught_up = false;
  };

  [[nodiscard]] bool has_failed_member() const;
  [[nodiscard]] bool is_member(Member member) const;
  [[nodiscard]] bool has_same_rows(const Scan& left, const Scan& right) const;
  [[nodiscard]] bool can_accept_scans(const std::vector<Scan>& scans) const;
  [[nodiscard]] std::optional<std::vector<Scan>> collect_scans() const;
  std::optional<ComparisonResult> finish_if_reported();
  ComparisonResult resolve_failed_checks(const std::vector<Scan>& scans);
  ComparisonResult count_votes(const std::vector<Scan>& scans);
  void rebuild_member(Member member, ComparisonResult& result);

  Replica& replica_;
  Environment& environment_ = replica_.get_environment();
  Output& output_ = replica_.get_output();
  Replicator& replicator_;
  uint64_t sequence_ = 0;  // Of the scrub point; 0 while no comparison runs.
  bool is_for_scrub_ = false;
  bool requests_handover_ = false;
  TimePoint next_start_time_;
  Duration retry_delay_{};
};

}  // namespace picket
