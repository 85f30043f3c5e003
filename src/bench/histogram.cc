#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace picket::bench {
namespace {

constexpr size_t kSubBucketBits = 5;

size_t get_bucket_index(uint64_t latency_us) {
  const size_t shift =
      std::max<size_t>(std::bit_width(latency_us), kSubBucketBits + 1) - kSubBucketBits - 1;
  return std::min((shift << kSubBucketBits) + (latency_us >> shift),
                  Histogram::kMaxBucketCount - 1);
}

uint64_t get_upper_bound_us(size_t index) {
  const size_t shift = std::max<size_t>(index >> kSubBucketBits, 1) - 1;
  return ((index - (shift << kSubBucketBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::record_latency(uint64_t latency_us) {
  const size_t index = get_bucket_index(latency_us);
  if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
  ++bucket_counts[index];
  max_us = std::max(max_us, latency_us);
}

void Histogram::merge(const Histogram& other) {
  bucket_counts.resize(std::max(bucket_counts.size(), other.bucket_counts.size()));
  for (size_t index = 0; index < other.bucket_counts.size(); ++index) {
    bucket_counts[index] += other.bucket_counts[index];
  }
  failure_count += other.failure_count;
  max_us = std::max(max_us, other.max_us);
}

uint64_t Histogram::get_count() const {
  return std::accumulate(bucket_counts.begin(), bucket_counts.end(), failure_count);
}

double Histogram::get_quantile_ms(double quantile) const {
  const uint64_t count = get_count();
  if (count == 0) return 0;
  const double rank = std::max(1.0, std::ceil((quantile * static_cast<double>(count)) - 1e-6));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    cumulative_count += bucket_counts[index];
    if (static_cast<double>(cumulative_count) >= rank) {
      return static_cast<double>(std::min(get_upper_bound_us(index), max_us)) / 1000;
    }
  }
  return kFailedLatencyMs;
}

}  // namespace picket::bench
