#include "gateway/operations/operations.h"

namespace picket::gateway {

void add_owner_element(const Exchange& exchange, XmlWriter& document, std::string_view name) {
  const std::string& owner_id = exchange.services.shared.settings.owner_id;
  document.open_element(name)
      .add_element("ID", owner_id)
      .add_element("DisplayName", owner_id)
      .close_element();
}

std::string get_object_url(const Exchange& exchange) {
  const Request& request = exchange.request;
  return fmt::format(
      "{}://{}{}/{}", exchange.is_encrypted() ? "https" : "http", request.headers.get_value("host"),
      request.is_virtual_host ? "" : "/" + request.bucket, encode_uri(request.key, UriPart::kPath));
}

uint32_t get_page_limit(const FieldList& query, std::string_view name) {
  constexpr uint64_t kPageSize = 1000;
  return static_cast<uint32_t>(std::min(query.find_number(name).value_or(kPageSize), kPageSize));
}

std::optional<uint32_t> find_part_number(const FieldList& query) {
  const std::optional<uint64_t> number = query.find_number("partNumber");
  if (!number) return std::nullopt;
  if (*number < 1 || *number > kMaxPartCount) {
    throw_s3_error(kInvalidArgument, "partNumber {} is outside 1 to {}", *number, kMaxPartCount);
  }
  return static_cast<uint32_t>(*number);
}

}  // namespace picket::gateway
