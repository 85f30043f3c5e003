#include "node/hosted_groups.h"

#include <algorithm>

#include "base/log.h"

namespace picket {
namespace {

// A tick of an idle group is mostly cache misses: see journal/performance.md.
constexpr uint32_t kIdleSkippedTickCount = 9;

}  // namespace

HostedGroups::HostedGroups(NodeContext& context, HostMarker& marker, PeerWatcher& watcher,
                           std::function<void()> on_group_active)
    : context_(context),
      marker_(marker),
      watcher_(watcher),
      on_group_active_(std::move(on_group_active)),
      driver_(context, *this, watcher),
      environment_{context.settings,          context.map,    context.self,
                   context.boot_id,           context.echoes, driver_,
                   context.runtime.get_time()} {}

void HostedGroups::load_groups(std::vector<RecoveredGroup> recovered) {
  const auto get_trust = [&](GroupId id) {
    return marker_.is_verified(id) ? InitialTrust::kVerified : InitialTrust::kUnverified;
  };
  for (RecoveredGroup& group : recovered) {
    if (context_.map.is_live(group.group)) {
      const InitialTrust trust = get_trust(group.group);
      add_group(std::move(group), trust);
    } else {
      log(LogLevel::kWarning, "group {} is on the disk but not in the map; leaving it there",
          to_number(group.group));
    }
  }
  for (const GroupId id : context_.map.get_group_ids()) {
    if (is_holder(id) && find_group(id) == nullptr) add_group({.group = id}, get_trust(id));
  }
  on_map({});
}

void HostedGroups::add_group(RecoveredGroup recovered, InitialTrust trust) {
  const GroupId id = recovered.group;
  auto group = std::make_unique<Group>(environment_, driver_, std::move(recovered), trust);
  groups_by_id_[id] = {group.get()};
  groups_[id] = std::move(group);
}

// Any incarnation counts: the disk of a retired member may have returned with the last copy.
bool HostedGroups::is_holder(GroupId id) const {
  const GroupRecord& record = context_.map.get_group(id);
  const NodeId self = context_.self.node;
  return contains_node(record.members, self) || contains_node(record.next_members, self) ||
         contains_node(record.learners, self) || contains_node(record.former_members, self);
}

void HostedGroups::on_map(const std::vector<GroupId>& changed_groups) {
  for (const GroupId id : changed_groups) {
    if (is_holder(id) && find_group(id) == nullptr)
      add_group({.group = id}, InitialTrust::kUnverified);
  }
  store_peers();
  std::set<NodeId> peers;
  bool may_have_kept_copy = false;
  for (const auto& [id, group] : groups_) {
    find_group(id)->on_map();
    // A snapshot that is being installed may predate a loss, and is not in the log yet.
    const Replica& replica = group->get_replica();
    may_have_kept_copy = may_have_kept_copy || replica.exceeds_loss() || replica.is_installing();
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

// S17: if the monitors are lost, this tells their successors where the groups may have moved. It
// precedes every entry of the map's intervals on the disk.
void HostedGroups::store_peers() {
  std::vector<NodeId> peers;
  for (const auto& [id, group] : groups_) {
    for (const Member member : list_replicas(context_.map.get_group(id)))
      peers.push_back(member.node);
  }
  // The nodes that joined last usually have the highest ids.
  std::ranges::sort(peers, std::greater());
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  peers.resize(std::min(peers.size(), kMaxStoredPeerCount));
  if (peers == stored_peers_) return;
  stored_peers_ = std::move(peers);
  context_.store.write_boot_record(
      {context_.map.cluster_id, context_.self.node, context_.self.incarnation, context_.boot_id},
      stored_peers_);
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
  for (auto& [id, slot] : groups_by_id_) {
    if (slot.skipped_tick_count > 0) {
      --slot.skipped_tick_count;
      continue;
    }
    slot.group->on_tick();
    if (slot.group->is_idle()) slot.skipped_tick_count = kIdleSkippedTickCount;
  }
}

void HostedGroups::on_group_active() {
  has_report_change_ = true;
  on_group_active_();
}

}  // namespace picket
