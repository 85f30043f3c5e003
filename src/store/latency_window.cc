#include "store/latency_window.h"

#include <algorithm>
#include <utility>

namespace picket {
namespace {

constexpr Duration kWindow = std::chrono::seconds(1);
constexpr Duration kInterval = std::chrono::milliseconds(100);
constexpr size_t kSamplesPerInterval = 32;
// A healthy disk finishes within the first delay, so the timer rarely wakes the process.
constexpr Duration kFirstStallTimerDelay = std::chrono::milliseconds(5);
constexpr Duration kStallTimerInterval = std::chrono::milliseconds(2);
constexpr Duration kNormalTimerLateness = std::chrono::microseconds(500);

uint32_t convert_to_microseconds(Duration duration) {
  return static_cast<uint32_t>(std::clamp<int64_t>(duration.count() / 1000, 0, UINT32_MAX));
}

}  // namespace

LatencyWindow::Operation LatencyWindow::begin_operation(TimePoint now) {
  if (unfinished_.empty()) start_stall_timer(kFirstStallTimerDelay, now);
  return unfinished_.insert(unfinished_.end(), subtract_stalls(now));
}

Duration LatencyWindow::end_operation(Operation operation, TimePoint now) {
  const Duration latency = subtract_stalls(now) - *operation;
  unfinished_.erase(operation);
  if (unfinished_.empty()) runtime_.cancel_timer(stall_timer_);
  if (intervals_.empty() || now - intervals_.back().start >= kInterval) {
    remove_old_intervals(now);
    intervals_.push_back({.start = now});
  }
  Interval& interval = intervals_.back();
  ++total_count_;
  ++interval.count;
  interval.maximum = std::max(interval.maximum, latency);
  if (interval.samples.size() < kSamplesPerInterval) interval.samples.push_back(latency);
  return latency;
}

LatencyWindow::Summary LatencyWindow::summarize(TimePoint now) {
  remove_old_intervals(now);
  std::vector<Duration> samples;
  Duration maximum{};
  auto count = static_cast<uint32_t>(unfinished_.size());
  for (const TimePoint start : unfinished_) {
    samples.push_back(subtract_stalls(now) - start);
    maximum = std::max(maximum, samples.back());
  }
  for (const Interval& interval : intervals_) {
    samples.insert(samples.end(), interval.samples.begin(), interval.samples.end());
    maximum = std::max(maximum, interval.maximum);
    count += interval.count;
  }
  if (samples.empty()) return {};
  const auto median = samples.begin() + (std::ssize(samples) / 2);
  std::ranges::nth_element(samples, median);
  return {count, convert_to_microseconds(*median), convert_to_microseconds(maximum)};
}

void LatencyWindow::start_stall_timer(Duration delay, TimePoint now) {
  stall_start_time_ = now + delay + kNormalTimerLateness;
  stall_timer_ = runtime_.start_timer(delay, [this] {
    const TimePoint time = runtime_.get_time();
    subtract_stalls(time);
    start_stall_timer(kStallTimerInterval, time);
  });
}

TimePoint LatencyWindow::subtract_stalls(TimePoint now) {
  if (now > stall_start_time_) stall_duration_ += now - std::exchange(stall_start_time_, now);
  return now - stall_duration_;
}

void LatencyWindow::remove_old_intervals(TimePoint now) {
  while (!intervals_.empty() && now - intervals_.front().start > kWindow) intervals_.pop_front();
}

}  // namespace picket
