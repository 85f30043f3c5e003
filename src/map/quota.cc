#include "map/quota.h"

#include <cmath>

namespace picket {

Quota make_quota(double share) {
  constexpr double kTolerance = 0.04;
  constexpr double kRoundingError = 1e-6;
  const double minimum =
      std::min(std::floor(share + kRoundingError), std::ceil(share * (1 - kTolerance)));
  const double maximum =
      std::max(std::ceil(share - kRoundingError), std::floor(share * (1 + kTolerance)));
  return {share, static_cast<int64_t>(minimum), static_cast<int64_t>(maximum)};
}

std::vector<double> divide_with_limits(double total, std::span<const double> weights,
                                       std::span<const double> limits) {
  std::vector<size_t> order;
  for (size_t index = 0; index < weights.size(); ++index) {
    if (weights[index] > 0) order.push_back(index);
  }
  // The entries that reach their limit first come first.
  std::ranges::stable_sort(order, {}, [&](size_t index) { return limits[index] / weights[index]; });
  std::vector<double> remaining_weights(order.size() + 1);
  for (size_t rank = order.size(); rank-- > 0;) {
    remaining_weights[rank] = remaining_weights[rank + 1] + weights[order[rank]];
  }
  std::vector<double> shares(weights.size());
  for (size_t rank = 0; rank < order.size(); ++rank) {
    const size_t index = order[rank];
    shares[index] =
        std::clamp(total * weights[index] / remaining_weights[rank], 0.0, limits[index]);
    total -= shares[index];
  }
  return shares;
}

}  // namespace picket
