// The byte layout of an extent: one block with a sealed Frame, then one body, then padding
// (docs/formats/store.md). These functions accept any bytes, and may run on any thread.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "store/segments/segment_format.h"

namespace picket {

inline constexpr uint64_t kExtentHeaderBytes = kDiskBlockBytes;
// Each part of the body of this size has a checksum in the header.
inline constexpr uint64_t kChecksumBlockBytes = uint64_t{64} << 10;

constexpr uint64_t count_checksum_blocks(uint64_t bytes) {
  return (bytes + kChecksumBlockBytes - 1) / kChecksumBlockBytes;
}

constexpr uint64_t get_extent_length(uint64_t body_bytes) {
  return kExtentHeaderBytes + round_up_to_block(body_bytes);
}

// `record` is a RECORD_BODY with its body_bytes.
bool fits_extent_header(const disk_format::Record& record);
// Returns the parts to write at `offset` of the segment. The body's is block-aligned in memory.
std::vector<Buffer> encode_extent(const disk_format::Record& record, const Buffer& body,
                                  SegmentName name, uint64_t offset);
// Returns whether `header`, which was read at `offset` of the segment, is that of a body with
// `body_checksum`, and `blocks` are intact. They start at block `first_block` of that body.
bool are_blocks_intact(std::string_view header, SegmentName name, uint64_t offset,
                       uint64_t body_checksum, uint64_t first_block, std::string_view blocks);

}  // namespace picket
