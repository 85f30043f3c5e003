#include "node/delay_tracker.h"

#include <algorithm>

#include "base/median.h"
#include "base/runtime.h"

namespace picket {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// A round trip is late if it is this many times the longest one of the median peer.
constexpr int kLateRatio = 3;
// The clocks' drift would distort the sample of an older echo.
constexpr Duration kMaxEchoAge = 500ms;
constexpr size_t kRecentSenderCount = 3;
// In each window, so that the base follows a longer path within minutes.
constexpr Duration kBaseRoundTripIncrease = 50us;
// Samples by time, so that the messages that one stall has held back count once.
constexpr Duration kSampleInterval = 10ms;
constexpr uint64_t kBytesPerMessage = uint64_t{16} << 10;
// A body that is still unacknowledged then was lost, or has been reported for long enough.
constexpr Duration kMaxBodyAge = 2s;
constexpr Duration kPeakLifetime = 1s;
constexpr Duration kNormalTimerLateness = 2ms;
constexpr Duration kMinLoadPeriod = 100ms;
// Both are below the delays on which the leader acts, so it knows by then which nodes share one.
constexpr Duration kUrgentQueueDelay = 15ms;
constexpr Duration kUrgentBacklog = 50ms;

// Such a message is slow by its size or by design.
bool is_transfer(const proto::PeerMessage& message, std::span<const Buffer> bodies) {
  return select_lane(bodies) == Lane::kBulk ||
         std::ranges::any_of(message.messages(), [](const proto::GroupMessage& item) {
           return item.has_body_reply() || item.has_snapshot_page();
         });
}

uint32_t compute_rate(uint64_t count, Duration period) {
  return static_cast<uint32_t>(static_cast<double>(count) * (1.0s / period));
}

}  // namespace

void DelayTracker::count_message(std::span<const Buffer> bodies) {
  ++window_.load;
  for (const Buffer& body : bodies) window_.load += body.size() / kBytesPerMessage;
}

void DelayTracker::on_body_sent(NodeId receiver, uint64_t body_id, uint64_t size_bytes,
                                TimePoint now) {
  transfers_[receiver].sent_bodies.emplace_back(body_id, now);
  window_.sent_bytes += size_bytes;
  body_time_ = now;
}

void DelayTracker::await_test_body(std::span<const NodeId> senders, TimePoint due_time) {
  test_waits_.clear();
  for (const NodeId sender : senders) test_waits_.emplace(sender, 0s);
  test_due_time_ = due_time;
}

// As for sent bodies, a silent peer counts for nothing, and one peer does not suffice.
Duration DelayTracker::measure_inbound_backlog(TimePoint now) {
  if (now > test_due_time_ + kMaxBodyAge) end_inbound_test();
  if (test_waits_.size() < 2) return {};
  std::vector<Duration> waits;
  waits.reserve(test_waits_.size());
  for (const auto& [sender, wait] : test_waits_) waits.push_back(wait);
  std::ranges::sort(waits, std::greater());
  return waits[1];
}

bool DelayTracker::has_recent_bodies(TimePoint now) const {
  return now < body_time_ + kPeakLifetime;
}

// A stall that delays several timers counts once.
void DelayTracker::on_timer(TimePoint due_time, TimePoint now) {
  const TimePoint start_time =
      std::max(due_time + kNormalTimerLateness, std::exchange(timer_time_, now));
  window_.stall_duration += std::max(now - start_time, Duration());
}

// A wait can span several windows, and shows in the backlog for kPeakLifetime and two windows more.
Duration DelayTracker::get_stall_duration() const {
  Duration longest = window_.stall_duration + stall_durations_[0] + stall_durations_[1];
  for (size_t index = 2; index < stall_durations_.size(); ++index) {
    longest = std::max(longest, stall_durations_[index - 1] + stall_durations_[index]);
  }
  return std::min<Duration>(longest, 1min);
}

void DelayTracker::on_peer_message(NodeId sender, const proto::PeerMessage& message,
                                   std::span<const Buffer> bodies, TimePoint now) {
  update_sent_bodies(sender, message.received_body_id(), now);
  if (select_lane(bodies) == Lane::kBulk) end_inbound_test();
  if (const auto wait = test_waits_.find(sender); wait != test_waits_.end()) {
    wait->second = now - test_due_time_;
  }
  const Duration echo_age = microseconds(message.echo_age_us());
  const TimePoint stamp{Duration(message.echo_stamp_ns())};
  if (!message.has_echo_age_us() || BootId{message.echo_boot_id()} != boot_id_ ||
      echo_age > kMaxEchoAge || stamp > now || stamp < now - 1min) {
    return;
  }
  const Duration time = std::max(now - stamp - echo_age, Duration());
  if (message.staged_body_id() != 0) {
    std::optional<Duration>& wait = transfers_[sender].tick_wait;
    wait = std::max(wait.value_or(0s), time);
    body_time_ = now;
  }
  if (is_transfer(message, bodies)) return;
  Duration& longest_time = longest_round_trips_[sender];
  longest_time = std::max(longest_time, time);
  base_round_trip_ = std::min(base_round_trip_, time);
  std::erase_if(recent_round_trips_, [sender](const auto& item) { return item.second == sender; });
  if (recent_round_trips_.size() == kRecentSenderCount)
    recent_round_trips_.erase(recent_round_trips_.begin());
  recent_round_trips_.emplace_back(time, sender);
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kSampleInterval;
  window_.queue_delays.push_back(get_queue_delay());
}

Duration DelayTracker::get_queue_delay() const {
  if (recent_round_trips_.size() < 2) return {};
  return std::max(std::ranges::min(recent_round_trips_).first, base_round_trip_) - base_round_trip_;
}

// A wait is measured when its receiver is heard, so a silent one counts for nothing. The bulk lane
// keeps its order, so an acknowledgement covers the lower ids too.
void DelayTracker::update_sent_bodies(NodeId receiver, uint64_t received_body_id, TimePoint now) {
  const auto found = transfers_.find(receiver);
  if (found == transfers_.end() || found->second.sent_bodies.empty()) return;
  auto& [bodies, tick_wait, peak_wait, peak_time] = found->second;
  body_time_ = now;
  tick_wait =
      std::max(tick_wait.value_or(0s), now - std::max(bodies.front().second, excused_time_));
  while (!bodies.empty() && bodies.front().first <= received_body_id) bodies.pop_front();
}

// What a third of the active peers, and at least two, have recently waited. A stall of this host
// delays all of them once, so the wait must show in this tick, and half of it in an earlier one.
Duration DelayTracker::measure_link_backlog(TimePoint now) {
  std::vector<Duration> waits;
  Duration tick_wait{};
  Duration earlier_wait{};
  for (auto& [node, peer] : transfers_) {
    std::erase_if(peer.sent_bodies,
                  [now](const auto& body) { return now - body.second > kMaxBodyAge; });
    const bool has_peak = now - peer.peak_time <= kPeakLifetime;
    if (has_peak) earlier_wait = std::max(earlier_wait, peer.peak_wait);
    const std::optional<Duration> wait = std::exchange(peer.tick_wait, std::nullopt);
    if (wait && (!has_peak || *wait >= peer.peak_wait)) {
      peer.peak_wait = *wait;
      peer.peak_time = now;
    }
    tick_wait = std::max(tick_wait, wait.value_or(0s));
    if (wait || has_peak) waits.push_back(peer.peak_wait);
  }
  if (waits.size() < 2) return {};
  std::ranges::sort(waits, std::greater());
  return std::min({waits[std::max<size_t>(waits.size() / 3, 2) - 1], tick_wait, 2 * earlier_wait,
                   find_second_rack_wait(now)});
}

// Waits for the peers of only one rack are that rack's, if another rack has exchanged bodies with
// this node in the same period. Returns Duration::max() if none has.
Duration DelayTracker::find_second_rack_wait(TimePoint now) {
  std::vector<std::pair<Duration, uint32_t>> waits;
  for (const auto& [node, peer] : transfers_) {
    if (now - peer.peak_time > kMaxBodyAge + kPeakLifetime) continue;
    waits.emplace_back(peer.peak_wait, racks_[node]);
  }
  std::ranges::sort(waits, std::greater());
  for (const auto& [wait, rack] : waits) {
    if (rack != waits.front().second) return wait;
  }
  return Duration::max();
}

void DelayTracker::on_tick(bool has_long_write_queue, TimePoint now) {
  long_queue_time_ = has_long_write_queue ? std::min(long_queue_time_, now) : TimePoint::max();
  window_.backlog = std::max({window_.backlog, measure_link_backlog(now),
                              measure_inbound_backlog(now), now - std::min(long_queue_time_, now)});
}

// A node that is slow itself sees every peer as slow, and so reports none.
void DelayTracker::end_window(Duration floor, TimePoint now) {
  const Window window = std::exchange(window_, {});
  const Duration period = now - std::exchange(window_start_time_, now);
  last_window_.set_messages_per_s(compute_rate(window.load, std::max(period, kMinLoadPeriod)));
  last_window_.set_queue_delay_us(compute_median(window.queue_delays) / 1us);
  last_window_.set_backlog_us(window.backlog / 1us);
  last_window_.set_sent_kib_per_s(
      compute_rate(window.sent_bytes >> 10U, std::max(period, kMinLoadPeriod)));
  std::shift_right(stall_durations_.begin(), stall_durations_.end(), 1);
  stall_durations_[0] = window.stall_duration;
  late_peers_.clear();
  if (longest_round_trips_.empty()) return;
  base_round_trip_ += kBaseRoundTripIncrease;
  std::vector<Duration> times;
  times.reserve(longest_round_trips_.size());
  for (const auto& [node, time] : longest_round_trips_) times.push_back(time);
  const Duration limit = std::max(floor, compute_median(std::move(times)) * kLateRatio);
  for (const auto& [node, time] : longest_round_trips_) {
    if (time > limit) late_peers_.emplace_back(node, time);
  }
  std::ranges::sort(late_peers_);
  longest_round_trips_.clear();
}

bool DelayTracker::needs_report() const {
  const auto has_doubled = [](Duration duration, uint32_t reported_us) {
    return duration >= std::max<Duration>(kUrgentBacklog, 2 * microseconds(reported_us));
  };
  return (!reported_.has_new_queue() && get_queue_delay() >= kUrgentQueueDelay) ||
         has_doubled(window_.backlog, reported_.backlog_us()) ||
         (has_recent_bodies(timer_time_) &&
          has_doubled(get_stall_duration(), reported_.loop_stall_us()));
}

// The load and the backlog are those of the last window, unless the current one's are higher.
void DelayTracker::fill_report(proto::NodeReport& report, TimePoint now) {
  const Duration period = std::max(now - window_start_time_, kMinLoadPeriod);
  reported_.set_messages_per_s(
      std::max(last_window_.messages_per_s(), compute_rate(window_.load, period)));
  reported_.set_queue_delay_us(last_window_.queue_delay_us());
  reported_.set_has_new_queue(get_queue_delay() >= kUrgentQueueDelay);
  reported_.set_backlog_us(std::max<int64_t>(last_window_.backlog_us(), window_.backlog / 1us));
  reported_.set_loop_stall_us(get_stall_duration() / 1us);
  reported_.set_sent_kib_per_s(
      std::max(last_window_.sent_kib_per_s(), compute_rate(window_.sent_bytes >> 10U, period)));
  *report.mutable_load() = reported_;
  for (const auto& [node, time] : late_peers_) {
    proto::LatePeer& peer = *report.add_late_peers();
    peer.set_node(to_number(node));
    peer.set_round_trip_ms(time / 1ms);
  }
}

}  // namespace picket
