#include "raft/frame.h"

#include <fmt/format.h>

#include <boost/endian/buffers.hpp>
#include <cstring>

#include "base/checksum.h"

namespace picket::raft {
namespace {

constexpr uint32_t kMagic = 0x4e4f4d50;  // "PMON"

struct FrameHeader {
  boost::endian::little_uint64_buf_t checksum;  // Of the rest of the header, and the payload.
  boost::endian::little_uint32_buf_t magic;
  boost::endian::little_uint32_buf_t version;
  boost::endian::little_uint64_buf_t log_id;
  boost::endian::little_uint64_buf_t payload_bytes;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);

uint64_t compute_frame_checksum(std::string_view frame) {
  return compute_checksum(frame.substr(sizeof(FrameHeader::checksum)));
}

}  // namespace

std::string encode_frame(const Frame& frame) {
  FrameHeader header{};
  header.magic = kMagic;
  header.version = kFormatVersion;
  header.log_id = frame.log_id;
  header.payload_bytes = frame.payload.size();
  std::string bytes(sizeof(header), '\0');
  bytes += frame.payload;
  std::memcpy(bytes.data(), &header, sizeof(header));
  header.checksum = compute_frame_checksum(bytes);
  std::memcpy(bytes.data(), &header, sizeof(header));
  return bytes;
}

Result<Frame> decode_frame(std::string_view bytes) {
  FrameHeader header{};
  if (bytes.size() >= sizeof(header)) {
    std::memcpy(&header, bytes.data(), sizeof(header));
  }
  const uint64_t payload_bytes = header.payload_bytes.value();
  if (header.magic.value() != kMagic || payload_bytes > bytes.size() - sizeof(header) ||
      header.checksum.value() !=
          compute_frame_checksum(bytes.substr(0, sizeof(header) + payload_bytes))) {
    return Status(StatusCode::kCorruption, "invalid frame");
  }
  if (header.version.value() != kFormatVersion) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the monitor's log has format version {}, and this build reads {}",
                              header.version.value(), kFormatVersion));
  }
  return Frame{header.log_id.value(), bytes.substr(sizeof(header), payload_bytes)};
}

}  // namespace picket::raft
