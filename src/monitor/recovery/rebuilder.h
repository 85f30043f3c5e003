// Backs the monitors' state up, and recreates it on empty monitors after their majority is lost.
//
// The new state starts from the newest map that a running node or the backup has. If the nodes have
// restarted since, their disks may be ahead of that map; a group whose logs are then goes to the
// nodes with the newest logs, since every committed entry is in the two newest. The first epoch
// lies above any that the lost monitors can have issued. See journal/monitor-rebuild.md.
#pragma once

#include <optional>

#include "map/map_store.h"
#include "monitor/commands/admin_commands.h"
#include "monitor/recovery/backup_transfers.h"
#include "monitor/recovery/rebuild_evidence.h"

namespace picket {

// Acts only while the monitors have no map.
class Rebuilder {
 public:
  explicit Rebuilder(ClusterView& view) : view_(view), start_time_(view.get_time()) {}

  // Whether nodes of an existing cluster are calling. No new cluster should be created then.
  [[nodiscard]] bool hears_existing_cluster() const;

  void on_boot_request(const proto::BootRequest& request);
  void on_node_report(const proto::NodeReport& report);
  void on_map_update(std::span<const Buffer> bodies);
  // A follower hears more nodes than this leader.
  void on_unheard_nodes() { unheard_time_ = view_.get_runtime().get_time(); }

  CommandResult rebuild(const proto::RebuildRequest& request, BackupTransfers& transfers);

 private:
  struct NodeConfiguration {
    std::string host;
    double weight = 0;
  };

  void update_node_details(const ClusterMap& source_map, const ClusterMap& map,
                           MonitorTables& tables) const;
  Status update_backup(const proto::RebuildRequest& request, BackupTransfers& transfers);
  [[nodiscard]] Status check_force(Epoch source_epoch) const;
  [[nodiscard]] Status check_map_arrival(Epoch known_epoch, StatusCode code) const;
  [[nodiscard]] Epoch choose_next_epoch(const ClusterMap& map) const;
  void skip_bucket_ids(ClusterMap& map) const;
  // These three return the clauses of the rebuild's message.
  std::string update_buckets(const RebuildEvidence& evidence, Epoch epoch, ClusterMap& map) const;
  std::string suspend_tables(const ClusterMap& map, Epoch epoch, MonitorTables& tables) const;
  std::string restore_state(const ClusterMap& source_map, const RebuildEvidence& evidence,
                            bool is_forced);

  ClusterView& view_;
  TimePoint start_time_;
  MapStore newest_map_;
  NodeContacts contacts_;
  std::map<NodeId, NodeConfiguration> configurations_;  // Of the running nodes.
  // The command is repeated until the nodes have called, and a large backup is slow to load.
  MonitorState backup_;
  uint64_t backup_transfer_id_ = 0;
  std::optional<TimePoint> contact_time_;
  std::optional<TimePoint> request_time_;
  std::optional<TimePoint> unheard_time_;
  std::map<NodeId, TimePoint> listing_times_;  // Of the last request, while it lacks the buckets.
};

}  // namespace picket
