// The byte layout of segments and of the state file (docs/formats/store.md). These functions
// accept any bytes, and may run on any thread.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/disk.h"
#include "picket/result.h"
#include "proto/store.pb.h"
#include "store/segments/body_location.h"

namespace picket {

inline constexpr uint32_t kStoreFormatVersion = 3;
// Ids from here on are those of extent segments, which are not part of the log.
inline constexpr uint64_t kFirstExtentSegmentId = uint64_t{1} << 40;
inline constexpr size_t kSealBytes = 20;
// An upper bound of a frame's size without its records and its summary.
inline constexpr uint64_t kFrameOverheadBytes = kSealBytes + 64;

constexpr bool is_known_format_version(uint32_t version) {
  return version >= 1 && version <= kStoreFormatVersion;
}
// Returns "has format version ...", for a version that is not known.
std::string describe_unknown_version(uint32_t version);

constexpr bool is_extent_segment(uint64_t id) { return id >= kFirstExtentSegmentId; }

// The salt is random and changes when a file is recycled. It seeds every checksum in the file, so
// neither a frame of the file's earlier use nor a frame image in a user's body is ever valid.
struct SegmentName {
  uint64_t id = 0;
  uint64_t salt = 0;
  uint64_t size = 0;  // A file that is shorter was truncated.
};

std::string format_segment_name(SegmentName name);
std::optional<SegmentName> parse_segment_name(std::string_view file_name);

// The space that a live body takes, with an estimate of its metadata.
constexpr uint64_t get_live_bytes(size_t key_bytes, uint64_t body_bytes) {
  return key_bytes + body_bytes + 48;
}

// Returns `message` after a header with a checksum and the format version.
std::string seal_message(const google::protobuf::MessageLite& message, uint64_t seed);
// Returns the length that the sealed message at the start of `bytes` claims, or 0 if there is none.
size_t get_sealed_length(std::string_view bytes);
// Fails with kCorruption, or with kInvalidArgument for an intact message of an unknown version.
Status unseal_message(std::string_view bytes, uint64_t seed,
                      google::protobuf::MessageLite& message);

struct LocatedFrame {
  disk_format::Frame frame;
  uint64_t segment = 0;
  uint64_t end_offset = 0;              // Includes the padding.
  std::vector<BodyLocation> locations;  // One for each record.
};

// Returns a RECORD_BODY without its body_bytes.
disk_format::Record make_body_record(uint32_t group, const proto::ObjectRecord& object);
// An upper bound of what the record and its body add to a frame.
uint64_t get_record_bytes(const disk_format::Record& record);
// Returns the parts to write at `offset` of a segment, and sets the fields of `located` other than
// its frame. `bodies` omits the empty ones.
std::vector<Buffer> encode_frame(LocatedFrame& located, SegmentName name, uint64_t offset,
                                 std::vector<Buffer> bodies);
// Decodes the frame at `offset` of a segment; `bytes` start there. It does not read the bodies,
// which may end beyond `bytes`. Fails as unseal_message() does.
Result<LocatedFrame> decode_frame(std::string_view bytes, SegmentName name, uint64_t offset);

bool is_body_intact(std::string_view body, uint64_t size, uint64_t checksum);
std::optional<disk_format::FrameSummary> summarize_frame(const disk_format::Frame& frame);

}  // namespace picket
