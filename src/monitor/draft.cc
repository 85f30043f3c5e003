#include "monitor/draft.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "base/utf8.h"
#include "map/map_codec.h"
#include "map/placement.h"
#include "map/split_record.h"

namespace picket {
namespace {

// Omits the progress within a phase. A sync that forgets it only repeats some work.
std::string encode_without_progress(proto::ReplicationState state) {
  state.clear_revision();
  state.clear_cursor();
  state.clear_key_count();
  state.clear_error();
  state.clear_owner_id();
  return state.SerializeAsString();
}

}  // namespace

Draft::Draft(Runtime& runtime, ClusterMap map, MonitorTables tables)
    : runtime_(runtime),
      map_(std::move(map)),
      tables_(std::move(tables)),
      next_epoch_{to_number(map_.epoch) + 1} {}

NodeRecord& Draft::edit_node(NodeId node) {
  if (to_number(node) >= map_.nodes.size()) {
    map_.nodes.resize(to_number(node) + 1);
    grow_tables();
  }
  changed_nodes_.insert(node);
  return map_.nodes[to_number(node)];
}

GroupRecord& Draft::edit_group(GroupId group) {
  changed_groups_.insert(group);
  return map_.groups[map_.get_layout().get_index(group)];
}

SetRecord& Draft::edit_set(SetId set) {
  changed_sets_.insert(set);
  return map_.sets[map_.get_set_index(set)];
}

ClusterMap& Draft::edit_globals() {
  has_global_changes_ = true;
  return map_;
}

ClusterMap& Draft::edit_bucket(BucketId id) {
  changed_buckets_.insert(id);
  return edit_globals();
}

void Draft::create_groups(size_t group_count) {
  map_.groups.resize(group_count);
  grow_tables();
}

void Draft::set_erasure_code(ErasureCode code) {
  edit_globals().erasure_code = code;
  map_.sets.resize(map_.get_set_layout().count_live_sets());
  for (const SetId set : map_.get_set_ids()) edit_set(set).epoch = next_epoch_;
}

void Draft::split_next_group() {
  const size_t set_count = map_.sets.size();
  const GroupId parent{map_.split_count};
  const NodeId preferred_primary =
      std::exchange(tables_.preferred_primaries[map_.get_layout().get_index(parent)], kNoNode);
  split_next_record(map_, next_epoch_);
  grow_tables();
  for (const GroupId child : map_.get_layout().get_children(parent)) {
    changed_groups_.insert(child);
    set_preferred_primary(child, preferred_primary);
  }
  if (map_.sets.size() == set_count) return;
  const uint32_t end_id = map_.get_set_layout().get_end_id();
  changed_sets_.insert({SetId{end_id - 2}, SetId{end_id - 1}});
}

void Draft::restore(ClusterMap map, MonitorTables tables, Epoch next_epoch) {
  tables.sequence = tables_.sequence;
  map_ = std::move(map);
  tables_ = std::move(tables);
  grow_tables();
  next_epoch_ = next_epoch;
  key_changes_ = {next_epoch};
  has_global_changes_ = is_restored_ = true;
}

void Draft::grow_tables() {
  while (tables_.nodes.size() < map_.nodes.size()) {
    const size_t node = tables_.nodes.size();
    tables_.nodes.emplace_back().set_node(node);
  }
  tables_.preferred_primaries.resize(map_.groups.size(), kNoNode);
}

proto::NodeDetails& Draft::edit_details(NodeId node) {
  has_table_changes_ = true;
  changed_details_.insert(node);
  return tables_.nodes[to_number(node)];
}

void Draft::set_preferred_primary(GroupId group, NodeId node) {
  const uint32_t index = map_.get_layout().get_index(group);
  if (std::exchange(tables_.preferred_primaries[index], node) == node) return;
  has_table_changes_ = true;
  change_.add_preferred_primaries(to_number(group));
  change_.add_preferred_primaries(to_number(node));
}

void Draft::put_access_key(const proto::AccessKey& key) {
  tables_.put_access_key(key);
  *change_.add_access_keys() = key;
  constexpr size_t kMaxKeyChangeCount = 10'000;
  key_changes_.entries.emplace_back(key.id(), next_epoch_);
  if (key_changes_.entries.size() > kMaxKeyChangeCount) {
    key_changes_.base_epoch = key_changes_.entries.front().second;
    key_changes_.entries.pop_front();
  }
  edit_globals().access_key_version = to_number(next_epoch_);
}

void Draft::put_document(const proto::BucketDocument& document) {
  tables_.put_document(document);
  *change_.add_documents() = document;
  edit_globals().access_key_version = to_number(next_epoch_);
}

void Draft::put_destination(const proto::Destination& destination) {
  tables_.put_destination(destination);
  *change_.add_destinations() = destination;
  edit_globals().access_key_version = to_number(next_epoch_);
}

void Draft::put_replication(const proto::ReplicationState& state) {
  const auto stored = tables_.replications.find(SubscriptionId{state.subscription()});
  if ((stored == tables_.replications.end() ||
       encode_without_progress(stored->second) != encode_without_progress(state)) &&
      !PICKET_WEAKENED("replication_state_without_epoch")) {
    edit_globals();
  }
  tables_.put_replication(state);
  *change_.add_replications() = state;
  has_table_changes_ = true;
}

void Draft::set_document_import(proto::DocumentImport state) {
  change_.set_document_import(tables_.document_import = state);
  has_table_changes_ = true;
}

void Draft::trust_document_objects() {
  change_.set_trusts_document_objects(true);
  tables_.trusts_document_objects = has_table_changes_ = true;
}

void Draft::set_gateways(const proto::GatewayList& gateways) {
  if (gateways.SerializeAsString() == tables_.gateways.SerializeAsString()) return;
  *change_.mutable_gateways() = tables_.gateways = gateways;
  has_table_changes_ = true;
}

void Draft::set_old_client(const proto::OldClient& client) {
  *change_.mutable_old_client() = tables_.old_client.emplace(client);
  has_table_changes_ = true;
}

void Draft::set_chunk_check_epoch(Epoch epoch) {
  tables_.chunk_check_epoch = epoch;
  change_.set_chunk_check_epoch(to_number(epoch));
  has_table_changes_ = true;
}

void Draft::add_event(const std::string& text) {
  log(LogLevel::kInfo, "epoch {}: {}", to_number(get_latest_epoch()), text);
  proto::Event& event = *change_.add_events();
  event.set_epoch(to_number(get_latest_epoch()));
  event.set_wall_time_ms(runtime_.get_wall_time().time_since_epoch() /
                         std::chrono::milliseconds(1));
  event.set_text(make_valid_utf8(text));
  tables_.add_event(event);
  has_table_changes_ = true;
}

void Draft::add_reply(const proto::CommandReply& reply) {
  tables_.add_reply(reply);
  *change_.add_replies() = reply;
  has_table_changes_ = true;
}

proto::StateChange Draft::take_change() {
  proto::StateChange change = std::exchange(change_, {});
  change.set_format_version(map_.feature_version);
  change.set_sequence(++tables_.sequence);
  for (const NodeId node : changed_details_) *change.add_nodes() = get_details(node);
  if (has_map_changes()) {
    const Epoch base_epoch = std::exchange(map_.epoch, next_epoch_);
    next_epoch_ = Epoch{to_number(next_epoch_) + 1};
    if (is_restored_) {
      change = encode_state(map_, tables_);
    } else {
      MapChange ids{{changed_nodes_.begin(), changed_nodes_.end()},
                    {changed_groups_.begin(), changed_groups_.end()},
                    has_global_changes_};
      ids.sets.assign(changed_sets_.begin(), changed_sets_.end());
      if (base_epoch != Epoch{}) {
        ids.buckets.emplace(changed_buckets_.begin(), changed_buckets_.end());
      }
      change.set_map_delta(encode_map_delta(map_, base_epoch, ids));
    }
  }
  changed_nodes_.clear();
  changed_groups_.clear();
  changed_sets_.clear();
  changed_buckets_.clear();
  changed_details_.clear();
  has_global_changes_ = has_table_changes_ = is_restored_ = false;
  return change;
}

}  // namespace picket
