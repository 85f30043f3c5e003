// The headers with which a copy gets its original's metadata.
#pragma once

#include "gateway/protocol/request.h"
#include "picket/client.h"

namespace picket::gateway {

// A Picket cluster gets every entry unchanged. Another store gets standard headers, and one more
// entry of user metadata that encodes those that no standard header can carry.
FieldList make_metadata_headers(const ObjectInfo& info, bool is_picket);
// For another store that changes a standard header: adds one more entry, which encodes them all.
void add_complete_metadata(const ObjectInfo& info, FieldList& headers);
// Whether `response`, the headers of a copy, has the metadata of `info` and no other.
bool has_same_metadata(const ObjectInfo& info, bool is_picket, const FieldList& response);
// For another store, which may add defaults: whether `response` has the metadata of `info`.
bool contains_metadata(const ObjectInfo& info, const FieldList& response);
// An object without an etag gives its copy the ETag that S3 shows for it.
std::string get_copy_etag(const ObjectInfo& info);
// Returns the value of x-amz-tagging.
std::string format_tagging_header(const Tags& tags);

}  // namespace picket::gateway
