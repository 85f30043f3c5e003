#include "store/segments/segment_format.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <charconv>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "base/types.h"

namespace picket {
namespace {

// The seal has this layout in every format version. The checksum covers all that follows it.
constexpr size_t kMagicOffset = 8;
constexpr size_t kLengthOffset = 12;
constexpr size_t kVersionOffset = 16;
constexpr uint32_t kMagic = 0x53544b50;  // "PKTS"
constexpr std::string_view kSegmentPrefix = "segment-";
constexpr std::string_view kExtentSegmentPrefix = "extents-";
static_assert(kExtentSegmentPrefix.size() == kSegmentPrefix.size());
constexpr size_t kNameDigits = 16;
// Keeps a summary within one slot of the state file.
constexpr size_t kMaxSummaryGroups = 512;
constexpr uint64_t kRecordOverheadBytes = 4;

const unsigned char* get_bytes(std::string_view bytes, size_t offset) {
  return reinterpret_cast<const unsigned char*>(bytes.data()) + offset;
}

uint64_t compute_seal_checksum(std::string_view sealed, uint64_t seed) {
  return XXH3_64bits_withSeed(get_bytes(sealed, kMagicOffset), sealed.size() - kMagicOffset, seed);
}

uint64_t get_first_body_offset(const disk_format::Frame& frame, uint64_t sealed_end_offset) {
  return frame.block_checksums().empty() ? sealed_end_offset : round_up_to_block(sealed_end_offset);
}

// Sets the other fields of a frame whose first body is at `body_offset`.
void locate_bodies(LocatedFrame& located, uint64_t segment, uint64_t body_offset) {
  located.segment = segment;
  located.locations.reserve(static_cast<size_t>(located.frame.records_size()));
  for (const disk_format::Record& record : located.frame.records()) {
    BodyLocation& location = located.locations.emplace_back();
    if (record.body_bytes() != 0) {
      location = {segment, static_cast<uint32_t>(body_offset)};
    } else if (is_extent_segment(record.extent_segment())) {
      location = {record.extent_segment(), record.extent_offset()};
    }
    body_offset += record.body_bytes();
  }
  located.end_offset = round_up_to_block(body_offset);
}

}  // namespace

std::string describe_unknown_version(uint32_t version) {
  return fmt::format("has format version {}, and this build reads only versions 1 to {}", version,
                     kStoreFormatVersion);
}

std::string format_segment_name(SegmentName name) {
  const auto prefix = is_extent_segment(name.id) ? kExtentSegmentPrefix : kSegmentPrefix;
  return fmt::format("{}{:016x}-{:016x}-{:016x}", prefix, name.id, name.salt, name.size);
}

std::optional<SegmentName> parse_segment_name(std::string_view file_name) {
  if (file_name.size() != kSegmentPrefix.size() + (3 * kNameDigits) + 2) return std::nullopt;
  SegmentName name;
  const char* id = file_name.data() + kSegmentPrefix.size();
  const char* salt = id + kNameDigits + 1;
  const char* size = salt + kNameDigits + 1;
  std::from_chars(id, id + kNameDigits, name.id, 16);
  std::from_chars(salt, salt + kNameDigits, name.salt, 16);
  std::from_chars(size, size + kNameDigits, name.size, 16);
  if (name.id == 0 || format_segment_name(name) != file_name) return std::nullopt;
  return name;
}

std::string seal_message(const google::protobuf::MessageLite& message, uint64_t seed) {
  std::string sealed(kSealBytes + message.ByteSizeLong(), '\0');
  auto* bytes = reinterpret_cast<unsigned char*>(sealed.data());
  message.SerializeWithCachedSizesToArray(bytes + kSealBytes);
  boost::endian::store_little_u32(bytes + kMagicOffset, kMagic);
  boost::endian::store_little_u32(bytes + kLengthOffset, static_cast<uint32_t>(sealed.size()));
  boost::endian::store_little_u32(bytes + kVersionOffset, kStoreFormatVersion);
  boost::endian::store_little_u64(bytes, compute_seal_checksum(sealed, seed));
  return sealed;
}

size_t get_sealed_length(std::string_view bytes) {
  if (bytes.size() < kSealBytes) return 0;
  if (boost::endian::load_little_u32(get_bytes(bytes, kMagicOffset)) != kMagic) return 0;
  const size_t length = boost::endian::load_little_u32(get_bytes(bytes, kLengthOffset));
  return length >= kSealBytes ? length : 0;
}

Status unseal_message(std::string_view bytes, uint64_t seed,
                      google::protobuf::MessageLite& message) {
  const size_t length = get_sealed_length(bytes);
  if (length == 0 || length > bytes.size()) return {StatusCode::kCorruption, "no header"};
  if (boost::endian::load_little_u64(get_bytes(bytes, 0)) !=
      compute_seal_checksum(bytes.substr(0, length), seed)) {
    return {StatusCode::kCorruption, "wrong checksum"};
  }
  const uint32_t version = boost::endian::load_little_u32(get_bytes(bytes, kVersionOffset));
  if (!is_known_format_version(version)) {
    return {StatusCode::kInvalidArgument, describe_unknown_version(version)};
  }
  if (!message.ParseFromArray(get_bytes(bytes, kSealBytes),
                              static_cast<int>(length - kSealBytes))) {
    return {StatusCode::kCorruption, "malformed"};
  }
  return {};
}

disk_format::Record make_body_record(uint32_t group, const proto::ObjectRecord& object) {
  disk_format::Record record;
  record.set_type(disk_format::RECORD_BODY);
  record.set_group(group);
  proto::ObjectRecord& identity = *record.mutable_entry()->mutable_object();
  identity.set_key(make_current_key(object.key()));
  set_version(identity, get_version(object));
  identity.set_size(object.size());
  identity.set_checksum(object.checksum());
  return record;
}

uint64_t get_record_bytes(const disk_format::Record& record) {
  return record.ByteSizeLong() + kRecordOverheadBytes + record.body_bytes();
}

std::vector<Buffer> encode_frame(LocatedFrame& located, SegmentName name, uint64_t offset,
                                 std::vector<Buffer> bodies) {
  static constexpr std::array<char, kDiskBlockBytes> kZeros{};
  std::vector<Buffer> parts = std::move(bodies);
  std::string sealed = seal_message(located.frame, name.salt + offset);
  sealed.resize(get_first_body_offset(located.frame, sealed.size()));
  parts.insert(parts.begin(), Buffer::from_string(std::move(sealed)));
  locate_bodies(located, name.id, offset + parts.front().size());
  uint64_t padding_bytes = located.end_offset - offset;
  for (const Buffer& part : parts) padding_bytes -= part.size();
  if (padding_bytes != 0)
    parts.emplace_back(nullptr, std::string_view(kZeros.data(), padding_bytes));
  return parts;
}

Result<LocatedFrame> decode_frame(std::string_view bytes, SegmentName name, uint64_t offset) {
  LocatedFrame located;
  const Status status = unseal_message(bytes, name.salt + offset, located.frame);
  if (!status.ok()) return status;
  locate_bodies(located, name.id,
                offset + get_first_body_offset(located.frame, get_sealed_length(bytes)));
  if (located.end_offset > UINT32_MAX) return Status(StatusCode::kCorruption, "too long");
  return located;
}

bool is_body_intact(std::string_view body, uint64_t size, uint64_t checksum) {
  return body.size() == size &&
         (compute_checksum(body) == checksum || PICKET_WEAKENED("store_skip_body_checksum"));
}

std::optional<disk_format::FrameSummary> summarize_frame(const disk_format::Frame& frame) {
  disk_format::FrameSummary summary;
  auto& groups = *summary.mutable_groups();
  for (const disk_format::Record& record : frame.records()) {
    if (record.type() == disk_format::RECORD_BOOT) return std::nullopt;
    // The index refers to another copy of the body, or counts it as missing.
    if (record.type() == disk_format::RECORD_BODY) continue;
    if (record.type() != disk_format::RECORD_COMMIT) groups.Add(record.group());
  }
  std::sort(groups.begin(), groups.end());
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  if (static_cast<size_t>(groups.size()) > kMaxSummaryGroups) return std::nullopt;
  return summary;
}

}  // namespace picket
