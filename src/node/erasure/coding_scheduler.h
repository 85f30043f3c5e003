// Decides when each group that this node is primary for runs a round, polls the holders between
// rounds, and reports to the monitors. It does nothing while the map has no sets.
//
// Every interval begins with a round, so a primary relies only on lists that it has sent itself.
#pragma once

#include <map>
#include <memory>

#include "node/erasure/coding_round.h"

namespace picket {

class CodingScheduler {
 public:
  explicit CodingScheduler(const CodingContext& context) : context_(context) {}

  // Call first for a new map, so that no round sees one that has ended it.
  void on_map();
  void on_tick();
  // As CodingRound::on_scrub_point().
  void on_scrub_point(GroupId group, uint64_t sequence);
  void on_fragment_lost(GroupId group);
  // Ends all rounds. No event may follow.
  void shut_down() { groups_.clear(); }

  // Adds to the report's `groups`.
  void fill_groups(proto::NodeReport& report) const;
  // Fails unless this node is the primary of `group`, and has sent its lists in this interval.
  [[nodiscard]] Result<Buffer> get_undecodable_list(GroupId group) const;
  [[nodiscard]] const CodingCounters& get_counters() const { return context_.counters; }

 private:
  // In the order of priority.
  enum class Reason : uint8_t { kFirstList, kRepair, kList, kConversion, kNone };

  struct ScheduledGroup {
    GroupCoding state;
    std::unique_ptr<CodingRound> round;
    TimePoint round_time;  // When the last round began, or the interval or set.
    TimePoint retry_time;  // No round begins before it.
    Duration retry_delay{};
    size_t source_count = 0;  // Of the nodes that are up, and may have its bodies or fragments.
    std::unique_ptr<Lifetime> poll_lifetime = std::make_unique<Lifetime>();
  };

  void update_groups();
  void restart_group(ScheduledGroup& group);
  [[nodiscard]] size_t count_sources(GroupId group) const;
  [[nodiscard]] bool may_have_large_lists() const;
  [[nodiscard]] static bool can_serve(RoundKind kind, Reason reason);
  void poll_holders(ScheduledGroup& group);
  [[nodiscard]] Duration get_rescan_delay(const GroupCoding& state, bool has_new_writes) const;
  [[nodiscard]] bool has_conversion(const GroupCoding& state) const;
  [[nodiscard]] Reason find_reason(const ScheduledGroup& group) const;
  void start_rounds();
  void start_round(ScheduledGroup& group, RoundKind kind);
  void end_round(ScheduledGroup& group);

  CodingContext context_;
  Runtime& runtime_ = context_.node.runtime;
  const ClusterMap& map_ = context_.node.map;
  std::map<GroupId, ScheduledGroup> groups_;
  std::pair<Duration, uint64_t> thresholds_;  // The minimum age and size of the last scans.
};

}  // namespace picket
