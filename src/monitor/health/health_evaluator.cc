#include "monitor/health/health_evaluator.h"

#include <fmt/format.h>

#include <cmath>

#include "base/median.h"
#include "base/test_hooks.h"
#include "monitor/health/link_delays.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// How the outliers of one kind of signal are counted.
struct CountingRule {
  // The delay must stay above the limit for this long, by when the other nodes have reported on
  // the same period.
  Duration settle_time;
  Duration overlap;                  // One late operation shows in the reports for this long.
  Duration max_gap;                  // On average, between the outliers that are counted together.
  std::array<size_t, 2> min_counts;  // By severity.
};
constexpr CountingRule kDiskRule{400ms, 1400ms, 10s, {3, 2}};
constexpr CountingRule kMessageRule{0ms, 850ms, 1100ms, {3, 3}};
constexpr CountingRule kQueueRule{900ms, 900ms, 1500ms, {1, 1}};
constexpr CountingRule kStallRule{3s, 900ms, 1500ms, {1, 1}};
constexpr CountingRule kBacklogRule{0ms, 400ms, 1s, {1, 1}};

constexpr int kHardDiskTailFactor = 10;

struct SignalType {
  const char* description;
  const CountingRule& rule;
  Duration MonitorSettings::* floor;
  double floor_factor = 1;
  double ratio_factor = 1;  // Of slow_disk_ratio.
};
const std::array<SignalType, 12> kSignalTypes{{
    {"its slowest sync took", kDiskRule, &MonitorSettings::slow_disk_tail_floor},
    {"its median sync took", kDiskRule, &MonitorSettings::slow_disk_median_floor},
    {"its slowest read took", kDiskRule, &MonitorSettings::slow_disk_tail_floor},
    {"its median read took", kDiskRule, &MonitorSettings::slow_disk_median_floor},
    {"the slowest operation of its body_dir took", kDiskRule,
     &MonitorSettings::slow_hard_disk_floor, kHardDiskTailFactor},
    {"the median operation of its body_dir took", kDiskRule,
     &MonitorSettings::slow_hard_disk_floor},
    {"its large writes waited for its disk for", kBacklogRule,
     &MonitorSettings::slow_disk_tail_floor},
    {"large bodies waited on its link for", kBacklogRule, &MonitorSettings::slow_disk_tail_floor},
    // A busy host stalls for 30 ms many times in a row.
    {"its link delayed some messages by", kMessageRule, &MonitorSettings::slow_link_floor, 3},
    {"its link delays every message by", kQueueRule, &MonitorSettings::slow_link_floor},
    {"its messages were queued for", kQueueRule, &MonitorSettings::slow_link_floor, 0.2},
    // Near saturation, equal hosts differ tenfold.
    {"stalls of its process delayed its timers in each second by", kStallRule,
     &MonitorSettings::slow_link_floor, 1.6, 2},
}};

// The median of fewer operations varies like a maximum, so only the limit for maxima applies.
constexpr uint32_t kMinMedianOperationCount = 16;
// An operation that was in flight during a pause or a partition lasted as long as that did.
constexpr Duration kIgnoredTimeAfterSilence = 2s;
constexpr Duration kPeakPeriod = 1s;
// Round trips that are late in every report for this long are no chance, however noisy the hosts.
constexpr Duration kMaxLateRoundTripTime = 2s;
// Where many nodes have had an outlier within the window, it takes more of them, so that at most
// this many nodes are expected to reach the count by chance.
constexpr double kMaxChanceCount = 0.1;
constexpr Duration kChanceWindow = 20s;
constexpr size_t kMaxOutlierCount = 8;
// Up to this many syncs a second, late ones may be too far apart for kDiskRule. Then
// kMaxOutlierCount severe ones within the window count.
constexpr uint32_t kMaxLightSyncCount = 16;
constexpr Duration kSparseOutlierWindow = 5min;

// A host that is short of CPU stalls in every second, but may deliver most messages on time. Each
// report's stalls are capped at this multiple of the limit, so that two pauses of any length stay
// below kStallRule.
constexpr Duration kStallAveragePeriod = 5s;
constexpr double kMaxStallLimitFactor = 3.75;
// A host without primary roles has less load and stalls less. So its backoff lasts until its stalls
// have been below this share of the limit for kFindingLifetime.
constexpr int kRestoreStallDivisor = 2;

// A node has room while its queue is shorter than this.
constexpr Duration kMaxQueueDelay = 8ms;
// It is busy if its load exceeds its own average and that of the median node with room: one of them
// by the first ratio, and the other by the second.
constexpr double kHighBusyRatio = 1.2;
constexpr double kLowBusyRatio = 1.05;
constexpr Duration kUsualLoadPeriod = 1s;
// A node is hot with this many times the median node's load.
constexpr double kHotRatio = 1.5;
// The same for a single report, whose load varies by a quarter with large bodies.
constexpr double kSuddenHotRatio = 2;
// A surge of the whole cluster explains the queue of a node that carries this share of the median.
constexpr double kMinSurgeLoadShare = 0.5;
// A saturated node's load no longer rises, so a surge explains the queue that it started until that
// has been gone for kUsualLoadPeriod, or for this long.
constexpr Duration kSurgeMemory = 30s;
// Less than this explains no delay, whatever the other nodes' load. It equals 4 MiB/s of bodies.
constexpr double kMinBusyLoad = 256;

// A link is full if its node's load, which counts both directions, is this many times the capacity
// of the median node's link.
constexpr double kFullLinkRatio = 1.5;
constexpr Duration kFullLinkMemory = 2s;  // A wait is reported for that long after its cause.

double get_weight(const ClusterView& view, NodeId id) {
  const double weight = view.get_map().get_node(id).weight;
  return weight > 0 ? weight : 1;
}

double get_load(const ClusterView& view, NodeId id) {
  return view.get_node(id).load.messages_per_s() / get_weight(view, id);
}

// In the unit of LoadReport::messages_per_s. Infinite unless two nodes have measured theirs.
double compute_link_capacity(const ClusterView& view, const std::vector<NodeId>& nodes) {
  std::vector<double> capacities;
  for (const NodeId id : nodes) {
    if (const uint32_t capacity = view.get_node(id).load.link_capacity_per_s()) {
      capacities.push_back(capacity);
    }
  }
  return capacities.size() < 2 || PICKET_WEAKENED("demote_full_link")
             ? std::numeric_limits<double>::infinity()
             : compute_median(std::move(capacities));
}

}  // namespace

void HealthEvaluator::update_nodes(bool has_spare_epoch) {
  has_spare_epoch_ = has_spare_epoch;
  histories_.resize(view_.get_map().nodes.size());
  reporting_nodes_.clear();
  zones_.clear();
  for (std::vector<NodeId>& nodes : device_nodes_) nodes.clear();
  for (const NodeId id : view_.get_node_ids()) {
    if (view_.has_recent_report(id)) {
      reporting_nodes_.push_back(id);
      device_nodes_[get_device_kind(id, kMedianSync)].push_back(id);
      if (view_.get_node(id).disk.has_body()) device_nodes_[kBodyDevice].push_back(id);
      if (const auto zone = view_.get_map().get_node(id).zone) zones_[*zone].push_back(id);
    } else {
      histories_[to_number(id)].silent_time = view_.get_time();
    }
    end_backoff_if_due(id);
    mark_in_if_due(id);
    // Its remaining groups wait for a successor that answers, or that has room.
    const NodeObservation& node = view_.get_node(id);
    if (node.primary_count > 0 && (node.is_handing_over || view_.get_map().get_node(id).slow)) {
      view_.mark_groups_dirty(id);
    }
  }
  const Duration interval = view_.get_time() - std::exchange(update_time_, view_.get_time());
  update_loads(interval);
  update_stalls(interval);
  measure_delays();
  for (uint8_t signal = 0; signal < kSignalCount; ++signal) judge_signal(Signal{signal});
  for (const NodeId id : saturation_.find_saturated_nodes(reporting_nodes_)) {
    if (histories_[to_number(id)].is_hot) continue;
    PICKET_COVER("saturated_node_found");
    record_finding(id, {Cause::kQueue,
                        fmt::format("clients held back {}% of its requests while other nodes were "
                                    "down",
                                    view_.get_node(id).load.throttled_percent())});
    demote_node(id, kSevere);
  }
}

void HealthEvaluator::update_loads(Duration interval) {
  const TimePoint now = view_.get_time();
  const double weight = std::min(1.0, 1.0 * interval / kUsualLoadPeriod);
  std::vector<double> loads;
  std::vector<double> average_loads;
  for (const NodeId id : reporting_nodes_) {
    NodeObservation& node = view_.get_node(id);
    History& history = histories_[to_number(id)];
    const double load = loads.emplace_back(get_load(view_, id));
    // Averages that began at zero would make each change of the leader a surge.
    if (!std::exchange(history.has_load, true) && !PICKET_WEAKENED("election_is_surge")) {
      history.usual_load = history.average_load = load;
    }
    node.has_room = microseconds(node.load.queue_delay_us()) < kMaxQueueDelay;
    if (node.has_room) history.usual_load += (load - history.usual_load) * weight;
    average_loads.push_back(history.average_load += (load - history.average_load) * weight);
  }
  const double median_load = compute_median(std::move(loads));
  const double median_average = compute_median(std::move(average_loads));
  const bool is_surge =
      median_load > kHighBusyRatio * median_average && !PICKET_WEAKENED("demote_in_surge");
  const double link_capacity = compute_link_capacity(view_, reporting_nodes_);
  for (const NodeId id : reporting_nodes_) {
    const NodeObservation& node = view_.get_node(id);
    History& history = histories_[to_number(id)];
    const double load = get_load(view_, id);
    const double messages_per_s = std::max(load, history.average_load) * get_weight(view_, id);
    const bool is_loaded = messages_per_s >= kMinBusyLoad && !PICKET_WEAKENED("demote_busy_node");
    if (is_loaded && messages_per_s >= kFullLinkRatio * link_capacity) {
      history.full_link_end_time = now + kFullLinkMemory;
    }
    history.has_extra_load = is_loaded && history.average_load > kHighBusyRatio * median_average;
    history.is_hot = is_loaded && (history.average_load > kHotRatio * median_average ||
                                   load > kSuddenHotRatio * median_average);
    if (!node.has_room || node.load.has_new_queue() ||
        microseconds(node.load.loop_stall_us()) >= view_.get_settings().slow_link_floor) {
      history.queue_time = now;
      if (history.is_hot || (is_loaded && is_surge && load >= kMinSurgeLoadShare * median_load)) {
        history.surge_end_time = now + kSurgeMemory;
      }
    }
    const auto [low_load, high_load] = std::minmax(median_average, history.usual_load);
    if (now - history.queue_time > kUsualLoadPeriod) history.surge_end_time = {};
    history.is_busy =
        now < history.surge_end_time ||
        (is_loaded && load > std::max(kHighBusyRatio * low_load, kLowBusyRatio * high_load));
  }
}

void HealthEvaluator::update_stalls(Duration interval) {
  const double weight = std::min(1.0, 1.0 * interval / kStallAveragePeriod);
  for (const NodeId id : reporting_nodes_) {
    History& history = histories_[to_number(id)];
    const NodeObservation& node = view_.get_node(id);
    // A surge of the cluster is no excuse: it raises the median node's stalls, and so the limit.
    const bool is_saturated = PICKET_WEAKENED("surge_excuses_stalls")
                                  ? history.is_busy
                                  : history.has_extra_load && !node.has_room;
    const bool is_excused = is_saturated || history.is_hot || PICKET_WEAKENED("ignore_stalls");
    Duration stall = is_excused ? 0s : Duration(microseconds(node.load.loop_stall_us()));
    const Duration limit = PICKET_WEAKENED("fixed_stall_cap") ? compute_limit(kLoopStall, {})
                                                              : history.signals[kLoopStall].limit;
    if (stall > limit * kMaxStallLimitFactor) {
      stall = std::chrono::duration_cast<Duration>(limit * kMaxStallLimitFactor);
    }
    history.average_stall +=
        std::chrono::duration_cast<Duration>((stall - history.average_stall) * weight);
    if (history.average_stall > limit / kRestoreStallDivisor &&
        !PICKET_WEAKENED("restore_stalling_node")) {
      history.restore_time = view_.get_time() + kFindingLifetime;
    }
  }
}

void HealthEvaluator::measure_delays() {
  const TimePoint now = view_.get_time();
  const bool starts_period = now >= period_end_time_;
  if (starts_period) period_end_time_ = now + kPeakPeriod;
  const std::vector<LinkDelays> links = attribute_link_delays(view_, reporting_nodes_);
  for (const NodeId id : reporting_nodes_) {
    const NodeObservation& node = view_.get_node(id);
    const LinkDelays& link = links[to_number(id)];
    History& history = histories_[to_number(id)];
    const std::array<Duration, kSignalCount> delays{microseconds(node.disk.sync_max_us()),
                                                    microseconds(node.disk.sync_median_us()),
                                                    microseconds(node.disk.read_max_us()),
                                                    microseconds(node.disk.read_median_us()),
                                                    microseconds(node.disk.body().max_us()),
                                                    microseconds(node.disk.body().median_us()),
                                                    microseconds(node.load.backlog_us()),
                                                    link.body_wait,
                                                    link.late_round_trip,
                                                    microseconds(node.load.min_round_trip_us()),
                                                    microseconds(node.load.queue_delay_us()),
                                                    history.average_stall};
    auto& signals = history.signals;
    if (history.silent_time && now - *history.silent_time < kIgnoredTimeAfterSilence) {
      for (SignalHistory& signal : signals) signal.delay = signal.peaks[0] = signal.peaks[1] = 0s;
      continue;
    }
    for (size_t index = 0; index < kSignalCount; ++index) {
      SignalHistory& signal = signals[index];
      signal.delay = delays[index];
      if (starts_period) signal.peaks = {0s, signal.peaks[0]};
      signal.peaks[0] = std::max(signal.peaks[0], signal.delay);
    }
    // What is no evidence against this node still sets the limit of the others, through the peaks.
    if (node.disk.sync_count() < kMinMedianOperationCount) signals[kMedianSync].delay = 0s;
    if (node.disk.read_count() < kMinMedianOperationCount) signals[kMedianRead].delay = 0s;
    signals[kWriteQueue].delay -= microseconds(node.load.loop_stall_us());
    // Large writes queue at any hard disk, and this one has signals of its own.
    if (node.disk.has_body()) signals[kWriteQueue].delay = 0s;
    signals[kBodyWait].delay = PICKET_WEAKENED("ignore_backlog") ? 0s : link.own_body_wait;
    // The load of a node in its backoff may be that of the bandwidth test.
    if (history.is_hot && !node.is_backing_off) {
      signals[kWriteQueue].delay = signals[kBodyWait].delay = 0s;
    }
    if (now < history.full_link_end_time) signals[kBodyWait].delay = 0s;
    if (history.is_busy) {
      for (const Signal signal : {kLateRoundTrip, kMinRoundTrip, kQueueDelay}) {
        signals[signal].delay = 0s;
      }
    }
  }
}

// Each node counts with its recent peak, so a stall that hits most of them at about the same time
// makes none of them an outlier.
Duration HealthEvaluator::compute_limit(Signal signal, const std::vector<NodeId>& nodes) const {
  std::vector<Duration> peaks;
  peaks.reserve(nodes.size());
  for (const NodeId id : nodes) {
    peaks.push_back(std::ranges::max(histories_[to_number(id)].signals[signal].peaks));
  }
  const MonitorSettings& settings = view_.get_settings();
  const SignalType& type = kSignalTypes[signal];
  const double ratio =
      settings.slow_disk_ratio * (PICKET_WEAKENED("common_stall_ratio") ? 1 : type.ratio_factor);
  return std::chrono::duration_cast<Duration>(
      std::max(settings.*type.floor * type.floor_factor, compute_median(std::move(peaks)) * ratio));
}

HealthEvaluator::DeviceKind HealthEvaluator::get_device_kind(NodeId id, Signal signal) const {
  if (signal == kSlowestBodyOperation || signal == kMedianBodyOperation) return kBodyDevice;
  return view_.get_node(id).disk.is_hard_disk() && !PICKET_WEAKENED("compare_all_disks")
             ? kHardDisk
             : kSolidState;
}

void HealthEvaluator::set_device_limits(Signal signal, std::vector<Duration>& limits) const {
  const bool is_body_signal = signal == kSlowestBodyOperation || signal == kMedianBodyOperation;
  const bool is_median =
      signal == kMedianSync || signal == kMedianRead || signal == kMedianBodyOperation;
  const Duration hard_disk_floor =
      view_.get_settings().slow_hard_disk_floor * (is_median ? 1 : kHardDiskTailFactor);
  for (const DeviceKind kind : {kSolidState, kHardDisk, kBodyDevice}) {
    const std::vector<NodeId>& nodes = device_nodes_[kind];
    if (is_body_signal != (kind == kBodyDevice) || nodes.size() == reporting_nodes_.size())
      continue;
    const bool has_peers = nodes.size() >= kReplicaCount;
    const Duration limit = has_peers ? compute_limit(signal, nodes) : Duration();
    for (const NodeId id : nodes) {
      Duration& node_limit = limits[to_number(id)];
      if (has_peers) {
        node_limit = limit;
      } else if (kind != kSolidState) {
        node_limit = std::max(node_limit, hard_disk_floor);
      }
    }
  }
}

std::vector<NodeId> HealthEvaluator::list_comparable_nodes(NodeId id, Signal signal) const {
  const auto get_node_load = [this](NodeId node) { return get_load(view_, node); };
  std::vector<NodeId> nodes = device_nodes_[get_device_kind(id, signal)];
  if (nodes.size() < kReplicaCount) nodes = reporting_nodes_;
  const auto third = nodes.begin() + std::min<ptrdiff_t>(kReplicaCount, std::ssize(nodes)) - 1;
  std::ranges::nth_element(nodes, third, std::greater(), get_node_load);
  const double min_load = std::min(get_node_load(id) / 2, get_node_load(*third));
  std::erase_if(nodes, [&](NodeId node) { return get_node_load(node) < min_load; });
  return nodes;
}

void HealthEvaluator::judge_signal(Signal signal) {
  const bool is_disk = signal < kWriteQueue;
  if (device_nodes_[kBodyDevice].empty() &&
      (signal == kSlowestBodyOperation || signal == kMedianBodyOperation))
    return;
  const Duration common_limit = reporting_nodes_.size() < kReplicaCount
                                    ? Duration::max()
                                    : compute_limit(signal, reporting_nodes_);
  // What the other nodes of its zone share is the zone's distance, or its link to the others.
  std::vector<Duration> limits(histories_.size(), common_limit);
  for (const auto& [zone, nodes] : zones_) {
    if (signal < kBodyWait || nodes.size() < 2) continue;
    const Duration limit = std::max(common_limit, compute_limit(signal, nodes));
    for (const NodeId id : nodes) limits[to_number(id)] = limit;
  }
  if (signal <= kWriteQueue) set_device_limits(signal, limits);
  std::vector<std::pair<NodeId, Duration>> outliers;
  std::array<size_t, kSeverityCount> affected_counts{};
  for (const NodeId id : reporting_nodes_) {
    Duration limit = limits[to_number(id)];
    // Load slows any disk, so idle ones are no measure. It explains no hang.
    if (const Duration delay = histories_[to_number(id)].signals[signal].delay;
        is_disk && delay >= limit && delay < kHangThreshold) {
      limit = std::max(limit, compute_limit(signal, list_comparable_nodes(id, signal)));
    }
    if (record_outlier(id, signal, limit)) outliers.emplace_back(id, limit);
    for (const Severity severity : {kMild, kSevere}) {
      const auto& times = histories_[to_number(id)].signals[signal].outlier_times[severity];
      affected_counts[severity] +=
          !times.empty() && view_.get_time() - times.back() <= kChanceWindow ? 1 : 0;
    }
  }
  for (const auto& [id, limit] : outliers) {
    const History& history = histories_[to_number(id)];
    const Duration delay = history.signals[signal].delay;
    const bool is_severe = (is_disk && delay >= kHangThreshold) ||
                           (signal == kBodyWait && history.is_tested) ||
                           is_repeated(id, signal, kSevere, affected_counts[kSevere]);
    const bool is_frequent = is_severe || is_repeated(id, signal, kMild, affected_counts[kMild]);
    if (!is_frequent && (signal != kSlowestSync || !has_sparse_late_syncs(id))) continue;
    const bool is_urgent = is_severe || signal != kLoopStall;
    if (!is_urgent && !has_spare_epoch_ && !view_.get_map().get_node(id).slow) continue;
    record_finding(id, explain_outlier(id, signal, limit));
    demote_node(id, is_severe ? kSevere : kMild);
    if (is_disk && is_frequent) drain_node(id);
  }
}

bool HealthEvaluator::record_outlier(NodeId id, Signal signal, Duration limit) {
  const TimePoint now = view_.get_time();
  SignalHistory& history = histories_[to_number(id)].signals[signal];
  const bool is_disk = signal < kWriteQueue;
  history.limit = limit;
  if (history.delay < limit) {
    history.excess_time.reset();
    return false;
  }
  const CountingRule& rule = kSignalTypes[signal].rule;
  history.excess_time = history.excess_time.value_or(now);
  if (now - *history.excess_time < rule.settle_time) return false;
  // A disk also reports the operations that are unfinished.
  const Duration overlap = rule.overlap + (is_disk ? history.delay : 0s);
  for (const Severity severity : {kMild, kSevere}) {
    std::vector<TimePoint>& times = history.outlier_times[severity];
    if (history.delay / (severity + 1) < limit) break;
    if (!times.empty() && now - times.back() < overlap) continue;
    if (times.size() == kMaxOutlierCount) times.erase(times.begin());
    times.push_back(now);
  }
  return true;
}

// Each further outlier of a healthy node is taken to be as likely as the first one of its peers.
// Those include the slow nodes, so each demotion that only moves a delay needs more evidence.
bool HealthEvaluator::is_repeated(NodeId id, Signal signal, Severity severity,
                                  size_t affected_count) const {
  const CountingRule& rule = kSignalTypes[signal].rule;
  const SignalHistory& history = histories_[to_number(id)].signals[signal];
  const bool is_continuous = signal == kLateRoundTrip && history.excess_time &&
                             view_.get_time() - *history.excess_time >= kMaxLateRoundTripTime &&
                             !PICKET_WEAKENED("continuous_delay_is_chance");
  const auto node_count = static_cast<double>(reporting_nodes_.size());
  const double probability = (static_cast<double>(affected_count) - 1) / node_count;
  size_t count = rule.min_counts[severity];
  while (count < kMaxOutlierCount && !is_continuous &&
         (node_count * std::pow(probability, count) > kMaxChanceCount) &&
         !PICKET_WEAKENED("ignore_chance_of_outliers")) {
    ++count;
  }
  const auto& times = history.outlier_times[severity];
  return times.size() >= count && view_.get_time() - times.back() <= rule.max_gap &&
         times.back() - times[times.size() - count] <= rule.max_gap * (count - 1);
}

// Where most disks with a similar load have had a late sync in the window, they are normal.
bool HealthEvaluator::has_sparse_late_syncs(NodeId id) const {
  const auto count_late_syncs = [this](NodeId node) -> size_t {
    return std::ranges::count_if(
        histories_[to_number(node)].signals[kSlowestSync].outlier_times[kSevere],
        [this](TimePoint time) { return view_.get_time() - time <= kSparseOutlierWindow; });
  };
  if (view_.get_node(id).disk.sync_count() > kMaxLightSyncCount ||
      count_late_syncs(id) < kMaxOutlierCount)
    return false;
  const std::vector<NodeId> nodes = list_comparable_nodes(id, kSlowestSync);
  return 2 * std::ranges::count(nodes, size_t{0}, count_late_syncs) > std::ssize(nodes);
}

// A stall, a queue and a link's delay all lengthen round trips, so the node's report decides.
HealthEvaluator::Finding HealthEvaluator::explain_outlier(NodeId id, Signal signal,
                                                          Duration limit) const {
  const Duration delay = histories_[to_number(id)].signals[signal].delay;
  const auto make_finding = [&](Cause cause, const char* description) {
    return Finding{cause,
                   fmt::format("{} {} ms, and the limit set by its peers is {} ms", description,
                               delay / 1ms, limit / 1ms),
                   signal, delay};
  };
  const char* description = kSignalTypes[signal].description;
  if (signal < kBodyWait) return make_finding(Cause::kDisk, description);
  if (signal == kBodyWait) return make_finding(Cause::kLink, description);
  if (signal == kLoopStall) return make_finding(Cause::kStall, description);
  const proto::LoadReport& load = view_.get_node(id).load;
  const auto explains_delay = [&](uint32_t duration_us) {
    return 2 * microseconds(duration_us) >= delay;
  };
  // A process that stalls for most of the time has no short round trip either.
  const bool is_distant = explains_delay(load.min_round_trip_us()) &&
                          load.min_round_trip_us() >= 2 * load.queue_delay_us() &&
                          load.min_round_trip_us() >= load.loop_stall_us() / 2;
  if (is_distant) return make_finding(Cause::kLink, "its link delays every message by");
  if (explains_delay(load.loop_stall_us())) {
    return make_finding(Cause::kStall, "stalls of its process delayed its messages by");
  }
  return explains_delay(load.queue_delay_us())
             ? make_finding(Cause::kQueue, kSignalTypes[kQueueDelay].description)
             : make_finding(Cause::kLink, description);
}

}  // namespace picket
