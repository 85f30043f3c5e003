// Maps S3's object headers to the client library's metadata.
//
// User metadata has the same names in both APIs, without `x-amz-meta-`. Every other attribute has a
// name that starts with ':', which no header name can.
#pragma once

#include <map>
#include <string>

#include "gateway/protocol/checksums.h"
#include "gateway/protocol/xml.h"
#include "gateway/server/exchange.h"

namespace picket::gateway {

using Metadata = std::map<std::string, std::string>;

inline constexpr std::string_view kUserMetadataPrefix = "x-amz-meta-";
inline constexpr std::array<std::string_view, 6> kContentHeaders{
    "cache-control",    "content-disposition", "content-encoding",
    "content-language", "content-type",        "expires"};

// Collects the content headers and the user metadata of a request or a form. Throws S3Error.
Metadata make_metadata(const FieldList& fields);
// Returns only what make_metadata() would, without the attributes of one stored body.
Metadata copy_metadata(const Metadata& metadata);

void store_checksum(const Checksum& checksum, Metadata& metadata);
Checksum load_checksum(const Metadata& metadata);
Checksum load_object_checksum(const ObjectInfo& info);
void add_checksum_headers(Exchange& exchange, const Checksum& checksum);
void add_checksum_elements(XmlWriter& document, const Checksum& checksum);

bool is_printable_etag(std::string_view etag);
// With quotes. An object that the native API stored without an etag gets one from its version.
std::string get_etag(const ObjectInfo& info);
std::string quote_etag(std::string_view etag);
// `condition` is "*" or a list of ETags. Only a weak comparison ignores the prefix "W/".
enum class Comparison : uint8_t { kStrong, kWeak };
bool matches_etag(std::string_view condition, const ObjectInfo& info,
                  Comparison comparison = Comparison::kStrong);

// Adds the content headers, with the request's `response-` overrides, and the user metadata.
void add_metadata_headers(Exchange& exchange, const ObjectInfo& info);
// Throws S3Error if the request's client gets only some of the entries, because of their number.
void require_readable_metadata(const Exchange& exchange, const ObjectInfo& info);

struct DateContext {
  WallSeconds now;
  bool has_only_ordered_times = false;  // As in ClusterMap.
};
DateContext make_date_context(const Exchange& exchange);

enum class Precondition : uint8_t { kHolds, kNotModified, kFailed };
// Evaluates If-Match, If-None-Match, If-Modified-Since and If-Unmodified-Since, each with `prefix`.
Precondition evaluate_preconditions(const FieldList& headers, std::string_view prefix,
                                    const ObjectInfo& info, const DateContext& dates);
// Whether Python's clients accept one more header in any response that has all of the metadata.
bool has_spare_header(const ObjectInfo& info);

}  // namespace picket::gateway
