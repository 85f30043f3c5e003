// A limit on the memory of transfers, which the gateway's threads share.
//
// A bucket may hold at most three times what is left free. One bucket alone can so use three
// quarters of the limit, and however many buckets are at their share, a further one finds room.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

namespace picket::gateway {

class MemoryBudget {
 public:
  explicit MemoryBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] uint64_t get_reserved_bytes() const;

 private:
  friend class MemoryReservation;
  bool resize_reservation(const std::string& bucket, uint64_t old_bytes, uint64_t new_bytes);

  const uint64_t limit_bytes_;
  mutable std::mutex mutex_;
  uint64_t reserved_bytes_ = 0;
  std::map<std::string, uint64_t> bucket_bytes_;
};

// One request's part of a budget. It starts empty.
class MemoryReservation {
 public:
  // `bucket` must outlive the reservation, and must not change while that is not empty.
  MemoryReservation(MemoryBudget& budget, const std::string& bucket)
      : budget_(budget), bucket_(bucket) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { try_resize(0); }

  // Succeeds for every smaller size, and for every size if there is no other reservation.
  bool try_resize(uint64_t byte_count);
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

 private:
  MemoryBudget& budget_;
  const std::string& bucket_;
  uint64_t byte_count_ = 0;
};

}  // namespace picket::gateway
