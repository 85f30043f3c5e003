// The reads of a start-up, which may meet unreadable blocks.
//
// No probe can tell a bad block from a device that fails reads only for now, and a start that skips
// a block discards its data for good. So it needs permission (server/guarded_start.h).
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/disk.h"

namespace picket {

// More in one read count as a failed device.
inline constexpr size_t kMaxUnreadableBlockCount = 64;

// Whether `status` reports EIO. No other error, such as ENOMEM, can mean a bad block.
bool is_device_error(const Status& status);

struct UnreadableBlock {
  uint64_t offset = 0;
  Status error;
};

class RecoveryReader {
 public:
  RecoveryReader(Disk& disk, bool may_skip_blocks)
      : disk_(disk), may_skip_blocks_(may_skip_blocks) {}

  // As Disk::read_blocking(), but unreadable blocks become zeros and are appended to `blocks`. The
  // caller must pass each one that may hold data to skip_block().
  Result<Buffer> read_with_zero_fill(const std::string& name, uint64_t offset, size_t length,
                                     std::vector<UnreadableBlock>& blocks);
  // Fails with kUnavailable unless `may_skip_blocks`.
  Status skip_block(const UnreadableBlock& block);
  // Both, for a range of which every block may hold data.
  Result<Buffer> read_range(const std::string& name, uint64_t offset, size_t length);

  [[nodiscard]] size_t get_skipped_count() const { return skipped_count_; }

 private:
  Disk& disk_;
  bool may_skip_blocks_;
  size_t skipped_count_ = 0;
};

}  // namespace picket
