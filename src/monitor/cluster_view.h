// All that the leader knows: its draft of the map, and what the nodes have reported in its term.
// The policies read it and change the draft through it, which keeps its indexes and S1 intact.
//
// A report is evidence only for the boots, incarnations and interval that it names. That comparison
// against the draft is the compare-and-swap of S1: the reports are the requests to change a record.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "map/members.h"
#include "map/placement.h"
#include "map/report_divisor.h"
#include "monitor/draft.h"
#include "monitor/erasure/fragment_reports.h"
#include "monitor/monitor_settings.h"

namespace picket {

inline constexpr uint32_t kMaxFlapCount = 4;

struct NodeObservation {
  // From the newest report of the current boot.
  uint64_t report_sequence = 0;
  bool has_reported = false;
  bool is_stopping = false;
  uint32_t peer_count = 0;
  uint64_t store_position = 0;
  uint64_t missing_body_count = 0;
  std::vector<uint32_t> uncounted_groups;  // Sorted.
  std::vector<GroupId> unsplit_groups;     // They have split in the map, but not on its disk.
  std::optional<GroupId> first_unprepared_group;
  // The epochs in which it became a learner of these groups, which are later than the report's map.
  std::map<GroupId, Epoch> unreported_learner_epochs;
  uint64_t recovered_body_count = 0;
  uint64_t recovered_bytes = 0;
  proto::DiskReport disk;
  proto::LoadReport load;
  proto::ScrubReport scrub;
  proto::PartitionSize largest_partition;
  std::vector<proto::FeedBacklog> feeds;
  std::vector<NodeId> suspects;           // Sorted.
  std::vector<NodeId> accusers;           // The nodes that list this one among their suspects.
  std::vector<NodeId> heard_suspects;     // Sorted. The suspects that it had heard from before.
  std::vector<NodeId> stalled_peers;      // Sorted.
  std::vector<NodeId> stall_reporters;    // The nodes that list this one among their stalled_peers.
  std::vector<NodeId> hung_peers;         // Sorted.
  std::vector<NodeId> hang_reporters;     // The nodes that list this one among their hung_peers.
  std::map<NodeId, Duration> late_peers;  // With their round-trip times.
  std::map<NodeId, Duration> body_waits;  // Of its large bodies, by their receiver.

  std::optional<TimePoint> full_time;  // Since when it has lacked the space for missing bodies.
  std::optional<TimePoint> has_space_time;  // While it is out as full: since when its share fits.
  std::optional<TimePoint> hang_time;       // Since when reports have shown a hung disk.
  Epoch map_epoch{};                        // Of its last report.
  TimePoint answer_time;                    // When one of its stall_reporters last heard from it.

  // What the detectors conclude from the reports.
  std::optional<TimePoint> stall_time;  // Since when no stall_reporter has heard from it.
  bool is_handing_over = false;         // It has stalled for long enough.
  bool has_room = true;                 // Its messages do not wait in a queue.
  std::string slow_reason;              // Empty unless it is slow, whether or not it is demoted.
  TimePoint slow_reason_time;           // When an outlier last had the cause in `slow_reason`.

  // Here and in the other tables of groups, an ancestor's entry stands for each live descendant.
  std::map<GroupId, proto::ReplicaPosition> idle_replicas;
  std::vector<GroupId> unlisted_groups;  // Its unsplit_groups when it listed `idle_replicas`.
  Epoch idle_replicas_epoch{};           // Of the map under which they were listed.
  bool is_returning = false;  // It has not listed them since its mark-out or change of disk.
  std::map<GroupId, NodeId> replacements;  // The node that took each of its replicas in this term.
  uint32_t next_orphan_check_group = 0;    // S32: the lower ids can spare its orphans.
  std::optional<TimePoint> orphan_check_failure_time;  // Since when that check has failed.
  // When a process whose boot must wait first asked for it, and its nonce.
  std::optional<std::pair<TimePoint, uint64_t>> contest;

  TimePoint heard_time;         // Also set when the term starts, and after a stall.
  bool is_refusing = false;     // Its host refused a connection since then.
  TimePoint grace_end_time;     // Until then its links may still be cold.
  TimePoint transition_time;    // When it last went up or down, or the term started.
  TimePoint backoff_end_time;   // Until then it gets no primary role that another node can take.
  bool is_backing_off = false;  // That time follows a handover, and HealthEvaluator ends it.
  uint32_t handover_count = 0;  // Of such backoffs that have recently ended.
  TimePoint hold_end_time;      // It stays down until then, unless a group needs it.
  TimePoint maintenance_end_time;
  TimePoint zone_failure_time;  // When it was last down with most of its zone.
  Epoch up_epoch{};             // Reports made before this map say nothing of the node's replicas.

  std::vector<GroupId> groups;     // Those that name it in any list.
  Epoch split_epoch{};             // The last in which one of them has split, in this term.
  uint32_t epoch_split_count = 0;  // How many did then.
  uint32_t primary_count = 0;
  uint32_t incoming_move_count = 0;
  uint32_t outgoing_move_count = 0;  // Of groups that it is primary for.
};

struct ReplicaObservation {
  Member member;
  BootId boot_id{};
  uint64_t durable_sequence = 0;
  uint64_t missing_body_count = 0;
  bool is_caught_up = false;
  bool is_complete = false;
};

// The newest report of a group's primary. It is current if `interval_epoch` is the record's.
struct GroupObservation {
  Epoch interval_epoch{};
  Epoch map_epoch{};  // The reporter's.
  TimePoint report_time;
  TimePoint activation_time = TimePoint::min();  // Of the first report of an active interval.
  proto::GroupPhase phase = proto::GROUP_QUERYING;
  bool requests_handover = false;
  uint64_t last_sequence = 0;
  uint64_t commit_sequence = 0;
  // Of the first report with this `commit_sequence` and an entry after it.
  std::optional<TimePoint> uncommitted_time;
  boost::container::small_vector<ReplicaObservation, kReplicaCount> replicas;
  std::string blocked_reason;
  bool awaits_running_member = false;
  // The nodes that have answered without each body that the primary lacks, and the reporter's map.
  std::map<NodeId, Epoch> exhaustion_epochs;

  Epoch learner_epoch{};  // A node that was a learner before may have erased its replica since.
  TimePoint interval_start_time;
  TimePoint return_time;  // Until then the primary role does not go back to the preferred node.
  NodeId leaving_node = kNoNode;  // The last that handed over so that a move can remove it.
  bool is_dirty = false;
};

class ClusterView {
 public:
  ClusterView(Runtime& runtime, const MonitorSettings& settings, const MonitorState& state);

  [[nodiscard]] Duration get_report_timeout() const {
    return settings_.report_timeout * report_divisor_.get_divisor();
  }
  [[nodiscard]] Duration get_group_report_lifetime() const {
    return settings_.get_group_report_lifetime() * report_divisor_.get_divisor();
  }
  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] const MonitorSettings& get_settings() const { return settings_; }
  [[nodiscard]] const ClusterMap& get_map() const { return draft_.get_map(); }
  [[nodiscard]] const Draft& get_draft() const { return draft_; }
  Draft& get_draft() { return draft_; }

  // The time of the event that is being handled.
  [[nodiscard]] TimePoint get_time() const { return time_; }
  // Call first in each event. After a stall of this process, no node counts as silent.
  void advance_time();
  // When a node last booted in this term.
  [[nodiscard]] std::optional<TimePoint> get_boot_time() const { return boot_time_; }
  // During a cold start, a node that has not reported yet is presumed to be starting.
  [[nodiscard]] bool is_starting(NodeId node) const {
    return is_cold_start_ && !get_node(node).has_reported;
  }
  void set_cold_start(bool is_cold_start) { is_cold_start_ = is_cold_start; }

  // The ids that have a node.
  [[nodiscard]] auto get_node_ids() const {
    return std::views::iota(uint32_t{0}, static_cast<uint32_t>(nodes_.size())) |
           std::views::transform([](uint32_t id) { return NodeId{id}; }) |
           std::views::filter([this](NodeId id) { return has_node(to_number(id)); });
  }
  [[nodiscard]] bool has_node(uint64_t id) const {
    return id < nodes_.size() && get_map().nodes[id].incarnation != 0;
  }
  [[nodiscard]] const NodeObservation& get_node(NodeId id) const { return nodes_[to_number(id)]; }
  NodeObservation& get_node(NodeId id) { return nodes_[to_number(id)]; }
  [[nodiscard]] const GroupObservation& get_group(GroupId id) const {
    return groups_[get_map().get_layout().get_index(id)];
  }
  GroupObservation& get_group(GroupId id) { return groups_[get_map().get_layout().get_index(id)]; }
  [[nodiscard]] const FragmentReports& get_fragments() const { return fragments_; }
  FragmentReports& get_fragments() { return fragments_; }

  // Returns whether the report gave the policies something to act on.
  bool accept_report(const proto::NodeReport& report);
  // Forgets what the previous process of `node` reported, and what was reported about it.
  void reset_node(NodeId node);
  // Call after Draft::restore().
  void rebuild_indexes();

  [[nodiscard]] Duration get_silence(NodeId node) const;
  [[nodiscard]] bool is_heard(NodeId node) const {
    return get_silence(node) < get_report_timeout();
  }
  // Whether `node` is up, and its current process has reported to this leader recently.
  [[nodiscard]] bool has_recent_report(NodeId node) const {
    return get_map().get_node(node).up && is_heard(node) && get_node(node).has_reported;
  }
  // Whether a sync of `node` has taken far longer than any load explains, by its last report or
  // by its peers' reports.
  [[nodiscard]] bool has_hung_disk(NodeId node) const {
    return std::chrono::microseconds(get_node(node).disk.sync_max_us()) >= kHungSyncThreshold ||
           has_relayed_hang(node);
  }
  // Whether this leader does not hear `node`, and hears a peer that `node` has told of a hung disk.
  [[nodiscard]] bool has_relayed_hang(NodeId node) const {
    return !is_heard(node) && std::ranges::any_of(get_node(node).hang_reporters,
                                                  [this](NodeId peer) { return is_heard(peer); });
  }
  [[nodiscard]] bool can_receive_replicas(NodeId node) const {
    return get_map().get_node(node).up && !has_hung_disk(node);
  }
  // How long `node` is denied the primary role. Grows with each recent failure and handover.
  [[nodiscard]] Duration get_backoff(NodeId node) const;
  // `node` loses primary roles although it is up. A further call restarts the same backoff.
  void begin_backoff(NodeId node);
  void end_backoff(NodeId node);
  [[nodiscard]] bool is_in_maintenance(NodeId node) const {
    return draft_.get_details(node).maintenance_remaining_ms() > 0;
  }
  [[nodiscard]] bool is_available(Member member) const { return is_member_up(get_map(), member); }
  template <class List>
  [[nodiscard]] bool has_available_majority(const List& list) const {
    const size_t count =
        std::ranges::count_if(list, [this](Member member) { return is_available(member); });
    return list.empty() || 2 * count > list.size();
  }
  // Whether the primary recently reported that the current interval is active.
  [[nodiscard]] bool is_active(GroupId group) const;
  // What the current interval's primary reported about the current process of `member`, or null.
  [[nodiscard]] const ReplicaObservation* find_replica(GroupId group, Member member) const;
  [[nodiscard]] bool is_caught_up(GroupId group, Member member) const;
  [[nodiscard]] bool is_complete(GroupId group, Member member) const;

  // What the current process of `node` reported about its idle replica of `group`, or null.
  [[nodiscard]] const proto::ReplicaPosition* find_idle_replica(GroupId group, NodeId node) const;
  // S17: such a node can hold no other replica of `group`.
  [[nodiscard]] bool has_kept_copy(GroupId group, NodeId node) const {
    const proto::ReplicaPosition* replica = find_idle_replica(group, node);
    return replica != nullptr && replica->is_kept();
  }

  // Whether `node` has reported that it still holds an ancestor of `group`.
  [[nodiscard]] bool has_unsplit_ancestor(GroupId group, NodeId node) const;

  // Stores `record`, in a new interval if S1 or `restarts_interval` asks for one.
  void update_group(GroupId group, GroupRecord record, bool restarts_interval = false);
  void create_groups(std::span<const GroupPlacement> placements);
  // S20b: replaces the lowest live id by its children.
  void split_next_group();
  // Reports under a map before this epoch may not reflect the split_target.
  [[nodiscard]] Epoch get_split_target_epoch() const { return split_target_epoch_; }
  void note_split_target() { split_target_epoch_ = draft_.get_next_epoch(); }
  // Queues groups for the primary and membership policies.
  void mark_group_dirty(GroupId group);
  void mark_groups_dirty(NodeId node);
  std::vector<GroupId> take_dirty_groups();

  // Asks for a new placement. After a change of capacity, no group is clean until it arrives.
  void request_placement(bool changes_capacity);
  struct PlacementRequest {
    bool is_pending = true;
    bool changes_capacity = true;
  };
  PlacementRequest& get_placement_request() { return placement_request_; }
  [[nodiscard]] const PlacementRequest& get_placement_request() const { return placement_request_; }

  // Sums over all nodes and their boots since the term started.
  [[nodiscard]] uint64_t get_recovered_body_count() const { return recovered_body_count_; }
  [[nodiscard]] uint64_t get_recovered_bytes() const { return recovered_bytes_; }
  [[nodiscard]] uint64_t get_primary_change_count() const { return primary_change_count_; }

 private:
  void grow_nodes();
  // One of a node's lists of peers, with the inverse list that each of those peers has.
  struct Relation {
    std::vector<NodeId> NodeObservation::* peers;
    std::vector<NodeId> NodeObservation::* reporters;
  };
  static constexpr Relation kSuspicion{&NodeObservation::suspects, &NodeObservation::accusers};
  static constexpr Relation kStall{&NodeObservation::stalled_peers,
                                   &NodeObservation::stall_reporters};
  static constexpr Relation kHang{&NodeObservation::hung_peers, &NodeObservation::hang_reporters};

  // Returns whether the lists of `report` differ from the reporter's previous ones.
  bool accept_peer_reports(const proto::NodeReport& report);
  void update_hang_time(NodeId id);
  bool replace_peers(Relation relation, NodeId reporter, std::vector<NodeId> peers);
  void accept_group_report(const proto::NodeReport& sender, const proto::GroupReport& report);
  void accept_idle_replicas(const proto::NodeReport& report);
  void accept_split_report(const proto::NodeReport& report);
  void add_to_indexes(GroupId group);
  void remove_from_indexes(GroupId group);
  void add_to_counts(const GroupRecord& record, int count);

  Runtime& runtime_;
  const MonitorSettings& settings_;
  Draft draft_;
  TimePoint time_;
  ReportDivisor report_divisor_;  // As of `time_`.
  std::optional<TimePoint> boot_time_;
  bool is_cold_start_ = false;
  std::vector<NodeObservation> nodes_;
  std::vector<GroupObservation> groups_;  // Indexed like ClusterMap::groups.
  FragmentReports fragments_;
  Epoch split_target_epoch_ = get_map().epoch;
  std::vector<GroupId> dirty_groups_;
  PlacementRequest placement_request_;
  uint64_t recovered_body_count_ = 0;
  uint64_t recovered_bytes_ = 0;
  uint64_t primary_change_count_ = 0;
};

// A change of primary or members, and a new leader's first reports, take well below this.
inline constexpr Duration kBlockedDelay = std::chrono::seconds(3);

// Whether an active group has had an entry for kBlockedDelay, and committed nothing since.
bool is_commit_stalled(const ClusterView& view, GroupId id);

}  // namespace picket
