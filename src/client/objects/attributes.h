// Encodes and decodes the attributes of records, and the extents of manifests. Decoding checks
// every invariant that the rest of the client relies on.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "client/records/record.h"
#include "proto/attributes.pb.h"
#include "proto/feed.pb.h"

namespace picket {

using Metadata = std::map<std::string, std::string>;
using WallTime = std::chrono::system_clock::time_point;

proto::Attributes make_attributes(WallTime time, const std::string& etag, const Metadata& metadata);
// The type of a put's event, from kCallName.
proto::FeedEventType get_event_type(const Metadata& metadata);
// Fails with kCorruption.
Result<proto::Attributes> decode_attributes(std::string_view bytes);
// The same, reusing the allocations of `attributes`.
Status decode_attributes(std::string_view bytes, proto::Attributes& attributes);

WallTime get_modified_time(const proto::Attributes& attributes);
Metadata get_metadata(const proto::Attributes& attributes);
ObjectInfo make_object_info(std::string key, Version version, uint32_t body_size,
                            const proto::Attributes& attributes);

// Sets the fields of `info` that a record's version_state determines, or fails with kCorruption.
Status add_version_state(const proto::VersionState& state, bool is_current, ObjectInfo& info);

// For VersionState.tags.
std::string encode_tags(const Tags& tags);
Result<Tags> decode_tags(std::string_view bytes);

// Returns the extents of the manifest that has `attributes` and `body`, or kCorruption.
Result<std::vector<proto::Extent>> decode_extents(const proto::Attributes& attributes,
                                                  const Buffer& body);

inline uint64_t get_chunk_count(const proto::Extent& extent) {
  return (extent.size() + extent.chunk_bytes() - 1) / extent.chunk_bytes();
}

}  // namespace picket
