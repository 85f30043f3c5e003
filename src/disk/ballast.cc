#include "disk/ballast.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.h"

namespace picket {
namespace {

constexpr uint64_t kMinFreeFactor = 4;
// XFS allocates this much for the overwrite of a shared block.
constexpr off_t kMinReleasedBytes = off_t{128} << 10;

}  // namespace

void Ballast::refill(uint64_t free_bytes) {
  const std::scoped_lock lock(mutex_);
  if (is_complete_ || free_bytes < kMinFreeFactor * kSizeBytes) return;
  // Unlike fallocate(), this also works on a file system that lacks that call.
  const int error = posix_fallocate(file_.get(), 0, kSizeBytes);
  const Status status = error == 0 ? Status() : make_system_error("allocate .ballast", error);
  // Any other failure would only repeat.
  is_complete_ = status.code() != StatusCode::kNoSpace;
  if (is_complete_ && !status.ok()) log(LogLevel::kWarning, "{}", status.message());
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
