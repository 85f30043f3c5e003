// Sizes the read-ahead of one download or copy: about what its consumer takes in 250 ms.
//
// The smallest window needs no reservation, so a download is never refused for memory. A
// larger one comes from gateway_read_ahead_bytes, and a stream that gets none is only slower.
//
// A hard disk must read each chunk once, so the window then also holds the next chunk whole.
#pragma once

#include "base/types.h"
#include "gateway/transfer/memory_budget.h"
#include "picket/client.h"

namespace picket::gateway {

// Any other object has arrived whole with its reader, and needs a reservation in place of a window.
inline bool is_chunked(const ObjectInfo& info) {
  return info.part_count > 0 || info.size > kMaxBodyBytes;
}

class ReadWindow {
 public:
  static constexpr uint64_t kMinBytes = uint64_t{64} << 10;

  // The arguments must outlive the window.
  ReadWindow(ObjectReader& reader, MemoryBudget& budget, const std::string& bucket);

  [[nodiscard]] uint64_t get_byte_count() const { return window_bytes_; }

  // Call it before each read, after releasing the last piece. Returns false if the budget has no
  // room for the next chunk of a hard disk. The read then delivers get_byte_count() bytes, for
  // which the caller must account.
  [[nodiscard]] bool prepare_read();
  // The consumer has taken `byte_count` bytes, and made the gateway wait for `blocked_time`.
  void record_progress(uint64_t byte_count, Duration blocked_time);

 private:
  void resize_window(uint64_t byte_count);
  bool reserve_memory(uint64_t byte_count);

  ObjectReader& reader_;
  MemoryReservation reservation_;
  uint64_t window_bytes_ = kMinBytes;
  uint64_t target_bytes_ = kMinBytes;  // By the consumer's rate alone.
  bool is_on_hard_disk_ = false;       // The window then changes only between two pieces.
  // Since the window was last evaluated.
  uint64_t period_bytes_ = 0;
  Duration period_blocked_time_{};
};

}  // namespace picket::gateway
