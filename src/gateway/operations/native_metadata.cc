#include "gateway/operations/native_metadata.h"

#include "client/objects/gateway_metadata.h"
#include "client/objects/validation.h"

namespace picket::gateway {
namespace {

constexpr size_t kLengthBytes = 2;

bool is_body_attribute(std::string_view name) {
  return name == kChecksumName || name == kUploadIdName;
}

void append_string(std::string& bytes, std::string_view text) {
  bytes.push_back(static_cast<char>(text.size() >> 8));
  bytes.push_back(static_cast<char>(text.size()));
  bytes.append(text);
}

std::string_view take_bytes(std::string_view& bytes, size_t count) {
  if (bytes.size() < count) {
    throw_s3_error(kInvalidArgument, "{} ends within an entry", kNativeMetadataHeader);
  }
  const std::string_view prefix = bytes.substr(0, count);
  bytes.remove_prefix(count);
  return prefix;
}

std::string_view take_string(std::string_view& bytes) {
  const std::string_view length = take_bytes(bytes, kLengthBytes);
  return take_bytes(bytes,
                    size_t{static_cast<uint8_t>(length[0])} << 8 | static_cast<uint8_t>(length[1]));
}

bool exceeds_metadata_limits(const WriteOptions& options) {
  return !validate_metadata(options.metadata, options.etag).ok();
}

}  // namespace

std::string encode_native_metadata(const Metadata& metadata) {
  std::string bytes;
  for (const auto& [name, value] : metadata) {
    if (is_body_attribute(name)) continue;
    append_string(bytes, name);
    append_string(bytes, value);
  }
  return encode_base64(bytes);
}

void decode_native_metadata(std::string_view text, Metadata& metadata) {
  const std::optional<std::string> decoded = decode_base64(text);
  if (!decoded) throw_s3_error(kInvalidArgument, "{} is not Base64", kNativeMetadataHeader);
  for (std::string_view bytes = *decoded; !bytes.empty();) {
    const std::string_view name = take_string(bytes);
    const std::string_view value = take_string(bytes);
    if (is_body_attribute(name) || !metadata.emplace(name, value).second) {
      throw_s3_error(kInvalidArgument, "the name {:?} in {} is reserved or repeated", name,
                     kNativeMetadataHeader);
    }
  }
}

void remove_excess_attributes(WriteOptions& options) {
  if (!exceeds_metadata_limits(options)) return;
  erase_gateway_metadata(options);
  if (exceeds_metadata_limits(options)) options.etag.clear();
}

std::string get_stored_etag(const WriteOptions& options, const Version& version) {
  if (!options.etag.empty()) return options.etag;
  ObjectInfo info;
  info.version = version;
  return std::string(remove_quotes(get_etag(info)));
}

// The response lacks the content headers, so a URL that a CDN may cache must not select it.
bool is_native_metadata_requested(const Exchange& exchange) {
  const FieldList& headers = exchange.request.headers;
  return headers.get_value("x-picket-metadata-mode") == "native" &&
         headers.contains("authorization");
}

void add_native_metadata_headers(Exchange& exchange, const ObjectInfo& info) {
  const std::string text = encode_native_metadata(info.metadata);
  if (!text.empty()) exchange.add_header(kNativeMetadataHeader, text);
  exchange.add_header(
      "x-amz-picket-version",
      fmt::format("{}.{}", static_cast<uint64_t>(info.version.epoch), info.version.sequence));
}

}  // namespace picket::gateway
