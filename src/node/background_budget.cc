#include "node/background_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kPeriodLength = 100ms;
// The share of a period from which a busy loop counts as saturated, and what then remains of
// settings.floor_bytes. With small bodies, the floor itself costs as much as the usual clients.
constexpr double kSaturatedShare = 0.9;
constexpr double kSaturatedFloorShare = 1.0 / 8;
// One stall of the host within the loop fills one or two periods.
constexpr uint32_t kSaturatedPeriodCount = 3;
// A rate rises to a new maximum only while at least this share of it is used.
constexpr double kMinUsedShare = 0.5;
constexpr double kUsagePeriodCount = 5;
// Unused time that may be made up for at once.
constexpr Duration kMaxBurst = 2ms;
constexpr Duration kMaxSnapshotBurst = 100ms;
constexpr double kSnapshotRowBytes = 64;  // About its size in the index.
// After this long without work, the rate starts low again. After as long without a client, the
// rate rises fast, and the regular pauses stop.
constexpr Duration kIdleTimeout = 10s;
// Longer than the largest body takes at the default floor.
constexpr Duration kRepairIdleTimeout = 3s;
constexpr double kPeerDeadlineRateDecay = 0.98;  // For each period.

constexpr int64_t kSecondsBetweenPauses = 16;
constexpr int64_t kSecondsBetweenPausesAfterFall = 2;
// Short work, such as a restarted node's catch-up, is not delayed by a regular pause.
constexpr Duration kMinTimeBeforePause = 4s;
// Work in flight ends during the first periods of a pause, and other nodes resume during the last.
constexpr uint32_t kFirstMeasuredPausePeriod = 3;
constexpr uint32_t kPausePeriodCount = 10;

}  // namespace

double BackgroundBudget::TokenBucket::refill(TimePoint now, double rate, Duration max_burst) {
  const double earned_bytes = rate * Seconds(now - std::exchange(refill_time, now)).count();
  const double added_bytes =
      std::min(earned_bytes, (rate * Seconds(max_burst).count()) - credit_bytes);
  credit_bytes += added_bytes;
  return added_bytes;
}

BackgroundBudget::BackgroundBudget(Runtime& runtime, const RecoverySettings& settings)
    : runtime_(runtime), settings_(settings), last_work_time_(runtime.get_time()) {
  body_bucket_.refill_time = snapshot_bucket_.refill_time = last_work_time_;
}

double BackgroundBudget::get_rate() const {
  if (settings_.mode == "unlimited") return RateController::kMaxRate;
  if (settings_.mode == "fixed") return static_cast<double>(settings_.rate_bytes);
  return controller_.get_rate();
}

uint64_t BackgroundBudget::get_window_bytes() const {
  if (settings_.mode != "steered" || PICKET_WEAKENED("no_recovery_window")) {
    return settings_.max_window_bytes;
  }
  return std::min(settings_.max_window_bytes,
                  static_cast<uint64_t>(get_rate() * controller_.get_window_seconds()));
}

ByteWindow& BackgroundBudget::get_serve_window() {
  return PICKET_WEAKENED("serve_within_fetch_window") ? fetch_window_ : serve_window_;
}

size_t BackgroundBudget::get_waiter_count() const {
  return waiters_.size() + fetch_window_.get_waiter_count() + serve_window_.get_waiter_count();
}

double BackgroundBudget::get_deadline_rate() const {
  return (max_repair_cost_bytes_ + max_fragment_cost_bytes_) / Seconds(settings_.deadline).count();
}

void BackgroundBudget::set_repair_cost(double cost_bytes) {
  max_repair_cost_bytes_ = cost_bytes == 0 ? 0 : std::max(max_repair_cost_bytes_, cost_bytes);
}

void BackgroundBudget::set_fragment_repair_cost(double cost_bytes) {
  max_fragment_cost_bytes_ = cost_bytes == 0 ? 0 : std::max(max_fragment_cost_bytes_, cost_bytes);
}

bool BackgroundBudget::has_clients() const {
  return last_client_time_ > runtime_.get_time() - kIdleTimeout;
}

bool BackgroundBudget::is_repairing() const {
  return last_repair_time_ > runtime_.get_time() - kRepairIdleTimeout;
}

void BackgroundBudget::mark_busy() {
  const TimePoint now = runtime_.get_time();
  if (now - std::exchange(last_work_time_, now) > kIdleTimeout) controller_.restart();
  if (!is_busy()) work_start_time_ = now;
  idle_period_count_ = 0;
  start_period();
}

void BackgroundBudget::acquire(uint64_t size_bytes, std::function<void()> start) {
  mark_busy();
  waiters_.push_back({size_bytes, std::move(start)});
  schedule_waiters();
}

bool BackgroundBudget::admit_snapshot() {
  mark_busy();
  // Even on a saturated node: without its snapshot, a replica takes no new write.
  const double min_rate =
      settings_.mode == "steered" ? static_cast<double>(settings_.floor_bytes) : 0;
  snapshot_bucket_.refill(runtime_.get_time(), std::max(get_rate(), min_rate), kMaxSnapshotBurst);
  if (snapshot_bucket_.credit_bytes < 0 || paused_period_count_ != 0) {
    period_.has_refused_snapshot = true;
    return false;
  }
  snapshot_bucket_.credit_bytes -= static_cast<double>(settings_.snapshot_cost_bytes);
  record_repair();
  return true;
}

void BackgroundBudget::charge_snapshot_rows(size_t row_count) {
  snapshot_bucket_.credit_bytes -= static_cast<double>(row_count) * kSnapshotRowBytes;
}

void BackgroundBudget::refill_bodies() {
  period_.used_bytes += body_bucket_.refill(runtime_.get_time(), get_rate(), kMaxBurst);
}

void BackgroundBudget::schedule_waiters() {
  if (is_scheduled_ || waiters_.empty() || paused_period_count_ != 0) return;
  refill_bodies();
  // The rate may change after each period.
  const Seconds delay = std::clamp<Seconds>(Seconds(-body_bucket_.credit_bytes / get_rate()),
                                            Seconds(0), kPeriodLength);
  is_scheduled_ = true;
  runtime_.start_timer(std::chrono::ceil<Duration>(delay), [this] { start_waiters(); });
}

void BackgroundBudget::start_waiters() {
  refill_bodies();
  while (!waiters_.empty() && body_bucket_.credit_bytes >= 0 && paused_period_count_ == 0) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    body_bucket_.credit_bytes -= static_cast<double>(waiter.size_bytes);
    period_.has_started_work = true;
    waiter.start();
  }
  is_scheduled_ = false;
  schedule_waiters();
}

void BackgroundBudget::record_latency(Duration latency) {
  start_period();
  latencies_.push_back(latency);
}

void BackgroundBudget::record_peer_rates(uint64_t rate, uint64_t deadline_rate) {
  peer_deadline_rate_ = std::max(peer_deadline_rate_, static_cast<double>(deadline_rate));
  if (rate == 0) return;
  period_.peer_log_rate_sum += std::log(static_cast<double>(rate));
  ++period_.peer_rate_count;
}

void BackgroundBudget::start_period() {
  if (std::exchange(is_period_open_, true)) return;
  period_start_time_ = runtime_.get_time();
  period_start_busy_time_ = runtime_.get_busy_time();
  runtime_.start_timer(kPeriodLength, [this] { end_period(); });
}

void BackgroundBudget::end_period() {
  const TimePoint now = runtime_.get_time();
  if (!latencies_.empty()) last_client_time_ = now;
  const bool is_full = has_clients() && runtime_.get_busy_time() - period_start_busy_time_ >
                                            kSaturatedShare * (now - period_start_time_);
  full_period_count_ = is_full ? full_period_count_ + 1 : 0;
  const bool is_saturated = full_period_count_ >= kSaturatedPeriodCount;
  // A late timer means a busy loop, which delays requests before they are even read.
  latencies_.push_back(now - period_start_time_ - kPeriodLength);
  const auto percentile = latencies_.end() - 1 - (std::ssize(latencies_) / 100);
  std::ranges::nth_element(latencies_, percentile);

  refill_bodies();
  if (paused_period_count_ != 0) {
    if (paused_period_count_ >= kFirstMeasuredPausePeriod &&
        paused_period_count_ < kPausePeriodCount && !is_saturated) {
      controller_.add_paused_period(*percentile);
    }
  } else if (is_busy()) {
    adjust_rate(*percentile, is_saturated);
  } else if (!is_saturated) {
    controller_.add_idle_period(*percentile);
  }
  latencies_.clear();
  period_ = {};
  peer_deadline_rate_ *= kPeerDeadlineRateDecay;
  if (get_waiter_count() != 0) {
    mark_busy();
  } else if (is_busy() && paused_period_count_ == 0) {
    ++idle_period_count_;
  }
  update_pause();
  is_period_open_ = false;
  if (is_busy() || paused_period_count_ != 0) start_period();
  schedule_waiters();
  fetch_window_.schedule_waiters();
  serve_window_.schedule_waiters();
}

void BackgroundBudget::adjust_rate(Duration latency, bool is_saturated) {
  const Seconds length = runtime_.get_time() - period_start_time_;
  used_rate_ += ((period_.used_bytes / length.count()) - used_rate_) / kUsagePeriodCount;
  const auto peer_count = static_cast<double>(period_.peer_rate_count);
  const double floor_rate =
      static_cast<double>(settings_.floor_bytes) * (is_saturated ? kSaturatedFloorShare : 1);
  controller_.add_working_period(
      {.latency = latency,
       .has_clients = has_clients(),
       .is_saturated = is_saturated,
       .is_window_full = waiters_.empty() && get_waiter_count() != 0,
       .is_rate_used =
           period_.has_refused_snapshot || used_rate_ >= controller_.get_rate() * kMinUsedShare,
       .has_started_work = period_.has_started_work,
       .peer_rate = peer_count == 0 ? 0 : std::exp(period_.peer_log_rate_sum / peer_count),
       .min_rate = std::max({floor_rate, get_deadline_rate(), peer_deadline_rate_})});
}

void BackgroundBudget::update_pause() {
  if (paused_period_count_ != 0) {
    if (++paused_period_count_ <= kPausePeriodCount) return;
    paused_period_count_ = 0;
    controller_.end_pause();
    return;
  }
  if (!is_busy() || settings_.mode != "steered") return;
  const TimePoint now = runtime_.get_time();
  const Duration wall_time = runtime_.get_wall_time().time_since_epoch();
  // A pause starts with the first period of its second, which a late timer may delay.
  if (wall_time % 1s >= 2 * kPeriodLength) return;
  const int64_t second = wall_time / 1s;
  const bool is_regular_pause_due = second % kSecondsBetweenPauses == 0 && has_clients() &&
                                    now - work_start_time_ > kMinTimeBeforePause;
  if (is_regular_pause_due ||
      (second % kSecondsBetweenPausesAfterFall == 0 && controller_.has_fallen_steeply())) {
    paused_period_count_ = 1;
    ++pause_count_;
  }
}

}  // namespace picket
