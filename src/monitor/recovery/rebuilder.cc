#include "monitor/recovery/rebuilder.h"

#include <fmt/format.h>

#include "base/storage_key.h"
#include "map/losses.h"
#include "monitor/commands/destination_commands.h"
#include "monitor/commands/document_commands.h"
#include "monitor/commands/public_access.h"
#include "monitor/commands/subscription_commands.h"
#include "monitor/placement/split_policy.h"
#include "monitor/recovery/backup_file.h"
#include "monitor/recovery/recovered_buckets.h"
#include "monitor/recovery/suspended_keys.h"
#include "monitor/recovery/suspended_subscriptions.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kContactLifetime = 10s;
constexpr Duration kMapRequestInterval = 300ms;
// A node pings every monitor at least every 5 s, and so finds a new leader.
constexpr Duration kNodeContactTimeout = 6s;

// The backup does not show when a later disk has replaced another, or whether that one is lost.
void record_replaced_disks(const ClusterMap& backup_map, const ClusterMap& map, Epoch epoch,
                           MonitorTables& tables) {
  for (size_t id = 0; id < map.nodes.size(); ++id) {
    const uint32_t incarnation =
        id < backup_map.nodes.size() ? backup_map.nodes[id].incarnation : 0;
    if (map.nodes[id].incarnation != 0 && map.nodes[id].incarnation != std::max(incarnation, 1U)) {
      tables.nodes[id].set_replacement_epoch(to_number(epoch));
    }
  }
}

}  // namespace

bool Rebuilder::hears_existing_cluster() const {
  return contact_time_ && view_.get_time() - *contact_time_ < kContactLifetime;
}

void Rebuilder::on_boot_request(const proto::BootRequest& request) {
  contacts_.running.erase(NodeId{request.node()});
  contacts_.booting[NodeId{request.node()}] = request;
  if (request.cluster_id() != 0) contact_time_ = view_.get_time();
  listing_times_.erase(NodeId{request.node()});
  if (request.is_listing_buckets()) listing_times_[NodeId{request.node()}] = view_.get_time();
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
// It does so too if earlier rebuilds have put the epochs ahead of it.
Epoch Rebuilder::choose_next_epoch(const ClusterMap& map) const {
  uint64_t highest = to_number(map.epoch);
  for (const auto& [id, epoch] : contacts_.running) highest = std::max(highest, to_number(epoch));
  for (const auto& [id, request] : contacts_.booting) {
    if (request.cluster_id() != map.cluster_id) continue;
    highest = std::max({highest, request.last_boot_id(), request.last_map_epoch()});
    for (const auto& replica : request.replicas()) highest = std::max(highest, replica.epoch());
  }
  const int64_t wall_time_ms = view_.get_runtime().get_wall_time().time_since_epoch() / 1ms;
  const auto clock_epoch = static_cast<uint64_t>(std::max<int64_t>(wall_time_ms, 0));
  const uint64_t min_epoch = highest + kRebuildEpochGap;
  return Epoch{clock_epoch >= min_epoch ? clock_epoch
                                        : min_epoch + (clock_epoch % kRebuildEpochGap)};
}

// The lost monitors may have created buckets that `map` still lacks, whose objects must not appear
// in new buckets. As above, the wall clock makes a second rebuild from the same backup skip
// further.
void Rebuilder::skip_bucket_ids(ClusterMap& map) const {
  const int64_t wall_time_s = view_.get_runtime().get_wall_time().time_since_epoch() / 1s;
  const uint64_t step = std::max<int64_t>(wall_time_s, kMinBucketIdGap);
  map.last_bucket_id = make_bucket_id({}, map.last_bucket_id, step).value_or(BucketId{UINT64_MAX});
}

// The backup's details may be older than `map`, or absent.
void Rebuilder::update_node_details(const ClusterMap& source_map, const ClusterMap& map,
                                    MonitorTables& tables) const {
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
      const bool is_new = id >= source_map.nodes.size() || source_map.nodes[id].incarnation == 0;
      if (is_new && boot->second.attributes().has_default_weight()) {
        details.clear_attributes();  // Its boot then computes the weight.
        details.set_weight_source(proto::WEIGHT_CAPACITY);
      }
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
  for (const auto& [node, time] : listing_times_) {
    if (view_.get_time() - time >= kNodeContactTimeout) continue;
    return {StatusCode::kUnavailable,
            fmt::format("node {} is still listing its buckets: repeat the command, or stop it",
                        to_number(node))};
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
  const bool is_forced = !status.ok() && request.force();
  if (is_forced) status = check_force(source_map.epoch);
  if (!status.ok()) return status;
  if (evidence.get_feature_version() > kFeatureVersion) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the cluster had feature version {}, and this monitor implements {}: "
                              "upgrade the monitors",
                              evidence.get_feature_version(), kFeatureVersion));
  }
  std::string text = fmt::format(
      "rebuilt the monitors from the map of epoch {}{}", to_number(source_map.epoch),
      backup_map.groups.empty() ? ", without access keys, bucket policies and rules" : "");
  text += restore_state(source_map, evidence, is_forced);
  backup_ = {};
  view_.get_draft().add_event(text);
  return make_message_result(text);
}

std::string Rebuilder::update_buckets(const RebuildEvidence& evidence, Epoch epoch,
                                      ClusterMap& map) const {
  const std::set<BucketId> newer_buckets = evidence.list_newer_buckets();
  std::string text = add_recovered_buckets(newer_buckets, view_.get_runtime().get_wall_time(), map);
  text += release_reused_names(newer_buckets, map);
  const auto has_new_loss = [&](const GroupRecord& group) {
    return !group.losses.empty() && group.losses.back().epoch == epoch;
  };
  if (!evidence.is_map_confirmed() || std::ranges::any_of(map.groups, has_new_loss)) {
    text += record_feed_gaps(epoch, map);
  }
  if (!evidence.is_map_confirmed()) {
    text += restore_versioning(evidence.list_versioned_buckets(), map);
    text += suspend_webhooks(map);
    text += "; check `picket settings list`, which may have changed after that map";
  }
  skip_bucket_ids(map);
  for (auto& [id, bucket] : map.buckets) {
    bucket.deleting = false;
    bucket.mark_epoch = {};
  }
  return text;
}

// Whatever an outdated entry could delete, admit or send waits for the operator.
std::string Rebuilder::suspend_tables(const ClusterMap& map, Epoch epoch,
                                      MonitorTables& tables) const {
  std::string text = suspend_documents(tables, epoch);
  // The gateways delete the objects of release 0.2.0 after their import.
  if (!backup_.get_map().groups.empty() && tables.document_import != proto::IMPORT_FINISHED) {
    text +=
        "; the backup predates the import of the bucket policies and rules: put the missing ones "
        "again";
  }
  text += close_buckets(map, epoch, tables);
  text += suspend_access_keys(tables);
  text += suspend_destinations(tables);
  return text + suspend_replications(map, epoch, tables);
}

std::string Rebuilder::restore_state(const ClusterMap& source_map, const RebuildEvidence& evidence,
                                     bool is_forced) {
  const ClusterMap& node_map = newest_map_.get_map();
  const ClusterMap& backup_map = backup_.get_map();
  const Epoch epoch = choose_next_epoch(source_map);
  ClusterMap map = evidence.make_map(epoch);
  map.feature_version = evidence.get_feature_version();
  map.access_key_version = to_number(epoch);
  if (map.feature_version >= kRevocationFenceFeatureVersion)
    map.revocation_epochs.assign(kRevocationSlotCount, to_number(epoch));
  std::string text = update_buckets(evidence, epoch, map);
  MonitorTables tables = backup_.get_tables();
  update_node_details(source_map, map, tables);
  record_replaced_disks(backup_map, map, epoch, tables);
  for (uint32_t group = tables.preferred_primaries.size(); group < map.groups.size(); ++group) {
    tables.preferred_primaries.push_back(map.groups[group].primary);
  }
  const bool is_backup_current = node_map.epoch >= backup_map.epoch &&
                                 node_map.access_key_version == backup_map.access_key_version &&
                                 evidence.is_map_confirmed();
  if (!is_backup_current) text += suspend_tables(map, epoch, tables);
  if (is_forced) {
    uint64_t last_id = to_number(source_map.last_bucket_id);
    if (tables.forced_rebuild) last_id = std::min(last_id, tables.forced_rebuild->last_bucket_id());
    tables.forced_rebuild.emplace().set_epoch(to_number(epoch));
    tables.forced_rebuild->set_last_bucket_id(last_id);
    tables.forced_rebuild->set_last_skipped_serial_number(get_serial_number(map.last_bucket_id));
  }
  Draft& draft = view_.get_draft();
  draft.restore(std::move(map), std::move(tables), epoch);
  view_.rebuild_indexes();
  record_old_client(view_, "");  // The lost monitors may have heard one after their backup.
  if (backup_map.groups.empty()) skip_document_import(draft);
  record_document_trust(draft);
  return text;
}

}  // namespace picket
