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
constexpr Duration kWindow = 250ms;
// A window ends early once it has this multiple of the reads that the key's relays should take.
constexpr double kSurgeFactor = 1.5;
constexpr Duration kMinWindow = 50ms;
// A hot key stays hot down to this fraction of the threshold.
constexpr double kCoolingFraction = 0.5;

double to_seconds(Duration duration) { return duration / 1.0s; }

}  // namespace

uint64_t HotKeyDetector::count_read(const ClientCall& call, const proto::ReadRequest& request) {
  const uint64_t key_hash = compute_checksum(request.key());
  const TimePoint now = call.arrival_stamp;
  const bool is_relay = call.client.role == Role::kNode;
  ++request_count_;
  Slot& slot = slots_[key_hash % slots_.size()];
  if (slot.key_hash != key_hash) {
    // A key with relays has few requests here, and keeps its slot while they arrive.
    const bool is_current = now < slot.start_time + 2 * kWindow;
    if (is_current && (slot.relay_count != 0 || (slot.read_count != 0 && --slot.read_count != 0))) {
      return key_hash;
    }
    slot = {.key_hash = key_hash, .start_time = now, .other_requests = request_count_ - 1};
  }
  ++slot.other_requests;
  slot.read_count += is_relay ? request.relayed_count() : 1;
  size_t client_hash = 0;
  boost::hash_combine(client_hash, call.client.id);
  slot.client_bits |= is_relay ? ~uint64_t{0} : uint64_t{1} << (client_hash % 64);

  const double capacity =
      static_cast<double>(std::max<uint64_t>(slot.reads_per_s, settings_.hot_object_reads_per_s)) *
      std::max(slot.relay_count, 1U) * to_seconds(kWindow);
  const bool is_surge = static_cast<double>(slot.read_count) > kSurgeFactor * capacity;
  if (now >= slot.start_time + (is_surge ? kMinWindow : kWindow)) {
    end_window(slot, request.key(), now);
  }
  return key_hash;
}

void HotKeyDetector::end_window(Slot& slot, std::string_view key, TimePoint now) {
  const double duration_s = to_seconds(now - slot.start_time);
  const double threshold =
      std::max(std::max(static_cast<double>(settings_.hot_object_reads_per_s), 1.0),
               static_cast<double>(request_count_ - slot.other_requests) / duration_s);
  const double load = static_cast<double>(slot.read_count) / duration_s / threshold;
  // The hint may be that of the group's previous primary.
  const uint32_t old_count =
      hot_keys_.find_tier(slot.key_hash, now).value_or(RelayTier{}).relay_count;
  const bool is_hot =
      settings_.hot_object_reads_per_s != 0 &&
      context_.map.feature_version >= kRelayFeatureVersion &&
      std::cmp_greater_equal(std::popcount(slot.client_bits), settings_.hot_object_min_clients) &&
      load > (old_count == 0 ? 1 : kCoolingFraction);
  slot = {.key_hash = slot.key_hash,
          .start_time = now,
          .other_requests = request_count_,
          .reads_per_s = static_cast<uint32_t>(threshold)};
  if (!is_hot) return;
  // The count falls slowly, because a stall of any relay delays its report.
  const double count =
      std::max({std::ceil(load), std::floor(0.95 * old_count), 1.0 * kMinRelayCount});
  slot.relay_count =
      static_cast<uint32_t>(std::min(count, 1.0 * get_max_relay_count(context_.map, key)));
  if (slot.relay_count == 0) return;
  PICKET_COVER("hot_key_published");
  hot_keys_.publish_hint(slot.key_hash, {slot.relay_count, slot.reads_per_s}, now);
}

}  // namespace picket
