#include "base/recovery_reader.h"

#include <algorithm>
#include <system_error>

#include "base/log.h"

namespace picket {

bool is_device_error(const Status& status) {
  return status.code() == StatusCode::kIoError &&
         status.message().find(std::generic_category().message(EIO)) != std::string::npos;
}

Result<Buffer> RecoveryReader::read_with_zero_fill(const std::string& name, uint64_t offset,
                                                   size_t length,
                                                   std::vector<UnreadableBlock>& blocks) {
  // An empty read fails if the file cannot be opened or synced.
  if (Result<Buffer> empty = disk_.read_blocking(name, offset, 0); !empty.ok()) return empty;
  if (Result<Buffer> whole = disk_.read_blocking(name, offset, length); whole.ok()) return whole;
  std::string bytes;
  size_t unreadable_count = 0;
  while (bytes.size() < length) {
    const uint64_t position = offset + bytes.size();
    const size_t step_bytes =
        std::min(length - bytes.size(), kDiskBlockBytes - (position % kDiskBlockBytes));
    const Result<Buffer> block = disk_.read_blocking(name, position, step_bytes);
    if (block.ok()) {
      if (block->empty()) break;
      bytes.append(block->view());
      continue;
    }
    if (!is_device_error(block.status()) || ++unreadable_count > kMaxUnreadableBlockCount)
      return block.status();
    blocks.push_back({round_down_to_block(position), block.status()});
    bytes.append(step_bytes, '\0');
  }
  return Buffer::from_string(std::move(bytes));
}

Status RecoveryReader::skip_block(const UnreadableBlock& block) {
  const std::string message =
      fmt::format("the block at offset {} is unreadable ({})", block.offset, block.error.message());
  if (!may_skip_blocks_) return {StatusCode::kUnavailable, message};
  log(LogLevel::kError, "{}, and is taken as zeros", message);
  ++skipped_count_;
  return {};
}

Result<Buffer> RecoveryReader::read_range(const std::string& name, uint64_t offset, size_t length) {
  std::vector<UnreadableBlock> blocks;
  Result<Buffer> bytes = read_with_zero_fill(name, offset, length, blocks);
  if (!bytes.ok()) return bytes;
  for (const UnreadableBlock& block : blocks) {
    if (Status status = skip_block(block); !status.ok()) return status;
  }
  return bytes;
}

}  // namespace picket
