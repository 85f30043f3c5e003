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
constexpr Duration kMaxEchoAge = 1s;
constexpr size_t kRecentSenderCount = 3;
// Samples by time, so that the messages that one stall has held back count once.
constexpr Duration kSampleInterval = 10ms;
constexpr size_t kMinSampleCount = 4;
// A queue's length varies. The samples are constant if their median is this close to their minimum.
constexpr Duration kMaxConstantSpread = 1500us;
constexpr uint64_t kBytesPerMessage = uint64_t{16} << 10;
// A body that is still unacknowledged then was lost, or has been reported for long enough.
constexpr Duration kMaxBodyAge = 2s;
// The most that the time between two messages of its receiver adds to a body's wait.
constexpr Duration kMaxWaitStep = DelayTracker::kBodyProbeInterval * 3 / 2;
constexpr Duration kPeakLifetime = 1s;
// Shorter waits cannot raise the leader's default limit.
constexpr Duration kMinReportedWait = 20ms;
constexpr size_t kMaxReportedWaitCount = 8;
constexpr Duration kNormalTimerLateness = 2ms;
constexpr Duration kMinLoadPeriod = 100ms;
// Heartbeats are too far apart to show a sudden queue in time. So a rise of the request rate by
// this ratio counts as one, until they can.
constexpr double kSurgeRatio = 2;
constexpr uint32_t kMinSurgeBaseRate = 300;
constexpr Duration kSurgePeriod = 40ms;
constexpr Duration kSurgeLifetime = 500ms;
// Both are below the delays on which the leader acts, so it knows by then which nodes share one.
constexpr Duration kUrgentQueueDelay = 15ms;
constexpr Duration kUrgentWait = 50ms;

// Such a message is slow by its size or by design.
bool is_transfer(const proto::PeerMessage& message, std::span<const Buffer> bodies) {
  return message.staged_body_id() != 0 || select_lane(bodies) == Lane::kBulk ||
         std::ranges::any_of(message.messages(), [](const proto::GroupMessage& item) {
           return item.has_body_reply() || item.has_snapshot_page();
         });
}

uint32_t compute_rate(uint64_t count, Duration period) {
  return static_cast<uint32_t>(static_cast<double>(count) *
                               (1.0s / std::max(period, kMinLoadPeriod)));
}

uint32_t convert_to_microseconds(Duration duration) {
  return std::min<Duration>(duration, 1min) / 1us;
}

}  // namespace

void DelayTracker::count_message(std::span<const Buffer> bodies) {
  ++windows_[0].load;
  for (const Buffer& body : bodies) windows_[0].load += body.size() / kBytesPerMessage;
}

void DelayTracker::count_request(std::span<const Buffer> bodies, TimePoint now) {
  count_message(bodies);
  ++surge_request_count_;
  if (now - surge_period_start_time_ < kSurgePeriod) return;
  const double rate = std::exchange(surge_request_count_, 0) *
                      (1.0s / (now - std::exchange(surge_period_start_time_, now)));
  if (rate < kSurgeRatio * std::max(last_messages_per_s_, kMinSurgeBaseRate)) return;
  surge_end_time_ = now + kSurgeLifetime;
  is_surge_ = true;
  if (on_change_) on_change_();
}

bool DelayTracker::has_new_queue() const {
  return is_surge_ || get_queue_delay() >= kUrgentQueueDelay;
}

void DelayTracker::on_body_sent(NodeId receiver, uint64_t body_id, uint64_t size_bytes,
                                TimePoint now) {
  Link& link = links_[receiver];
  if (link.bodies.empty()) {
    link.heard_time = now;
    link.excused_running_time = {};
  }
  link.bodies.push_back({body_id, size_bytes, now, link.running_time});
  windows_[0].load += size_bytes / kBytesPerMessage;
  if (on_change_) on_change_();
}

void DelayTracker::excuse_body(NodeId receiver, Duration allowance) {
  Link& link = links_[receiver];
  if (link.bodies.size() == 1) link.excused_running_time = link.running_time + allowance;
}

void DelayTracker::on_reply(NodeId sender, TimePoint now) {
  if (const auto link = links_.find(sender); link != links_.end()) update_wait(link->second, now);
}

void DelayTracker::update_wait(Link& link, TimePoint now) {
  if (link.bodies.empty()) return;
  link.running_time += std::min(now - std::exchange(link.heard_time, now), kMaxWaitStep);
  const Duration wait = link.running_time -
                        std::max(link.bodies.front().start_running_time, link.excused_running_time);
  longest_wait_ = std::max(longest_wait_, wait);
  if (wait < link.peak_wait && now - link.peak_time <= kPeakLifetime) return;
  link.peak_wait = wait;
  link.peak_time = now;
}

void DelayTracker::on_peer_message(NodeId sender, const proto::PeerMessage& message,
                                   std::span<const Buffer> bodies, TimePoint now) {
  Link& link = links_[sender];
  // The bodies for the sender's previous process are lost.
  if (const BootId boot_id{message.boot_id()}; boot_id > link.boot_id) link = {.boot_id = boot_id};
  update_wait(link, now);
  // The bulk lane keeps its order, so an acknowledgement covers the lower ids too.
  while (!link.bodies.empty() && link.bodies.front().id <= message.received_body_id()) {
    const SentBody& body = link.bodies.front();
    // On an idle link, the acknowledgement also takes one round trip.
    const TimePoint start_time = std::max(body.send_time + get_base_round_trip(sender),
                                          std::exchange(link.acknowledgement_time, now));
    link.transferred_bytes += body.size_bytes;
    link.transfer_duration += std::max(now - start_time, Duration());
    link.bodies.pop_front();
  }
  const Duration echo_age = microseconds(message.echo_age_us());
  const TimePoint timestamp{Duration(message.echo_stamp_ns())};
  if (!message.has_echo_age_us() || BootId{message.echo_boot_id()} != boot_id_ ||
      echo_age > kMaxEchoAge || timestamp > now || timestamp < now - 1min ||
      is_transfer(message, bodies)) {
    return;
  }
  add_round_trip(sender, link, std::max(now - timestamp - echo_age, Duration()), now);
}

void DelayTracker::add_round_trip(NodeId sender, Link& link, Duration round_trip, TimePoint now) {
  // It can be negative, so that a base that was raised too far shows as variation.
  const Duration excess =
      link.base_round_trip == Duration::max() ? 0s : round_trip - link.base_round_trip;
  link.base_round_trip = std::min(link.base_round_trip, round_trip);
  link.min_round_trip = std::min(link.min_round_trip, round_trip);
  link.max_round_trip = std::max(link.max_round_trip.value_or(0s), round_trip);
  std::erase_if(recent_excesses_, [sender](const auto& item) { return item.second == sender; });
  if (recent_excesses_.size() == kRecentSenderCount) {
    recent_excesses_.erase(recent_excesses_.begin());
  }
  recent_excesses_.emplace_back(excess, sender);
  if (now < next_sample_time_ || recent_excesses_.size() < 2) return;
  next_sample_time_ = now + kSampleInterval;
  excess_samples_.push_back(std::ranges::min(recent_excesses_).first);
}

Duration DelayTracker::get_queue_delay() const {
  if (recent_excesses_.size() < 2) return {};
  return std::max(std::ranges::min(recent_excesses_).first, Duration());
}

Duration DelayTracker::get_base_round_trip(NodeId peer) const {
  const auto link = links_.find(peer);
  const bool is_known = link != links_.end() && link->second.base_round_trip != Duration::max();
  return is_known ? link->second.base_round_trip : 0s;
}

bool DelayTracker::has_unacknowledged_bodies() const {
  return std::ranges::any_of(links_, [](const auto& item) { return !item.second.bodies.empty(); });
}

std::vector<NodeId> DelayTracker::list_silent_receivers(TimePoint now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (!link.bodies.empty() && now - link.heard_time >= kBodyProbeInterval / 2) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

void DelayTracker::on_tick(Duration tick_delay, bool has_long_write_queue, TimePoint now) {
  is_surge_ = now < surge_end_time_;
  Window& window = windows_[0];
  window.stall_duration += std::max(tick_delay - kNormalTimerLateness, Duration());
  long_queue_time_ = has_long_write_queue ? std::min(long_queue_time_, now) : TimePoint::max();
  window.backlog = std::max(window.backlog, now - std::min(long_queue_time_, now));
  longest_wait_ = std::max(longest_wait_, window.backlog);
  for (auto& [node, link] : links_) {
    std::erase_if(link.bodies,
                  [now](const SentBody& body) { return now - body.send_time > kMaxBodyAge; });
  }
}

void DelayTracker::end_window(Duration floor, TimePoint now) {
  last_messages_per_s_ =
      compute_rate(windows_[0].load, now - std::exchange(window_start_time_, now));
  std::shift_right(windows_.begin(), windows_.end(), 1);
  windows_[0] = {};
  if (excess_samples_.size() >= kMinSampleCount) evaluate_queue_delay();
  evaluate_round_trips(floor);
  evaluate_link_capacity();
}

void DelayTracker::evaluate_link_capacity() {
  double max_bytes_per_s = 0;
  for (auto& [node, link] : links_) {
    const Duration duration = std::max<Duration>(std::exchange(link.transfer_duration, {}), 1us);
    const auto size_bytes = static_cast<double>(std::exchange(link.transferred_bytes, 0));
    max_bytes_per_s = std::max<double>(max_bytes_per_s, size_bytes * (1.0s / duration));
  }
  link_capacity_per_s_ =
      static_cast<uint32_t>(std::min<double>(max_bytes_per_s / kBytesPerMessage, UINT32_MAX));
}

void DelayTracker::evaluate_queue_delay() {
  const Duration min_excess = std::ranges::min(excess_samples_);
  const Duration median_excess = compute_median(std::exchange(excess_samples_, {}));
  const bool is_constant = median_excess - min_excess <= kMaxConstantSpread;
  queue_delay_ = is_constant ? 0s : std::max(median_excess, Duration());
  if (is_constant) recent_excesses_.clear();
  min_round_trip_ = Duration::max();
  for (auto& [node, link] : links_) {
    const Duration round_trip = std::exchange(link.min_round_trip, Duration::max());
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    if (is_constant && round_trip != Duration::max()) link.base_round_trip = round_trip;
  }
}

// A node that is slow itself sees every peer as slow, and so reports none.
void DelayTracker::evaluate_round_trips(Duration floor) {
  late_peers_.clear();
  std::vector<Duration> round_trips;
  for (auto& [node, link] : links_) {
    if (const auto round_trip = std::exchange(link.max_round_trip, std::nullopt)) {
      late_peers_.emplace_back(node, round_trips.emplace_back(*round_trip));
    }
  }
  if (round_trips.empty()) queue_delay_ = min_round_trip_ = {};
  const Duration limit = std::max(floor, compute_median(std::move(round_trips)) * kLateRatio);
  std::erase_if(late_peers_, [limit](const auto& item) { return item.second <= limit; });
}

bool DelayTracker::needs_report() const {
  return (!has_reported_queue_ && has_new_queue()) ||
         longest_wait_ >= std::max(kUrgentWait, reported_wait_ * 3 / 2);
}

void DelayTracker::add_body_waits(proto::NodeReport& report, TimePoint now) {
  std::vector<std::pair<Duration, NodeId>> waits;
  for (const auto& [node, link] : links_) {
    if (link.peak_wait >= kMinReportedWait && now - link.peak_time <= kPeakLifetime) {
      waits.emplace_back(link.peak_wait, node);
    }
  }
  std::ranges::sort(waits, std::greater());
  waits.resize(std::min(waits.size(), kMaxReportedWaitCount));
  for (const auto& [wait, node] : waits) {
    proto::LatePeer& peer = *report.add_body_waits();
    peer.set_node(to_number(node));
    peer.set_round_trip_ms(wait / 1ms);
    reported_wait_ = std::max(reported_wait_, wait);
  }
}

// The load and the backlog are those of the last window, unless the current one's are higher.
void DelayTracker::fill_report(proto::NodeReport& report, TimePoint now) {
  proto::LoadReport& load = *report.mutable_load();
  has_reported_queue_ = has_new_queue();
  reported_wait_ = std::max(windows_[0].backlog, windows_[1].backlog);
  longest_wait_ = {};
  Duration stall_duration{};
  for (const Window& window : windows_) stall_duration += window.stall_duration;
  load.set_messages_per_s(
      std::max(last_messages_per_s_, compute_rate(windows_[0].load, now - window_start_time_)));
  load.set_link_capacity_per_s(link_capacity_per_s_);
  load.set_queue_delay_us(convert_to_microseconds(queue_delay_));
  load.set_has_new_queue(has_reported_queue_);
  load.set_min_round_trip_us(convert_to_microseconds(min_round_trip_));
  load.set_backlog_us(convert_to_microseconds(reported_wait_));
  load.set_loop_stall_us(convert_to_microseconds(stall_duration));
  for (const auto& [node, round_trip] : late_peers_) {
    proto::LatePeer& peer = *report.add_late_peers();
    peer.set_node(to_number(node));
    peer.set_round_trip_ms(round_trip / 1ms);
  }
  add_body_waits(report, now);
}

}  // namespace picket
