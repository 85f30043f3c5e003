// The state that the monitors replicate: the cluster map, and the tables that stay with them.
// Applying a command makes no decision; the leader made them all when it built the StateChange.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "map/map_store.h"
#include "picket/result.h"
#include "proto/monitor_state.pb.h"

namespace picket {

using DocumentKey = std::pair<BucketId, proto::DocumentKind>;

struct MonitorTables {
  static constexpr size_t kMaxReplyCount = 8192;

  uint64_t sequence = 0;                    // Of the last StateChange.
  std::vector<proto::NodeDetails> nodes;    // As long as ClusterMap::nodes.
  std::vector<NodeId> preferred_primaries;  // Indexed like ClusterMap::groups.
  std::map<std::string, proto::AccessKey> access_keys;
  std::map<std::string, proto::Destination> destinations;
  std::map<SubscriptionId, proto::ReplicationState> replications;
  // A deleted document stays, without text, as long as its bucket does.
  std::map<DocumentKey, proto::BucketDocument> documents;
  proto::DocumentImport document_import = proto::IMPORT_NOT_STARTED;
  bool trusts_document_objects = false;
  proto::GatewayList gateways;
  std::optional<proto::OldClient> old_client;
  std::optional<proto::ForcedRebuild> forced_rebuild;
  Epoch chunk_check_epoch{};        // The losses up to it have left no object unreadable.
  std::deque<proto::Event> events;  // The newest ones.
  std::map<uint64_t, proto::CommandReply> replies;  // The newest ones, by command id.
  std::deque<uint64_t> reply_order;

  void put_access_key(const proto::AccessKey& key);
  void put_destination(const proto::Destination& destination);
  void put_replication(const proto::ReplicationState& state);
  void put_document(const proto::BucketDocument& document);
  void add_event(const proto::Event& event);
  void add_reply(const proto::CommandReply& reply);
};

// Returns the StateChange that leads from the empty state to `map` and `tables`.
proto::StateChange encode_state(const ClusterMap& map, const MonitorTables& tables);

class MonitorState {
 public:
  [[nodiscard]] const ClusterMap& get_map() const { return maps_.get_map(); }
  [[nodiscard]] const MonitorTables& get_tables() const { return tables_; }
  MapStore& get_map_store() { return maps_; }

  // Applies all of `change`, or fails and applies nothing.
  Result<MapChange> apply_change(const proto::StateChange& change);
  // Applies serialized changes, and skips those that every monitor skips.
  void apply_commands(const std::vector<std::string>& commands);
  // Replaces the state with a serialized result of encode_state(), which must not be older.
  Result<MapChange> load_snapshot(std::string_view snapshot);

 private:
  Result<MapChange> apply_map(const proto::StateChange& change);
  void apply_tables(const proto::StateChange& change);

  MapStore maps_;
  MonitorTables tables_;
};

}  // namespace picket
