// A node's weighted share of replicas or primaries, and the counts that are close enough to it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace picket {

struct Quota {
  double share = 0;
  int64_t minimum = 0;
  int64_t maximum = 0;

  // How far `count` lies outside [minimum, maximum].
  [[nodiscard]] int64_t get_violation(int64_t count) const {
    return std::max({minimum - count, count - maximum, int64_t{0}});
  }
  [[nodiscard]] double get_fill(double count) const { return count / std::max(share, 1e-9); }
};

Quota make_quota(double share);

// Divides `total` in proportion to `weights`. What exceeds an entry's limit goes to the others.
std::vector<double> divide_with_limits(double total, std::span<const double> weights,
                                       std::span<const double> limits);

}  // namespace picket
