// The header of an S3 request, and its parser. Every function throws S3Error for bad input.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace picket::gateway {

inline constexpr size_t kMaxHeaderBytes = size_t{16} << 10;
inline constexpr size_t kMaxFieldCount = 300;

inline constexpr std::string_view kAmazonPrefix = "x-amz-";
inline constexpr auto kV4Parameters =
    std::to_array<std::string_view>({"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date",
                                     "X-Amz-Expires", "X-Amz-Signature", "X-Amz-SignedHeaders"});

struct Field {
  std::string name;
  std::string value;
};

// Headers, query parameters or form fields. Each name occurs once.
class FieldList {
 public:
  [[nodiscard]] std::optional<std::string_view> find_value(std::string_view name) const;
  // Empty for an absent field.
  [[nodiscard]] std::string_view get_value(std::string_view name) const {
    return find_value(name).value_or("");
  }
  [[nodiscard]] bool contains(std::string_view name) const { return find_value(name).has_value(); }
  // Fails unless the value is a decimal number.
  [[nodiscard]] std::optional<uint64_t> find_number(std::string_view name) const;

  // Fails for a repeated name.
  void add_field(std::string name, std::string value);
  // Joins the values of a repeated name with commas, as HTTP and the signatures do.
  void merge_field(std::string name, std::string_view value);
  void remove_field(std::string_view name);

  [[nodiscard]] auto begin() const { return fields_.begin(); }
  [[nodiscard]] auto end() const { return fields_.end(); }

 private:
  void append_field(std::string name, std::string value);

  std::vector<Field> fields_;
};

struct Request {
  std::string method;
  std::string encoded_path;
  FieldList query;  // Decoded, and without `ignored_parameters`.
  // Those that mean nothing to S3, like the `v=2` that bypasses a cache. They may repeat. Only a
  // read of an object has any.
  std::vector<Field> ignored_parameters;
  FieldList headers;  // With lower-case names, and with the parameters that stand for a header.
  std::optional<uint64_t> content_length;
  bool is_chunked = false;
  bool is_http_1_0 = false;
  bool keep_alive = false;

  std::string bucket;
  std::string key;
  bool is_virtual_host = false;
};

// `header` ends with the empty line. A host name below one of `domains` addresses a bucket.
Request parse_request(std::string_view header, std::span<const std::string> domains);

// Whether `parameter` stands for the header with its name, as in a presigned URL. Those of a read
// of an object start with x-amz-.
bool is_header_parameter(const Request& request, std::string_view parameter);
// Whether `parameter` belongs to the signature of a presigned URL.
bool is_signature_parameter(const Request& request, std::string_view parameter);
// Whether a CDN adds the header after the request was signed.
inline bool is_cdn_header(std::string_view name) { return name.starts_with("x-amz-cf-"); }

void check_key_length(std::string_view key);
// HTTP gives a request without a length an empty body, which an upload must not store.
void require_content_length(const Request& request);

std::string_view get_reason_phrase(unsigned status);

}  // namespace picket::gateway
