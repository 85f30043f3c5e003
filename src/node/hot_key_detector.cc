#include "node/hot_key_detector.h"

#include <algorithm>
#include <bit>
#include <boost/container_hash/hash.hpp>
#include <cmath>

#include "base/checksum.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRelayFeatureVersion = 5;
constexpr size_t kProbeCount = 4;  // The slots that a key can have.
constexpr Duration kWindow = 250ms;
// A surge is this multiple of the reads that the key's nodes should take. It ends a window early.
constexpr double kSurgeFactor = 1.5;
// A surge needs the reads of this time if the key's relays are new or have just had a surge, and
// otherwise those of a whole window, because delayed reports arrive in bursts.
constexpr Duration kSurgeWindow = 20ms;
// A request costs its host less than a round trip, kernel and queue included. So a node whose round
// trips are shorter than this takes proportionally more than hot_object_reads_per_s.
constexpr Duration kSlowRoundTrip = 400us;
constexpr double kMaxSpeedFactor = 8;
// A hot key stays hot down to this fraction of the threshold.
constexpr double kCoolingFraction = 0.5;
// One window changes the number of relays by a factor between these.
constexpr double kMinStepFactor = 0.9;
constexpr double kMaxStepFactor = 3;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

uint64_t HotKeyDetector::count_read(const ClientCall& call, const proto::ReadRequest& request) {
  const uint64_t key_hash = compute_checksum(request.key());
  const TimePoint now = call.arrival_stamp;
  Slot& slot = find_slot(key_hash, now);
  if (slot.key_hash != key_hash) {
    if (slot.relay_count == 0 && slot.read_count != 0) --slot.read_count;
    if (slot.is_current(now) && (slot.relay_count != 0 || slot.read_count != 0)) {
      ++background_count_;
      return key_hash;
    }
    slot = {.key_hash = key_hash, .start_time = now, .excluded_count = background_count_};
  }
  if (!has_many_clients(slot)) {
    ++background_count_;
    ++slot.excluded_count;
  }
  const bool is_relay = call.client.role == Role::kNode;
  slot.read_count += is_relay ? request.relayed_count() : 1;
  size_t client_hash = 0;
  boost::hash_combine(client_hash, call.client.id);
  slot.client_bits |= is_relay ? ~uint64_t{0} : uint64_t{1} << (client_hash % 64);

  const bool is_surge = has_surge(slot, now);
  if (is_surge || now >= slot.start_time + kWindow) end_window(slot, request.key(), now, is_surge);
  return key_hash;
}

void HotKeyDetector::add_body_weight(uint64_t key_hash, uint32_t weight) {
  if (weight == 0) return;
  background_count_ += weight;
  Slot& slot = find_slot(key_hash, context_.runtime.get_time());
  if (slot.key_hash != key_hash) return;
  slot.read_count += weight;
  slot.excluded_count += weight;
}

bool HotKeyDetector::Slot::is_current(TimePoint now) const {
  return now < start_time + 2 * kWindow;
}

// A key with relays has few requests here, so other keys must not decrease its count.
HotKeyDetector::Slot& HotKeyDetector::find_slot(uint64_t key_hash, TimePoint now) {
  Slot* free_slot = nullptr;
  const auto get_read_count = [now](const Slot& slot) {
    return slot.is_current(now) ? slot.read_count : 0;
  };
  for (size_t step = 0; step < kProbeCount; ++step) {
    Slot& slot = slots_[(key_hash + step) % kSlotCount];
    if (slot.key_hash == key_hash) return slot;
    if (slot.relay_count != 0 && slot.is_current(now)) continue;
    if (free_slot == nullptr || get_read_count(slot) < get_read_count(*free_slot))
      free_slot = &slot;
  }
  return free_slot != nullptr ? *free_slot : slots_[key_hash % kSlotCount];
}

double HotKeyDetector::compute_threshold(const Slot& slot, Duration duration) const {
  const Duration round_trip = delays_.get_min_round_trip();
  const double speed_factor =
      round_trip == Duration()
          ? 1
          : std::clamp(to_seconds(kSlowRoundTrip) / to_seconds(round_trip), 1.0, kMaxSpeedFactor);
  return std::max(
      speed_factor * static_cast<double>(std::max<uint64_t>(settings_.hot_object_reads_per_s, 1)),
      static_cast<double>(background_count_ - slot.excluded_count) / to_seconds(duration));
}

bool HotKeyDetector::has_many_clients(const Slot& slot) const {
  return std::cmp_greater_equal(std::popcount(slot.client_bits), settings_.hot_object_min_clients);
}

bool HotKeyDetector::has_surge(const Slot& slot, TimePoint now) const {
  const Duration age = now - slot.start_time;
  if (age < kSurgeWindow / 4 || !has_many_clients(slot)) return false;
  const Duration duration =
      std::max(age, slot.relay_count == 0 || slot.follows_surge ? kSurgeWindow : kWindow);
  const double threshold = compute_threshold(slot, age);
  const double capacity =
      std::max(threshold, compute_relay_rate(context_.map, threshold) * slot.relay_count) *
      to_seconds(duration);
  return static_cast<double>(slot.read_count) > kSurgeFactor * capacity;
}

void HotKeyDetector::end_window(Slot& slot, std::string_view key, TimePoint now, bool is_surge) {
  const Duration duration = now - slot.start_time;
  const double threshold = compute_threshold(slot, duration);
  const double load = static_cast<double>(slot.read_count) / to_seconds(duration) / threshold;
  // The hint may be that of the group's previous primary.
  const uint32_t old_count =
      hot_keys_.find_tier(slot.key_hash, now).value_or(RelayTier{}).relay_count;
  const bool is_hot = settings_.hot_object_reads_per_s != 0 &&
                      context_.map.feature_version >= kRelayFeatureVersion &&
                      has_many_clients(slot) && load > (old_count == 0 ? 1 : kCoolingFraction);
  slot = {.key_hash = slot.key_hash,
          .start_time = now,
          .excluded_count = background_count_,
          .follows_surge = is_surge || old_count == 0};
  if (!is_hot) return;
  // A saturated node sees only the part of a surge that it can receive.
  const double relay_rate = compute_relay_rate(context_.map, threshold);
  const double relays_per_load = threshold / relay_rate;
  const double count =
      std::clamp(std::ceil((is_surge ? 2 * load : load) * relays_per_load),
                 std::max(std::floor(kMinStepFactor * old_count), 1.0 * kMinRelayCount),
                 kMaxStepFactor * std::max<double>(old_count, kMinRelayCount * relays_per_load));
  slot.relay_count =
      static_cast<uint32_t>(std::min(count, 1.0 * get_max_relay_count(context_.map, key)));
  if (slot.relay_count == 0) return;
  PICKET_COVER("hot_key_published");
  hot_keys_.publish_hint(slot.key_hash, {slot.relay_count, static_cast<uint32_t>(relay_rate)}, now);
}

}  // namespace picket
