// The leader's working copy of the replicated state: what is committed, plus every decision that it
// has made since. Nothing in it may be shown to anyone before the change that carries it commits.
#pragma once

#include <set>
#include <string>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "monitor/monitor_state.h"

namespace picket {

// The access keys that were stored or revoked after `base_epoch`.
struct KeyChangeLog {
  Epoch base_epoch{};
  std::deque<std::pair<std::string, Epoch>> entries;  // Each has a key's id. Oldest first.
};

class Draft {
 public:
  Draft(Runtime& runtime, ClusterMap map, MonitorTables tables);

  // Its `epoch` is that of the last change taken, although it includes later edits.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const MonitorTables& get_tables() const { return tables_; }
  [[nodiscard]] const proto::NodeDetails& get_details(NodeId node) const {
    return tables_.nodes[to_number(node)];
  }
  [[nodiscard]] NodeId get_preferred_primary(GroupId group) const {
    return tables_.preferred_primaries[map_.get_layout().get_index(group)];
  }
  [[nodiscard]] const KeyChangeLog& get_key_changes() const { return key_changes_; }
  // The epoch that edits made now will have.
  [[nodiscard]] Epoch get_next_epoch() const { return next_epoch_; }
  // The epoch of the first map that includes every edit so far.
  [[nodiscard]] Epoch get_latest_epoch() const {
    return has_map_changes() ? next_epoch_ : map_.epoch;
  }

  // Edits that issue an epoch. edit_node() grows the node table, which invalidates references.
  NodeRecord& edit_node(NodeId node);
  GroupRecord& edit_group(GroupId group);
  SetRecord& edit_set(SetId set);
  ClusterMap& edit_globals();
  // The same, for an edit that creates, changes or deletes bucket `id`.
  ClusterMap& edit_bucket(BucketId id);
  void put_access_key(const proto::AccessKey& key);
  // S16: only an epoch protects a change from a single monitor's old disk. This issues none for the
  // progress of a sync.
  void put_replication(const proto::ReplicationState& state);
  void put_document(const proto::BucketDocument& document);
  void put_destination(const proto::Destination& destination);
  void create_groups(size_t group_count);
  // Creates the sets, without holders, if there are none. The caller removes the holders of
  // another code.
  void set_erasure_code(ErasureCode code);
  void split_next_group();
  // Replaces the empty state. The next change is a snapshot with epoch `next_epoch`.
  void restore(ClusterMap map, MonitorTables tables, Epoch next_epoch);

  // Edits that issue none.
  proto::NodeDetails& edit_details(NodeId node);
  void set_preferred_primary(GroupId group, NodeId node);
  void set_document_import(proto::DocumentImport state);
  void trust_document_objects();
  void set_gateways(const proto::GatewayList& gateways);
  void set_old_client(const proto::OldClient& client);
  void set_chunk_check_epoch(Epoch epoch);
  void add_event(const std::string& text);
  void add_reply(const proto::CommandReply& reply);

  [[nodiscard]] bool has_changes() const { return has_table_changes_ || has_map_changes(); }
  [[nodiscard]] bool has_map_changes() const {
    return has_global_changes_ || !changed_nodes_.empty() || !changed_groups_.empty() ||
           !changed_sets_.empty();
  }
  // Returns the edits since the last call, as the next command of the log.
  proto::StateChange take_change();

 private:
  void grow_tables();

  Runtime& runtime_;
  ClusterMap map_;
  MonitorTables tables_;
  Epoch next_epoch_;
  KeyChangeLog key_changes_{Epoch{map_.access_key_version}};

  std::set<NodeId> changed_nodes_;
  std::set<GroupId> changed_groups_;
  std::set<SetId> changed_sets_;
  std::set<BucketId> changed_buckets_;
  std::set<NodeId> changed_details_;
  proto::StateChange change_;  // Holds the table edits other than `changed_details_`.
  bool has_global_changes_ = false;
  bool has_table_changes_ = false;
  bool is_restored_ = false;
};

}  // namespace picket
