#include "simulation/capacity/load_recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "proto/envelope.pb.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

bool contains_time(DurationRange period, Duration time) {
  return time >= period.minimum && time < period.maximum;
}

}  // namespace

Duration CallSummary::get_latency(double quantile) const {
  if (latencies.empty()) {
    return {};
  }
  return latencies[static_cast<size_t>(quantile * static_cast<double>(latencies.size() - 1))];
}

std::string format_summary(const PeriodSummary& summary) {
  constexpr std::array<const char*, kCallKindCount> kNames{"get", "put", "hot get", "hot put"};
  std::string line =
      fmt::format("goodput {:6.0f}, {} errors", summary.goodput, summary.all_calls.error_count);
  for (size_t kind = 0; kind < kCallKindCount; ++kind) {
    const CallSummary& calls = summary.calls_by_kind[kind];
    if (calls.get_call_count() > 0) {
      line +=
          fmt::format(" | {} {:.1f}/{:.0f}/{:.0f}", kNames[kind], calls.get_latency(0.5) / 1.0ms,
                      calls.get_latency(0.99) / 1.0ms, calls.get_latency(0.999) / 1.0ms);
    }
  }
  return line + fmt::format(
                    " ms | {:.2f} requests/call, {:.0f} messages/s, busy {:.0f}/{:.0f}% | "
                    "{} epochs, {} handovers, {} demotions, {} down",
                    summary.requests_per_call, summary.messages_per_node_s,
                    100 * summary.median_utilization, 100 * summary.max_utilization,
                    summary.epoch_count, summary.handover_count, summary.demotion_count,
                    summary.down_count);
}

LoadRecorder::LoadRecorder(Cluster& cluster)
    : cluster_(cluster),
      nodes_(cluster.get_map().nodes.begin(), cluster.get_map().nodes.end()),
      is_handing_over_(nodes_.size()) {
  for (const GroupRecord& group : cluster.get_map().groups) {
    primaries_.push_back(group.primary);
  }
  initial_primaries_ = primaries_;
  cluster.on_message = [this](const MessageView& message) { record_message(message); };
  cluster.on_new_epoch = [this](const ClusterMap& map) { record_map(map); };
  take_sample();
}

std::function<void(bool)> LoadRecorder::begin_call(CallKind kind, NodeId primary) {
  ++pending_count_;
  CallRecord& call = calls_.emplace_back(kind, primary, true, cluster_.get_world().get_time());
  return [this, &call](bool is_ok) {
    --pending_count_;
    call.is_ok = is_ok;
    call.end_time = cluster_.get_world().get_time();
  };
}

void LoadRecorder::take_sample() {
  Sample& sample = samples_.emplace_back(totals_);
  sample.time = cluster_.get_world().get_time();
  for (size_t node = 0; node < nodes_.size(); ++node) {
    sample.busy_times.push_back(cluster_.get_network().get_capacity_model().get_busy_time(
        cluster_.get_nodes()[node].get_host()));
  }
  cluster_.get_world().schedule(kSampleInterval, [this] { take_sample(); });
}

void LoadRecorder::record_message(const MessageView& message) {
  const proto::ClientRequest& request = message.envelope.has_forward_request()
                                            ? message.envelope.forward_request().request()
                                            : message.envelope.client_request();
  totals_.request_count += request.has_read() || request.has_write() ? 1 : 0;
  totals_.node_message_count += message.sender.role == Role::kNode ? 1 : 0;
}

void LoadRecorder::record_map(const ClusterMap& map) {
  EpochRecord& epoch = epochs_.emplace_back(cluster_.get_world().get_time());
  for (size_t node = 0; node < nodes_.size(); ++node) {
    const NodeRecord previous = std::exchange(nodes_[node], map.nodes[node]);
    epoch.demotion_count += nodes_[node].slow && !previous.slow ? 1 : 0;
    epoch.down_count += previous.up && !nodes_[node].up ? 1 : 0;
  }
  for (size_t group = 0; group < primaries_.size(); ++group) {
    const NodeId previous = std::exchange(primaries_[group], map.groups[group].primary);
    if (previous == primaries_[group]) {
      continue;
    }
    const NodeId initial = initial_primaries_[group];
    const bool is_failover = primaries_[group] != initial;
    epoch.changed_groups.emplace_back(group, is_failover);
    if (!is_failover) {
      is_handing_over_[to_number(initial)] = false;
    } else if (previous == initial && map.get_node(initial).up &&
               !is_handing_over_[to_number(initial)]) {
      is_handing_over_[to_number(initial)] = true;
      ++epoch.handover_count;
    }
  }
}

PeriodSummary LoadRecorder::summarize(DurationRange period, std::optional<NodeId> primary) const {
  PeriodSummary summary;
  summarize_calls(period, primary, summary);
  summarize_samples(period, summary);
  summary.primary_change_counts.resize(primaries_.size());
  summary.failover_counts.resize(primaries_.size());
  for (const EpochRecord& epoch : epochs_) {
    if (!contains_time(period, epoch.time)) {
      continue;
    }
    ++summary.epoch_count;
    summary.handover_count += epoch.handover_count;
    summary.demotion_count += epoch.demotion_count;
    summary.down_count += epoch.down_count;
    for (const auto& [group, is_failover] : epoch.changed_groups) {
      ++summary.primary_change_counts[group];
      summary.failover_counts[group] += is_failover ? 1 : 0;
    }
  }
  return summary;
}

void LoadRecorder::summarize_calls(DurationRange period, std::optional<NodeId> primary,
                                   PeriodSummary& summary) const {
  const Duration now = cluster_.get_world().get_time();
  size_t success_count = 0;
  for (const CallRecord& call : calls_) {
    if (call.primary != primary.value_or(call.primary)) {
      continue;
    }
    success_count += call.is_ok && contains_time(period, call.end_time) ? 1 : 0;
    if (!contains_time(period, call.start_time)) {
      continue;
    }
    const Duration latency = std::min(call.end_time, now) - call.start_time;
    for (CallSummary* calls : {&summary.calls_by_kind[to_number(call.kind)], &summary.all_calls}) {
      if (call.is_ok) {
        calls->latencies.push_back(latency);
      } else {
        ++calls->error_count;
        calls->max_error_latency = std::max(calls->max_error_latency, latency);
      }
    }
  }
  for (CallSummary& calls : summary.calls_by_kind) {
    std::ranges::sort(calls.latencies);
  }
  std::ranges::sort(summary.all_calls.latencies);
  summary.goodput = static_cast<double>(success_count) * (1.0s / (period.maximum - period.minimum));
}

void LoadRecorder::summarize_samples(DurationRange period, PeriodSummary& summary) const {
  const auto find_sample = [this](Duration time) -> const Sample& {
    return *std::ranges::min_element(samples_, {}, [time](const Sample& sample) {
      return std::chrono::abs(sample.time - time);
    });
  };
  const Sample& first = find_sample(period.minimum);
  const Sample& last = find_sample(period.maximum);
  if (&first == &last) {
    return;
  }
  const double duration_s = (last.time - first.time) / 1.0s;
  const auto call_count = std::ranges::count_if(calls_, [&](const CallRecord& call) {
    return contains_time({first.time, last.time}, call.start_time);
  });
  summary.requests_per_call = static_cast<double>(last.request_count - first.request_count) /
                              std::max(static_cast<double>(call_count), 1.0);
  summary.messages_per_node_s =
      static_cast<double>(last.node_message_count - first.node_message_count) / duration_s /
      static_cast<double>(nodes_.size());
  std::vector<double> utilizations(nodes_.size());
  for (size_t node = 0; node < nodes_.size(); ++node) {
    utilizations[node] = (last.busy_times[node] - first.busy_times[node]) / 1.0s / duration_s;
  }
  std::ranges::sort(utilizations);
  summary.median_utilization = utilizations[utilizations.size() / 2];
  summary.max_utilization = utilizations.back();
}

}  // namespace picket::sim
