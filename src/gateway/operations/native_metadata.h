// The extension of S3 with which picket-backup copies the native API's metadata, whose names and
// values may be any bytes. docs/formats/backup.md specifies the headers.
#pragma once

#include "gateway/operations/object_attributes.h"

namespace picket::gateway {

inline constexpr std::string_view kNativeMetadataHeader = "x-amz-picket-metadata";

// Omits the entries that describe one stored body.
std::string encode_native_metadata(const Metadata& metadata);
// Adds the entries in `text`, a value of kNativeMetadataHeader, to `metadata`. Throws S3Error.
void decode_native_metadata(std::string_view text, Metadata& metadata);

// Native metadata may leave no space for the gateway's own entries, or for the etag. Removes those
// that do not fit; without an etag, an object gets its ETag from its version.
void remove_excess_attributes(WriteOptions& options);
// Returns the unquoted ETag of the object that a write with `options` has stored as `version`.
std::string get_stored_etag(const WriteOptions& options, const Version& version);

bool is_native_metadata_requested(const Exchange& exchange);
// Adds the object's version and all of its metadata but the entries that describe one stored body.
void add_native_metadata_headers(Exchange& exchange, const ObjectInfo& info);

}  // namespace picket::gateway
