// A node's weighted share of replicas or primaries, and the counts that are close enough to it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "map/placement.h"

namespace picket {

struct Quota {
  double share = 0;
  int64_t minimum = 0;
  int64_t maximum = 0;

  // How far `count` lies outside [minimum, maximum].
  [[nodiscard]] int64_t get_violation(int64_t count) const {
    return std::max({minimum - count, count - maximum, int64_t{0}});
  }
  [[nodiscard]] double get_fill(double count) const { return count / std::max(share, 1e-9); }
};

// Placement promises the first fraction of a share, and aims for the second.
inline constexpr double kPromisedTolerance = 0.05;
inline constexpr double kTargetTolerance = 0.04;

Quota make_quota(double share, double tolerance = kTargetTolerance);

// Divides `total` in proportion to `weights`. What exceeds an entry's limit goes to the others.
std::vector<double> divide_with_limits(double total, std::span<const double> weights,
                                       std::span<const double> limits);

// A domain holds at most one replica of each group, and a node at most its max_replica_count,
// whatever their weights.
std::vector<Quota> compute_replica_quotas(std::span<const PlacementNode> nodes,
                                          std::span<const uint32_t> domains, size_t group_count);

// How many groups a node may share with one rack. It serves half of them when that rack is lost.
class RackLimits {
 public:
  // Placement moves up to `batch_size` groups together.
  RackLimits(std::span<const PlacementNode> nodes, const PlacementDomains& domains,
             std::span<const Quota> quotas, size_t group_count, int64_t batch_size);

  // The index of each node's rack. They are below get_rack_count().
  [[nodiscard]] const std::vector<uint32_t>& get_racks() const { return racks_; }
  [[nodiscard]] size_t get_rack_count() const { return rack_fractions_.size(); }
  [[nodiscard]] int64_t get_limit(uint32_t node, uint32_t rack) const {
    return limits_[node * get_rack_count() + rack];
  }

 private:
  std::vector<uint32_t> racks_;
  std::vector<double> rack_fractions_;  // Of the groups that have a replica in each rack.
  std::vector<int32_t> limits_;
};

}  // namespace picket
