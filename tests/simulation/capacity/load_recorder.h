// Records the calls, messages, maps and host utilization of a loaded cluster, and summarizes any
// period of them.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulation/cluster/cluster.h"

namespace picket::sim {

// The keys that are not hot are cold.
enum class CallKind : uint8_t { kColdRead, kColdWrite, kHotRead, kHotWrite };
inline constexpr size_t kCallKindCount = 4;

// The calls that started in a period. An unfinished one counts with its age.
struct CallSummary {
  std::vector<Duration> latencies;  // Of those that have not failed. Sorted.
  size_t error_count = 0;
  Duration max_error_latency{};

  // Zero if `latencies` is empty.
  [[nodiscard]] Duration get_latency(double quantile) const;
  [[nodiscard]] size_t get_call_count() const { return latencies.size() + error_count; }
};

struct PeriodSummary {
  std::array<CallSummary, kCallKindCount> calls_by_kind;
  CallSummary all_calls;
  double goodput = 0;  // Calls that succeeded in the period, per second.
  // Reads and writes that were sent to nodes, by clients or by other nodes, per started call.
  double requests_per_call = 0;
  double messages_per_node_s = 0;  // Sent by the nodes.
  double median_utilization = 0;   // Of the nodes' hosts.
  double max_utilization = 0;
  size_t epoch_count = 0;
  size_t handover_count = 0;  // A node that is up began to lose its initial primary roles.
  size_t demotion_count = 0;  // A node was marked slow.
  size_t down_count = 0;      // A node was marked down.
  std::vector<size_t> primary_change_counts;  // Of each group.
  std::vector<size_t> failover_counts;        // The changes that were not to the initial primary.

  [[nodiscard]] const CallSummary& get_calls(CallKind kind) const {
    return calls_by_kind[to_number(kind)];
  }
};

// One line.
std::string format_summary(const PeriodSummary& summary);

class LoadRecorder {
 public:
  // The resolution of the message counts and of the utilization.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

  // Sets `cluster.on_message` and `cluster.on_new_epoch`.
  explicit LoadRecorder(Cluster& cluster);

  // Returns the function to call when the call ends.
  std::function<void(bool is_ok)> begin_call(CallKind kind, NodeId primary);
  [[nodiscard]] size_t get_pending_count() const { return pending_count_; }
  // `period` is in the World's time. With `primary`, only the calls for that node's keys count.
  [[nodiscard]] PeriodSummary summarize(DurationRange period, std::optional<NodeId> primary) const;

 private:
  struct CallRecord {
    CallKind kind{};
    NodeId primary{};
    bool is_ok = true;
    Duration start_time{};
    Duration end_time = Duration::max();
  };
  // Totals since the start.
  struct Sample {
    Duration time{};
    uint64_t request_count = 0;
    uint64_t node_message_count = 0;
    std::vector<Duration> busy_times;
  };
  struct EpochRecord {
    Duration time{};
    size_t handover_count = 0;
    size_t demotion_count = 0;
    size_t down_count = 0;
    std::vector<std::pair<size_t, bool>> changed_groups;  // With whether it is a failover.
  };

  void take_sample();
  void record_message(const MessageView& message);
  void record_map(const ClusterMap& map);
  void summarize_calls(DurationRange period, std::optional<NodeId> primary,
                       PeriodSummary& summary) const;
  void summarize_samples(DurationRange period, PeriodSummary& summary) const;

  Cluster& cluster_;
  std::deque<CallRecord> calls_;
  size_t pending_count_ = 0;
  Sample totals_;
  std::vector<Sample> samples_;
  std::vector<EpochRecord> epochs_;
  std::vector<NodeRecord> nodes_;  // Of the last map.
  std::vector<NodeId> primaries_;
  std::vector<NodeId> initial_primaries_;
  std::vector<bool> is_handing_over_;  // By node. Until one of its roles returns.
};

}  // namespace picket::sim
