#include "node/listing_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxTickDelay = 5ms;
constexpr Duration kRateDoublingTime = 5s;
constexpr Duration kIdleDelay = 1s;

}  // namespace

void ListingBudget::on_tick(Duration tick_delay, uint64_t keyed_request_count, TimePoint now) {
  const Duration interval = std::min(now - std::exchange(tick_time_, now), kRateDoublingTime);
  if (std::exchange(keyed_request_count_, keyed_request_count) != keyed_request_count) {
    idle_time_ = now + kIdleDelay;
  }
  is_idle_ = now >= idle_time_;
  if (is_idle_) {
    rate_ = kMinRate;
    seek_balance_ = get_capacity();
    return;
  }
  if (tick_delay > kMaxTickDelay) {
    rate_ = std::max(rate_ / 2, kMinRate);
  } else if (seek_balance_ < get_capacity() / 2) {
    rate_ *= std::exp2(1.0 * interval / kRateDoublingTime);
  }
  seek_balance_ = std::min(seek_balance_ + rate_ * (1.0 * interval / 1s), get_capacity());
}

}  // namespace picket
