#include "monitor/rebuilder.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "monitor/membership_change.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// More epochs than the lost monitors can have issued unseen: 13 years' worth.
constexpr uint64_t kEpochGap = uint64_t{1} << 32;
constexpr Duration kContactLifetime = 10s;
constexpr Duration kMapRequestInterval = 300ms;
constexpr size_t kMaxListedNodeCount = 20;

Status load_backup(const std::string& bytes, MonitorState& state) {
  proto::MonitorBackup backup;
  if (!backup.ParseFromString(bytes) || backup.checksum() != compute_checksum(backup.state())) {
    return {StatusCode::kCorruption, "the backup is damaged, or is not a monitor backup"};
  }
  return state.load_snapshot(backup.state()).status();
}

// `holders` are the replicas with an entry that `record` predates, the newest log first.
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

proto::AdminResult make_backup(const MonitorState& state) {
  proto::MonitorBackup backup;
  proto::StateChange encoded = encode_state(state.get_map(), state.get_tables());
  encoded.clear_replies();
  backup.set_state(encoded.SerializeAsString());
  backup.set_checksum(compute_checksum(backup.state()));
  proto::AdminResult result = make_message_result(
      fmt::format("saved the monitors' state at epoch {}", to_number(state.get_map().epoch)));
  result.set_backup(backup.SerializeAsString());
  return result;
}

bool Rebuilder::hears_existing_cluster() const {
  return contact_time_ && view_.get_time() - *contact_time_ < kContactLifetime;
}

void Rebuilder::on_boot_request(const proto::BootRequest& request) {
  booting_nodes_[NodeId{request.node()}] = request;
  if (request.cluster_id() != 0) contact_time_ = view_.get_time();
}

void Rebuilder::on_node_epoch(NodeId node, Epoch epoch) {
  if (epoch == Epoch{}) return;
  running_nodes_[node] = epoch;
  contact_time_ = view_.get_time();
  if (epoch <= newest_map_.get_map().epoch ||
      (request_time_ && view_.get_time() - *request_time_ < kMapRequestInterval)) {
    return;
  }
  request_time_ = view_.get_time();
  proto::Envelope envelope;
  envelope.mutable_monitor()->mutable_map_request();
  view_.get_runtime().send(make_endpoint(node), Lane::kControl, envelope, {});
}

void Rebuilder::on_map_update(std::span<const Buffer> bodies) {
  static_cast<void>(newest_map_.apply_update(bodies));
}

Status Rebuilder::check_contacts(const ClusterMap& map) const {
  std::vector<uint32_t> missing;
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    const auto running = running_nodes_.find(NodeId{id});
    const bool has_contact = booting_nodes_.contains(NodeId{id}) ||
                             (running != running_nodes_.end() && running->second <= map.epoch);
    if (map.nodes[id].up && !has_contact) missing.push_back(id);
  }
  if (missing.empty()) return {};
  const size_t count = missing.size();
  missing.resize(std::min(count, kMaxListedNodeCount));
  return {StatusCode::kConditionFailed,
          fmt::format("{} nodes have not supplied their state yet ({}); start them and repeat the "
                      "command, or force it if they are gone",
                      count, fmt::join(missing, ", "))};
}

// The wall clock covers a second rebuild from the same backup, whose first epochs no node kept.
Epoch Rebuilder::choose_next_epoch(const ClusterMap& map) const {
  uint64_t highest = to_number(map.epoch);
  for (const auto& [id, epoch] : running_nodes_) highest = std::max(highest, to_number(epoch));
  for (const auto& [id, request] : booting_nodes_) {
    if (request.cluster_id() != map.cluster_id) continue;
    highest = std::max(highest, request.last_boot_id());
    for (const auto& replica : request.replicas()) highest = std::max(highest, replica.epoch());
  }
  const int64_t wall_time_ms = view_.get_runtime().get_wall_time().time_since_epoch() / 1ms;
  return Epoch{std::max<uint64_t>(highest + kEpochGap, std::max<int64_t>(wall_time_ms, 0))};
}

void Rebuilder::adopt_disks(ClusterMap& map, Epoch next_epoch) const {
  std::map<uint32_t, std::vector<std::pair<Version, Member>>> newer_logs;
  for (const auto& [id, request] : booting_nodes_) {
    if (request.cluster_id() != map.cluster_id || request.incarnation() == 0) continue;
    map.nodes.resize(std::max<size_t>(map.nodes.size(), request.node() + 1));
    NodeRecord& node = map.nodes[request.node()];
    if (request.incarnation() < node.incarnation) continue;
    if (node.incarnation == 0) {
      node = {.address = request.address(),
              .rack = request.rack(),
              .weight = request.weight(),
              .in = true,
              .down_since_epoch = next_epoch};
    }
    node.incarnation = request.incarnation();
    for (const proto::ReplicaPosition& replica : request.replicas()) {
      if (replica.group() >= map.groups.size() || Epoch{replica.epoch()} <= map.epoch) continue;
      newer_logs[replica.group()].emplace_back(get_version(replica), Member{id, node.incarnation});
    }
  }
  for (auto& [group, logs] : newer_logs) {
    PICKET_COVER("rebuild_adopted_newer_logs");
    std::ranges::sort(logs, std::greater());
    std::vector<Member> holders;
    for (const auto& [version, member] : logs) holders.push_back(member);
    adopt_holders(map, holders, map.groups[group]);
    map.groups[group].interval_epoch = next_epoch;
  }
}

CommandResult Rebuilder::rebuild(const proto::RebuildRequest& request) {
  if (view_.get_draft().get_latest_epoch() != Epoch{}) {
    return Status(StatusCode::kInvalidArgument,
                  "these monitors already have a map; a rebuild needs newly bootstrapped ones");
  }
  MonitorState backup;
  if (!request.backup().empty()) {
    if (Status status = load_backup(request.backup(), backup); !status.ok()) return status;
  }
  const ClusterMap& node_map = newest_map_.get_map();
  const ClusterMap& backup_map = backup.get_map();
  if (node_map.epoch != Epoch{} && backup_map.epoch != Epoch{} &&
      node_map.cluster_id != backup_map.cluster_id) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the backup is of cluster {:x}, and the nodes are of cluster {:x}",
                              backup_map.cluster_id, node_map.cluster_id));
  }
  ClusterMap map = node_map.epoch > backup_map.epoch ? node_map : backup_map;
  if (map.groups.empty()) {
    return Status(StatusCode::kConditionFailed,
                  "no running node has supplied a map yet; repeat the command, or give a backup");
  }
  if (Status status = check_contacts(map); !status.ok() && !request.force()) return status;

  const Epoch source_epoch = map.epoch;
  const Epoch next_epoch = choose_next_epoch(map);
  adopt_disks(map, next_epoch);
  for (NodeRecord& node : map.nodes) {
    // The node may have been up at any time since that map, so S15 (b) and (c) start over.
    if (!node.up) node.down_since_epoch = next_epoch;
    node.long_down = false;
  }
  for (auto& [id, bucket] : map.buckets) bucket = {bucket.name, bucket.creation_time};
  map.access_key_version = to_number(next_epoch);
  MonitorTables tables = backup.get_tables();
  tables.nodes.resize(std::min(tables.nodes.size(), map.nodes.size()));
  for (proto::NodeDetails& details : tables.nodes) details.set_store_position(0);
  for (uint32_t group = tables.preferred_primaries.size(); group < map.groups.size(); ++group) {
    tables.preferred_primaries.push_back(map.groups[group].primary);
  }
  view_.get_draft().restore(std::move(map), std::move(tables), next_epoch);
  view_.rebuild_indexes();
  const std::string text =
      fmt::format("rebuilt the monitors from the map of epoch {}{}", to_number(source_epoch),
                  request.backup().empty() ? ", without access keys" : "");
  view_.get_draft().add_event(text);
  return make_message_result(text);
}

}  // namespace picket
