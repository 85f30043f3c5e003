// Scrubs a node: verifies its index's files and every body, and has the indexes compared of the
// groups that it was primary for when the scrub began, by whichever node is their primary by then.
// Body recovery replaces a damaged body, and a replica whose index differs is rebuilt.
//
// While the node repairs, the scrub takes only a small share of the rate. It does not stop, because
// moves can last for weeks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "node/background_budget.h"
#include "node/comparison_runner.h"
#include "node/hosted_groups.h"

namespace picket {

class Scrubber {
 public:
  Scrubber(NodeContext& context, const NodeSettings& settings, HostedGroups& groups,
           BackgroundBudget& budget);

  // Call after every new map and local split.
  void on_map();
  void on_tick();
  void on_comparison(NodeId sender, const proto::Comparison& message);
  // The result of the newest requested scrub that has finished.
  [[nodiscard]] const proto::ScrubReport& get_report() const { return finished_; }
  [[nodiscard]] uint64_t get_total_mismatch_count() const { return total_mismatch_count_; }

 private:
  enum class Phase : uint8_t { kIdle, kVerifying, kComparing, kRepairing };
  struct Comparison {
    Epoch interval_epoch{};  // Of the last request; 0 before the first.
    TimePoint retry_time;
    TimePoint deadline = TimePoint::max();
    uint64_t request_id = 0;                  // 0 while no request is unanswered.
    std::map<NodeId, Epoch> asked_primaries;  // With the intervals for which they got request_id.
    Duration repeat_delay = std::chrono::seconds(1);
    proto::Comparison::Result result;  // The newest.
    uint64_t max_mismatch_count = 0;
    bool has_verdict = false;  // In any result.
  };

  [[nodiscard]] std::vector<GroupId> list_primary_groups(Epoch since) const;
  void replace_split_groups();
  void start_scrub();
  void verify_index(std::string start_after, uint64_t uncharged_bytes);
  void verify_bodies();
  void on_bodies_verified(const Result<VerifyStep>& step);
  // Runs `step` once repair and the budget allow another batch.
  void schedule_step(std::function<void()> step);
  void poll_comparisons();
  // Returns true when the comparison has ended.
  bool poll_comparison(GroupId id, Comparison& comparison);
  void request_comparison(GroupId id, Comparison& comparison);
  void add_result(const proto::Comparison& reply);
  void count_comparison(GroupId id, const Comparison& comparison);
  void poll_repairs();
  // Fills `unmoved_counts_`.
  void count_unmoved_fragments();
  // `age` is the time since the last scrub ended.
  void restart_schedule(Duration age);

  NodeContext& context_;
  const NodeSettings& settings_;
  HostedGroups& groups_;
  BackgroundBudget& budget_;
  ComparisonRunner runner_;
  // The first map can be newer than the boot, and the monitors await a scrub that started between.
  uint64_t requested_id_ = std::min(context_.map.scrub_id, to_number(context_.boot_id));
  std::vector<GroupId> requested_groups_;
  Phase phase_ = Phase::kIdle;
  bool is_periodic_ = false;
  Epoch start_epoch_{};  // Of the map that has assigned the running scrub its groups.
  uint64_t last_request_id_ = 0;
  TimePoint previous_scrub_time_;
  TimePoint repair_deadline_;
  std::shared_ptr<BodyVerifier> verifier_;
  std::function<void()> deferred_step_;  // Waits because of a repair.
  TimePoint deferral_time_;
  std::map<GroupId, Comparison> comparisons_;
  // For each verified group that may still lack bodies: how many this scrub found damaged.
  std::map<GroupId, uint64_t> damaged_counts_;
  // For each fragment table that a former holder is filling: the other fragments that it lacks.
  std::optional<std::map<GroupId, uint64_t>> unmoved_counts_;
  size_t pending_scan_count_ = 0;
  proto::ScrubReport current_;
  uint64_t known_missing_count_ = 0;  // The mismatches of `current_` that are no new damage.
  proto::ScrubReport finished_;
  // The groups that `current_` has compared, or their descendants.
  std::vector<GroupId> compared_groups_;
  uint64_t total_mismatch_count_ = 0;
};

}  // namespace picket
