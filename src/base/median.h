#pragma once

#include <algorithm>
#include <vector>

namespace picket {

// The lower median, so that one outlier among two values is not the result. Zero without values.
template <class Value>
Value compute_median(std::vector<Value> values) {
  if (values.empty()) return {};
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace picket
