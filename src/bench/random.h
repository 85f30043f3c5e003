// Fast, seeded random numbers for workloads and payloads.
#pragma once

#include <cmath>
#include <cstdint>

namespace picket::bench {

// The wyrand generator. Its n-th output costs one multiplication, for any n.
class Random {
 public:
  explicit Random(uint64_t seed, uint64_t skipped_count = 0)
      : state_(seed + (skipped_count * kIncrement)) {}

  uint64_t draw_bits() {
    state_ += kIncrement;
    const __uint128_t product = __uint128_t{state_} * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }
  uint64_t draw_below(uint64_t bound) {
    return static_cast<uint64_t>((__uint128_t{draw_bits()} * bound) >> 64);
  }
  // Returns a number in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  // The mean is 1.
  double draw_exponential() { return -std::log1p(-draw_fraction()); }

 private:
  static constexpr uint64_t kIncrement = 0xa0761d6478bd642f;
  uint64_t state_;
};

inline uint64_t combine_seeds(uint64_t first, uint64_t second) {
  return Random(Random(first).draw_bits() + second).draw_bits();
}

// Draws index i of `count` with a probability proportional to (i + 1)^-exponent, exactly and in
// constant memory, by rejection-inversion: it inverts the integral of x^-exponent, and accepts a
// part of each rank's area that equals the rank's weight.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t count, double exponent)
      : count_(count),
        exponent_(exponent),
        area_start_(integrate(1.5) - 1),
        area_end_(integrate(static_cast<double>(count) + 0.5)) {}

  uint64_t draw_index(Random& random) const {
    if (exponent_ == 0) return random.draw_below(count_);
    while (true) {
      const double area = area_start_ + (random.draw_fraction() * (area_end_ - area_start_));
      const double rank =
          std::fmin(std::fmax(std::round(invert_integral(area)), 1), static_cast<double>(count_));
      if (area >= integrate(rank + 0.5) - std::pow(rank, -exponent_)) {
        return static_cast<uint64_t>(rank) - 1;
      }
    }
  }

 private:
  [[nodiscard]] double integrate(double rank) const {
    const double power = 1 - exponent_;
    return power == 0 ? std::log(rank) : std::expm1(power * std::log(rank)) / power;
  }
  [[nodiscard]] double invert_integral(double area) const {
    const double power = 1 - exponent_;
    return std::exp(power == 0 ? area : std::log1p(power * area) / power);
  }

  uint64_t count_;
  double exponent_;
  double area_start_;
  double area_end_;
};

}  // namespace picket::bench
