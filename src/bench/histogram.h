// A mergeable latency histogram with 32 buckets for each power of two, so at most 3.2% wide.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace picket::bench {

// Stands for the latency of a failed request, because JSON has no infinity.
inline constexpr double kFailedLatencyMs = 1e9;

struct Histogram {
  static constexpr size_t kMaxBucketCount = 1088;  // Covers 2^38 microseconds.

  void record_latency(uint64_t latency_us);
  void merge(const Histogram& other);
  // Includes the failed requests.
  [[nodiscard]] uint64_t get_count() const;
  // Returns the upper bound of the bucket that holds the quantile, kFailedLatencyMs if the quantile
  // is a failed request, and 0 for an empty histogram.
  [[nodiscard]] double get_quantile_ms(double quantile) const;

  std::vector<uint64_t> bucket_counts;
  uint64_t failure_count = 0;
  uint64_t max_us = 0;
};

}  // namespace picket::bench
