#include "monitor/recovery/rebuilder.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "map/losses.h"
#include "monitor/commands/destination_commands.h"
#include "monitor/commands/document_commands.h"
#include "monitor/commands/subscription_commands.h"
#include "monitor/placement/split_policy.h"
#include "monitor/recovery/recovered_buckets.h"
#include "monitor/recovery/suspended_keys.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kMinBucketIdGap = int64_t{1} << 30;
constexpr Duration kContactLifetime = 10s;
constexpr Duration kMapRequestInterval = 300ms;
// A node pings every monitor at least every 5 s, and so finds a new leader.
constexpr Duration kNodeContactTimeout = 6s;

Status load_backup(std::string_view bytes, MonitorState& state) {
  proto::MonitorBackup backup;
  if (!backup.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      backup.checksum() != compute_checksum(backup.state())) {
    return {StatusCode::kCorruption, "the backup is damaged, or is not a monitor backup"};
  }
  if (Status status = state.load_snapshot(backup.state()).status(); !status.ok()) return status;
  if (!state.get_map().groups.empty()) return {};
  return {StatusCode::kInvalidArgument,
          "the backup is of empty monitors: give an earlier one, or omit --backup"};
}

}  // namespace

Result<std::string> make_backup(const MonitorState& state) {
  if (state.get_map().groups.empty()) {
    return Status(StatusCode::kUnavailable,
                  "the cluster has no groups yet, so a rebuild could not use its backup");
  }
  proto::MonitorBackup backup;
  proto::StateChange encoded = encode_state(state.get_map(), state.get_tables());
  encoded.clear_replies();
  backup.set_state(encoded.SerializeAsString());
  backup.set_checksum(compute_checksum(backup.state()));
  return backup.SerializeAsString();
}

bool Rebuilder::hears_existing_cluster() const {
  return contact_time_ && view_.get_time() - *contact_time_ < kContactLifetime;
}

void Rebuilder::on_boot_request(const proto::BootRequest& request) {
  contacts_.running.erase(NodeId{request.node()});
  contacts_.booting[NodeId{request.node()}] = request;
  if (request.cluster_id() != 0) contact_time_ = view_.get_time();
}

void Rebuilder::on_node_report(const proto::NodeReport& report) {
  const NodeId node{report.node()};
  const Epoch epoch{report.map_epoch()};
  if (epoch == Epoch{} || contacts_.booting.contains(node)) return;
  contacts_.running[node] = epoch;
  if (!report.host().empty()) configurations_[node] = {report.host(), report.configured_weight()};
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

// The wall clock covers a second rebuild from the same backup, whose first epochs no node kept.
Epoch Rebuilder::choose_next_epoch(const ClusterMap& map) const {
  uint64_t highest = to_number(map.epoch);
  for (const auto& [id, epoch] : contacts_.running) highest = std::max(highest, to_number(epoch));
  for (const auto& [id, request] : contacts_.booting) {
    if (request.cluster_id() != map.cluster_id) continue;
    highest = std::max({highest, request.last_boot_id(), request.last_map_epoch()});
    for (const auto& replica : request.replicas()) highest = std::max(highest, replica.epoch());
  }
  const int64_t wall_time_ms = view_.get_runtime().get_wall_time().time_since_epoch() / 1ms;
  return Epoch{std::max<uint64_t>(highest + kRebuildEpochGap, std::max<int64_t>(wall_time_ms, 0))};
}

// The lost monitors may have created buckets that `map` still lacks, whose objects must not appear
// in new buckets. As above, the wall clock makes a second rebuild from the same backup skip
// further.
void Rebuilder::skip_bucket_ids(ClusterMap& map) const {
  const int64_t wall_time_s = view_.get_runtime().get_wall_time().time_since_epoch() / 1s;
  const uint64_t step = std::max(wall_time_s, kMinBucketIdGap);
  map.last_bucket_id = make_bucket_id({}, map.last_bucket_id, step).value_or(BucketId{UINT64_MAX});
}

// The backup's details may be older than `map`, or absent.
void Rebuilder::update_node_details(const ClusterMap& map, MonitorTables& tables) const {
  const std::vector<NodeRecord>& backup_nodes = backup_.get_map().nodes;
  tables.nodes.resize(map.nodes.size());
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    const NodeRecord& record = map.nodes[id];
    proto::NodeDetails& details = tables.nodes[id];
    details.set_node(id);
    details.set_store_position(0);
    details.clear_rack_epoch();
    details.clear_stop_record();  // S14: it could verify an image of the disk from that stop.
    if (const auto boot = contacts_.booting.find(NodeId{id}); boot != contacts_.booting.end()) {
      // A change against the backup's configuration takes effect when the node boots.
      if (details.host().empty()) {
        details.set_host(boot->second.host());
        details.set_configured_weight(boot->second.weight());
      }
    } else if (const auto found = configurations_.find(NodeId{id});
               found != configurations_.end()) {
      details.set_host(found->second.host);
      details.set_configured_weight(found->second.weight);
    }
    if (record.in || record.incarnation == 0) {
      details.set_out_reason(proto::OUT_NONE);
    } else if (record.is_out_until_up) {
      if (details.out_reason() == proto::OUT_SLOW) continue;
      const bool is_slow = record.slow && details.out_reason() != proto::OUT_FULL;
      const proto::OutReason up_reason = is_slow ? proto::OUT_SLOW : proto::OUT_FULL;
      details.set_out_reason(record.up ? up_reason : proto::OUT_DOWN);
    } else if (details.out_reason() == proto::OUT_NONE ||
               (id < backup_nodes.size() && backup_nodes[id].is_out_until_up)) {
      details.set_out_reason(proto::OUT_OPERATOR);
    }
  }
}

Status Rebuilder::update_backup(const proto::RebuildRequest& request, BackupTransfers& transfers) {
  const uint64_t transfer_id = request.transfer_id();
  if (transfer_id != 0 && transfer_id == backup_transfer_id_) return {};
  backup_ = {};
  backup_transfer_id_ = 0;
  if (transfer_id == 0)
    return request.backup().empty() ? Status() : load_backup(request.backup(), backup_);
  const Result<std::string> bytes = transfers.take_upload(transfer_id);
  Status status = bytes.ok() ? load_backup(*bytes, backup_) : bytes.status();
  if (status.ok()) backup_transfer_id_ = transfer_id;
  return status;
}

// The command has waited for the nodes, but their contacts may have gone to an earlier leader.
Status Rebuilder::check_force(Epoch source_epoch) const {
  if (view_.get_time() - start_time_ < kNodeContactTimeout) {
    return {StatusCode::kUnavailable,
            "the monitors' leader is new, and may not have heard every running node yet: repeat "
            "the command"};
  }
  if (unheard_time_ && view_.get_time() - *unheard_time_ < kNodeContactTimeout) {
    return {StatusCode::kUnavailable,
            "another monitor hears more nodes than the leader: restore the leader's links to the "
            "nodes, and repeat the command"};
  }
  return check_map_arrival(source_epoch, StatusCode::kUnavailable);
}

// Fails with `code` while the map of a reporting node is requested, and newer than `known_epoch`.
Status Rebuilder::check_map_arrival(Epoch known_epoch, StatusCode code) const {
  if (!request_time_ || view_.get_time() - *request_time_ >= kNodeContactTimeout) return {};
  for (const auto& [node, epoch] : contacts_.running) {
    if (epoch <= known_epoch) continue;
    return {code,
            fmt::format("node {} has the map of epoch {}, which has not arrived yet: repeat the "
                        "command, or restart that node",
                        to_number(node), to_number(epoch))};
  }
  return {};
}

CommandResult Rebuilder::rebuild(const proto::RebuildRequest& request, BackupTransfers& transfers) {
  if (view_.get_draft().get_latest_epoch() != Epoch{}) {
    return Status(StatusCode::kInvalidArgument,
                  "these monitors already have a map; a rebuild needs newly bootstrapped ones");
  }
  if (Status status = update_backup(request, transfers); !status.ok()) return status;
  const ClusterMap& node_map = newest_map_.get_map();
  const ClusterMap& backup_map = backup_.get_map();
  if (node_map.epoch != Epoch{} && backup_map.epoch != Epoch{} &&
      node_map.cluster_id != backup_map.cluster_id) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the backup is of cluster {:x}, and the nodes are of cluster {:x}",
                              backup_map.cluster_id, node_map.cluster_id));
  }
  const ClusterMap& source_map = node_map.epoch > backup_map.epoch ? node_map : backup_map;
  if (source_map.groups.empty()) {
    return Status(StatusCode::kConditionFailed,
                  "no running node has supplied a map yet; repeat the command, or give a backup");
  }
  const RebuildEvidence evidence(source_map, contacts_);
  Status status = evidence.check_completeness();
  // Only the nodes' own map shows that the backup is current, and that it is of their cluster.
  if (status.ok()) status = check_map_arrival(node_map.epoch, StatusCode::kConditionFailed);
  if (!status.ok() && request.force()) status = check_force(source_map.epoch);
  if (!status.ok()) return status;

  const Epoch source_epoch = source_map.epoch;
  const Epoch next_epoch = choose_next_epoch(source_map);
  ClusterMap map = evidence.make_map(next_epoch);
  std::string bucket_text = add_recovered_buckets(evidence.list_stored_buckets(),
                                                  view_.get_runtime().get_wall_time(), map);
  if (!evidence.is_map_confirmed()) {
    bucket_text += restore_versioning(evidence.list_stored_buckets(/*needs_versions=*/true), map);
  }
  const auto has_new_loss = [&](const GroupRecord& group) {
    return !group.losses.empty() && group.losses.back().epoch == next_epoch;
  };
  if (!evidence.is_map_confirmed() || std::ranges::any_of(map.groups, has_new_loss)) {
    bucket_text += record_feed_gaps(next_epoch, map);
  }
  skip_bucket_ids(map);
  for (auto& [id, bucket] : map.buckets) {
    bucket.deleting = false;
    bucket.mark_epoch = {};
  }
  map.access_key_version = to_number(next_epoch);
  MonitorTables tables = backup_.get_tables();
  update_node_details(map, tables);
  for (uint32_t group = tables.preferred_primaries.size(); group < map.groups.size(); ++group) {
    tables.preferred_primaries.push_back(map.groups[group].primary);
  }
  const bool is_backup_current = node_map.epoch >= backup_map.epoch &&
                                 node_map.access_key_version == backup_map.access_key_version &&
                                 evidence.is_map_confirmed();
  const std::string key_text =
      is_backup_current ? "" : suspend_access_keys(tables) + suspend_destinations(tables);
  std::string document_text = is_backup_current ? "" : suspend_documents(tables, next_epoch);
  // The gateways delete the objects of release 0.2.0 after their import.
  if (!is_backup_current && !backup_map.groups.empty() &&
      tables.document_import != proto::IMPORT_FINISHED) {
    document_text +=
        "; the backup predates the import of the bucket policies and rules: put the missing ones "
        "again";
  }
  view_.get_draft().restore(std::move(map), std::move(tables), next_epoch);
  view_.rebuild_indexes();
  record_old_client(view_, "");  // The lost monitors may have heard one after their backup.
  if (backup_map.groups.empty()) skip_document_import(view_.get_draft());
  record_document_trust(view_.get_draft());
  const std::string text = fmt::format(
      "rebuilt the monitors from the map of epoch {}{}{}{}{}", to_number(source_epoch),
      backup_map.groups.empty() ? ", without access keys, bucket policies and rules" : "",
      bucket_text, document_text, key_text);
  backup_ = {};
  view_.get_draft().add_event(text);
  return make_message_result(text);
}

}  // namespace picket
