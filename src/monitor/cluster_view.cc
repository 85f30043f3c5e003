#include "monitor/cluster_view.h"

#include "base/test_hooks.h"
#include "map/losses.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxBlockedReasonBytes = 300;

void sort_unique(std::vector<NodeId>& nodes) {
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
}

template <class Visitor>
void visit_nodes(const GroupRecord& record, const Visitor& visit) {
  boost::container::small_vector<NodeId, 2 * kReplicaCount> visited;
  const auto visit_list = [&](const auto& list) {
    for (const Member& member : list) {
      if (std::ranges::find(visited, member.node) != visited.end()) continue;
      visited.push_back(member.node);
      visit(member.node);
    }
  };
  visit_list(record.members);
  visit_list(record.next_members);
  visit_list(record.learners);
  visit_list(record.former_members);
}

// A node is stopped while its kept copies are read, and a new leader must still know of them.
void persist_kept_copies(Draft& draft, NodeId id, const NodeObservation& node) {
  google::protobuf::RepeatedPtrField<proto::ReplicaPosition> copies;
  for (const auto& [group, replica] : node.idle_replicas) {
    if (!replica.is_kept()) continue;
    proto::ReplicaPosition& copy = *copies.Add();
    copy.set_group(to_number(group));
    set_version(copy, get_version(replica));
  }
  const auto get_key = [](const proto::ReplicaPosition& copy) {
    return std::pair(copy.group(), get_version(copy));
  };
  if (!std::ranges::equal(copies, draft.get_details(id).kept_copies(), {}, get_key, get_key)) {
    *draft.edit_details(id).mutable_kept_copies() = std::move(copies);
  }
}

template <class Value>
void move_to_children(GroupLayout layout, GroupId parent, std::map<GroupId, Value>& table) {
  const auto entry = table.extract(parent);
  if (!entry) return;
  for (const GroupId child : layout.get_children(parent)) table[child] = entry.mapped();
}

// Call before `group` takes the rest of `report`. An answer says nothing about a later loss.
void update_exhausted_nodes(const GroupRecord& record, const proto::GroupReport& report,
                            Epoch map_epoch, GroupObservation& group) {
  if (group.exhaustion_epochs.empty() && report.exhausted_nodes().empty()) return;
  const auto before = std::ranges::find(group.replicas, record.primary,
                                        [](const auto& replica) { return replica.member.node; });
  const auto after =
      std::ranges::find(report.replicas(), to_number(record.primary), &proto::ReplicaReport::node);
  if (group.interval_epoch != record.interval_epoch || before == group.replicas.end() ||
      after == report.replicas().end() || after->missing_body_count() == 0 ||
      after->missing_body_count() > before->missing_body_count) {
    group.exhaustion_epochs.clear();
  }
  for (const Member former : record.former_members) {
    if (std::ranges::count(report.exhausted_nodes(), to_number(former.node)) != 0) {
      group.exhaustion_epochs[former.node] = map_epoch;
    }
  }
}

}  // namespace

ClusterView::ClusterView(Runtime& runtime, const MonitorSettings& settings,
                         const MonitorState& state)
    : runtime_(runtime),
      settings_(settings),
      draft_(runtime, state.get_map(), state.get_tables()),
      time_(runtime.get_time()) {
  rebuild_indexes();
}

void ClusterView::rebuild_indexes() {
  nodes_.clear();
  grow_nodes();
  groups_.assign(get_map().groups.size(), {});
  for (const GroupId group : get_map().get_group_ids()) {
    get_group(group).interval_start_time = get_group(group).return_time = time_;
    add_to_indexes(group);
    mark_group_dirty(group);
    const GroupRecord& record = get_map().get_group(group);
    if (has_loss_after_interval(record) && !PICKET_WEAKENED("loss_keeps_interval")) {
      update_group(group, record, /*restarts_interval=*/true);
    }
  }
  request_placement(true);
}

void ClusterView::grow_nodes() {
  while (nodes_.size() < get_map().nodes.size()) {
    const NodeId id{static_cast<uint32_t>(nodes_.size())};
    NodeObservation& node = nodes_.emplace_back();
    node.heard_time = node.grace_end_time = node.transition_time = time_;
    node.backoff_end_time = time_ + get_backoff(id);
    node.maintenance_end_time =
        time_ + std::chrono::milliseconds(draft_.get_details(id).maintenance_remaining_ms());
    // A report made before the term may predate changes that this leader never saw.
    node.up_epoch = get_map().epoch;
  }
}

void ClusterView::advance_time() {
  const TimePoint now = runtime_.get_time();
  report_divisor_.update_divisor(settings_, get_map());
  const Duration gap = now - std::exchange(time_, now);
  if (gap < settings_.get_leader_stall_threshold()) return;
  PICKET_COVER("monitor_leader_stalled");
  for (NodeObservation& node : nodes_) {
    // The reports of the stall are still queued, and the accusations from before it are outdated.
    node.heard_time += gap;
    node.transition_time += gap;
    node.suspects.clear();
    node.accusers.clear();
    node.stalled_peers.clear();
    node.stall_reporters.clear();
  }
}

bool ClusterView::accept_report(const proto::NodeReport& report) {
  const NodeId id{report.node()};
  if (!has_node(report.node())) return false;
  NodeObservation& node = get_node(id);
  const bool is_current = BootId{report.boot_id()} == get_map().get_node(id).boot_id &&
                          (!node.has_reported || report.report_sequence() > node.report_sequence);
  if (!is_current && !PICKET_WEAKENED("accept_stale_report")) return false;
  const uint32_t feature_version = report.feature_version();
  if (feature_version < get_map().feature_version) return false;
  if (feature_version != draft_.get_details(id).feature_version()) {
    draft_.edit_details(id).set_feature_version(feature_version);
  }

  if (node.has_reported) {
    const auto get_increase = [](uint64_t value, uint64_t old) {
      return value - std::min(value, old);
    };
    recovered_body_count_ += get_increase(report.recovered_body_count(), node.recovered_body_count);
    recovered_bytes_ += get_increase(report.recovered_bytes(), node.recovered_bytes);
  }
  const bool was_heard = is_heard(id) && node.has_reported;
  node.has_reported = true;
  node.report_sequence = report.report_sequence();
  node.heard_time = time_;
  node.is_refusing = false;
  node.peer_count = report.peer_count();
  node.store_position = std::max(node.store_position, report.store_position());
  node.missing_body_count = report.missing_body_count();
  node.uncounted_groups.clear();
  for (const uint32_t number : report.uncounted_groups()) {
    for (const GroupId group : get_map().get_layout().list_live_descendants(GroupId{number})) {
      node.uncounted_groups.push_back(to_number(group));
    }
  }
  std::ranges::sort(node.uncounted_groups);
  std::erase_if(node.unreported_learner_epochs,
                [&](const auto& item) { return item.second <= Epoch{report.map_epoch()}; });
  node.recovered_body_count = report.recovered_body_count();
  node.recovered_bytes = report.recovered_bytes();
  // With a short journal, it can neither split a replica nor install a large snapshot.
  const bool is_full = (report.lacks_space_for_bodies() && report.missing_body_count() != 0) ||
                       report.disk().space_level() != proto::SPACE_NORMAL;
  node.full_time = is_full ? node.full_time.value_or(time_) : std::optional<TimePoint>();
  if (node.disk.space_level() != report.disk().space_level()) mark_groups_dirty(id);
  node.disk = report.disk();
  update_hang_time(id);
  node.map_epoch = Epoch{report.map_epoch()};
  node.load = report.load();
  node.scrub = report.scrub();
  if (report.has_groups()) node.largest_partition = report.largest_partition();
  if (report.has_groups()) node.feeds.assign(report.feeds().begin(), report.feeds().end());
  if (std::exchange(node.is_stopping, report.stopping()) != report.stopping() || !was_heard) {
    mark_groups_dirty(id);
  }

  accept_split_report(report);
  fragments_.accept_node_report(get_map(), report);
  const bool has_changed = accept_peer_reports(report);
  for (const proto::GroupReport& group : report.groups()) accept_group_report(report, group);
  if (report.has_groups()) accept_idle_replicas(report);
  return has_changed || !dirty_groups_.empty();
}

void ClusterView::accept_split_report(const proto::NodeReport& report) {
  const NodeId id{report.node()};
  NodeObservation& node = get_node(id);
  node.first_unprepared_group.reset();
  if (report.has_first_unprepared_group()) {
    node.first_unprepared_group = GroupId{report.first_unprepared_group()};
  }
  node.unsplit_groups.clear();
  for (const uint32_t group : report.unsplit_groups()) {
    if (group < get_map().split_count) node.unsplit_groups.push_back(GroupId{group});
  }
  if (report.has_groups()) node.unlisted_groups = node.unsplit_groups;
  // As a primary, it reports nothing else about their descendants.
  if (!node.unsplit_groups.empty()) mark_groups_dirty(id);
}

bool ClusterView::has_unsplit_ancestor(GroupId group, NodeId node) const {
  return std::ranges::any_of(get_node(node).unsplit_groups, [&](GroupId ancestor) {
    return get_map().get_layout().is_ancestor(ancestor, group);
  });
}

bool ClusterView::accept_peer_reports(const proto::NodeReport& report) {
  const NodeId id{report.node()};
  NodeObservation& node = get_node(id);
  const auto is_other_node = [&](uint32_t peer) { return has_node(peer) && peer != report.node(); };
  const auto is_current = [&](const proto::Suspect& peer) {
    return is_other_node(peer.node()) &&
           get_map().nodes[peer.node()].boot_id == BootId{peer.boot_id()};
  };
  std::vector<NodeId> suspects;
  node.heard_suspects.clear();
  for (const proto::Suspect& suspect : report.suspects() | std::views::filter(is_current)) {
    const NodeId peer = suspects.emplace_back(NodeId{suspect.node()});
    if (suspect.was_heard()) node.heard_suspects.push_back(peer);
  }
  sort_unique(node.heard_suspects);
  const auto convert_delays = [&](const auto& peers) {
    std::map<NodeId, Duration> delays;
    for (const proto::LatePeer& peer : peers) {
      if (!is_other_node(peer.node())) continue;
      delays[NodeId{peer.node()}] = std::chrono::milliseconds(peer.round_trip_ms());
    }
    return delays;
  };
  node.late_peers = convert_delays(report.late_peers());
  node.body_waits = convert_delays(report.body_waits());
  std::vector<NodeId> stalled_peers;
  for (const proto::Suspect& peer : report.stalled_peers() | std::views::filter(is_current)) {
    stalled_peers.push_back(NodeId{peer.node()});
  }
  for (const NodeId peer : node.stalled_peers) {
    if (std::ranges::count(stalled_peers, peer) == 0) get_node(peer).answer_time = time_;
  }
  std::vector<NodeId> hung_peers;
  for (const proto::Suspect& peer : report.hung_peers() | std::views::filter(is_current)) {
    hung_peers.push_back(NodeId{peer.node()});
  }
  const std::vector<NodeId> old_hung_peers = node.hung_peers;
  replace_peers(kHang, id, std::move(hung_peers));
  for (const NodeId peer : old_hung_peers) {
    update_hang_time(peer);
    if (has_relayed_hang(peer)) mark_groups_dirty(peer);
  }
  const bool has_new_stalls = replace_peers(kStall, id, std::move(stalled_peers));
  if (!replace_peers(kSuspicion, id, std::move(suspects))) return has_new_stalls;
  mark_groups_dirty(id);
  return true;
}

void ClusterView::update_hang_time(NodeId id) {
  std::optional<TimePoint>& time = get_node(id).hang_time;
  time = has_hung_disk(id) ? time.value_or(time_) : std::optional<TimePoint>();
}

bool ClusterView::replace_peers(Relation relation, NodeId reporter, std::vector<NodeId> peers) {
  sort_unique(peers);
  std::vector<NodeId>& old_peers = get_node(reporter).*relation.peers;
  if (peers == old_peers) return false;
  for (const NodeId peer : old_peers) std::erase(get_node(peer).*relation.reporters, reporter);
  for (const NodeId peer : peers) (get_node(peer).*relation.reporters).push_back(reporter);
  old_peers = std::move(peers);
  return true;
}

void ClusterView::accept_group_report(const proto::NodeReport& sender,
                                      const proto::GroupReport& report) {
  const GroupId id{report.group()};
  if (!get_map().is_live(id)) return;
  const GroupRecord& record = get_map().get_group(id);
  const bool is_current = record.primary == NodeId{sender.node()} &&
                          record.interval_epoch == Epoch{report.interval_epoch()};
  if (!is_current && !PICKET_WEAKENED("accept_stale_report")) {
    PICKET_COVER("monitor_refused_stale_group_report");
    return;
  }
  fragments_.accept_group_report(get_map(), report);
  GroupObservation& group = get_group(id);
  update_exhausted_nodes(record, report, Epoch{sender.map_epoch()}, group);
  if (report.phase() == proto::GROUP_ACTIVE &&
      (group.phase != proto::GROUP_ACTIVE || group.interval_epoch != record.interval_epoch)) {
    group.activation_time = time_;
  }
  if (report.phase() != proto::GROUP_ACTIVE || report.last_sequence() <= report.commit_sequence()) {
    group.uncommitted_time.reset();
  } else if (!group.uncommitted_time || group.commit_sequence != report.commit_sequence()) {
    group.uncommitted_time = time_;
  }
  group.interval_epoch = record.interval_epoch;
  group.map_epoch = Epoch{sender.map_epoch()};
  group.report_time = time_;
  group.phase = report.phase();
  group.requests_handover = report.requests_handover();
  group.last_sequence = report.last_sequence();
  group.commit_sequence = report.commit_sequence();
  group.awaits_running_member = report.awaits_running_member();
  group.blocked_reason = report.blocked_reason().size() <= kMaxBlockedReasonBytes
                             ? report.blocked_reason()
                             : std::string();
  group.replicas.clear();
  for (const proto::ReplicaReport& replica : report.replicas()) {
    if (group.replicas.size() == 3 * kReplicaCount) break;
    group.replicas.push_back({.member = {NodeId{replica.node()}, replica.incarnation()},
                              .boot_id = BootId{replica.boot_id()},
                              .durable_sequence = replica.durable_sequence(),
                              .missing_body_count = replica.missing_body_count(),
                              .is_caught_up = replica.caught_up(),
                              .is_complete = replica.complete()});
  }
  mark_group_dirty(id);
}

void ClusterView::accept_idle_replicas(const proto::NodeReport& report) {
  NodeObservation& node = get_node(NodeId{report.node()});
  // The node lists no replica that it is splitting, and a kept one stays kept.
  std::erase_if(node.idle_replicas, [&](const auto& entry) {
    return !entry.second.is_kept() || !has_unsplit_ancestor(entry.first, NodeId{report.node()});
  });
  node.idle_replicas_epoch = Epoch{report.map_epoch()};
  for (const proto::ReplicaPosition& replica : report.idle_replicas()) {
    const GroupId id{replica.group()};
    for (const GroupId group : get_map().get_layout().list_live_descendants(id)) {
      node.idle_replicas[group] = replica;
    }
  }
  // A split that cannot finish may need the space of the strays, which stay until this is cleared.
  constexpr Duration kMaxSplitWait = std::chrono::minutes(10);
  const bool has_listed_all =
      node.unsplit_groups.empty() || time_ - node.transition_time > kMaxSplitWait;
  if (node.idle_replicas_epoch >= node.up_epoch && has_listed_all &&
      std::exchange(node.is_returning, false)) {
    request_placement(false);
  }
  if (node.unsplit_groups.empty()) persist_kept_copies(draft_, NodeId{report.node()}, node);
}

const proto::ReplicaPosition* ClusterView::find_idle_replica(GroupId group, NodeId node) const {
  const auto& replicas = get_node(node).idle_replicas;
  const auto found = replicas.find(group);
  return found == replicas.end() ? nullptr : &found->second;
}

void ClusterView::reset_node(NodeId id) {
  grow_nodes();
  NodeObservation& node = get_node(id);
  for (const Relation relation : {kSuspicion, kStall, kHang}) {
    replace_peers(relation, id, {});
    for (const NodeId reporter : std::exchange(node.*relation.reporters, {})) {
      std::erase(get_node(reporter).*relation.peers, id);
    }
  }
  node.late_peers.clear();
  node.body_waits.clear();
  node.has_reported = node.is_stopping = node.is_refusing = false;
  node.store_position = node.missing_body_count = 0;
  node.uncounted_groups.clear();
  node.unsplit_groups.clear();
  node.full_time.reset();
  node.hang_time.reset();
  node.disk.Clear();
  node.load.Clear();
  node.scrub.Clear();
  node.idle_replicas.clear();
  node.contest.reset();
  boot_time_ = node.heard_time = time_;
  node.grace_end_time = time_ + settings_.start_grace;
}

Duration ClusterView::get_silence(NodeId id) const {
  const NodeObservation& node = get_node(id);
  return node.is_refusing ? Duration::max() : time_ - node.heard_time;
}

// A handover counts as two failures, which limits a group to three failovers in five minutes.
Duration ClusterView::get_backoff(NodeId id) const {
  const NodeObservation& node = get_node(id);
  const uint32_t handover_count = node.handover_count + (node.is_backing_off ? 1 : 0);
  const uint32_t count =
      std::min(draft_.get_details(id).flap_count() + 2 * handover_count, kMaxFlapCount);
  return count == 0 ? 0s : settings_.flap_backoff * (1 << (2 * (count - 1)));
}

void ClusterView::begin_backoff(NodeId id) {
  NodeObservation& node = get_node(id);
  node.is_backing_off = true;
  node.backoff_end_time = time_ + get_backoff(id);
}

void ClusterView::end_backoff(NodeId id) {
  NodeObservation& node = get_node(id);
  node.is_backing_off = false;
  node.backoff_end_time = time_;
  ++node.handover_count;
}

bool ClusterView::is_active(GroupId id) const {
  const GroupRecord& record = get_map().get_group(id);
  const GroupObservation& group = get_group(id);
  return group.interval_epoch == record.interval_epoch && group.phase == proto::GROUP_ACTIVE &&
         time_ - group.report_time < get_group_report_lifetime() &&
         get_map().get_node(record.primary).up &&
         group.map_epoch >= get_node(record.primary).up_epoch &&
         get_silence(record.primary) < 2 * get_report_timeout() &&
         has_available_majority(record.members) && has_available_majority(record.next_members);
}

const ReplicaObservation* ClusterView::find_replica(GroupId id, Member member) const {
  const GroupRecord& record = get_map().get_group(id);
  const GroupObservation& group = get_group(id);
  if (group.interval_epoch != record.interval_epoch || !is_available(member)) return nullptr;
  if (PICKET_WEAKENED("accept_stale_report")) {
    const auto found = std::ranges::find(group.replicas, member.node,
                                         [](const auto& replica) { return replica.member.node; });
    return found != group.replicas.end() ? &*found : nullptr;
  }
  if (group.map_epoch < get_node(member.node).up_epoch ||
      (group.map_epoch < group.learner_epoch && contains_member(record.learners, member))) {
    return nullptr;
  }
  const auto found = std::ranges::find(group.replicas, member, &ReplicaObservation::member);
  const bool is_current =
      found != group.replicas.end() && found->boot_id == get_map().get_node(member.node).boot_id;
  return is_current ? &*found : nullptr;
}

bool ClusterView::is_caught_up(GroupId group, Member member) const {
  const ReplicaObservation* replica = find_replica(group, member);
  return replica != nullptr && replica->is_caught_up;
}

bool ClusterView::is_complete(GroupId group, Member member) const {
  const ReplicaObservation* replica = find_replica(group, member);
  return replica != nullptr && replica->is_complete;
}

void ClusterView::update_group(GroupId id, GroupRecord record, bool restarts_interval) {
  const GroupRecord& old = get_map().get_group(id);
  if (record == old && !restarts_interval) return;
  GroupObservation& group = get_group(id);
  if (restarts_interval || record.primary != old.primary || record.members != old.members ||
      record.next_members != old.next_members) {
    record.interval_epoch = draft_.get_next_epoch();
    group.interval_start_time = time_;
  }
  if (record.learners != old.learners) group.learner_epoch = draft_.get_next_epoch();
  for (const Member& learner : record.learners) {
    if (contains_member(old.learners, learner)) continue;
    get_node(learner.node).unreported_learner_epochs[id] = group.learner_epoch;
  }
  primary_change_count_ += record.primary != old.primary ? 1 : 0;
  // A failover changes thousands of groups at once, and none of their lists.
  const bool has_same_nodes =
      record.members == old.members && record.next_members == old.next_members &&
      record.learners == old.learners && record.former_members == old.former_members;
  has_same_nodes ? add_to_counts(old, -1) : remove_from_indexes(id);
  const GroupRecord& stored = draft_.edit_group(id) = std::move(record);
  has_same_nodes ? add_to_counts(stored, 1) : add_to_indexes(id);
}

void ClusterView::create_groups(std::span<const GroupPlacement> placements) {
  draft_.create_groups(placements.size());
  groups_.resize(placements.size());
  for (uint32_t group = 0; group < placements.size(); ++group) {
    GroupRecord& record = draft_.edit_group(GroupId{group});
    record.primary = placements[group].primary;
    record.interval_epoch = draft_.get_next_epoch();
    for (const NodeId node : placements[group].nodes) {
      record.members.push_back({node, get_map().get_node(node).incarnation});
    }
    groups_[group].interval_start_time = groups_[group].return_time = time_;
    add_to_indexes(GroupId{group});
    mark_group_dirty(GroupId{group});
  }
  for (NodeObservation& node : nodes_) node.grace_end_time = time_ + settings_.start_grace;
}

void ClusterView::split_next_group() {
  const GroupLayout layout = get_map().get_layout();
  const GroupId parent{layout.split_count};
  remove_from_indexes(parent);
  visit_nodes(get_map().get_group(parent), [this](NodeId id) {
    NodeObservation& node = get_node(id);
    const Epoch epoch = draft_.get_next_epoch();
    node.epoch_split_count =
        std::exchange(node.split_epoch, epoch) == epoch ? node.epoch_split_count + 1 : 1;
  });
  // The parent's report is of an earlier interval, so it is no evidence about the children.
  GroupObservation& observation = get_group(parent);
  observation.interval_start_time = time_;
  if (std::exchange(observation.is_dirty, false)) std::erase(dirty_groups_, parent);
  groups_.push_back(GroupObservation(observation));
  fragments_.split_next_group(get_map());
  draft_.split_next_group();
  for (const GroupId child : layout.get_children(parent)) {
    add_to_indexes(child);
    mark_group_dirty(child);
  }
  for (NodeObservation& node : nodes_) {
    move_to_children(layout, parent, node.idle_replicas);
    move_to_children(layout, parent, node.unreported_learner_epochs);
    move_to_children(layout, parent, node.replacements);
    if (std::erase(node.uncounted_groups, to_number(parent)) == 0) continue;
    for (const GroupId child : layout.get_children(parent)) {
      node.uncounted_groups.push_back(to_number(child));
    }
  }
}

void ClusterView::add_to_indexes(GroupId group) {
  const GroupRecord& record = get_map().get_group(group);
  visit_nodes(record, [&](NodeId node) { get_node(node).groups.push_back(group); });
  add_to_counts(record, 1);
}

void ClusterView::remove_from_indexes(GroupId group) {
  const GroupRecord& record = get_map().get_group(group);
  visit_nodes(record, [&](NodeId node) { std::erase(get_node(node).groups, group); });
  add_to_counts(record, -1);
}

void ClusterView::add_to_counts(const GroupRecord& record, int count) {
  NodeObservation& primary = get_node(record.primary);
  primary.primary_count += count;
  for (const Member& learner : record.learners) {
    get_node(learner.node).incoming_move_count += count;
    primary.outgoing_move_count += count;
  }
}

void ClusterView::mark_group_dirty(GroupId group) {
  if (!std::exchange(get_group(group).is_dirty, true)) dirty_groups_.push_back(group);
}

void ClusterView::mark_groups_dirty(NodeId node) {
  for (const GroupId group : get_node(node).groups) mark_group_dirty(group);
}

std::vector<GroupId> ClusterView::take_dirty_groups() {
  for (const GroupId group : dirty_groups_) get_group(group).is_dirty = false;
  return std::exchange(dirty_groups_, {});
}

void ClusterView::request_placement(bool changes_capacity) {
  placement_request_.is_pending = true;
  placement_request_.changes_capacity |= changes_capacity;
}

bool is_commit_stalled(const ClusterView& view, GroupId id) {
  const GroupObservation& group = view.get_group(id);
  return group.uncommitted_time && group.report_time - *group.uncommitted_time >= kBlockedDelay &&
         view.is_active(id);
}

}  // namespace picket
