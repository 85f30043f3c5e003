#include "store/segments/extent_format.h"

#include "base/aligned_memory.h"
#include "base/checksum.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

uint64_t compute_block_checksum(std::string_view blocks, uint64_t index) {
  return compute_checksum(blocks.substr(index * kChecksumBlockBytes, kChecksumBlockBytes));
}

Buffer align_body(const Buffer& body) {
  if (is_aligned(body.data())) return body;
  const std::shared_ptr<char> memory = allocate_aligned(body.size());
  return {memory, {memory.get(), body.view().copy(memory.get(), body.size())}};
}

}  // namespace

bool fits_extent_header(const disk_format::Record& record) {
  return kFrameOverheadBytes + record.ByteSizeLong() +
             (count_checksum_blocks(record.body_bytes()) * sizeof(uint64_t)) <=
         kExtentHeaderBytes;
}

std::vector<Buffer> encode_extent(const disk_format::Record& record, const Buffer& body,
                                  SegmentName name, uint64_t offset) {
  Buffer aligned_body = align_body(body);
  LocatedFrame located;
  *located.frame.add_records() = record;
  for (uint64_t index = 0; index < count_checksum_blocks(body.size()); ++index) {
    located.frame.add_block_checksums(compute_block_checksum(aligned_body.view(), index));
  }
  return encode_frame(located, name, offset, {std::move(aligned_body)});
}

bool are_blocks_intact(std::string_view header, SegmentName name, uint64_t offset,
                       uint64_t body_checksum, uint64_t first_block, std::string_view blocks) {
  if (PICKET_WEAKENED("store_skip_block_checksums")) return true;
  const Result<LocatedFrame> located = decode_frame(header, name, offset);
  if (!located.ok() || located->frame.records_size() != 1 ||
      located->frame.records(0).entry().object().checksum() != body_checksum) {
    return false;
  }
  const auto& checksums = located->frame.block_checksums();
  const uint64_t block_count = count_checksum_blocks(blocks.size());
  if (first_block + block_count > static_cast<uint64_t>(checksums.size())) return false;
  for (uint64_t index = 0; index < block_count; ++index) {
    if (checksums[static_cast<int>(first_block + index)] != compute_block_checksum(blocks, index)) {
      return false;
    }
  }
  return true;
}

}  // namespace picket
