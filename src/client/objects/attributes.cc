#include "client/objects/attributes.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/storage_key.h"
#include "base/version_state.h"
#include "client/objects/gateway_metadata.h"
#include "client/records/version_id.h"

namespace picket {
namespace {

using std::chrono::microseconds;

bool is_valid_extent(const proto::Extent& extent) {
  return extent.size() <= kMaxObjectBytes && extent.chunk_bytes() > 0 &&
         extent.chunk_bytes() <= kMaxBodyBytes;
}

using Entries = google::protobuf::RepeatedPtrField<proto::MetadataEntry>;

void encode_entries(const Metadata& values, Entries& entries,
                    std::optional<std::string_view> omitted_name = {}) {
  for (const auto& [name, value] : values) {
    if (name == omitted_name) continue;
    proto::MetadataEntry& entry = *entries.Add();
    entry.set_name(name);
    entry.set_value(value);
  }
}

Metadata decode_entries(const Entries& entries) {
  Metadata values;
  for (const proto::MetadataEntry& entry : entries) {
    values.emplace_hint(values.end(), entry.name(), entry.value());
  }
  return values;
}

WallTime make_wall_time(int64_t time_us) {
  constexpr int64_t kMaxTimeUs =
      std::chrono::duration_cast<microseconds>(WallTime::duration::max()).count();
  return WallTime(microseconds(std::clamp<int64_t>(time_us, 0, kMaxTimeUs)));
}

}  // namespace

proto::Attributes make_attributes(WallTime time, const std::string& etag,
                                  const Metadata& metadata) {
  proto::Attributes attributes;
  attributes.set_modified_time_us(
      std::chrono::duration_cast<microseconds>(time.time_since_epoch()).count());
  if (!etag.empty()) attributes.set_etag(etag);
  encode_entries(metadata, *attributes.mutable_metadata(), kCallName);
  return attributes;
}

proto::FeedEventType get_event_type(const Metadata& metadata) {
  const auto call = metadata.find(kCallName);
  if (call == metadata.end()) return proto::FEED_PUT;
  return call->second == kCopyCall ? proto::FEED_COPY : proto::FEED_POST;
}

Status decode_attributes(std::string_view bytes, proto::Attributes& attributes) {
  if (!attributes.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      (attributes.has_extent() && !is_valid_extent(attributes.extent())) ||
      attributes.reservation().chunk_count() > kMaxObjectBytes ||
      attributes.upload().object_key().size() > kMaxKeyBytes ||
      (attributes.has_upload() && attributes.upload().upload_id().size() != kUploadIdBytes)) {
    return Status(StatusCode::kCorruption, "the attributes of a record are malformed");
  }
  if (attributes.format_version() != 0) {
    return Status(StatusCode::kCorruption,
                  fmt::format("a record has attribute format {}, which needs a newer client",
                              attributes.format_version()));
  }
  return {};
}

Result<proto::Attributes> decode_attributes(std::string_view bytes) {
  proto::Attributes attributes;
  if (Status status = decode_attributes(bytes, attributes); !status.ok()) return status;
  return attributes;
}

WallTime get_modified_time(const proto::Attributes& attributes) {
  return make_wall_time(attributes.modified_time_us());
}

Metadata get_metadata(const proto::Attributes& attributes) {
  return decode_entries(attributes.metadata());
}

ObjectInfo make_object_info(std::string key, Version version, uint32_t body_size,
                            const proto::Attributes& attributes) {
  uint64_t size = body_size;
  if (attributes.has_upload()) {
    size = attributes.has_extent() ? attributes.extent().size() : attributes.total_size();
  }
  return {.key = std::move(key),
          .version = version,
          .size = size,
          .modified_time = get_modified_time(attributes),
          .etag = attributes.etag(),
          .metadata = get_metadata(attributes),
          .part_count = attributes.part_count(),
          .is_second_shared = attributes.is_second_shared(),
          .change_version = version};
}

Status add_version_state(const proto::VersionState& state, bool is_current, ObjectInfo& info) {
  if (state.is_versioned()) info.version_id = format_version_id(info.version);
  info.is_delete_marker = state.is_delete_marker();
  info.is_latest = is_current;
  info.is_promoted = is_current && state.move_sequence() != 0;
  info.change_version = get_change_version(info.version, state);
  info.move_version = {Epoch{state.move_epoch()}, state.move_sequence()};
  info.change_time = make_wall_time(state.change_time_us());
  if (state.tags().empty()) return {};
  Result<Tags> tags = decode_tags(state.tags());
  if (tags.ok()) info.tags = std::move(*tags);
  return tags.status();
}

std::string encode_tags(const Tags& tags) {
  if (tags.empty()) return {};
  proto::TagSet tag_set;
  encode_entries(tags, *tag_set.mutable_tags());
  return tag_set.SerializeAsString();
}

Result<Tags> decode_tags(std::string_view bytes) {
  proto::TagSet tag_set;
  if (!tag_set.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return Status(StatusCode::kCorruption, "the tags of a record are malformed");
  }
  return decode_entries(tag_set.tags());
}

Result<std::vector<proto::Extent>> decode_extents(const proto::Attributes& attributes,
                                                  const Buffer& body) {
  if (attributes.has_extent()) return std::vector{attributes.extent()};
  proto::ExtentList list;
  bool is_valid = list.ParseFromArray(body.data(), static_cast<int>(body.size())) &&
                  static_cast<uint32_t>(list.extents_size()) == attributes.part_count() &&
                  attributes.part_count() <= kMaxPartCount &&
                  std::ranges::all_of(list.extents(), is_valid_extent);
  uint64_t total_size = 0;
  for (const proto::Extent& extent : list.extents()) total_size += extent.size();
  is_valid = is_valid && total_size == attributes.total_size() && total_size <= kMaxObjectBytes;
  if (!is_valid) return Status(StatusCode::kCorruption, "the manifest of the object is malformed");
  return std::vector<proto::Extent>(list.extents().begin(), list.extents().end());
}

}  // namespace picket
