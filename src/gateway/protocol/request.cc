#include "gateway/protocol/request.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

#include "base/types.h"
#include "base/utf8.h"
#include "config/config_file.h"
#include "gateway/operations/feature_check.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

namespace http = boost::beast::http;
using Error = boost::beast::error_code;
using Text = boost::beast::string_view;

constexpr std::string_view kV2Parameters = "AWSAccessKeyId Expires Signature";

class HeaderParser final : public http::basic_parser<true> {
 public:
  explicit HeaderParser(Request& request) : request_(request) {
    header_limit(kMaxHeaderBytes);
    body_limit(UINT64_MAX);
  }

  // Points into the parsed bytes.
  [[nodiscard]] std::string_view get_query() const { return query_; }

 private:
  void on_request_impl(http::verb, Text method, Text target, int version, Error&) override {
    request_.method = method;
    request_.is_http_1_0 = version < 11;
    query_ = target;
    request_.encoded_path = remove_authority(take_until(query_, '?'));
  }
  void on_field_impl(http::field, Text name, Text value, Error&) override {
    std::string lower_case_name = to_lower_case(name);
    if (has_authority_ && lower_case_name == "host") return;
    request_.headers.merge_field(std::move(lower_case_name), value);
  }
  void on_response_impl(int, Text, int, Error&) override {}
  void on_header_impl(Error&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, Error&) override {}
  size_t on_body_impl(Text, Error&) override { return 0; }
  void on_chunk_header_impl(uint64_t, Text, Error&) override {}
  size_t on_chunk_body_impl(uint64_t, Text, Error&) override { return 0; }
  void on_finish_impl(Error&) override {}

  // The authority of a target in absolute form replaces Host (RFC 9112, section 3.2.2).
  std::string_view remove_authority(std::string_view target) {
    if (target.starts_with('/')) return target;
    const size_t scheme_size = target.find("://");
    const std::string scheme = to_lower_case(target.substr(0, scheme_size));
    if (scheme_size == std::string_view::npos || (scheme != "http" && scheme != "https")) {
      return target;
    }
    target.remove_prefix(scheme_size + std::string_view("://").size());
    const size_t path_offset = target.find('/');
    request_.headers.add_field("host", std::string(target.substr(0, path_offset)));
    has_authority_ = true;
    return path_offset == std::string_view::npos ? "/" : target.substr(path_offset);
  }

  Request& request_;
  std::string_view query_;
  bool has_authority_ = false;
};

std::string find_host_bucket(std::string_view host_and_port, std::span<const std::string> domains) {
  const std::string host = to_lower_case(take_until(host_and_port, ':'));
  std::optional<size_t> longest_match;
  for (const std::string& domain : domains) {
    if (host == domain) return "";
    if (host.ends_with(domain) && host[host.size() - domain.size() - 1] == '.') {
      longest_match = std::max(longest_match.value_or(0), domain.size());
    }
  }
  return longest_match ? host.substr(0, host.size() - *longest_match - 1) : "";
}

void resolve_resource(Request& request, std::span<const std::string> domains) {
  std::string_view path = request.encoded_path;
  if (!path.starts_with('/')) throw_s3_error(kInvalidUri, "the path must start with \"/\"");
  path.remove_prefix(1);
  const std::string_view host = request.headers.get_value("host");
  if (!is_valid_utf8(host)) throw_s3_error(kBadRequest, "Host {:?} is not valid UTF-8", host);
  request.bucket = find_host_bucket(host, domains);
  request.is_virtual_host = !request.bucket.empty();
  if (!request.is_virtual_host) request.bucket = decode_uri(take_until(path, '/'));
  request.key = decode_uri(path);
  if (request.bucket.empty() && !request.key.empty()) {
    throw_s3_error(kInvalidUri, "the path has a key but no bucket");
  }
  if (request.bucket.find('/') != std::string::npos) {
    throw_s3_error(kInvalidBucketName, "the bucket name {:?} contains \"/\"", request.bucket);
  }
}

bool is_object_read(const Request& request) {
  return !request.key.empty() && (request.method == "GET" || request.method == "HEAD");
}

// In a signed request, a word without a value is always a subresource, so that an SDK never takes
// an object's bytes for the result of a newer call.
bool is_ignored_by_read(const Field& parameter, bool is_signed) {
  constexpr std::string_view kS3Parameters =
      "acl annotation* attributes legal-hold partnumber response-* retention tagging torrent "
      "uploadid uploads versionid x-amz-*";
  const std::string name = to_lower_case(parameter.name);
  const bool is_word =
      !name.empty() && name.find_first_not_of("abcdefghijklmnopqrstuvwxyz-") == std::string::npos;
  return !is_listed(kS3Parameters, name) && (!is_word || !parameter.value.empty() || !is_signed);
}

void parse_query(Request& request, std::string_view query) {
  std::vector<std::pair<std::string_view, std::string_view>> items;
  while (!query.empty()) {
    std::string_view value = take_until(query, '&');
    if (value.empty()) continue;
    const std::string_view name = take_until(value, '=');
    items.emplace_back(name, value);
  }
  const auto has_item = [&](std::string_view name) {
    return std::ranges::any_of(items, [&](const auto& item) { return item.first == name; });
  };
  // A CDN's own signed URLs have Signature and Expires too.
  const bool is_v2_url = has_item("Signature") && has_item("AWSAccessKeyId");
  const bool is_signed =
      is_v2_url || has_item("X-Amz-Signature") || request.headers.contains("authorization");
  const bool lists_parts = has_item("uploadId");
  for (const auto& [name, value] : items) {
    Field parameter{decode_uri(name, /*is_strict=*/false), decode_uri(value, /*is_strict=*/false)};
    // A preflight carries the query of the request that it precedes.
    if (request.method == "OPTIONS" ||
        (is_object_read(request) && is_ignored_by_read(parameter, is_signed) &&
         !(is_v2_url && is_listed(kV2Parameters, name)) &&
         !(lists_parts && is_listed("max-parts part-number-marker", name)))) {
      request.ignored_parameters.push_back(std::move(parameter));
    } else {
      request.query.add_field(decode_uri(name), decode_uri(value));
    }
  }
}

void copy_query_to_headers(Request& request) {
  for (const auto& [parameter, value] : request.query) {
    if (!is_header_parameter(request, parameter)) continue;
    std::string name = to_lower_case(parameter);
    if (!is_header_name(name) || !is_header_value(value)) {
      throw_s3_error(kInvalidArgument, "the parameter {:?} is not valid as a header", parameter);
    }
    // HTTP clients add a Content-Type of their own, which must not replace a presigned one.
    const auto signed_headers = request.query.find_value("X-Amz-SignedHeaders");
    if (name == "content-type" && signed_headers &&
        std::ranges::count(split_items(*signed_headers, ';'), name) == 0) {
      request.headers.remove_field(name);
    }
    const std::optional<std::string_view> header = request.headers.find_value(name);
    if (!header) {
      request.headers.add_field(std::move(name), value);
    } else if (header != value) {
      throw_s3_error(kSignatureMismatch, "the parameter {:?} differs from its header", parameter);
    }
  }
}

}  // namespace

std::optional<std::string_view> FieldList::find_value(std::string_view name) const {
  for (const Field& field : fields_) {
    if (field.name == name) return field.value;
  }
  return std::nullopt;
}

std::optional<uint64_t> FieldList::find_number(std::string_view name) const {
  const std::optional<std::string_view> text = find_value(name);
  if (!text) return std::nullopt;
  const std::optional<uint64_t> number = parse_unsigned<uint64_t>(*text);
  if (!number) throw_s3_error(kInvalidArgument, "{} must be a whole number, not {:?}", name, *text);
  return number;
}

void FieldList::add_field(std::string name, std::string value) {
  if (contains(name)) throw_s3_error(kInvalidArgument, "{:?} is given twice", name);
  append_field(std::move(name), std::move(value));
}

void FieldList::merge_field(std::string name, std::string_view value) {
  const auto found = std::ranges::find(fields_, name, &Field::name);
  if (found == fields_.end()) return append_field(std::move(name), std::string(value));
  found->value.append(",").append(value);
}

void FieldList::remove_field(std::string_view name) {
  std::erase_if(fields_, [&](const Field& field) { return field.name == name; });
}

void FieldList::append_field(std::string name, std::string value) {
  constexpr size_t kTypicalFieldCount = 16;
  if (fields_.size() == kMaxFieldCount) {
    throw_s3_error(kHeaderTooLarge, "the request has more than {} fields", kMaxFieldCount);
  }
  fields_.reserve(kTypicalFieldCount);
  fields_.push_back({std::move(name), std::move(value)});
}

Request parse_request(std::string_view header, std::span<const std::string> domains) {
  Request request;
  HeaderParser parser(request);
  Error error;
  const size_t parsed_bytes = parser.put(boost::asio::buffer(header.data(), header.size()), error);
  if (error || parsed_bytes != header.size() || !parser.is_header_done()) {
    throw_s3_error(kBadRequest, "the HTTP header is malformed: {}", error.message());
  }
  request.keep_alive = !request.is_http_1_0 && parser.keep_alive();
  // A proxy could frame an ambiguous body differently, so only the two plain cases are accepted.
  request.content_length = request.headers.find_number("content-length");
  if (const auto encoding = request.headers.find_value("transfer-encoding")) {
    if (to_lower_case(*encoding) != "chunked") {
      throw_s3_error(kNotImplemented, "Transfer-Encoding {:?} is not supported", *encoding);
    }
    if (request.content_length) {
      throw_s3_error(kBadRequest, "Content-Length and Transfer-Encoding exclude each other");
    }
    request.is_chunked = true;
  }
  resolve_resource(request, domains);
  parse_query(request, parser.get_query());
  copy_query_to_headers(request);
  return request;
}

bool is_header_parameter(const Request& request, std::string_view parameter) {
  constexpr std::string_view kHeaders =
      "x-amz-* cache-control content-disposition content-encoding content-language content-md5 "
      "content-type expires if-*";
  return !is_signature_parameter(request, parameter) &&
         is_listed(kHeaders, to_lower_case(parameter));
}

bool is_signature_parameter(const Request& request, std::string_view parameter) {
  return std::ranges::count(kV4Parameters, parameter) > 0 ||
         (is_listed(kV2Parameters, parameter) && request.query.contains("Signature"));
}

void check_key_length(std::string_view key) {
  if (key.size() > kMaxKeyBytes) {
    throw_s3_error(kKeyTooLong, "the key has {} bytes; the limit is {}", key.size(), kMaxKeyBytes);
  }
}

void require_content_length(const Request& request) {
  if (request.content_length || request.is_chunked) return;
  throw_s3_error(kMissingContentLength, "the request needs Content-Length");
}

std::string_view get_reason_phrase(unsigned status) {
  return http::obsolete_reason(http::int_to_status(status));
}

}  // namespace picket::gateway
