#include "monitor/monitor_state.h"

#include <fmt/format.h>

#include "map/map_codec.h"
#include "map/placement.h"

namespace picket {
namespace {

constexpr size_t kMaxEventCount = 4096;

}  // namespace

void MonitorTables::put_access_key(const proto::AccessKey& key) {
  if (key.secret().empty()) {
    access_keys.erase(key.id());
  } else {
    access_keys[key.id()] = key;
  }
}

void MonitorTables::put_destination(const proto::Destination& destination) {
  if (destination.url().empty()) {
    destinations.erase(destination.name());
  } else {
    destinations[destination.name()] = destination;
  }
}

void MonitorTables::put_replication(const proto::ReplicationState& state) {
  if (state.revision() == 0) {
    replications.erase(SubscriptionId{state.subscription()});
  } else {
    replications[SubscriptionId{state.subscription()}] = state;
  }
}

void MonitorTables::put_document(const proto::BucketDocument& document) {
  const DocumentKey key(BucketId{document.bucket_id()}, document.kind());
  if (document.epoch() == 0) {
    documents.erase(key);
  } else {
    documents[key] = document;
  }
}

void MonitorTables::add_event(const proto::Event& event) {
  events.push_back(event);
  if (events.size() > kMaxEventCount) events.pop_front();
}

void MonitorTables::add_reply(const proto::CommandReply& reply) {
  if (!replies.emplace(reply.command_id(), reply).second) return;
  reply_order.push_back(reply.command_id());
  if (reply_order.size() > kMaxReplyCount) {
    replies.erase(reply_order.front());
    reply_order.pop_front();
  }
}

proto::StateChange encode_state(const ClusterMap& map, const MonitorTables& tables) {
  proto::StateChange state;
  state.set_format_version(map.feature_version);
  state.set_sequence(tables.sequence);
  if (map.epoch != Epoch{}) state.set_map_delta(encode_map_snapshot(map));
  for (const proto::NodeDetails& details : tables.nodes) *state.add_nodes() = details;
  for (uint32_t index = 0; index < tables.preferred_primaries.size(); ++index) {
    state.add_preferred_primaries(to_number(map.get_layout().get_id(index)));
    state.add_preferred_primaries(to_number(tables.preferred_primaries[index]));
  }
  for (const auto& [id, key] : tables.access_keys) *state.add_access_keys() = key;
  for (const auto& [name, entry] : tables.destinations) *state.add_destinations() = entry;
  for (const auto& [id, entry] : tables.replications) *state.add_replications() = entry;
  for (const auto& [key, document] : tables.documents) *state.add_documents() = document;
  state.set_document_import(tables.document_import);
  state.set_trusts_document_objects(tables.trusts_document_objects);
  if (!tables.gateways.gateways().empty()) *state.mutable_gateways() = tables.gateways;
  if (tables.old_client) *state.mutable_old_client() = *tables.old_client;
  state.set_chunk_check_epoch(to_number(tables.chunk_check_epoch));
  if (tables.forced_rebuild) *state.mutable_forced_rebuild() = *tables.forced_rebuild;
  for (const proto::Event& event : tables.events) *state.add_events() = event;
  for (const uint64_t id : tables.reply_order) *state.add_replies() = tables.replies.at(id);
  return state;
}

Result<MapChange> MonitorState::apply_change(const proto::StateChange& change) {
  if (change.sequence() != tables_.sequence + 1) {
    return Status(StatusCode::kConditionFailed, fmt::format("state change {} does not follow {}",
                                                            change.sequence(), tables_.sequence));
  }
  Result<MapChange> map_change = apply_map(change);
  if (map_change.ok()) apply_tables(change);
  return map_change;
}

void MonitorState::apply_commands(const std::vector<std::string>& commands) {
  for (const std::string& command : commands) {
    proto::StateChange change;
    if (change.ParseFromString(command)) static_cast<void>(apply_change(change));
  }
}

Result<MapChange> MonitorState::load_snapshot(std::string_view snapshot) {
  proto::StateChange state;
  if (!state.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size()))) {
    return Status(StatusCode::kCorruption, "the monitor snapshot is malformed");
  }
  Result<MapChange> map_change = apply_map(state);
  // The commands between this state and the snapshot may have issued no epoch.
  if (map_change.status().code() == StatusCode::kConditionFailed) map_change = MapChange();
  if (map_change.ok()) {
    tables_ = {};
    apply_tables(state);
  }
  return map_change;
}

Result<MapChange> MonitorState::apply_map(const proto::StateChange& change) {
  if (change.format_version() < kFirstFeatureVersion || change.format_version() > kFeatureVersion) {
    return Status(
        StatusCode::kCorruption,
        fmt::format("the monitor state has format version {}, and this build reads {} to {}",
                    change.format_version(), kFirstFeatureVersion, kFeatureVersion));
  }
  if (change.map_delta().empty()) return MapChange();
  return maps_.apply_delta(change.map_delta());
}

void MonitorState::apply_tables(const proto::StateChange& change) {
  const ClusterMap& map = get_map();
  tables_.sequence = change.sequence();
  while (tables_.nodes.size() < map.nodes.size()) {
    const size_t node = tables_.nodes.size();
    tables_.nodes.emplace_back().set_node(node);
  }
  tables_.preferred_primaries.resize(map.groups.size(), kNoNode);
  for (const proto::NodeDetails& details : change.nodes()) {
    if (details.node() < map.nodes.size()) tables_.nodes[details.node()] = details;
  }
  for (int index = 0; index + 1 < change.preferred_primaries_size(); index += 2) {
    const GroupId group{change.preferred_primaries(index)};
    const uint32_t node = change.preferred_primaries(index + 1);
    if (map.is_live(group) && node < map.nodes.size()) {
      tables_.preferred_primaries[map.get_layout().get_index(group)] = NodeId{node};
    }
  }
  for (const proto::AccessKey& key : change.access_keys()) tables_.put_access_key(key);
  for (const proto::Destination& entry : change.destinations()) tables_.put_destination(entry);
  for (const proto::ReplicationState& entry : change.replications()) tables_.put_replication(entry);
  for (const proto::BucketDocument& document : change.documents()) tables_.put_document(document);
  tables_.document_import = std::max(tables_.document_import, change.document_import());
  if (change.trusts_document_objects()) tables_.trusts_document_objects = true;
  if (change.has_gateways()) tables_.gateways = change.gateways();
  tables_.chunk_check_epoch =
      std::max(tables_.chunk_check_epoch, Epoch{change.chunk_check_epoch()});
  if (change.has_old_client()) tables_.old_client = change.old_client();
  if (change.has_forced_rebuild()) tables_.forced_rebuild = change.forced_rebuild();
  for (const proto::Event& event : change.events()) tables_.add_event(event);
  for (const proto::CommandReply& reply : change.replies()) tables_.add_reply(reply);
}

}  // namespace picket
