// S17: what the nodes that call empty monitors show about a map that may be out of date, and which
// members each group gets as a result. journal/monitor-rebuild.md has the argument.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "map/cluster_map.h"
#include "proto/report.pb.h"

namespace picket {

// The nodes that have called. A node is in one table at most.
struct NodeContacts {
  std::map<NodeId, Epoch> running;  // With the epoch of the map that it holds.
  std::map<NodeId, proto::BootRequest> booting;
};

// The bucket serial numbers that a rebuild skips at least.
inline constexpr uint64_t kMinBucketIdGap = uint64_t{1} << 30;

class RebuildEvidence {
 public:
  // `map` is the newest one that a node or the backup has. `contacts` must outlive the object.
  RebuildEvidence(const ClusterMap& map, const NodeContacts& contacts);

  // Fails with kConditionFailed while a node that has not called may hold a newer copy.
  [[nodiscard]] Status check_completeness() const;
  // Whether the nodes show that no key or document was changed after `map`. Such a change succeeds
  // only once nodes hold its map, and a node that has restarted may have been one of them.
  [[nodiscard]] bool is_map_confirmed() const;
  // Returns the map with the disks that have called, and each group at its newest copies.
  [[nodiscard]] ClusterMap make_map(Epoch next_epoch) const;
  // Of every disk that has called, retired ones included: `accept-loss` may choose their copies.
  // The first returns the buckets that may have been created after `map`.
  [[nodiscard]] std::set<BucketId> list_newer_buckets() const;
  [[nodiscard]] std::set<BucketId> list_versioned_buckets() const;
  // The highest that `map` or a disk shows.
  [[nodiscard]] uint32_t get_feature_version() const;

 private:
  struct Copy {
    Version last_version;
    Member holder;

    auto operator<=>(const Copy&) const = default;
  };

  void split_groups();
  void add_disk(NodeId node, const proto::BootRequest& request);
  void protect_older_copies(size_t group, GroupRecord& record) const;
  void retire_members_without_copy(size_t group, GroupRecord& record) const;
  void end_absent_boots(Epoch next_epoch, ClusterMap& map) const;
  [[nodiscard]] bool is_running(NodeId node) const;
  [[nodiscard]] size_t count_running_members(const GroupRecord& record) const;
  [[nodiscard]] bool is_record_current(size_t group) const;
  [[nodiscard]] bool has_newer_log(size_t group) const;
  [[nodiscard]] bool has_every_copy(size_t group, bool has_every_node) const;
  [[nodiscard]] bool has_every_stored_node() const;

  // The functions above take a group's index in this map, which has split as far as the disks have.
  ClusterMap map_;
  const GroupLayout source_layout_;
  const NodeContacts& contacts_;
  std::vector<NodeId> current_disks_;      // The booting nodes with current disks, sorted.
  std::vector<std::vector<Copy>> copies_;  // On those disks: for each group, the newest first.
};

}  // namespace picket
