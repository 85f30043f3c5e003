#include "client/records/node_backlog.h"

#include <algorithm>
#include <cmath>

namespace picket {
namespace {

using Seconds = std::chrono::duration<double>;

// Of a new sample in the geometric mean.
constexpr double kSampleWeight = 0.25;

}  // namespace

void NodeBacklog::add_entry(Entry& entry, uint64_t bytes, TimePoint start_time) {
  entry.unlink();
  entry.bytes_ = bytes;
  entry.delivered_bytes_at_start_ = delivered_bytes_;
  entry.start_time_ = start_time;
  entries_.push_back(entry);
}

void NodeBacklog::finish_entry(Entry& entry, TimePoint now) {
  while (entry.is_linked()) entries_.pop_front();
  delivered_bytes_ += entry.bytes_;
  const double sample = static_cast<double>(delivered_bytes_ - entry.delivered_bytes_at_start_) /
                        Seconds(std::max(now - entry.start_time_, Duration(1))).count();
  bytes_per_s_ =
      bytes_per_s_ == 0 ? sample : bytes_per_s_ * std::pow(sample / bytes_per_s_, kSampleWeight);
}

bool NodeBacklog::exceeds_delay(Duration delay) const {
  const double max_bytes =
      bytes_per_s_ == 0 ? kMaxBodyBytes : bytes_per_s_ * Seconds(delay).count();
  uint64_t bytes = 0;
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    bytes += entry.bytes_;
    return static_cast<double>(bytes) > max_bytes;
  });
}

}  // namespace picket
