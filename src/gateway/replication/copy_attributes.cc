#include "gateway/replication/copy_attributes.h"

#include <algorithm>

#include "gateway/operations/native_metadata.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr std::string_view kEncodedEntriesHeader = "x-amz-meta-picket-metadata";
constexpr std::string_view kAllEntriesHeader = "x-amz-meta-picket-all-metadata";

bool is_canonical_date(const std::string& value) {
  const auto time = parse_http_time(value);
  return time && format_http_time(*time) == value;
}

bool has_complete_metadata(const ObjectInfo& info, const FieldList& response) {
  return !info.metadata.empty() &&
         response.get_value(kAllEntriesHeader) == encode_native_metadata(info.metadata);
}

bool is_metadata_header(std::string_view name) {
  return name.starts_with(kUserMetadataPrefix) || std::ranges::count(kContentHeaders, name) > 0;
}

// Returns nothing unless a standard header stores the entry unchanged.
std::optional<std::string> find_standard_header(const std::string& name, const std::string& value) {
  const bool is_content_header = name.starts_with(':');
  std::string header = is_content_header ? name.substr(1) : std::string(kUserMetadataPrefix) + name;
  const bool is_printable =
      std::ranges::all_of(value, [](unsigned char byte) { return byte >= ' ' && byte < 0x7f; });
  if (name.empty() || !is_header_name(header) || header != to_lower_case(header) ||
      (is_content_header && std::ranges::count(kContentHeaders, header) == 0) ||
      header == kEncodedEntriesHeader || header == kAllEntriesHeader || value.empty() ||
      !is_printable || value != trim_whitespace(value) ||
      (header == "expires" && !is_canonical_date(value)) ||  // Stores drop or refuse it.
      (header == "content-encoding" && value.find("aws-chunked") != std::string::npos)) {
    return std::nullopt;
  }
  return header;
}

}  // namespace

FieldList make_metadata_headers(const ObjectInfo& info, bool is_picket) {
  FieldList headers;
  Metadata other_entries;
  for (const auto& [name, value] : info.metadata) {
    if (auto header = is_picket ? std::nullopt : find_standard_header(name, value)) {
      headers.add_field(*std::move(header), value);
    } else {
      other_entries.emplace(name, value);
    }
  }
  if (std::string text = encode_native_metadata(other_entries); !text.empty()) {
    headers.add_field(std::string(is_picket ? kNativeMetadataHeader : kEncodedEntriesHeader),
                      std::move(text));
  }
  // It is what the source reports. Another store might infer one from the key.
  if (!is_picket && !headers.contains("content-type")) {
    headers.add_field("content-type", "binary/octet-stream");
  }
  return headers;
}

void add_complete_metadata(const ObjectInfo& info, FieldList& headers) {
  if (info.metadata.empty()) return;
  headers.add_field(std::string(kAllEntriesHeader), encode_native_metadata(info.metadata));
}

bool has_same_metadata(const ObjectInfo& info, bool is_picket, const FieldList& response) {
  FieldList expected = make_metadata_headers(info, is_picket);
  if (is_picket) {
    return expected.get_value(kNativeMetadataHeader) == response.get_value(kNativeMetadataHeader);
  }
  if (has_complete_metadata(info, response)) add_complete_metadata(info, expected);
  const auto is_unexpected = [&](const Field& field) {
    return is_metadata_header(field.name) && !expected.contains(field.name);
  };
  return contains_metadata(info, response) && std::ranges::none_of(response, is_unexpected);
}

bool contains_metadata(const ObjectInfo& info, const FieldList& response) {
  if (has_complete_metadata(info, response)) return true;
  return std::ranges::all_of(make_metadata_headers(info, false), [&](const Field& field) {
    return response.get_value(field.name) == field.value;
  });
}

std::string get_copy_etag(const ObjectInfo& info) {
  return info.etag.empty() ? std::string(remove_quotes(get_etag(info))) : info.etag;
}

std::string format_tagging_header(const Tags& tags) {
  std::string text;
  for (const auto& [name, value] : tags) {
    if (!text.empty()) text += '&';
    text += encode_uri(name, UriPart::kQuery) + "=" + encode_uri(value, UriPart::kQuery);
  }
  return text;
}

}  // namespace picket::gateway
