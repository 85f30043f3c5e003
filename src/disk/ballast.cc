#include "disk/ballast.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace picket {
namespace {

constexpr uint64_t kMinFreeFactor = 4;
// XFS allocates this much for the overwrite of a shared block.
constexpr off_t kMinReleasedBytes = off_t{128} << 10;

}  // namespace

void Ballast::refill(uint64_t free_bytes) {
  const std::scoped_lock lock(mutex_);
  if (is_complete_ || free_bytes < kMinFreeFactor * kSizeBytes) return;
  // Any other failure would only repeat.
  is_complete_ = fallocate(file_.get(), 0, 0, kSizeBytes) == 0 || errno != ENOSPC;
}

bool Ballast::release_space(uint64_t write_bytes) {
  const std::scoped_lock lock(mutex_);
  const off_t size = lseek(file_.get(), 0, SEEK_END);
  if (size <= 0 || write_bytes > static_cast<uint64_t>(size) / 2) return false;
  is_complete_ = false;
  const off_t released_bytes =
      std::min(size, std::max(static_cast<off_t>(write_bytes), kMinReleasedBytes));
  return ftruncate(file_.get(), size - released_bytes) == 0 && fsync(file_.get()) == 0;
}

}  // namespace picket
