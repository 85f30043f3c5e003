#include "gateway/operations/object_attributes.h"

#include <algorithm>
#include <utility>

#include "client/objects/gateway_metadata.h"
#include "gateway/operations/native_metadata.h"
#include "gateway/operations/object_lookup.h"

namespace picket::gateway {
namespace {

constexpr char kSystemPrefix = ':';
// The rest of the library's limits is for the etag, the checksum and the upload id.
constexpr size_t kMaxS3MetadataBytes = size_t{7} << 10;
constexpr size_t kMaxS3MetadataCount = 250;

bool is_content_header(std::string_view name) {
  return std::ranges::find(kContentHeaders, name) != kContentHeaders.end();
}

std::string remove_aws_chunked(std::string_view encodings) {
  std::vector<std::string_view> items = split_items(encodings, ',');
  if (std::erase(items, "aws-chunked") == 0) return std::string(encodings);
  return fmt::to_string(fmt::join(items, ","));
}

// Python's http.client, and so boto3 and the AWS CLI, rejects a response with more than 99 headers.
constexpr size_t kMaxPythonHeaderCount = 99;
constexpr size_t kOtherHeaderCount = 12;   // The most that a response has beside the metadata.
constexpr size_t kVersionHeaderCount = 2;  // The version id and the tag count.

size_t get_user_metadata_limit(const Exchange& exchange, const ObjectInfo& info) {
  const Request& request = exchange.request;
  const Metadata& metadata = info.metadata;
  size_t limit = kMaxPythonHeaderCount - kOtherHeaderCount;
  if (has_spare_header(info)) return SIZE_MAX;
  if (!info.tags.empty() || has_visible_version(exchange, request.bucket, info.version_id)) {
    limit -= kVersionHeaderCount;
  }
  const std::string_view user_agent = request.headers.get_value("user-agent");
  if (!user_agent.starts_with("aws-cli/") &&
      user_agent.find("Botocore/") == std::string_view::npos) {
    return SIZE_MAX;
  }
  for (const std::string_view name : kContentHeaders) {
    if (name == "content-type" || metadata.contains(kSystemPrefix + std::string(name)) ||
        request.query.contains("response-" + std::string(name))) {
      --limit;
    }
  }
  return limit;
}

}  // namespace

bool has_spare_header(const ObjectInfo& info) {
  return info.metadata.size() + kContentHeaders.size() + kVersionHeaderCount + kOtherHeaderCount <
         kMaxPythonHeaderCount;
}

Metadata make_metadata(const FieldList& fields) {
  Metadata metadata;
  size_t byte_count = 0;
  for (const auto& [name, value] : fields) {
    const bool is_user_metadata = name.starts_with(kUserMetadataPrefix);
    if (!is_user_metadata && !is_content_header(name)) continue;
    std::string stored_name =
        is_user_metadata ? name.substr(kUserMetadataPrefix.size()) : kSystemPrefix + name;
    if (!is_header_name(name) || stored_name.empty() || !is_header_value(value)) {
      throw_s3_error(kInvalidArgument, "the field {:?} is not valid as a header", name);
    }
    std::string stored_value = name == "content-encoding" ? remove_aws_chunked(value) : value;
    if (!is_user_metadata && stored_value.empty()) continue;
    byte_count += stored_name.size() + stored_value.size();
    metadata.emplace(std::move(stored_name), std::move(stored_value));
  }
  if (byte_count > kMaxS3MetadataBytes || metadata.size() > kMaxS3MetadataCount) {
    throw_s3_error(kMetadataTooLarge, "the metadata exceeds {} bytes or {} entries",
                   kMaxS3MetadataBytes, kMaxS3MetadataCount);
  }
  if (const auto text = fields.find_value(kNativeMetadataHeader)) {
    decode_native_metadata(*text, metadata);
  }
  return metadata;
}

Metadata copy_metadata(const Metadata& metadata) {
  Metadata copy = metadata;
  std::erase_if(copy, [](const auto& entry) {
    return entry.first.starts_with(kSystemPrefix) && !is_content_header(entry.first.substr(1));
  });
  return copy;
}

void store_checksum(const Checksum& checksum, Metadata& metadata) {
  if (checksum.kind == nullptr) return;
  metadata[kChecksumName] = fmt::format("{} {}", checksum.kind->name, checksum.value);
}

Checksum load_checksum(const Metadata& metadata) {
  const auto entry = metadata.find(kChecksumName);
  if (entry == metadata.end()) return {};
  std::string_view value = entry->second;
  const auto* kind = std::ranges::find(kChecksumKinds, take_until(value, ' '), &ChecksumKind::name);
  return kind == kChecksumKinds.end() ? Checksum() : Checksum{kind, std::string(value)};
}

Checksum load_object_checksum(const ObjectInfo& info) {
  // The gateway always stores an etag. Libraries up to 0.3.0 keep the entry of a replaced body.
  return info.etag.empty() ? Checksum() : load_checksum(info.metadata);
}

void add_checksum_headers(Exchange& exchange, const Checksum& checksum) {
  if (checksum.kind == nullptr) return;
  exchange.add_header(checksum.kind->header, checksum.value);
  exchange.add_header("x-amz-checksum-type", checksum.get_type());
}

void add_checksum_elements(XmlWriter& document, const Checksum& checksum) {
  if (checksum.kind == nullptr) return;
  document.add_element(checksum.kind->element, checksum.value);
  document.add_element("ChecksumType", checksum.get_type());
}

std::string quote_etag(std::string_view etag) {
  std::string quoted;
  quoted.reserve(etag.size() + 2);
  return std::move(quoted.append("\"").append(etag).append("\""));
}

bool is_printable_etag(std::string_view etag) {
  return !etag.empty() && std::ranges::all_of(etag, [](unsigned char byte) {
    return byte > ' ' && byte < 0x7f && byte != '"' && byte != ',';
  });
}

std::string get_etag(const ObjectInfo& info) {
  if (is_printable_etag(info.etag)) return quote_etag(info.etag);
  // The suffix tells clients that it is not an MD5.
  return fmt::format("\"{:016x}{:016x}-1\"", static_cast<uint64_t>(info.version.epoch),
                     info.version.sequence);
}

bool matches_etag(std::string_view condition, const ObjectInfo& info, Comparison comparison) {
  const std::string etag = get_etag(info);
  return std::ranges::any_of(split_items(condition, ','), [&](std::string_view item) {
    if (comparison == Comparison::kWeak && item.starts_with("W/\"")) item.remove_prefix(2);
    return item == "*" || remove_quotes(item) == remove_quotes(etag);
  });
}

void add_metadata_headers(Exchange& exchange, const ObjectInfo& info) {
  const FieldList& query = exchange.request.query;
  std::map<std::string_view, std::string_view> content_headers{
      {"content-type", "binary/octet-stream"}};
  size_t missing_count = 0;
  size_t remaining_count = get_user_metadata_limit(exchange, info);
  for (const auto& [name, value] : info.metadata) {
    if (name.starts_with(kSystemPrefix)) {
      const std::string_view header = std::string_view(name).substr(1);
      if (is_content_header(header)) content_headers[header] = value;
    } else if (is_header_name(name) && is_header_value(value) && remaining_count > 0) {
      --remaining_count;
      exchange.add_header(std::string(kUserMetadataPrefix) + name, value);
    } else {
      ++missing_count;  // The native API accepts any bytes.
    }
  }
  if (missing_count > 0) exchange.add_header("x-amz-missing-meta", fmt::to_string(missing_count));
  constexpr std::string_view kOverridePrefix = "response-";
  for (const auto& [name, value] : query) {
    if (!name.starts_with(kOverridePrefix)) continue;
    const std::string_view header = std::string_view(name).substr(kOverridePrefix.size());
    if (!is_content_header(header) || !is_header_value(value)) {
      throw_s3_error(kInvalidArgument, "the parameter {:?} is not valid as a header", name);
    }
    content_headers[header] = value;
  }
  for (const auto& [name, value] : content_headers) exchange.add_header(name, value);
}

void require_readable_metadata(const Exchange& exchange, const ObjectInfo& info) {
  const size_t limit = get_user_metadata_limit(exchange, info);
  const auto count = std::ranges::count_if(
      info.metadata, [](const auto& entry) { return !entry.first.starts_with(kSystemPrefix); });
  if (std::cmp_less_equal(count, limit)) return;
  throw_s3_error(
      kMetadataTooLarge,
      "the source has {} metadata entries, and this client can read only {}; use CopyObject", count,
      limit);
}

DateContext make_date_context(const Exchange& exchange) {
  return {exchange.get_wall_time(), exchange.client.get_map().has_only_ordered_times ||
                                        exchange.services.shared.settings.trusts_stored_times};
}

// The order of RFC 9110, section 13.2.2. A malformed date is ignored.
Precondition evaluate_preconditions(const FieldList& headers, std::string_view prefix,
                                    const ObjectInfo& info, const DateContext& dates) {
  std::optional<bool> is_match;
  std::optional<bool> is_cached;
  std::optional<WallSeconds> unmodified_since;
  std::optional<WallSeconds> modified_since;
  for (const auto& [full_name, value] : headers) {
    if (!full_name.starts_with(prefix)) continue;
    const std::string_view name = std::string_view(full_name).substr(prefix.size());
    if (name == "if-match") is_match = matches_etag(value, info);
    if (name == "if-none-match") is_cached = matches_etag(value, info, Comparison::kWeak);
    if (name == "if-unmodified-since") unmodified_since = parse_http_time(value);
    if (name == "if-modified-since") modified_since = parse_http_time(value);
  }
  const WallSeconds time = std::chrono::floor<std::chrono::seconds>(info.modified_time);
  // Whether `date` is the Last-Modified of this version and of no earlier one.
  const auto identifies_version = [&](WallSeconds date) {
    return date == time && !info.is_second_shared;
  };
  // Any date may be that of a newer version, whose removal has promoted this one.
  const bool has_valid_time = !info.is_promoted;
  if (!is_match.value_or(!unmodified_since ||
                         (has_valid_time &&
                          (time < *unmodified_since || identifies_version(*unmodified_since))))) {
    return Precondition::kFailed;
  }
  // A later date may be that of an earlier version if a release before 0.3.0 gave that one its
  // writer's time. In that doubt, a read gets the object, and a copy is refused.
  const bool accepts_later_date = dates.has_only_ordered_times || !prefix.empty();
  const bool is_unmodified =
      modified_since && has_valid_time &&
      (identifies_version(*modified_since) ||
       (accepts_later_date && time < *modified_since && *modified_since <= dates.now));
  return is_cached.value_or(is_unmodified) ? Precondition::kNotModified : Precondition::kHolds;
}

}  // namespace picket::gateway
