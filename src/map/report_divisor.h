// In a large cluster, a node that has no news sends only every nth periodic report, so that the
// monitor leader's load stays bounded. The leader's timeouts for reports grow by the same factor.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/failover_timings.h"
#include "map/cluster_map.h"

namespace picket {

class ReportDivisor {
 public:
  // Takes constant time unless `map` has a new epoch.
  void update_divisor(const FailoverTimings& timings, const ClusterMap& map) {
    constexpr uint32_t kDivisorFeatureVersion = 5;
    if (std::exchange(counted_epoch_, map.epoch) != map.epoch) {
      node_count_ = std::ranges::count_if(
          map.nodes, [](const NodeRecord& node) { return node.incarnation != 0; });
    }
    const int64_t reports_per_interval =
        std::max<int64_t>(static_cast<int64_t>(timings.max_reports_per_s) *
                              timings.get_report_interval() / std::chrono::seconds(1),
                          1);
    const bool is_limited =
        map.feature_version >= kDivisorFeatureVersion && node_count_ > reports_per_interval;
    divisor_ = is_limited ? (node_count_ - 1) / reports_per_interval + 1 : 1;
  }

  [[nodiscard]] int64_t get_divisor() const { return divisor_; }

 private:
  Epoch counted_epoch_{};
  int64_t node_count_ = 0;
  int64_t divisor_ = 1;
};

}  // namespace picket
