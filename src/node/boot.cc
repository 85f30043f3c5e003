#include "node/boot.h"

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/test_hooks.h"
#include "group/quorum.h"
#include "map/losses.h"
#include "node/erasure/fragment_holder.h"

namespace picket {
namespace {

// Only monitors that wait for a rebuild need the buckets. Others answer well within this time.
constexpr Duration kBucketListingDelay = std::chrono::milliseconds(500);

std::optional<GroupId> find_max_base_group(const FragmentStore& store) {
  std::optional<GroupId> group;
  for (const auto& [id, table] : store.get_tables()) {
    if (!table.bases.empty()) group = std::max(group, std::optional(table.bases.rbegin()->first));
  }
  return group;
}

}  // namespace

Boot::Boot(Runtime& runtime, Store& store, MonitorClient& monitors, HostMarker& marker,
           const NodeIdentity& identity, RecoveredState recovered)
    : runtime_(runtime),
      store_(store),
      monitors_(monitors),
      marker_(marker),
      identity_(identity),
      recovered_(std::move(recovered)),
      nonce_(runtime.get_random()),
      start_token_(marker.get_or_set_start_token(nonce_)),
      bucket_lister_(store, recovered_.groups),
      listing_start_time_(runtime.get_time() + kBucketListingDelay) {
  if (!stored_details_.ParseFromString(recovered_.boot_details)) stored_details_.Clear();
}

// The monitors may be lost after their reply and before its map, and a rebuild needs the request.
void Boot::send_request() {
  if (boot_position_ || (reply_ && PICKET_WEAKENED("boot_request_ends_at_reply"))) return;
  if (recovered_.boot.incarnation != 0 && recovered_.boot.node != identity_.id) {
    runtime_.stop(fmt::format("cannot start as node {}: the data directory belongs to node {}",
                              to_number(identity_.id), to_number(recovered_.boot.node)));
    return;
  }
  proto::MonitorMessage message;
  proto::BootRequest& request = *message.mutable_boot_request();
  request.set_node(to_number(identity_.id));
  request.set_nonce(nonce_);
  request.set_start_token(start_token_);
  request.set_address(identity_.address);
  request.set_host(identity_.host);
  request.set_rack(identity_.rack);
  request.set_weight(identity_.weight.value_or(1));
  proto::NodeAttributes& attributes = *request.mutable_attributes();
  if (identity_.zone) attributes.set_zone(*identity_.zone);
  attributes.set_has_default_weight(!identity_.weight);
  attributes.set_capacity_bytes(identity_.capacity_bytes);
  attributes.set_file_system_id(identity_.file_system_id);
  request.set_cluster_id(recovered_.boot.cluster_id);
  request.set_incarnation(recovered_.boot.incarnation);
  request.set_feature_version(kFeatureVersion);
  request.set_stored_feature_version(recovered_.feature_version);
  request.set_last_boot_id(to_number(recovered_.boot.boot_id));
  request.set_last_map_epoch(to_number(recovered_.map_epoch));
  for (const NodeId peer : recovered_.peers) request.add_peers(to_number(peer));
  request.set_node_bitmap(stored_details_.node_bitmap());
  for (const RecoveredGroup& group : recovered_.groups) {
    proto::ReplicaPosition& position = *request.add_replicas();
    position.set_group(to_number(group.group));
    set_version(position, group.log.empty() ? get_version(group.base)
                                            : get_version(group.log.back().entry.object()));
  }
  if (const std::optional<GroupId> group = find_max_base_group(store_.get_fragments())) {
    request.set_max_base_group(to_number(*group));
  }
  if (runtime_.get_time() >= listing_start_time_) bucket_lister_.start();
  request.set_is_listing_buckets(!bucket_lister_.is_finished());
  if (bucket_lister_.is_finished()) {
    for (const BucketId id : bucket_lister_.get_buckets()) request.add_bucket_ids(to_number(id));
    for (const BucketId id : bucket_lister_.get_versioned_buckets()) {
      request.add_versioned_bucket_ids(to_number(id));
    }
  }
  monitors_.send_to_leader(message);
}

void Boot::on_reply(const Endpoint& sender, const proto::BootReply& reply) {
  if (reply_ || reply.nonce() != nonce_) return;
  if (!reply.error().empty()) {
    runtime_.stop(reply.error());
    return;
  }
  if (recovered_.body_cluster_id != 0 && recovered_.body_cluster_id != reply.cluster_id()) {
    runtime_.stop(fmt::format("body_dir belongs to cluster {:x}, and the monitors to cluster {:x}",
                              recovered_.body_cluster_id, reply.cluster_id()));
    return;
  }
  reply_ = reply;
  monitors_.note_epoch(Epoch{reply.boot_id()}, sender);
}

std::optional<BootResult> Boot::advance() {
  if (!reply_ || monitors_.get_map().epoch < Epoch{reply_->boot_id()}) return std::nullopt;
  if (!boot_position_ && is_reply_of_lost_monitors(*reply_)) {
    reply_.reset();
    return std::nullopt;
  }
  if (const std::string error = find_layout_error(); !error.empty()) {
    runtime_.stop(error);
    return std::nullopt;
  }
  if (!boot_position_) record_boot(*reply_);
  if (store_.get_durable_position() < boot_position_) return std::nullopt;
  // Until now the old marker was the evidence of a rollback. From now on the disk is.
  marker_.reset({boot_, store_.get_durable_position()}, verified_groups_);
  return BootResult{boot_, std::move(recovered_.groups)};
}

bool Boot::is_reply_of_lost_monitors(const proto::BootReply& reply) const {
  return to_number(monitors_.get_map().epoch) > reply.boot_id() + kRebuildEpochGap / 2 &&
         (to_number(identity_.id) >= monitors_.get_map().nodes.size() ||
          monitors_.get_map().get_node(identity_.id).boot_id != BootId{reply.boot_id()});
}

std::string Boot::find_layout_error() const {
  const GroupLayout layout = monitors_.get_map().get_layout();
  const uint32_t stored_count = recovered_.initial_group_count;
  if (stored_count == 0) return {};
  if (stored_count != layout.initial_count) {
    return fmt::format(
        "the data directory is of a cluster that began with {} groups, and the monitors' map began "
        "with {}",
        stored_count, layout.initial_count);
  }
  for (const RecoveredGroup& group : recovered_.groups) {
    if (to_number(group.group) < layout.get_end_id()) continue;
    return fmt::format("the data directory holds group {}, which the monitors' map lacks",
                       to_number(group.group));
  }
  return {};
}

std::optional<HostMarker::Contents> Boot::read_own_marker() const {
  const std::optional<HostMarker::Contents> contents = marker_.read_contents();
  if (!contents || contents->boot.cluster_id != boot_.cluster_id ||
      contents->boot.node != boot_.node || contents->boot.incarnation != boot_.incarnation) {
    return std::nullopt;
  }
  return contents;
}

bool Boot::is_disk_behind(const proto::BootReply& reply) const {
  if (recovered_.boot.incarnation == 0) return false;
  if (recovered_.boot.incarnation != reply.incarnation()) return true;
  const std::pair disk(recovered_.boot.boot_id, recovered_.position);
  const std::optional<HostMarker::Contents> marker = read_own_marker();
  const proto::DiskPosition& known = reply.known_position();
  return (marker && disk < std::pair(marker->boot.boot_id, marker->position)) ||
         disk < std::pair(BootId{known.boot_id()}, known.store_position());
}

// A later boot that never served may have left its record, and before it any evidence of a
// rollback.
bool Boot::is_disk_of_boot(const proto::BootReply& reply, BootId boot_id) const {
  return recovered_.boot.boot_id == boot_id ||
         (boot_id == BootId{reply.previous_boot_id()} && reply.has_first_attempt_boot_id() &&
          recovered_.boot.boot_id >= BootId{reply.first_attempt_boot_id()});
}

bool Boot::is_marker_current(const proto::BootReply& reply) const {
  const std::optional<HostMarker::Contents> marker = read_own_marker();
  return marker && is_disk_of_boot(reply, marker->boot.boot_id) &&
         marker->boot.boot_id == BootId{reply.previous_boot_id()};
}

// The disk's own record is as good as the monitors' if they know that no later boot has served.
// Rebuilt monitors may have forgotten such a boot.
const proto::StopRecord& Boot::get_stop_record(const proto::BootReply& reply) const {
  const proto::StopRecord& stored = stored_details_.stop_record();
  const bool is_last_boot =
      stored.boot_id() == reply.previous_boot_id() || PICKET_WEAKENED("trust_any_stored_stop");
  const bool has_same_monitors = reply.boot_id() < stored.boot_id() + kRebuildEpochGap / 2 ||
                                 PICKET_WEAKENED("trust_stored_stop_after_rebuild");
  if (!stored_details_.has_stop_record() || !is_last_boot || !has_same_monitors) {
    return reply.stop_record();
  }
  PICKET_COVER("stop_record_read_from_disk");
  return stored;
}

// Whether the previous process left `group` verified, on this disk as it is now.
bool Boot::was_verified(const proto::BootReply& reply, GroupId group) const {
  const proto::StopRecord& stop = get_stop_record(reply);
  if (is_disk_of_boot(reply, BootId{stop.boot_id()}) &&
      stop.store_position() <= recovered_.position &&
      std::ranges::binary_search(stop.verified_groups(), to_number(group))) {
    PICKET_COVER("verified_by_stop_record");
    return true;
  }
  return is_marker_current(reply) && marker_.is_verified(group);
}

void Boot::record_boot(const proto::BootReply& reply) {
  boot_ = {reply.cluster_id(), identity_.id, reply.incarnation(), BootId{reply.boot_id()}};
  const bool is_behind = is_disk_behind(reply);
  if (is_behind) {
    PICKET_COVER("boot_from_old_disk");
    log(LogLevel::kWarning, "the data directory is older than what this node had stored");
  }
  if (is_behind || recovered_.damaged) mark_groups_rolled_back(is_behind);
  for (const RecoveredGroup& group : recovered_.groups) {
    if ((!group.rolled_back && was_verified(reply, group.group)) ||
        PICKET_WEAKENED("trust_restarted_disk")) {
      verified_groups_.push_back(group.group);
    }
  }
  log(LogLevel::kInfo, "node {} boots as incarnation {} in epoch {}: {} replicas, {} verified",
      to_number(identity_.id), boot_.incarnation, reply.boot_id(), recovered_.groups.size(),
      verified_groups_.size());
  boot_position_ = store_.write_boot_record(
      boot_, recovered_.peers, 0, monitors_.get_map().feature_version, recovered_.boot_details);
}

// A group that the map assigns to this node, but that the disk lacks, may have been lost whole.
// One whose ancestor is on the disk inherits that ancestor's flag.
void Boot::mark_groups_rolled_back(bool include_recovered) {
  std::set<GroupId> recovered_ids;
  for (RecoveredGroup& group : recovered_.groups) {
    recovered_ids.insert(group.group);
    if (!include_recovered) continue;
    group.rolled_back = true;
    store_.set_rolled_back(group.group, true);
  }
  const ClusterMap& map = monitors_.get_map();
  mark_tables_rolled_back(store_.get_fragments(), map, {boot_.node, boot_.incarnation},
                          include_recovered);
  for (const GroupId group : map.get_group_ids()) {
    const auto is_recovered = [&](GroupId id) { return recovered_ids.contains(id); };
    if (is_recovered(group) ||
        std::ranges::any_of(map.get_layout().list_ancestors(group), is_recovered) ||
        !contains_member(list_replicas(map.get_group(group)), {boot_.node, boot_.incarnation})) {
      continue;
    }
    recovered_.groups.push_back({.group = group, .rolled_back = true});
    store_.set_rolled_back(group, true);
  }
}

}  // namespace picket
