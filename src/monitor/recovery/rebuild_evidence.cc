#include "monitor/recovery/rebuild_evidence.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/test_hooks.h"
#include "map/losses.h"
#include "map/members.h"
#include "map/node_bitmap.h"
#include "map/split_record.h"
#include "monitor/cluster_view.h"
#include "monitor/placement/membership_change.h"
#include "monitor/placement/split_policy.h"
#include "monitor/recovery/disk_layout.h"

namespace picket {
namespace {

// A boot request cannot name it, so no disk ever has it.
constexpr uint32_t kNoDiskIncarnation = UINT32_MAX;

std::string format_ids(std::vector<size_t> ids) {
  constexpr size_t kMaxListedCount = 20;
  const bool is_shortened = ids.size() > kMaxListedCount;
  ids.resize(std::min(ids.size(), kMaxListedCount));
  return fmt::format("{}{}", fmt::join(ids, ", "), is_shortened ? " and more" : "");
}

// `holders` are the replicas that have called, the newest log first.
void adopt_holders(const ClusterMap& map, std::span<const Member> holders, GroupRecord& record) {
  const GroupRecord old = record;
  record.members.clear();
  record.next_members.clear();
  record.learners.clear();
  record.former_members.clear();
  const auto add = [&](const auto& list) {
    for (const Member& member : list) {
      if (contains_node(record.members, member.node)) continue;
      if (record.members.size() < kReplicaCount) {
        record.members.push_back(member);
      } else {
        add_former_member(map, member, record);
      }
    }
  };
  add(holders);
  add(old.members);
  add(old.next_members);
  add(old.learners);
  add(old.former_members);
  record.primary = record.members.front().node;
}

}  // namespace

RebuildEvidence::RebuildEvidence(const ClusterMap& map, const NodeContacts& contacts)
    : map_(map), source_layout_(map.get_layout()), contacts_(contacts) {
  split_groups();
  copies_.resize(map_.groups.size());
  for (const auto& [node, request] : contacts.booting) {
    if (request.cluster_id() == map.cluster_id && request.incarnation() != 0) {
      add_disk(node, request);
    }
  }
  for (std::vector<Copy>& copies : copies_) std::ranges::sort(copies, std::greater());
}

// S20j. make_map() starts the intervals of the children.
void RebuildEvidence::split_groups() {
  if (PICKET_WEAKENED("rebuild_ignores_children")) return;
  for (const auto& [node, request] : contacts_.booting) {
    const uint32_t split_count = get_min_split_count(map_, request);
    while (map_.split_count < split_count) split_next_record(map_, map_.epoch);
  }
}

// A disk that the map shows as retired is in use again if it has an entry that the map predates.
void RebuildEvidence::add_disk(NodeId node, const proto::BootRequest& request) {
  const bool is_retired =
      request.node() < map_.nodes.size() && request.incarnation() < map_.get_node(node).incarnation;
  if (is_retired && std::ranges::none_of(request.replicas(), [&](const auto& replica) {
        return Epoch{replica.epoch()} > map_.epoch;
      })) {
    return;
  }
  current_disks_.push_back(node);
  for (const proto::ReplicaPosition& replica : request.replicas()) {
    // An empty log belongs to a learner that has received nothing, or to a disk that lost it.
    if (get_version(replica) == Version{}) continue;
    const GroupLayout layout = map_.get_layout();
    const GroupId id{replica.group()};
    if (layout.has_split(id) && PICKET_WEAKENED("rebuild_ignores_ancestors")) continue;
    for (const GroupId group : layout.list_live_descendants(id)) {
      copies_[layout.get_index(group)].push_back(
          {get_version(replica), {node, request.incarnation()}});
    }
  }
}

bool RebuildEvidence::is_running(NodeId node) const {
  const auto found = contacts_.running.find(node);
  return found != contacts_.running.end() && found->second <= map_.epoch;
}

size_t RebuildEvidence::count_running_members(const GroupRecord& record) const {
  return std::ranges::count_if(record.members, [&](Member member) {
    return !map_.is_retired(member) && is_running(member.node);
  });
}

// A later interval activates only once a majority of these members has applied its map.
bool RebuildEvidence::is_record_current(size_t group) const {
  const GroupRecord& record = map_.groups[group];
  return 2 * count_running_members(record) > record.members.size() && !has_newer_log(group);
}

bool RebuildEvidence::has_newer_log(size_t group) const {
  return !copies_[group].empty() && copies_[group].front().last_version.epoch > map_.epoch;
}

bool RebuildEvidence::is_map_confirmed() const {
  // A node that the map shows as down may have returned, and be the only one with a newer map.
  for (uint32_t id = 0; id < map_.nodes.size(); ++id) {
    if (map_.nodes[id].incarnation != 0 && !is_running(NodeId{id})) return false;
  }
  return contacts_.booting.empty() && !contacts_.running.empty() &&
         std::ranges::all_of(contacts_.running,
                             [this](const auto& entry) { return is_running(entry.first); });
}

// A group moves to a node only once most of its members have stored a map's nodes with that one. So
// if all that the disks have stored have called, no group is on any other.
bool RebuildEvidence::has_every_stored_node() const {
  std::string present_nodes;
  for (const auto& [node, epoch] : contacts_.running) {
    if (is_running(node)) add_node(present_nodes, node);
  }
  for (const auto& [node, request] : contacts_.booting) add_node(present_nodes, node);
  return std::ranges::all_of(contacts_.booting | std::views::values, [&](const auto& request) {
    return request.cluster_id() == map_.cluster_id && !request.node_bitmap().empty() &&
           (includes_nodes(present_nodes, request.node_bitmap()) ||
            PICKET_WEAKENED("rebuild_ignores_stored_nodes"));
  });
}

// A group that moved to nodes which the map lacks has left fewer than three copies behind, or fewer
// than two in its newest interval. A power loss during an activation leaves the latter too.
bool RebuildEvidence::has_every_copy(size_t group, bool has_every_node) const {
  const std::vector<Copy>& copies = copies_[group];
  if (copies.size() + count_running_members(map_.groups[group]) < kReplicaCount) return false;
  return has_every_node || !has_newer_log(group) ||
         (copies.size() > 1 && copies[1].last_version.epoch == copies[0].last_version.epoch);
}

Status RebuildEvidence::check_completeness() const {
  bool is_map_current = true;
  const bool has_every_node = has_every_stored_node();
  std::vector<size_t> incomplete_groups;
  for (size_t group = 0; group < map_.groups.size(); ++group) {
    if (is_record_current(group)) continue;
    is_map_current = false;
    if (!has_every_copy(group, has_every_node)) {
      incomplete_groups.push_back(to_number(map_.get_layout().get_id(group)));
    }
  }
  // A node that the map shows as down may have returned since, and taken over any group.
  std::vector<size_t> missing_nodes;
  for (uint32_t id = 0; id < map_.nodes.size(); ++id) {
    const NodeRecord& node = map_.nodes[id];
    const bool is_expected = node.up || (node.incarnation != 0 && !is_map_current &&
                                         !PICKET_WEAKENED("rebuild_without_down_nodes"));
    if (is_expected && !is_running(NodeId{id}) && !contacts_.booting.contains(NodeId{id})) {
      missing_nodes.push_back(id);
    }
  }
  // A move activates only once a majority of the old members has stored the new ones as peers.
  std::set<uint32_t> named_nodes;
  for (const NodeId id : current_disks_) {
    const auto& peers = contacts_.booting.at(id).peers();
    if (!PICKET_WEAKENED("rebuild_without_named_peers"))
      named_nodes.insert(peers.begin(), peers.end());
  }
  for (const uint32_t id : named_nodes) {
    const bool is_in_map = id < map_.nodes.size() && map_.nodes[id].incarnation != 0;
    if (!is_map_current && !is_in_map && !contacts_.booting.contains(NodeId{id})) {
      missing_nodes.push_back(id);
    }
  }
  for (const auto& [id, request] : contacts_.booting) {
    if (request.cluster_id() == map_.cluster_id && request.is_listing_buckets()) {
      missing_nodes.push_back(to_number(id));
    }
  }
  if (!missing_nodes.empty()) {
    return {StatusCode::kConditionFailed,
            fmt::format("{} nodes have not supplied their state yet ({}); start them and repeat "
                        "the command, or force it if they are gone",
                        missing_nodes.size(), format_ids(missing_nodes))};
  }
  if (!incomplete_groups.empty() && !PICKET_WEAKENED("rebuild_without_every_copy")) {
    return {StatusCode::kConditionFailed,
            fmt::format("{} groups may have a newer copy on a node that was added after epoch {} "
                        "({}); start every node and repeat the command, or force it if all that "
                        "still exist are running",
                        incomplete_groups.size(), to_number(map_.epoch),
                        format_ids(incomplete_groups))};
  }
  return {};
}

// A member that has erased its copy would peer with an empty log. As a retired one it counts as
// damaged (S15), so a group with two of them waits for `accept-loss` instead of serving nothing.
void RebuildEvidence::retire_members_without_copy(size_t group, GroupRecord& record) const {
  if (PICKET_WEAKENED("rebuild_with_empty_members")) return;
  const auto retire = [&](Member& member) {
    const auto is_own = [&](const Copy& copy) { return copy.holder.node == member.node; };
    if (std::ranges::none_of(copies_[group], is_own) &&
        std::ranges::binary_search(current_disks_, member.node)) {
      member.incarnation = kNoDiskIncarnation;
    }
  };
  std::ranges::for_each(record.members, retire);
  std::ranges::for_each(record.next_members, retire);
}

// The lost monitors may have recorded a loss that the map predates. A copy that they kept cannot be
// told from one that only lags, unless it ends in the newest interval. The epochs between the
// copies that have called get losses of their own, for disks that return after those were
// discarded.
void RebuildEvidence::protect_older_copies(size_t group, GroupRecord& record) const {
  if (!has_newer_log(group) || PICKET_WEAKENED("rebuild_forgets_kept_copies")) return;
  Epoch previous_epoch{};
  for (const Copy& copy : copies_[group] | std::views::reverse) {
    const Version version = copy.last_version;
    if (to_number(previous_epoch) + 1 < to_number(version.epoch)) {
      record_loss(record, version.epoch, {previous_epoch, UINT64_MAX});
    }
    previous_epoch = version.epoch;
    if (version.epoch == copies_[group].front().last_version.epoch) return;
    if (version.sequence == 0 || exceeds_loss(record, version)) continue;
    record_loss(record, Epoch{to_number(version.epoch) + 1}, {version.epoch, version.sequence - 1});
  }
}

// A lower id that the map lacks belongs to a deleted bucket, in an outdated copy. But if the disk
// has been through a rebuild that the map predates, that one may have started from lower ids. The
// range just below the map's last id is still the map's own.
std::set<BucketId> RebuildEvidence::list_newer_buckets() const {
  const uint64_t last_serial = get_serial_number(map_.last_bucket_id);
  std::set<BucketId> buckets;
  for (const auto& [node, request] : contacts_.booting) {
    if (request.cluster_id() != map_.cluster_id) continue;
    const bool has_later_rebuild =
        request.last_boot_id() > to_number(map_.epoch) + kRebuildEpochGap / 2;
    for (const uint64_t number : request.bucket_ids()) {
      const BucketId id{number};
      const uint64_t serial = get_serial_number(id);
      const bool is_in_last_range =
          serial <= last_serial && last_serial - serial < kMinBucketIdGap / 2;
      const bool may_be_newer =
          id > map_.last_bucket_id ||
          (has_later_rebuild && serial >= kMinBucketIdGap && !is_in_last_range);
      if (may_be_newer && !map_.buckets.contains(id)) buckets.insert(id);
    }
  }
  return buckets;
}

std::set<BucketId> RebuildEvidence::list_versioned_buckets() const {
  std::set<BucketId> buckets;
  for (const auto& [node, request] : contacts_.booting) {
    if (request.cluster_id() != map_.cluster_id) continue;
    for (const uint64_t id : request.versioned_bucket_ids()) buckets.insert(BucketId{id});
  }
  return buckets;
}

uint32_t RebuildEvidence::get_feature_version() const {
  uint32_t version = map_.feature_version;
  if (map_.split_count != 0) version = std::max(version, kSplitFeatureVersion);
  for (const auto& [node, request] : contacts_.booting) {
    if (request.cluster_id() != map_.cluster_id) continue;
    version = std::max(version, get_min_feature_version(request));
  }
  return version;
}

// A node that a forced rebuild omits may only be paused or cut off. Its process then stops, because
// only a boot shows the buckets on its disk (LateDisks).
void RebuildEvidence::end_absent_boots(Epoch next_epoch, ClusterMap& map) const {
  const auto is_current = [this](size_t group) { return is_record_current(group); };
  if (std::ranges::all_of(std::views::iota(size_t{0}, map_.groups.size()), is_current) ||
      PICKET_WEAKENED("rebuild_keeps_absent_boots")) {
    return;
  }
  const auto is_absent = [this](NodeId id) {
    return !is_running(id) && !contacts_.booting.contains(id);
  };
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    if (is_absent(NodeId{id})) map.nodes[id].boot_id = {};
  }
  for (GroupRecord& record : map.groups) {
    if (is_absent(record.primary)) record.interval_epoch = next_epoch;  // S1
  }
}

ClusterMap RebuildEvidence::make_map(Epoch next_epoch) const {
  ClusterMap map = map_;
  for (const NodeId id : current_disks_) {
    const proto::BootRequest& request = contacts_.booting.at(id);
    map.nodes.resize(std::max<size_t>(map.nodes.size(), request.node() + 1));
    NodeRecord& node = map.nodes[request.node()];
    if (node.incarnation == 0) {
      node = {.address = request.address(),
              .rack = request.rack(),
              .weight = request.weight(),
              .in = true};
    }
    node.incarnation = request.incarnation();
  }
  for (NodeRecord& node : map.nodes) {
    // The node may have been up at any time since that map, so S15 (b) starts over.
    if (!node.up) node.down_since_epoch = next_epoch;
  }
  for (size_t group = 0; group < map.groups.size(); ++group) {
    if (!source_layout_.is_live(map.get_layout().get_id(group))) {
      PICKET_COVER("rebuild_split_group");
      map.groups[group].interval_epoch = next_epoch;
    }
    if (is_record_current(group)) continue;
    protect_older_copies(group, map.groups[group]);
    // A copy that appears later is kept if it is newer than all that this choice accounts for.
    if (!PICKET_WEAKENED("rebuild_without_loss_record")) {
      record_loss(map.groups[group], next_epoch,
                  has_newer_log(group) ? copies_[group].front().last_version
                                       : Version{map_.epoch, UINT64_MAX});
    }
    GroupRecord& record = map.groups[group];
    if (has_newer_log(group)) {
      PICKET_COVER("rebuild_adopted_newer_logs");
      std::vector<Member> holders;
      for (const Copy& copy : copies_[group]) holders.push_back(copy.holder);
      adopt_holders(map, holders, record);
    }
    retire_members_without_copy(group, record);
    if (has_newer_log(group) || record.members != map_.groups[group].members ||
        record.next_members != map_.groups[group].next_members) {
      record.interval_epoch = next_epoch;
    }
  }
  end_absent_boots(next_epoch, map);
  return map;
}

}  // namespace picket
