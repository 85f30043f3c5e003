#include "group/modification_clock.h"

#include <algorithm>

#include "base/storage_key.h"
#include "proto/attributes.pb.h"

namespace picket {

void ModificationClock::assign_time(proto::LogEntry& entry, int64_t latest_time_us,
                                    std::chrono::system_clock::time_point now) {
  constexpr int64_t kUsPerSecond = 1'000'000;
  proto::ObjectRecord& object = *entry.mutable_object();
  proto::Attributes attributes;
  if (get_key_space(object.key()) != KeySpace::kObject || object.attributes().empty() ||
      !attributes.ParseFromString(object.attributes())) {
    return;
  }
  const int64_t now_us = now.time_since_epoch() / std::chrono::microseconds(1);
  const int64_t time_us = std::max(std::min(latest_time_us, INT64_MAX - 1) + 1,
                                   std::min(attributes.modified_time_us(), now_us));
  attributes.set_modified_time_us(time_us);
  attributes.set_is_second_shared(record_key(hash_object_key(object.key()), time_us / kUsPerSecond,
                                             latest_time_us / kUsPerSecond));
  attributes.SerializeToString(object.mutable_attributes());
  entry.set_modified_time_us(time_us);
}

bool ModificationClock::record_key(uint64_t key_hash, int64_t second, int64_t latest_second) {
  if (second > latest_second) {
    tracked_second_ = second;
    key_hashes_.clear();
  }
  return second != tracked_second_ || key_hashes_.size() == kMaxKeyCount ||
         !key_hashes_.insert(key_hash).second;
}

}  // namespace picket
