// The framing of messages on an authenticated connection (docs/formats/wire.md). It does no I/O.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "net/send_queue.h"
#include "picket/result.h"

namespace picket {

namespace proto {
class Envelope;
}

enum class FrameKind : uint8_t { kMessage, kClusterId, kBulkLaneRequest };

struct FrameLimits {
  size_t max_envelope_bytes;
  size_t max_body_count;
  size_t max_body_bytes;
  size_t max_frame_bytes;
};

// What a client may send.
inline constexpr FrameLimits kClientFrameLimits{size_t{1} << 20, 16, kMaxBodyBytes,
                                                size_t{16} << 20};
// What a server may send: also map and Raft snapshots, and pages of a listing.
inline constexpr FrameLimits kServerFrameLimits{size_t{64} << 20, UINT16_MAX, size_t{64} << 20,
                                                size_t{64} << 20};

// Appends one frame to `queue`, or nothing if it would exceed `limits`.
Status encode_frame(const proto::Envelope& envelope, std::span<const Buffer> bodies,
                    const FrameLimits& limits, SendQueue& queue);

void encode_cluster_id_frame(uint64_t cluster_id, SendQueue& queue);
// `envelope` is that of a FrameKind::kClusterId.
uint64_t decode_cluster_id(std::string_view envelope);
void encode_bulk_lane_request(SendQueue& queue);

// Decodes a stream that arrives in pieces of any size. Each body gets an allocation of its own,
// so a cache that keeps it retains nothing else, and a bulk body starts at a page boundary, so that
// it can be written with O_DIRECT. Memory grows with the bytes received, plus
// one body.
class FrameDecoder {
 public:
  explicit FrameDecoder(const FrameLimits& limits) : limits_(limits) {}

  // Consumes `input` up to the end of one frame, and returns whether a frame is complete. If so,
  // read it and call release_frame() while the bytes of `input` are valid. An error is final.
  Result<bool> decode_frame(std::string_view& input);
  [[nodiscard]] std::string_view get_envelope() const;
  [[nodiscard]] FrameKind get_kind() const;
  [[nodiscard]] std::span<const Buffer> get_bodies() const { return bodies_; }
  void release_frame();

  // The unfilled part of the current body, if any. Bytes may be received directly into it.
  [[nodiscard]] std::span<char> get_body_space() const { return body_space_; }
  void commit_body_bytes(size_t byte_count) { body_space_ = body_space_.subspan(byte_count); }
  [[nodiscard]] bool has_partial_frame() const { return !saved_head_.empty(); }

 private:
  Result<bool> decode_head(std::string_view& input);
  bool decode_bodies(std::string_view& input);
  bool save_head_bytes(std::string_view& input, size_t size);

  const FrameLimits& limits_;
  // The header, the body sizes and the envelope. It points into the input, or into saved_head_ if
  // the frame spans several inputs.
  std::string_view head_;
  std::string saved_head_;
  std::vector<Buffer> bodies_;
  std::span<char> body_space_;
};

}  // namespace picket
