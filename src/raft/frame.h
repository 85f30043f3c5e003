// The checksummed, versioned frame around everything that a monitor stores.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "picket/result.h"

namespace picket::raft {

inline constexpr uint32_t kFormatVersion = 1;
inline constexpr size_t kFrameHeaderBytes = 32;

struct Frame {
  uint64_t log_id = 0;
  std::string_view payload;
};

std::string encode_frame(const Frame& frame);
// Decodes the frame at the start of `bytes`. Fails with kCorruption if there is none, and with
// kInvalidArgument if it is intact but has another format version.
Result<Frame> decode_frame(std::string_view bytes);

}  // namespace picket::raft
