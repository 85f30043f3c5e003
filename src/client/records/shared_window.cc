#include "client/records/shared_window.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr double kSharedRequestCount = 32;
// Bounds the effect of a pause in this client's requests.
constexpr uint64_t kMaxReplyStride = 256;
constexpr int kMaxStrideSampleCount = 16;
// A new window shows in the replies after one round trip.
constexpr int kRoundTripsPerRound = 2;
// Behind a link, the first round after a doubling has 1.5 times the rate.
constexpr double kMinRateRatio = 1.25;
// In a queue, a doubling of all windows raises the latency by 26% or more.
constexpr double kSteadyLatencyRatio = 1.1;
// A queue's length rarely stays within this ratio.
constexpr double kUnchangedLatencyRatio = 1.02;
constexpr Duration kProbeInterval = 500ms;
// Refusals wait for the next two rounds, within this limit.
constexpr int kRoundTripsPerProbe = 2 * kRoundTripsPerRound + 1;
constexpr Duration kMaxProbeDuration = 300ms;

bool is_within_ratio(Duration first, Duration second, double ratio) {
  return std::max(first, second) < ratio * std::min(first, second);
}

}  // namespace

double SharedWindow::get_share() const {
  return reply_stride_ == 0 ? 0 : kSharedRequestCount / reply_stride_;
}

// A window can close again with a smoothed delay that is still far below the link's.
void SharedWindow::extend_probe(TimePoint now, Duration latency) {
  const TimePoint end_time = now + std::min(kRoundTripsPerProbe * latency, kMaxProbeDuration);
  if (end_time > probe_end_time_ || PICKET_WEAKENED("shorten_probe")) probe_end_time_ = end_time;
}

void SharedWindow::on_reply(TimePoint now, const proto::ClientReply& reply, bool is_throttled,
                            Duration queueing_delay) {
  const uint64_t previous_count = std::exchange(reply_count_, reply.reply_count());
  interval_index_ = Duration(reply.clock_ns()) / kProbeInterval;
  if (!std::exchange(is_throttled_, is_throttled) && is_throttled) {
    stride_sample_count_ = 0;
    probe_index_.reset();
    round_ = {now, reply_count_};
    extend_probe(now, queueing_delay);
  }
  // The count falls if the node has restarted, or if a large body's reply was overtaken.
  if (!is_throttled || previous_count == 0 || reply_count_ <= previous_count) return;
  const auto stride = static_cast<double>(std::min(reply_count_ - previous_count, kMaxReplyStride));
  stride_sample_count_ = std::min(stride_sample_count_ + 1, kMaxStrideSampleCount);
  reply_stride_ += (stride - reply_stride_) / stride_sample_count_;
}

// The maximum is steadier than the mean, because some replies pass fewer links than others.
void SharedWindow::add_sample(TimePoint now, Duration latency, bool has_waiters) {
  round_.max_latency = std::max(round_.max_latency, latency);
  round_.has_waiters = round_.has_waiters || (is_throttled_ && has_waiters);
  const Duration round_trip = std::max(round_.max_latency, reference_latency_);
  if (now <= round_.start_time + kRoundTripsPerRound * round_trip) return;
  finish_round(now);
  round_ = {now, reply_count_};
}

void SharedWindow::finish_round(TimePoint now) {
  const Duration latency = round_.max_latency;
  const double replies_per_s =
      static_cast<double>(reply_count_ - std::min(reply_count_, round_.start_reply_count)) /
      std::chrono::duration<double>(now - round_.start_time).count();
  if (gain_ == 1) {
    const bool is_due =
        !probe_index_ || (interval_index_ != probe_index_ &&
                          is_within_ratio(latency, reference_latency_, kSteadyLatencyRatio));
    if (round_.has_waiters && is_due && !PICKET_WEAKENED("every_delay_is_a_queue")) {
      if (!probe_index_ || is_within_ratio(latency, reference_latency_, kUnchangedLatencyRatio)) {
        extend_probe(now, latency);
      }
      probe_index_ = interval_index_;
      gain_ = 2;
    }
    reference_replies_per_s_ = replies_per_s;
    reference_latency_ = latency;
  } else if (latency > kSteadyLatencyRatio * reference_latency_ ||
             latency < reference_latency_ / 2) {
    gain_ /= 2;
  } else if (round_.has_waiters) {
    const bool is_link = is_within_ratio(latency, reference_latency_, kUnchangedLatencyRatio) ||
                         replies_per_s > kMinRateRatio * reference_replies_per_s_;
    gain_ *= is_link ? 2 : 0.5;
    if (is_link) extend_probe(now, latency);
  }
}

}  // namespace picket
