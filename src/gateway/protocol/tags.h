// S3's sets of tags. The parsers throw S3Error.
#pragma once

#include <string>
#include <string_view>

#include "gateway/protocol/request.h"
#include "gateway/protocol/xml.h"
#include "picket/client.h"

namespace picket::gateway {

inline constexpr size_t kMaxBucketTagCount = 50;
// Fits the largest set, with each character as a reference.
inline constexpr size_t kMaxTaggingBytes = size_t{256} << 10;

// The children of `list` are Tag elements.
Tags parse_tags(const XmlElement& list, size_t max_tag_count);
// Both are for a Tagging document.
Tags parse_tagging(std::string_view document, size_t max_tag_count);
std::string format_tagging(const Tags& tags);
// Returns an object's tags from x-amz-tagging, which has the format of a URL's query.
Tags parse_tagging_header(const FieldList& headers);

}  // namespace picket::gateway
