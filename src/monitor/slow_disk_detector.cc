#include "monitor/slow_disk_detector.h"

#include <fmt/format.h>

#include <cmath>

#include "base/test_hooks.h"
#include "monitor/node_lifecycle.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

constexpr std::array<const char*, 4> kMetricNames{"slowest sync", "median sync", "slowest read",
                                                  "median read"};
// A report covers one second, and may be 400 ms old. So one late operation shows in the samples of
// this long a time, plus its own duration.
constexpr Duration kSampleOverlap = 1400ms;
// A disk is slow after this many outliers within the window, or after two severe ones within half.
constexpr size_t kOutlierCount = 3;
constexpr Duration kOutlierWindow = 20s;
constexpr int kSevereFactor = 2;
// Where many disks have outliers, it takes more of them, so that at most this many disks are
// expected to reach the count by chance.
constexpr double kMaxChanceCount = 0.1;
constexpr size_t kMaxOutlierCount = 8;
constexpr Duration kRecentOutlierAge = 4s;
// The median of fewer operations varies like a maximum, so only the limit for maxima applies.
constexpr uint32_t kMinMedianOperationCount = 16;
constexpr Duration kHangThreshold = 2s;
constexpr unsigned kMaxRepeatCount = 4;
constexpr int kRepeatMemoryFactor = 10;

}  // namespace

void SlowDiskDetector::update_nodes() {
  disks_.resize(view_.get_map().nodes.size());
  size_t node_count = 0;
  size_t slow_count = 0;
  for (const NodeId id : view_.get_node_ids()) {
    const NodeRecord& record = view_.get_map().get_node(id);
    node_count += record.in ? 1 : 0;
    slow_count += record.in && record.slow ? 1 : 0;
    record_sample(id);
  }
  const MonitorSettings& settings = view_.get_settings();
  const size_t max_slow_count = std::max<size_t>(
      1, static_cast<size_t>(settings.slow_disk_max_fraction * static_cast<double>(node_count)));
  const Sample thresholds = compute_thresholds();
  const size_t min_outlier_count = compute_min_outlier_count(node_count);
  for (const NodeId id : view_.get_node_ids()) {
    const std::string reason = record_outliers(id, thresholds, min_outlier_count);
    if (view_.get_map().get_node(id).slow) {
      restore_or_drain_node(id);
    } else if (!reason.empty() && settings.demote_slow_disks && slow_count < max_slow_count) {
      demote_node(id, reason);
      ++slow_count;
    }
  }
}

void SlowDiskDetector::record_sample(NodeId id) {
  Disk& disk = disks_[to_number(id)];
  std::shift_right(disk.samples.begin(), disk.samples.end(), 1);
  disk.samples[0] = {};
  if (!is_sampled(id)) disk.silent_time = view_.get_time();
  // An operation that was in flight while its process was paused lasted as long as the pause.
  if (disk.silent_time &&
      view_.get_time() - *disk.silent_time <= kSampleOverlap + kSampleInterval) {
    return;
  }
  const proto::DiskReport& report = view_.get_node(id).disk;
  const auto get_median = [](uint32_t count, uint32_t median_us) {
    return microseconds(count >= kMinMedianOperationCount ? median_us : 0);
  };
  disk.samples[0] = {
      microseconds(report.sync_max_us()), get_median(report.sync_count(), report.sync_median_us()),
      microseconds(report.read_max_us()), get_median(report.read_count(), report.read_median_us())};
}

bool SlowDiskDetector::is_sampled(NodeId id) const {
  return view_.get_map().get_node(id).up && view_.is_heard(id) && view_.get_node(id).has_reported;
}

// Each peer counts with its worst recent sample, so a stall that hits most disks at about the same
// time makes none of them an outlier.
SlowDiskDetector::Sample SlowDiskDetector::compute_thresholds() const {
  const MonitorSettings& settings = view_.get_settings();
  Sample thresholds{};
  for (size_t metric = 0; metric < kMetricCount; ++metric) {
    std::vector<Duration> peaks;
    for (const NodeId id : view_.get_node_ids()) {
      if (!is_sampled(id)) continue;
      Duration& peak = peaks.emplace_back();
      for (const Sample& sample : disks_[to_number(id)].samples) {
        peak = std::max(peak, sample[metric]);
      }
    }
    if (peaks.size() < kReplicaCount) {
      thresholds[metric] = Duration::max();
      continue;
    }
    const auto median = peaks.begin() + std::ssize(peaks) / 2;
    std::ranges::nth_element(peaks, median);
    const Duration floor =
        metric % 2 == 0 ? settings.slow_disk_tail_floor : settings.slow_disk_median_floor;
    thresholds[metric] =
        std::max(floor, std::chrono::duration_cast<Duration>(*median * settings.slow_disk_ratio));
  }
  return thresholds;
}

// Each further outlier of a healthy disk is taken to be as likely as the first one of its peers.
size_t SlowDiskDetector::compute_min_outlier_count(size_t node_count) const {
  const auto affected_count = std::ranges::count_if(view_.get_node_ids(), [&](NodeId id) {
    const std::deque<Outlier>& outliers = disks_[to_number(id)].outliers;
    return !view_.get_map().get_node(id).slow && !outliers.empty() &&
           view_.get_time() - outliers.back().time <= kOutlierWindow;
  });
  if (affected_count <= 1) return 1;
  const double probability =
      static_cast<double>(affected_count - 1) / static_cast<double>(node_count);
  size_t count = 1;
  while (count<kMaxOutlierCount&& static_cast<double>(node_count) * std::pow(probability, count)>
             kMaxChanceCount) {
    ++count;
  }
  return count;
}

std::string SlowDiskDetector::record_outliers(NodeId id, const Sample& thresholds,
                                              size_t min_outlier_count) {
  Disk& disk = disks_[to_number(id)];
  const TimePoint now = view_.get_time();
  // The previous sample: by now, every peer has reported on the same period.
  const Sample& sample = disk.samples[1];
  const auto get_excess = [&](size_t metric) {
    return sample[metric] / (thresholds[metric] * 1.0);
  };
  const size_t metric = std::ranges::max(std::views::iota(size_t{0}, kMetricCount), {}, get_excess);
  const bool was_outlier = std::exchange(disk.is_outlier, get_excess(metric) >= 1);
  if (!disk.is_outlier) return {};
  if (!was_outlier || now - disk.outliers.back().time >= kSampleOverlap + sample[metric]) {
    disk.outliers.push_back({now});
    if (disk.outliers.size() > kMaxOutlierCount) disk.outliers.pop_front();
  }
  disk.outliers.back().is_severe |= get_excess(metric) >= kSevereFactor;
  const size_t count = std::ranges::count_if(
      disk.outliers, [&](const Outlier& outlier) { return now - outlier.time <= kOutlierWindow; });
  const size_t severe_count = std::ranges::count_if(disk.outliers, [&](const Outlier& outlier) {
    return outlier.is_severe && now - outlier.time <= kOutlierWindow / 2;
  });
  const bool is_repeated =
      (count >= kOutlierCount || severe_count >= 2) && count >= min_outlier_count;
  if (!is_repeated && sample[metric] < kHangThreshold) return {};
  return fmt::format("its {} took {} ms, and the limit set by its peers is {} ms",
                     kMetricNames[metric], sample[metric] / 1ms, thresholds[metric] / 1ms);
}

void SlowDiskDetector::demote_node(NodeId id, const std::string& reason) {
  PICKET_COVER("slow_disk_demoted");
  Disk& disk = disks_[to_number(id)];
  const Duration memory = kRepeatMemoryFactor * view_.get_settings().slow_disk_restore_delay;
  const bool is_repeat = disk.slow_since_time && view_.get_time() - disk.restore_time < memory;
  disk.repeat_count = is_repeat ? std::min(disk.repeat_count + 1, kMaxRepeatCount) : 0;
  disk.slow_since_time = view_.get_time();
  view_.get_draft().edit_node(id).slow = true;
  view_.get_draft().add_event(fmt::format("node {} is slow: {}", to_number(id), reason));
  view_.mark_groups_dirty(id);
}

void SlowDiskDetector::restore_or_drain_node(NodeId id) {
  const MonitorSettings& settings = view_.get_settings();
  Disk& disk = disks_[to_number(id)];
  const TimePoint now = view_.get_time();
  if (!disk.slow_since_time) disk.slow_since_time = now;
  if (!is_sampled(id)) return;
  // One outlier within the delay is noise; healthy disks have those too.
  TimePoint healthy_since_time = *disk.slow_since_time;
  if (disk.outliers.size() >= 2) {
    healthy_since_time = std::max(healthy_since_time, (disk.outliers.end() - 2)->time);
  }
  const Duration restore_delay = settings.slow_disk_restore_delay * (1 << disk.repeat_count);
  const bool has_recent_outlier =
      disk.is_outlier ||
      (!disk.outliers.empty() && now - disk.outliers.back().time < kRecentOutlierAge);
  if (!settings.demote_slow_disks ||
      (now - healthy_since_time >= restore_delay && !has_recent_outlier)) {
    disk.restore_time = now;
    view_.get_draft().edit_node(id).slow = false;
    view_.get_draft().add_event(fmt::format("node {} is no longer slow", to_number(id)));
  } else if (settings.slow_disk_drain_delay > 0s && has_recent_outlier &&
             view_.get_map().get_node(id).in && !view_.is_in_maintenance(id) &&
             now - *disk.slow_since_time >= settings.slow_disk_drain_delay &&
             check_spare_capacity(view_, {&id, 1}).ok()) {
    mark_node_out(
        view_, id, proto::OUT_SLOW,
        fmt::format("its disk has been slow for {} s", settings.slow_disk_drain_delay / 1s));
  }
}

}  // namespace picket
