#include "group/echo_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/test_hooks.h"
#include "map/members.h"

namespace picket {
namespace {

constexpr Duration kMaxEchoAge = std::chrono::minutes(1);
constexpr Duration kWallOffsetLifetime = std::chrono::milliseconds(100);
constexpr Duration kMinClockStep = std::chrono::milliseconds(200);
constexpr Duration kLateEchoDelay = std::chrono::milliseconds(5);
constexpr Duration kLostEchoDelay = std::chrono::milliseconds(100);

}  // namespace

void EchoTable::fill_header(NodeId receiver, TimePoint now, proto::PeerMessage& message) {
  message.set_boot_id(to_number(boot_id_));
  message.set_map_epoch(to_number(map_.epoch));
  message.set_stamp_ns(make_stamp(now).time_since_epoch().count());
  const auto found = peers_.find(receiver);
  if (found == peers_.end()) return;
  message.set_echo_boot_id(to_number(found->second.boot_id));
  message.set_echo_stamp_ns(found->second.received_stamp.time_since_epoch().count());
  const Duration age = now - found->second.received_time;
  if (age < kMaxEchoAge) message.set_echo_age_us(age / std::chrono::microseconds(1));
}

void EchoTable::on_message(NodeId sender, const proto::PeerMessage& message, TimePoint now) {
  Peer& peer = peers_[sender];
  const BootId sender_boot_id{message.boot_id()};
  if (sender_boot_id < peer.boot_id) return;
  if (sender_boot_id > peer.boot_id) peer = {.boot_id = sender_boot_id};
  if (const TimePoint sent{Duration(message.stamp_ns())}; sent > peer.received_stamp) {
    peer.received_stamp = sent;
    peer.received_time = now;
  }
  const Echo echo{Epoch{message.map_epoch()}, TimePoint(Duration(message.echo_stamp_ns()))};
  if (BootId{message.echo_boot_id()} != boot_id_ || echo.stamp > last_stamp_ ||
      echo.epoch < peer.newest.epoch || echo.stamp < peer.newest.stamp) {
    return;
  }
  if (peer.newest.epoch <= map_.epoch) peer.previous = peer.newest;
  peer.newest = echo;
  peer.wall_sample = {echo.stamp, std::chrono::microseconds(message.echo_age_us()),
                      message.wall_time_s()};
  if (PICKET_WEAKENED("date_wall_sample_by_arrival")) {
    peer.wall_sample = {now, {}, message.wall_time_s()};
  }
}

bool EchoTable::has_echo(Member member, Epoch min_epoch, TimePoint stamp) const {
  const auto found = peers_.find(member.node);
  // S15 (b) lets a clone of this node activate without a member that this map marks down.
  if (found == peers_.end() || !is_member_up(map_, member) ||
      found->second.boot_id != map_.get_node(member.node).boot_id) {
    return false;
  }
  const Peer& peer = found->second;
  const bool is_newest_usable =
      peer.newest.epoch <= map_.epoch || PICKET_WEAKENED("count_echo_of_newer_map");
  const Echo& echo = is_newest_usable ? peer.newest : peer.previous;
  return echo.epoch >= min_epoch && echo.stamp > stamp;
}

bool EchoTable::try_request_echo(NodeId node, TimePoint now) {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return true;
  Peer& peer = found->second;
  if (peer.newest.stamp >= peer.echo_request_time ||
      now > peer.echo_request_time + kLostEchoDelay) {
    peer.echo_request_time = now;
  }
  peer.has_deferred_echo = now > peer.echo_request_time + kLateEchoDelay;
  return !peer.has_deferred_echo;
}

bool EchoTable::take_deferred_echo(NodeId node, TimePoint now) {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.has_deferred_echo && try_request_echo(node, now);
}

TimePoint EchoTable::detect_clock_step(TimePoint now,
                                       std::chrono::system_clock::time_point wall_time) {
  const Duration offset = wall_time.time_since_epoch() - now.time_since_epoch();
  const Duration step = offset - std::exchange(own_wall_offset_, offset).value_or(offset);
  if (std::chrono::abs(step) >= kMinClockStep && !PICKET_WEAKENED("keep_wall_samples_after_step")) {
    clock_step_stamp_ = make_stamp(now);
    wall_offset_expiry_ = TimePoint::min();
  }
  return clock_step_stamp_;
}

std::optional<std::chrono::system_clock::time_point> EchoTable::find_median_wall_time(
    TimePoint now) {
  if (now >= wall_offset_expiry_) {
    std::vector<Duration> offsets;
    const TimePoint min_stamp = std::max(clock_step_stamp_, now - kWallSampleLifetime);
    for (const auto& [node, peer] : peers_) {
      const WallSample& sample = peer.wall_sample;
      if (sample.stamp <= min_stamp || sample.wall_time_s == 0 || !map_.get_node(node).up) continue;
      offsets.push_back(std::chrono::seconds(sample.wall_time_s) -
                        (sample.stamp + sample.age).time_since_epoch());
    }
    if (offsets.empty()) return std::nullopt;
    std::ranges::sort(offsets);
    wall_offset_ = offsets[offsets.size() / 2];
    wall_offset_expiry_ = now + kWallOffsetLifetime;
  }
  return std::chrono::system_clock::time_point(now.time_since_epoch() + wall_offset_);
}

}  // namespace picket
