// Decides which nodes are slow, whatever the cause, and when a node's primary roles may return.
//
// Each signal is a delay that is attributed to one node, and all take the same test: the delay is
// far above the median node's, more often than chance explains. Load excuses a node's delays,
// because it would move with its roles, and so does the distance of its zone. See
// journal/health-model.md. A device is compared only with those of its own kind.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "monitor/cluster_view.h"
#include "monitor/health/saturation_detector.h"

namespace picket {

class HealthEvaluator {
 public:
  explicit HealthEvaluator(ClusterView& view) : view_(view), update_time_(view.get_time()) {}

  // Call several times in each report interval. Without `has_spare_epoch`, no node is restored, and
  // none is demoted for mild stalls.
  void update_nodes(bool has_spare_epoch);

 private:
  // A node that is not demoted counts as slow for this long after its last outlier.
  static constexpr Duration kFindingLifetime = std::chrono::seconds(10);
  static constexpr Duration kHangThreshold = std::chrono::seconds(2);

  enum Signal : uint8_t {
    kSlowestSync,
    kMedianSync,
    kSlowestRead,
    kMedianRead,
    kSlowestBodyOperation,
    kMedianBodyOperation,
    kWriteQueue,
    kBodyWait,
    kLateRoundTrip,
    kMinRoundTrip,
    kQueueDelay,
    kLoopStall,
    kSignalCount
  };
  // An outlier is severe at twice its limit.
  enum Severity : uint8_t { kMild, kSevere, kSeverityCount };
  enum class Cause : uint8_t { kNone, kDisk, kLink, kStall, kQueue };
  enum DeviceKind : uint8_t { kSolidState, kHardDisk, kBodyDevice, kDeviceKindCount };
  struct Finding {
    Cause cause{};
    std::string reason;
    Signal signal = kSignalCount;  // If none was measured.
    Duration delay{};
  };

  struct SignalHistory {
    Duration delay{};
    Duration limit{};
    std::array<Duration, 2> peaks{};       // Of the current period and the one before.
    std::optional<TimePoint> excess_time;  // Since when `delay` has been above the limit.
    // When the last few outliers of at least each severity began.
    std::array<std::vector<TimePoint>, kSeverityCount> outlier_times;
  };
  struct History {
    std::array<SignalHistory, kSignalCount> signals;
    Duration average_stall{};
    TimePoint restore_time;  // Until then, its stalls prolong its backoff.
    bool has_load = false;   // The averages have a sample.
    double average_load = 0;
    double usual_load = 0;                 // Its average while the node had room.
    TimePoint queue_time;                  // When it last had a queue or a stall.
    TimePoint surge_end_time;              // Until then, a rise of load explains its queue.
    bool is_hot = false;                   // It has far more load than the median node.
    bool is_busy = false;                  // Load explains why its messages are late.
    bool has_extra_load = false;           // It has somewhat more load than the median node.
    TimePoint full_link_end_time;          // Until then, load explains the waits of its bodies.
    std::optional<TimePoint> silent_time;  // When the node was last down or not heard.
    Cause cause = Cause::kNone;            // Of NodeObservation::slow_reason.
    Signal reason_signal = kSignalCount;   // Likewise.
    Duration reason_delay{};               // Likewise.
    TimePoint reason_match_time;           // When a finding last resembled that reason.
    TimePoint confirmed_time;              // When an outlier last called for its demotion.
    TimePoint repeat_window_end_time;      // Until then, a demotion repeats the previous one.
    // The first and the last outlier of its disk since its demotion, without a long gap.
    std::optional<std::pair<TimePoint, TimePoint>> slow_disk_times;
    bool is_tested = false;  // Its bandwidth, at the end of this backoff.
    // Since when a node that is out for its slow disk has been up and not slow.
    std::optional<TimePoint> recovered_time;
    uint32_t mark_in_count = 0;  // By this leader.
  };

  // `interval` is the time since the previous update.
  void update_loads(Duration interval);
  void update_stalls(Duration interval);
  void measure_delays();
  void judge_signal(Signal signal);
  [[nodiscard]] Duration compute_limit(Signal signal, const std::vector<NodeId>& nodes) const;
  // The kind of the node's device that `signal` measures.
  [[nodiscard]] DeviceKind get_device_kind(NodeId node, Signal signal) const;
  // Replaces the `limits` of the devices that the common one does not fit.
  void set_device_limits(Signal signal, std::vector<Duration>& limits) const;
  // Of the nodes whose device is of that kind, unless they are too few: those with at least half of
  // the load of `node`, or else the three with the most load.
  [[nodiscard]] std::vector<NodeId> list_comparable_nodes(NodeId node, Signal signal) const;
  // Returns whether `delay` is an outlier now.
  bool record_outlier(NodeId node, Signal signal, Duration limit);
  // Whether the node's outliers are too many for chance, if `affected_count` nodes have had one.
  [[nodiscard]] bool is_repeated(NodeId node, Signal signal, Severity severity,
                                 size_t affected_count) const;
  // The same for the late syncs of a disk under light load, which are far apart.
  [[nodiscard]] bool has_sparse_late_syncs(NodeId node) const;
  [[nodiscard]] Finding explain_outlier(NodeId node, Signal signal, Duration limit) const;
  void record_finding(NodeId node, Finding finding);
  void forget_finding(NodeId node);
  [[nodiscard]] bool is_demoted_for_stalls(NodeId id) const;
  void demote_node(NodeId node, Severity severity);
  void drain_node(NodeId node);
  void mark_in_if_due(NodeId node);
  void end_backoff_if_due(NodeId node);

  ClusterView& view_;
  SaturationDetector saturation_{view_};
  std::vector<History> histories_;
  std::vector<NodeId> reporting_nodes_;
  std::map<uint32_t, std::vector<NodeId>> zones_;                   // Of the reporting nodes.
  std::array<std::vector<NodeId>, kDeviceKindCount> device_nodes_;  // Likewise.
  bool has_spare_epoch_ = true;
  TimePoint update_time_;
  TimePoint period_end_time_;
};

}  // namespace picket
