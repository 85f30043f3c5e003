#include "gateway/transfer/read_window.h"

#include <algorithm>
#include <bit>

#include "client/objects/chunk_reader.h"

namespace picket::gateway {
namespace {

constexpr Duration kReadAheadTime = std::chrono::milliseconds(250);
constexpr uint64_t kMaxWindowBytes = 4 * kMaxBodyBytes;
// A photo, or one range of a parallel download, is requested at once.
constexpr uint64_t kShortRangeBytes = 2 * kMaxBodyBytes;
// The sockets' buffers take less than this at once, also from a slow client.
constexpr uint64_t kMinPeriodBytes = uint64_t{512} << 10;
constexpr uint64_t kGrowthFactor = 4;

}  // namespace

ReadWindow::ReadWindow(ObjectReader& reader, MemoryBudget& budget, const std::string& bucket)
    : reader_(reader), reservation_(budget, bucket) {
  const uint64_t length = reader.get_range().length;
  if (length > kMinBytes && length <= kShortRangeBytes) resize_window(kShortRangeBytes);
  reader_.set_window_limit(window_bytes_);
}

bool ReadWindow::prepare_read() {
  const uint64_t min_bytes = get_min_window_bytes(reader_);
  if (!std::exchange(is_on_hard_disk_, min_bytes != 0) && min_bytes == 0) {
    return reserve_memory(window_bytes_);  // The last piece may have come from a larger window.
  }
  window_bytes_ = std::max(target_bytes_, min_bytes);
  bool is_reserved = reserve_memory(window_bytes_);
  if (!is_reserved) {
    window_bytes_ = std::max(target_bytes_ = kMinBytes, min_bytes);
    is_reserved = reserve_memory(window_bytes_);
  }
  if (!is_reserved) reserve_memory(kMinBytes);
  reader_.set_window_limit(window_bytes_);
  return is_reserved;
}

void ReadWindow::record_progress(uint64_t byte_count, Duration blocked_time) {
  period_bytes_ += byte_count;
  period_blocked_time_ += blocked_time;
  if (period_blocked_time_ >= kReadAheadTime) {
    // Shrinking discards read-ahead, so a window that is nearly right stays.
    const uint64_t needed_bytes =
        period_bytes_ * kReadAheadTime.count() / period_blocked_time_.count();
    if (needed_bytes < window_bytes_ / kGrowthFactor || needed_bytes < kMinBytes) {
      resize_window(std::max(std::bit_ceil(needed_bytes), kMinBytes));
    }
  } else if (period_bytes_ >= std::max(window_bytes_, kMinPeriodBytes)) {
    resize_window(std::min(kGrowthFactor * window_bytes_, kMaxWindowBytes));
  } else {
    return;
  }
  period_bytes_ = 0;
  period_blocked_time_ = {};
}

void ReadWindow::resize_window(uint64_t byte_count) {
  if (is_on_hard_disk_) {
    target_bytes_ = byte_count;
    return;
  }
  // The caller may hold a piece of the old window.
  const uint64_t piece_bytes = std::min<uint64_t>(window_bytes_ / 2, kMaxBodyBytes);
  if (byte_count == window_bytes_ ||
      !reserve_memory(byte_count > window_bytes_
                          ? byte_count
                          : std::min(byte_count + piece_bytes, window_bytes_))) {
    return;
  }
  window_bytes_ = target_bytes_ = byte_count;
  reader_.set_window_limit(window_bytes_);
}

bool ReadWindow::reserve_memory(uint64_t byte_count) {
  const uint64_t used_bytes = std::min(byte_count, reader_.get_range().length);
  return reservation_.try_resize(std::max(used_bytes, kMinBytes) - kMinBytes);
}

}  // namespace picket::gateway
