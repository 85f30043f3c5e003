#include "gateway/server/admission_queue.h"

#include <algorithm>
#include <utility>

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

constexpr double kWorkInProgressS = 0.05;
// The limit of a saturated thread exceeds that work only as far as the nodes' latency needs it.
constexpr double kMaxTargetMultiple = 4;
constexpr double kLimitDecrease = 0.97;
constexpr double kMinLimit = 8;
constexpr double kSaturatedIdleFraction = 0.05;
constexpr double kSmoothingFactor = 0.9;  // For each period, in the estimate of a request's cost.
constexpr double kMinBusyS = 0.001;

// An overload is this many busy periods in which the demand exceeds its peak by a tenth, and this
// wait.
constexpr int kMinGrowthCount = 5;
constexpr double kMaxOverloadIdleFraction = 0.4;
constexpr size_t kGrowthDivisor = 10;
constexpr Duration kOverloadWaitTime = 100ms;
// A closed loop may take this much longer to start its callers, so the first refusal waits for it.
constexpr Duration kMaxRampTime = 500ms;
// The growth and the peak are forgotten after this long without growth, or without waiters.
constexpr Duration kMemoryTime = 1s;
constexpr Duration kRefusalTime = 1s;
// The newest requests stay first for this long after a growth or the refusals.
constexpr Duration kRetestTime = 500ms;
// During the refusals, a burst may still wait this long.
constexpr Duration kMaxWaitTime = 25ms;
// An overload that ends while it is tested again leaves no backlog.
constexpr Duration kMaxRetestWaitTime = 200ms;

}  // namespace

void AdmissionQueue::start_period(const Load& load) {
  const Duration length = now_ - period_start_.time;
  // The thread also waits for the ones that hash and decrypt, and for their cores.
  const Duration idle_time = std::min({load.idle_time - period_start_.idle_time,
                                       length - (load.digest_time - period_start_.digest_time),
                                       length - (load.core_time - period_start_.core_time)});
  const double idle_fraction = std::clamp(1.0 * idle_time / length, 0.0, 1.0);
  update_limit(idle_fraction, length);
  recent_idle_fraction_ += (idle_fraction - recent_idle_fraction_) / 2;
  detect_overload(load.demand, recent_idle_fraction_ <= kMaxOverloadIdleFraction);
  period_start_ = load;
  released_count_ = 0;
  // A long period expires the slots of as many ordinary ones.
  for (size_t count = std::min<size_t>(length / kPeriod, kSlotPeriodCount); count > 0; --count) {
    slot_count_ -= std::exchange(period_slot_counts_[++period_ % kSlotPeriodCount], 0);
  }
}

// The limit holds back only what the CPU could not serve anyway, whatever the nodes' latency.
void AdmissionQueue::update_limit(double idle_fraction, Duration period_length) {
  const double busy_s = (1 - idle_fraction) * std::chrono::duration<double>(period_length).count();
  recent_busy_s_ = (kSmoothingFactor * recent_busy_s_) + busy_s;
  recent_release_count_ =
      (kSmoothingFactor * recent_release_count_) + static_cast<double>(released_count_);
  const double target = std::max(
      kMinLimit, kWorkInProgressS * recent_release_count_ / std::max(recent_busy_s_, kMinBusyS));
  const auto slot_count = static_cast<double>(slot_count_);
  if (idle_fraction <= kSaturatedIdleFraction) {
    limit_ = std::clamp(std::min(limit_, slot_count) * kLimitDecrease, target,
                        kMaxTargetMultiple * target);
    return;
  }
  // Only what the idle time could serve, so that a short stall of the nodes lets no overload in.
  const double increase = idle_fraction * std::max(target, kIdleLimit * idle_fraction);
  limit_ = std::max(target, slot_count + increase);
}

void AdmissionQueue::detect_overload(size_t demand, bool is_busy) {
  if (now_ < refusal_end_time_) {
    peak_demand_ = demand;
    last_wait_time_ = growth_time_ = now_;
    return;
  }
  if (now_ - last_wait_time_ > kMemoryTime) peak_demand_ = 0;
  if (now_ - growth_time_ > kMemoryTime) {
    growth_count_ = 0;
    growth_start_time_.reset();
  }
  if (waiters_.empty()) return;
  last_wait_time_ = now_;
  if (demand <= peak_demand_ + peak_demand_ / kGrowthDivisor) return;
  peak_demand_ = demand;
  if (!is_busy) return;
  growth_time_ = now_;
  if (++growth_count_ < kMinGrowthCount || get_wait_time() < kOverloadWaitTime) return;
  if (!growth_start_time_) growth_start_time_ = now_;
  if (now_ - *growth_start_time_ >= kMaxRampTime) {
    refusal_end_time_ = now_ + kRefusalTime;
    growth_count_ = 0;
  }
  newest_first_end_time_ = std::max(now_, refusal_end_time_) + kRetestTime;
}

Duration AdmissionQueue::get_wait_time() const {
  return waiters_.empty() ? Duration() : now_ - waiters_.front().arrival_time;
}

std::optional<AdmissionQueue::Slot> AdmissionQueue::try_admit() {
  if (!waiters_.empty() || static_cast<double>(slot_count_) >= limit_) return std::nullopt;
  return take_slot();
}

AdmissionQueue::Slot AdmissionQueue::take_slot() {
  ++slot_count_;
  ++period_slot_counts_[period_ % kSlotPeriodCount];
  return {period_};
}

void AdmissionQueue::release_slot(Slot slot) {
  ++released_count_;
  if (period_ - slot.period >= kSlotPeriodCount) return;
  --slot_count_;
  --period_slot_counts_[slot.period % kSlotPeriodCount];
}

bool AdmissionQueue::admit_next() {
  if (waiters_.empty() || static_cast<double>(slot_count_) >= limit_) return false;
  const bool takes_newest = now_ < newest_first_end_time_;
  const Callback callback = std::move((takes_newest ? waiters_.back() : waiters_.front()).callback);
  takes_newest ? waiters_.pop_back() : waiters_.pop_front();
  callback(take_slot());
  return true;
}

bool AdmissionQueue::can_refuse() const {
  if (now_ < refusal_end_time_) return get_wait_time() >= kMaxWaitTime;
  return refusal_end_time_ != TimePoint() && now_ < refusal_end_time_ + kRetestTime &&
         get_wait_time() >= kMaxRetestWaitTime;
}

void AdmissionQueue::refuse_next() {
  const Callback callback = std::move(waiters_.front().callback);
  waiters_.pop_front();
  callback(std::nullopt);
}

}  // namespace picket::gateway
