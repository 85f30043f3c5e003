#include "node/latency_reference.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace picket {
namespace {

constexpr size_t kIdleSampleCount = 200;
// Each pause drops half of the samples, down to this many: six pauses.
constexpr size_t kPausedSampleCount = 42;
// The tail is the median of the maxima of this many consecutive blocks of the samples, so one burst
// does not set it. That is about the 97th percentile of a long reference, and a more cautious one
// of a short reference.
constexpr size_t kBlockCount = 8;
constexpr Duration kLatencySlack = std::chrono::milliseconds(5);

Duration add_slack(Duration latency) { return latency + std::max(latency / 2, kLatencySlack); }

Duration find_median(std::vector<Duration> latencies) {
  const auto median = latencies.begin() + (std::ssize(latencies) / 2);
  std::ranges::nth_element(latencies, median);
  return *median;
}

size_t count_above(const auto& latencies, Duration limit) {
  return std::ranges::count_if(latencies, [limit](Duration one) { return one > limit; });
}

}  // namespace

void LatencyReference::keep_last_samples(size_t count) {
  while (samples_.size() > count) samples_.pop_front();
  limits_.reset();
}

void LatencyReference::add_idle_period(Duration latency) {
  samples_.push_back(latency);
  keep_last_samples(kIdleSampleCount);
}

bool LatencyReference::add_pause(std::span<const Duration> latencies, size_t min_late_count) {
  const Limits& limits = get_limits();
  const bool is_noisier = count_above(latencies, limits.tail) >= min_late_count ||
                          std::ranges::min(latencies) > limits.standing;
  // A noisy host has quiet seconds too, so the pause must be far below most of the reference.
  const bool is_quieter =
      2 * count_above(samples_, add_slack(std::ranges::max(latencies))) >= samples_.size();
  const size_t count = std::max(samples_.size() / 2, kPausedSampleCount);
  samples_.insert(samples_.end(), latencies.begin(), latencies.end());
  keep_last_samples(is_noisier || is_quieter ? 2 * latencies.size() : count);
  return is_noisier;
}

const LatencyReference::Limits& LatencyReference::get_limits() {
  if (limits_) return *limits_;
  std::vector<Duration> maxima(std::min(kBlockCount, samples_.size()));
  for (size_t index = 0; index < samples_.size(); ++index) {
    Duration& maximum = maxima[index * maxima.size() / samples_.size()];
    maximum = std::max(maximum, samples_[index]);
  }
  const Duration tail = add_slack(find_median(maxima));
  const auto late_count = static_cast<double>(count_above(maxima, tail));
  return limits_.emplace(
      tail, add_slack(find_median({samples_.begin(), samples_.end()})),
      (late_count + std::sqrt(late_count)) / static_cast<double>(samples_.size()));
}

}  // namespace picket
