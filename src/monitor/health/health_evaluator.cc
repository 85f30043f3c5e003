#include "monitor/health/health_evaluator.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "base/median.h"
#include "base/test_hooks.h"
#include "monitor/placement/node_lifecycle.h"
#include "monitor/placement/spare_capacity.h"
#include "proto/envelope.pb.h"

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
constexpr CountingRule kBacklogRule{0ms, 400ms, 1s, {1, 1}};

struct SignalType {
  const char* description;
  const CountingRule& rule;
  Duration MonitorSettings::* floor;
  double floor_factor = 1;
};
// A busy host stalls for 30 ms many times in a row, and then shows neither signal of its messages.
const std::array<SignalType, 8> kSignalTypes{{
    {"its slowest sync took", kDiskRule, &MonitorSettings::slow_disk_tail_floor},
    {"its median sync took", kDiskRule, &MonitorSettings::slow_disk_median_floor},
    {"its slowest read took", kDiskRule, &MonitorSettings::slow_disk_tail_floor},
    {"its median read took", kDiskRule, &MonitorSettings::slow_disk_median_floor},
    {"round trips to several peers took", kMessageRule, &MonitorSettings::slow_link_floor, 3},
    {"round trips to most peers took", kMessageRule, &MonitorSettings::slow_link_floor},
    {"its messages were queued for", kQueueRule, &MonitorSettings::slow_link_floor, 0.2},
    {"its large writes waited for", kBacklogRule, &MonitorSettings::slow_disk_tail_floor},
}};

// The median of fewer operations varies like a maximum, so only the limit for maxima applies.
constexpr uint32_t kMinMedianOperationCount = 16;
// One reporter never suffices, because it may be the cause.
constexpr size_t kMinReporterCount = 2;
// An operation that was in flight during a pause or a partition lasted as long as that did.
constexpr Duration kIgnoredTimeAfterSilence = 2s;
constexpr Duration kPeakPeriod = 1s;
constexpr Duration kHangThreshold = 2s;
// Where many nodes have had an outlier within the window, it takes more of them, so that at most
// this many nodes are expected to reach the count by chance.
constexpr double kMaxChanceCount = 0.1;
constexpr Duration kChanceWindow = 20s;
constexpr size_t kMaxOutlierCount = 8;
// Up to this many syncs a second, late ones may be too far apart for kDiskRule. Then
// kMaxOutlierCount severe ones within the window count.
constexpr uint32_t kMaxLightSyncCount = 16;
constexpr Duration kSparseOutlierWindow = 5min;

// A node has room while its queue is shorter than this.
constexpr Duration kMaxQueueDelay = 8ms;
// It is busy if its load exceeds its own average and that of the median node with room: one of them
// by the first ratio, and the other by the second.
constexpr double kHighBusyRatio = 1.2;
constexpr double kLowBusyRatio = 1.05;
constexpr Duration kUsualLoadPeriod = 1s;
// A queue draws probes, which displace the requests that caused it. So a node with this many times
// the median load stays busy until it has room, or for this long.
constexpr double kSurgeRatio = 1.5;
constexpr Duration kSurgeMemory = 10s;
// A link that cannot send this much is slow whatever the other nodes send.
constexpr uint32_t kMinBusyKibPerSecond = 4096;

// A slow node stays so for this long after its last outlier, whatever flap_backoff is.
constexpr Duration kMinDemotionTime = 2s;
constexpr Duration kBandwidthTestTime = 1500ms;
constexpr Duration kWithheldDemotionLifetime = 10s;
constexpr uint32_t kMaxMarkInCount = 3;

// The delay that `share` of a node's peers report, of which only the late ones are in `delays`.
Duration find_reported_delay(std::vector<Duration>& delays, uint32_t peer_count, double share) {
  const size_t count =
      std::max(kMinReporterCount, static_cast<size_t>(std::ceil(share * peer_count)));
  if (delays.size() < count) return {};
  std::ranges::sort(delays, std::greater());
  return delays[count - 1];
}

// A backlog is a wait for a third of the peers, so it includes their loops' stalls and the node's
// own.
Duration compute_stall_duration(const ClusterView& view, NodeId id) {
  std::set<NodeId> peers;
  std::vector<Duration> stalls;
  for (const GroupId group : view.get_node(id).groups) {
    for (const Member& member : view.get_map().get_group(group).members) {
      if (member.node != id && view.has_recent_report(member.node) &&
          peers.insert(member.node).second) {
        stalls.emplace_back(microseconds(view.get_node(member.node).load.loop_stall_us()));
      }
    }
  }
  return microseconds(view.get_node(id).load.loop_stall_us()) +
         find_reported_delay(stalls, stalls.size(), 1.0 / 3);
}

double get_load(const ClusterView& view, NodeId id) {
  const double weight = view.get_map().get_node(id).weight;
  return view.get_node(id).load.messages_per_s() / (weight > 0 ? weight : 1);
}

}  // namespace

void HealthEvaluator::update_nodes() {
  histories_.resize(view_.get_map().nodes.size());
  reporting_nodes_.clear();
  for (const NodeId id : view_.get_node_ids()) {
    if (view_.has_recent_report(id)) {
      reporting_nodes_.push_back(id);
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
  update_loads();
  const bool starts_period = view_.get_time() >= period_end_time_;
  if (starts_period) period_end_time_ = view_.get_time() + kPeakPeriod;
  update_send_rates(starts_period);
  measure_delays(starts_period);
  for (uint8_t signal = 0; signal < kSignalCount; ++signal) judge_signal(Signal{signal});
}

void HealthEvaluator::update_loads() {
  const TimePoint now = view_.get_time();
  const double weight =
      std::min(1.0, 1.0 * (now - std::exchange(update_time_, now)) / kUsualLoadPeriod);
  std::vector<double> loads;
  for (const NodeId id : reporting_nodes_) {
    NodeObservation& node = view_.get_node(id);
    node.has_room = microseconds(node.load.queue_delay_us()) < kMaxQueueDelay;
    const Duration backlog = microseconds(node.load.backlog_us());
    if (!node.has_room || backlog >= view_.get_settings().slow_disk_tail_floor) continue;
    double& usual_load = histories_[to_number(id)].usual_load;
    usual_load += (loads.emplace_back(get_load(view_, id)) - usual_load) * weight;
  }
  const double median_load = compute_median(std::move(loads));
  for (const NodeId id : reporting_nodes_) {
    History& history = histories_[to_number(id)];
    const auto [low_load, high_load] = std::minmax(median_load, history.usual_load);
    const double load = get_load(view_, id);
    const NodeObservation& node = view_.get_node(id);
    if (node.has_room && !node.load.has_new_queue()) {
      history.surge_end_time = {};
    } else if (load > kSurgeRatio * median_load) {
      history.surge_end_time = now + kSurgeMemory;
    }
    history.is_busy = (now < history.surge_end_time ||
                       load > std::max(kHighBusyRatio * low_load, kLowBusyRatio * high_load)) &&
                      !PICKET_WEAKENED("demote_busy_node");
  }
}

// A primary sends each body twice, so it can fill its link with no more messages than its backups
// get.
void HealthEvaluator::update_send_rates(bool starts_period) {
  std::vector<uint32_t> rates;
  rates.reserve(reporting_nodes_.size());
  for (const NodeId id : reporting_nodes_) {
    auto& peaks = histories_[to_number(id)].peak_sent_kib_per_s;
    if (starts_period) peaks = {0, peaks[0]};
    peaks[0] = std::max(peaks[0], view_.get_node(id).load.sent_kib_per_s());
    rates.push_back(std::ranges::max(peaks));
  }
  const double busy_rate =
      std::max<double>(kMinBusyKibPerSecond, kSurgeRatio * compute_median(std::move(rates)));
  for (const NodeId id : reporting_nodes_) {
    History& history = histories_[to_number(id)];
    // During a backoff, the bodies may be those of the bandwidth test.
    history.is_busy |= std::ranges::max(history.peak_sent_kib_per_s) > busy_rate &&
                       !view_.get_node(id).is_backing_off && !PICKET_WEAKENED("demote_busy_node");
  }
}

void HealthEvaluator::measure_delays(bool starts_period) {
  const TimePoint now = view_.get_time();
  std::vector<std::vector<Duration>> round_trips(histories_.size());
  for (const NodeId reporter : reporting_nodes_) {
    for (const auto& [id, time] : view_.get_node(reporter).late_peers) {
      round_trips[to_number(id)].push_back(time);
    }
  }
  for (const NodeId id : reporting_nodes_) {
    const NodeObservation& node = view_.get_node(id);
    const std::array<Duration, kSignalCount> delays{
        microseconds(node.disk.sync_max_us()),
        microseconds(node.disk.sync_median_us()),
        microseconds(node.disk.read_max_us()),
        microseconds(node.disk.read_median_us()),
        find_reported_delay(round_trips[to_number(id)], node.peer_count, 0.15),
        find_reported_delay(round_trips[to_number(id)], node.peer_count, 2.0 / 3),
        microseconds(node.load.queue_delay_us()),
        microseconds(PICKET_WEAKENED("ignore_backlog") ? 0 : node.load.backlog_us())};
    History& history = histories_[to_number(id)];
    const bool is_ignored =
        history.silent_time && now - *history.silent_time < kIgnoredTimeAfterSilence;
    for (size_t index = 0; index < kSignalCount; ++index) {
      SignalHistory& signal = history.signals[index];
      signal.delay = is_ignored ? 0s : delays[index];
      if (starts_period) signal.peaks = {0s, signal.peaks[0]};
      signal.peaks[0] = std::max(signal.peaks[0], signal.delay);
    }
    // What is no evidence against this node still sets the limit of the others, through the peaks.
    auto& signals = history.signals;
    if (node.disk.sync_count() < kMinMedianOperationCount) signals[kMedianSync].delay = 0s;
    if (node.disk.read_count() < kMinMedianOperationCount) signals[kMedianRead].delay = 0s;
    Duration& backlog = signals[kBacklog].delay;
    if (backlog >= view_.get_settings().slow_disk_tail_floor) {
      backlog -= std::min(backlog, compute_stall_duration(view_, id));
    }
  }
}

// Each node counts with its recent peak, so a stall that hits most of them at about the same time
// makes none of them an outlier.
Duration HealthEvaluator::compute_limit(Signal signal, const std::vector<NodeId>& nodes) const {
  if (nodes.size() < kReplicaCount) return Duration::max();
  std::vector<Duration> peaks;
  peaks.reserve(nodes.size());
  for (const NodeId id : nodes) {
    peaks.push_back(std::ranges::max(histories_[to_number(id)].signals[signal].peaks));
  }
  const MonitorSettings& settings = view_.get_settings();
  const SignalType& type = kSignalTypes[signal];
  return std::chrono::duration_cast<Duration>(
      std::max(settings.*type.floor * type.floor_factor,
               compute_median(std::move(peaks)) * settings.slow_disk_ratio));
}

std::vector<NodeId> HealthEvaluator::list_comparable_nodes(NodeId id) const {
  const auto get_node_load = [this](NodeId node) { return get_load(view_, node); };
  std::vector<NodeId> nodes = reporting_nodes_;
  const auto third = nodes.begin() + std::min<ptrdiff_t>(kReplicaCount, std::ssize(nodes)) - 1;
  std::ranges::nth_element(nodes, third, std::greater(), get_node_load);
  const double min_load = std::min(get_node_load(id) / 2, get_node_load(*third));
  std::erase_if(nodes, [&](NodeId node) { return get_node_load(node) < min_load; });
  return nodes;
}

void HealthEvaluator::judge_signal(Signal signal) {
  const bool is_disk = signal < kLatestMessages;
  const Duration common_limit = compute_limit(signal, reporting_nodes_);
  std::vector<std::pair<NodeId, Duration>> outliers;
  std::array<size_t, kSeverityCount> affected_counts{};
  for (const NodeId id : reporting_nodes_) {
    Duration limit = common_limit;
    // Load slows any disk, so idle ones are no measure. It explains no hang.
    if (const Duration delay = histories_[to_number(id)].signals[signal].delay;
        is_disk && delay >= limit && delay < kHangThreshold) {
      limit = std::max(limit, compute_limit(signal, list_comparable_nodes(id)));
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
                           (signal == kBacklog && history.is_tested) ||
                           is_repeated(id, signal, kSevere, affected_counts[kSevere]);
    const bool is_frequent = is_severe || is_repeated(id, signal, kMild, affected_counts[kMild]);
    if (!is_frequent && (signal != kSlowestSync || !has_sparse_late_syncs(id))) continue;
    demote_node(id, is_severe ? kSevere : kMild,
                fmt::format("{} {} ms, and the limit set by its peers is {} ms",
                            kSignalTypes[signal].description, delay / 1ms, limit / 1ms));
    if (is_disk && is_frequent) drain_node(id);
  }
}

bool HealthEvaluator::record_outlier(NodeId id, Signal signal, Duration limit) {
  const TimePoint now = view_.get_time();
  SignalHistory& history = histories_[to_number(id)].signals[signal];
  const bool is_disk = signal < kLatestMessages;
  if (history.delay < limit || (!is_disk && histories_[to_number(id)].is_busy)) {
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
  const auto node_count = static_cast<double>(reporting_nodes_.size());
  const double probability = (static_cast<double>(affected_count) - 1) / node_count;
  size_t count = rule.min_counts[severity];
  while (count < kMaxOutlierCount &&
         (node_count * std::pow(probability, count) > kMaxChanceCount) &&
         !PICKET_WEAKENED("ignore_chance_of_outliers")) {
    ++count;
  }
  const auto& times = histories_[to_number(id)].signals[signal].outlier_times[severity];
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
  const std::vector<NodeId> nodes = list_comparable_nodes(id);
  return 2 * std::ranges::count(nodes, size_t{0}, count_late_syncs) > std::ssize(nodes);
}

// Half of the slots are kept for severe outliers. A node that is down has no roles in any case, so
// it takes no slot. A hung disk needs none, because its node would refuse puts as a primary.
void HealthEvaluator::demote_node(NodeId id, Severity severity, const std::string& reason) {
  const MonitorSettings& settings = view_.get_settings();
  if (!settings.demote_slow_disks) return;
  History& history = histories_[to_number(id)];
  history.confirmed_time = view_.get_time();
  if (!view_.get_map().get_node(id).slow) {
    size_t node_count = 0;
    size_t slow_count = 0;
    for (const NodeRecord& record : view_.get_map().nodes) {
      node_count += record.in ? 1 : 0;
      slow_count += record.in && record.up && record.slow ? 1 : 0;
    }
    const size_t slot_count = std::max<size_t>(
        2, static_cast<size_t>(settings.slow_disk_max_fraction * static_cast<double>(node_count)));
    const bool is_withheld = slow_count >= (severity == kSevere ? slot_count : slot_count / 2) &&
                             !view_.has_hung_disk(id);
    view_.get_node(id).is_demotion_withheld = is_withheld;
    if (is_withheld && !view_.get_node(id).is_backing_off) return;
    if (!is_withheld) {
      PICKET_COVER("slow_node_demoted");
      view_.get_draft().edit_node(id).slow = true;
      view_.get_draft().edit_details(id).set_slow_reason(reason);
      view_.get_draft().add_event(fmt::format("node {} is slow: {}", to_number(id), reason));
      view_.mark_groups_dirty(id);
    }
  }
  history.is_tested = false;
  view_.begin_backoff(id);
}

void HealthEvaluator::drain_node(NodeId id) {
  const Duration delay = view_.get_settings().slow_disk_drain_delay;
  const std::optional<TimePoint>& slow_time = histories_[to_number(id)].slow_time;
  if (delay > 0s && slow_time && view_.get_time() - *slow_time >= delay &&
      view_.get_map().get_node(id).in && !view_.is_in_maintenance(id) &&
      check_spare_capacity(view_, {&id, 1}).ok()) {
    mark_node_out(view_, id, proto::OUT_SLOW,
                  fmt::format("its disk has been slow for {} s", delay / 1s));
  }
}

// A drained disk gets only probes, and may be slow again under load. Each return copies its share
// of the data twice at worst, so it waits four times as long as the one before.
void HealthEvaluator::mark_in_if_due(NodeId id) {
  const NodeRecord& record = view_.get_map().get_node(id);
  History& history = histories_[to_number(id)];
  if (view_.get_draft().get_details(id).out_reason() != proto::OUT_SLOW || !record.up ||
      record.slow || view_.get_node(id).is_demotion_withheld) {
    history.recovered_time.reset();
    return;
  }
  history.recovered_time = history.recovered_time.value_or(view_.get_time());
  const Duration delay =
      view_.get_settings().slow_disk_drain_delay * (1 << (2 * history.mark_in_count));
  if (view_.get_time() - *history.recovered_time < delay || !view_.has_recent_report(id)) return;
  history.mark_in_count = std::min(history.mark_in_count + 1, kMaxMarkInCount);
  mark_node_in(view_, id);
}

// A narrow link looks healthy once its node has no primary roles, so it is tested first.
void HealthEvaluator::end_backoff_if_due(NodeId id) {
  const MonitorSettings& settings = view_.get_settings();
  const TimePoint now = view_.get_time();
  const NodeRecord& record = view_.get_map().get_node(id);
  NodeObservation& node = view_.get_node(id);
  History& history = histories_[to_number(id)];
  history.slow_time = record.slow ? history.slow_time.value_or(now) : std::optional<TimePoint>();
  if (now - history.confirmed_time >= kWithheldDemotionLifetime) node.is_demotion_withheld = false;
  // An earlier leader demoted it.
  if (record.slow && !node.is_backing_off) view_.begin_backoff(id);
  // The handover was part of this failure, which has its own backoff.
  if (!record.up && !record.slow) node.is_backing_off = history.is_tested = false;
  if (!node.is_backing_off || !view_.has_recent_report(id)) return;
  if (settings.demote_slow_disks || !record.slow) {
    if (now < node.backoff_end_time || now - history.confirmed_time < kMinDemotionTime) return;
    if (!history.is_tested && settings.flap_backoff > 0s &&
        !PICKET_WEAKENED("return_without_bandwidth_test")) {
      history.is_tested = true;
      node.backoff_end_time = now + kBandwidthTestTime;
      proto::Envelope request;
      request.mutable_probe_request()->set_tests_bandwidth(true);
      return view_.get_runtime().send(make_endpoint(id), Lane::kControl, request, {});
    }
  }
  history.is_tested = false;
  view_.end_backoff(id);
  if (!record.slow) return;
  view_.get_draft().edit_node(id).slow = false;
  view_.get_draft().add_event(fmt::format("node {} is no longer slow", to_number(id)));
}

}  // namespace picket
