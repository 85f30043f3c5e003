#include "node/hosted_groups.h"

#include <algorithm>

#include "base/log.h"
#include "map/node_bitmap.h"

namespace picket {
namespace {

// A tick of an idle group is mostly cache misses: see journal/performance.md.
constexpr uint32_t kIdleSkippedTickCount = 9;
// A map wakes every group. Beyond this many, they take turns, so that a tick stalls no request.
constexpr size_t kMaxTickedGroupCount = 512;

}  // namespace

HostedGroups::HostedGroups(NodeContext& context, HostMarker& marker, PeerWatcher& watcher,
                           std::function<void()> on_group_active, std::function<void()> on_split)
    : context_(context),
      marker_(marker),
      watcher_(watcher),
      on_group_active_(std::move(on_group_active)),
      on_split_(std::move(on_split)),
      driver_(context, *this, watcher),
      splitter_(context, marker, std::bind_front(&HostedGroups::add_children, this)),
      environment_{context.settings,          context.map,    context.self,
                   context.boot_id,           context.echoes, driver_,
                   context.runtime.get_time()} {}

void HostedGroups::load_groups(std::vector<RecoveredGroup> recovered) {
  const GroupLayout layout = context_.map.get_layout();
  for (RecoveredGroup& group : recovered) {
    const GroupId id = group.group;
    if (to_number(id) >= layout.get_end_id()) {
      log(LogLevel::kWarning, "group {} is on the disk but not in the map; leaving it there",
          to_number(id));
    } else if (!splitter_.has_ancestor(id)) {
      add_group(std::move(group),
                marker_.is_verified(id) ? InitialTrust::kVerified : InitialTrust::kUnverified);
    }
  }
  for (const GroupId id : layout.get_live_ids()) add_empty_group(id);
  on_map({});
}

void HostedGroups::add_group(RecoveredGroup recovered, InitialTrust trust) {
  const GroupId id = recovered.group;
  if (!context_.map.is_live(id)) return splitter_.add_replica({std::move(recovered), trust});
  auto group = std::make_unique<Group>(environment_, driver_, std::move(recovered), trust);
  groups_by_id_[id] = {group.get()};
  groups_[id] = std::move(group);
}

// S20f: three empty replicas would activate without the entries that their ancestors hold.
void HostedGroups::add_empty_group(GroupId id) {
  if (is_holder(id) && find_group(id) == nullptr &&
      (!splitter_.has_ancestor(id) || PICKET_WEAKENED("split_starts_empty_children"))) {
    add_group({.group = id}, InitialTrust::kUnverified);
  }
}

// S20c: this is the fence of the parent's last interval.
void HostedGroups::stop_split_groups() {
  while (!groups_.empty() && context_.map.get_layout().has_split(groups_.begin()->first)) {
    const GroupId id = groups_.begin()->first;
    Group& group = *groups_.begin()->second;
    group.end_interval();
    RecoveredGroup state = group.get_replica().export_state();
    const bool is_verified = group.get_replica().is_verified();
    groups_by_id_.erase(id);
    groups_.erase(id);
    add_group(std::move(state), is_verified ? InitialTrust::kVerified : InitialTrust::kUnverified);
  }
}

void HostedGroups::add_children(std::vector<LocalSplitter::StoppedReplica> children) {
  for (LocalSplitter::StoppedReplica& child : children) {
    if (find_group(child.state.group) == nullptr) add_group(std::move(child.state), child.trust);
  }
  has_report_change_ = true;
  on_map({});
  on_split_();
}

// Nobody waits for the split of a replica that has no role.
std::optional<GroupId> HostedGroups::find_group_to_split(uint32_t min_id) const {
  for (auto item = groups_.lower_bound(GroupId{min_id});
       item != groups_.end() && to_number(item->first) < context_.map.split_target; ++item) {
    const Group& group = *item->second;
    if (group.get_primary() != nullptr || group.get_backup() != nullptr) return item->first;
  }
  return std::nullopt;
}

// A copy that fails its check stops the group from splitting until its index is repaired (S21).
void HostedGroups::prepare_split() {
  std::optional<GroupId> id = find_group_to_split(0);
  // A new copy would delay the running splits. The monitors may already rely on a complete one.
  if (!splitter_.is_idle() && id != prepared_group_) id.reset();
  // The bodies of a copy count twice, which hides garbage from compaction.
  if (id && context_.store.get_available_bytes() < kMaxBodyBytes) id.reset();
  Group* group = id ? groups_.at(*id).get() : nullptr;
  if (group != nullptr &&
      (group->get_replica().needs_snapshot() || group->get_replica().has_failed_check())) {
    id.reset();
  }
  const std::optional<IndexCheck> check = splitter_.prepare_split(id);
  if (check && group != nullptr) group->on_copy_checked(*check);
  if (!check || !check->has_passed()) id.reset();
  if (std::exchange(prepared_group_, id) != id && id) on_split_();
}

void HostedGroups::fill_split_report(proto::NodeReport& report) const {
  for (const GroupId id : splitter_.list_stopped_groups()) report.add_unsplit_groups(to_number(id));
  std::optional<GroupId> id = find_group_to_split(0);
  if (id && id == prepared_group_) id = find_group_to_split(to_number(*id) + 1);
  if (id) report.set_first_unprepared_group(to_number(*id));
}

std::vector<GroupId> HostedGroups::list_held_groups() const {
  std::vector<GroupId> ids = splitter_.list_pending_groups();
  std::ranges::copy(std::views::keys(groups_), std::back_inserter(ids));
  return ids;
}

std::vector<GroupId> HostedGroups::shut_down() {
  std::vector<GroupId> ids = splitter_.shut_down();
  for (const auto& [id, group] : groups_) {
    if (group->get_replica().is_verified()) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

// Any incarnation counts: the disk of a retired member may have returned with the last copy.
bool HostedGroups::is_holder(GroupId id) const {
  const GroupRecord& record = context_.map.get_group(id);
  const NodeId self = context_.self.node;
  return contains_node(record.members, self) || contains_node(record.next_members, self) ||
         contains_node(record.learners, self) || contains_node(record.former_members, self);
}

void HostedGroups::on_map(const std::vector<GroupId>& changed_groups) {
  stop_split_groups();
  for (const GroupId id : changed_groups) add_empty_group(id);
  const std::vector<GroupId> held_groups = list_held_groups();
  store_peers(held_groups);
  splitter_.start_splits();

  bool may_have_kept_copy = !splitter_.is_idle();
  for (const auto& [id, group] : groups_) {
    find_group(id)->on_map();
    // A snapshot that is being installed may predate a loss, and is not in the log yet.
    const Replica& replica = group->get_replica();
    may_have_kept_copy = may_have_kept_copy || replica.exceeds_loss() || replica.is_installing();
  }
  std::set<NodeId> peers;
  for (const GroupId id : held_groups) {
    // Watching is mutual whatever the incarnation: a node that replaces a retired member is accused
    // by that member's peers until they hear from it.
    const std::vector<Member> replicas = list_replicas(context_.map.get_group(id));
    if (!contains_node(replicas, context_.self.node)) continue;
    for (const Member member : replicas) {
      if (member.node != context_.self.node &&
          context_.map.get_node(member.node).incarnation != 0) {
        peers.insert(member.node);
      }
    }
  }
  watcher_.set_peers(peers);
  context_.store.set_map_epoch(context_.map.epoch, may_have_kept_copy);
}

// S17: if the monitors are lost, this tells their successors where the groups may have moved,
// and the feature version. It precedes every entry of the map's intervals on the disk.
void HostedGroups::store_peers(const std::vector<GroupId>& held_groups) {
  std::vector<NodeId> peers;
  for (const GroupId id : held_groups) {
    for (const Member member : list_replicas(context_.map.get_group(id)))
      peers.push_back(member.node);
  }
  // The nodes that joined last usually have the highest ids.
  std::ranges::sort(peers, std::greater());
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  peers.resize(std::min(peers.size(), kMaxStoredPeerCount));
  const ClusterMap& map = context_.map;
  const bool has_splits = map.split_count != 0 || map.split_target != 0;
  const uint32_t group_count = has_splits ? map.get_layout().initial_count : 0;
  // A new node matters only once it joins a group of this one, which changes a list that is not
  // full.
  std::string node_bitmap = make_node_bitmap(map);
  const std::string& stored_bitmap = stored_details_.node_bitmap();
  const bool is_bitmap_outdated = peers.size() == kMaxStoredPeerCount
                                      ? node_bitmap != stored_bitmap
                                      : !includes_nodes(node_bitmap, stored_bitmap);
  if (!is_bitmap_outdated && peers == stored_peers_ && group_count == stored_group_count_ &&
      map.feature_version == stored_feature_version_) {
    return;
  }
  stored_feature_version_ = map.feature_version;
  stored_group_count_ = group_count;
  stored_peers_ = std::move(peers);
  stored_details_.set_node_bitmap(std::move(node_bitmap));
  write_boot_record();
}

void HostedGroups::store_stop_record(const proto::StopRecord& stop) {
  *stored_details_.mutable_stop_record() = stop;
  write_boot_record();
}

void HostedGroups::write_boot_record() {
  context_.store.write_boot_record(
      {context_.map.cluster_id, context_.self.node, context_.self.incarnation, context_.boot_id},
      stored_peers_, stored_group_count_, stored_feature_version_,
      stored_details_.SerializeAsString());
}

// S17: three members were complete in the released interval. That is not enough if one has failed
// since, if an operator has let the group continue without entries of this copy, or if the map is
// older than the data (monitors rebuilt from a backup).
bool HostedGroups::can_erase_group(GroupId id, Epoch released_interval_epoch) const {
  const Group* group = find_group(id);
  if (group == nullptr || is_holder(id)) return false;
  const Replica& replica = group->get_replica();
  const GroupRecord& record = replica.get_record();
  const auto is_up = [this](Member member) { return is_member_up(context_.map, member); };
  return record.interval_epoch == released_interval_epoch &&
         std::ranges::all_of(record.members, is_up) && !replica.is_installing() &&
         !replica.exceeds_loss() &&
         replica.get_log().get_last_version().epoch <= record.interval_epoch;
}

// A group that stays is reported again, and so released again.
void HostedGroups::erase_stray_groups(const proto::ReplicaRelease& release) {
  if (BootId{release.boot_id()} != context_.boot_id) return;
  context_.store.set_orphan_release(release.orphans());
  for (const proto::ReplicaRelease::Group& released : release.groups()) {
    const GroupId id{released.group()};
    if (!can_erase_group(id, Epoch{released.interval_epoch()})) continue;
    PICKET_COVER("stray_replica_erased");
    marker_.set_verified(id, false);
    groups_by_id_.erase(id);
    groups_.erase(id);
    context_.store.remove_group(id);
    has_report_change_ = true;
  }
}

Group* HostedGroups::find_group(GroupId id) const {
  const auto found = groups_by_id_.find(id);
  if (found == groups_by_id_.end()) return nullptr;
  found->second.skipped_tick_count = 0;
  return found->second.group;
}

Group* HostedGroups::find_without_waking(GroupId id) const {
  const auto found = groups_by_id_.find(id);
  return found == groups_by_id_.end() ? nullptr : found->second.group;
}

std::vector<GroupId> HostedGroups::list_awake_groups() const {
  std::vector<GroupId> ids;
  for (const auto& [id, slot] : groups_by_id_) {
    if (slot.skipped_tick_count == 0) ids.push_back(id);
  }
  return ids;
}

Primary* HostedGroups::find_active_primary(GroupId id) const {
  const Group* group = find_group(id);
  Primary* primary = group == nullptr ? nullptr : group->get_primary();
  return primary != nullptr && primary->is_active() ? primary : nullptr;
}

void HostedGroups::wait_for_durable(const DurableWaiter& waiter) {
  durable_waiters_.push_back(waiter);
  queued_bytes_ += waiter.size_bytes;
}

void HostedGroups::on_durable() {
  const Store& store = context_.store;
  marker_.set_position(store.get_durable_position());
  // The few waiters that are skipped wait for a large body.
  for (size_t index = 0;
       index < durable_waiters_.size() &&
       durable_waiters_[index].position <= store.get_highest_durable_position();) {
    const DurableWaiter waiter = durable_waiters_[index];
    if (waiter.position > store.get_durable_position(waiter.group)) {
      ++index;
      continue;
    }
    durable_waiters_.erase(durable_waiters_.begin() + static_cast<ptrdiff_t>(index));
    queued_bytes_ -= waiter.size_bytes;
    durable_batch_.push_back(waiter);
  }
  // A group's highest ticket goes first, so that it sends one acknowledgement for the whole batch.
  for (; !durable_batch_.empty(); durable_batch_.pop_back()) {
    const DurableWaiter& waiter = durable_batch_.back();
    if (Group* group = find_group(waiter.group)) group->on_durable(waiter.ticket);
  }
}

void HostedGroups::update_marker(GroupId id) {
  marker_.set_verified(id, find_group(id)->get_replica().is_verified());
}

void HostedGroups::on_echo() {
  if (echo_waiters_.empty()) return;
  for (const GroupId id : std::exchange(echo_waiters_, {})) {
    if (Group* group = find_group(id)) group->on_echo();
  }
}

void HostedGroups::on_tick() {
  prepare_split();
  // With thousands of replicas, the idle ones skip more ticks, and not all the same number.
  const auto skip_range = static_cast<uint32_t>(1 + groups_by_id_.size() / 1000 * 20);
  auto item =
      first_unticked_group_ ? groups_by_id_.find(*first_unticked_group_) : groups_by_id_.end();
  first_unticked_group_.reset();
  size_t tick_count = 0;
  for (size_t index = 0; index < groups_by_id_.size(); ++index, ++item) {
    if (item == groups_by_id_.end()) item = groups_by_id_.begin();
    auto& [id, slot] = *item;
    if (slot.skipped_tick_count > 0) {
      --slot.skipped_tick_count;
    } else if (++tick_count > kMaxTickedGroupCount) {
      first_unticked_group_ = first_unticked_group_.value_or(id);
    } else {
      slot.group->on_tick();
      if (!slot.group->is_idle()) continue;
      slot.skipped_tick_count = kIdleSkippedTickCount + to_number(id) % skip_range;
    }
  }
}

void HostedGroups::on_group_active() {
  has_report_change_ = true;
  on_group_active_();
}

}  // namespace picket
