// Estimates how full each node would be after its moves, or after others have been marked out.
#pragma once

#include <array>
#include <span>

#include "map/fragment_placement.h"
#include "monitor/cluster_view.h"
#include "monitor/placement/placement_units.h"

namespace picket {

enum class SpaceUsage : uint8_t {
  kLiveBytes,  // With the index, as a fraction of the space that reserves and other files leave.
  kAllBytes,   // With the store's garbage and reserves, and the files of other programs.
};

enum class Device : uint8_t {
  kMain,           // A node's body_dir, or its data_dir if it has none.
  kDataDirectory,  // The data_dir beside a body_dir. Other nodes' counts as unlimited.
};

// The bytes that each node can still receive before one of its devices reaches kMaxFill. All
// placement units are taken to have the same size.
class ReceiveSpace {
 public:
  explicit ReceiveSpace(const ClusterView& view);

  [[nodiscard]] bool has_space_for_replica(GroupId group, NodeId node) const;
  // Subtracts the bytes that `node` lacks of `group`. Returns false, and subtracts nothing, if they
  // do not fit.
  bool reserve_replica(GroupId group, NodeId node);
  // Returns how many further replicas of whole units fit on `node`.
  [[nodiscard]] int64_t count_free_replicas(NodeId node) const;
  // For fragments.
  [[nodiscard]] double get_free_bytes(NodeId node) const;
  // Of one unit, on the main device.
  [[nodiscard]] double get_unit_bytes() const { return devices_.front().replica_bytes; }

 private:
  struct DeviceEstimate {
    double replica_bytes = 0;  // Of one unit.
    double body_bytes = 0;
    std::vector<double> free_bytes;  // By node. Infinite if its capacity is unknown.
  };

  [[nodiscard]] DeviceEstimate estimate_device(Device device) const;
  [[nodiscard]] double estimate_lacking_bytes(const DeviceEstimate& device, GroupId group,
                                              NodeId node) const;

  const ClusterView& view_;
  PlacementUnits units_;
  std::array<DeviceEstimate, 2> devices_;  // By Device.
};

// Returns the input of a placement of fragments, indexed by NodeId, without the running moves.
std::vector<FragmentNode> list_fragment_nodes(const ClusterView& view, const ReceiveSpace& space);

// Fails, with the cause, if the nodes that would receive the replicas and fragments of `leaving`
// lack the space.
Status check_spare_capacity(const ClusterView& view, std::span<const NodeId> leaving,
                            SpaceUsage usage = SpaceUsage::kLiveBytes);
// Whether `node`, which is out, has the free space for its share of the replicas.
bool has_space_for_share(const ClusterView& view, NodeId node);

}  // namespace picket
