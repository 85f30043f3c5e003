// A seeded generator (SplitMix64) whose draws do not depend on the standard library's version.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/types.h"

namespace picket::sim {

struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t draw_bits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  // Returns a value in [0, count).
  uint64_t draw_index(uint64_t count) { return (__uint128_t{draw_bits()} * count) >> 64; }
  // Returns a value in [minimum, maximum].
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }
  bool draw_bool(double probability) {
    return probability > 0 && static_cast<double>(draw_bits() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_integer(range.minimum.count(), range.maximum.count()));
  }
  // `values` must not be empty.
  template <class Range>
  auto draw_element(const Range& values) {
    return *std::next(std::begin(values), draw_index(std::size(values)));
  }
  template <class T>
  T draw_choice(std::initializer_list<T> values) {
    return draw_element(values);
  }

 private:
  uint64_t state_;
};

}  // namespace picket::sim
