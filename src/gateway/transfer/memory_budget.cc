#include "gateway/transfer/memory_budget.h"

#include <algorithm>

namespace picket::gateway {

uint64_t MemoryBudget::get_reserved_bytes() const {
  const std::lock_guard lock(mutex_);
  return reserved_bytes_;
}

bool MemoryBudget::resize_reservation(const std::string& bucket, uint64_t old_bytes,
                                      uint64_t new_bytes) {
  constexpr uint64_t kSharePerFreeByte = 3;
  const std::lock_guard lock(mutex_);
  const auto entry = bucket_bytes_.try_emplace(bucket).first;
  const uint64_t total_bytes = reserved_bytes_ - old_bytes + new_bytes;
  const uint64_t share_bytes = entry->second - old_bytes + new_bytes;
  const uint64_t free_bytes = limit_bytes_ - std::min(total_bytes, limit_bytes_);
  const bool is_granted = new_bytes < old_bytes || reserved_bytes_ == old_bytes ||
                          share_bytes <= kSharePerFreeByte * free_bytes;
  if (is_granted) {
    reserved_bytes_ = total_bytes;
    entry->second = share_bytes;
  }
  if (entry->second == 0) bucket_bytes_.erase(entry);
  return is_granted;
}

bool MemoryReservation::try_resize(uint64_t byte_count) {
  if (byte_count == byte_count_) return true;
  if (!budget_.resize_reservation(bucket_, byte_count_, byte_count)) return false;
  byte_count_ = byte_count;
  return true;
}

}  // namespace picket::gateway
