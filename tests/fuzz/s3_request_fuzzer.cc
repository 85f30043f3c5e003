// Any request header is either refused with an S3Error or routed, and none passes for signed.
#include "base/check.h"
#include "gateway/operations/object_attributes.h"
#include "gateway/operations/router.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {
namespace {

void check_request(const std::string& header) {
  const std::vector<std::string> domains{"localhost"};
  Request request = parse_request(header, domains);
  parse_range(request.headers.get_value("range"));
  evaluate_preconditions(request.headers, "", {}, {});
  try {
    proto::AccessKey stored_key;
    stored_key.set_secret("secret");
    AccessKey key(stored_key);
    const WallSeconds now = *parse_compact_time("20300131T000000Z");
    verify_signature(request, parse_signature_claim(request, now), key);
    PICKET_CHECK(false);
  } catch (const S3Error& error) {
    PICKET_CHECK(error.get_kind().status / 100 == 4);
  }
  for (const auto& [name, value] : request.headers) {
    PICKET_CHECK(is_header_name(name) && is_header_value(value));
  }
  find_route(request);
  make_metadata(request.headers);
  ExpectedDigests::from_request(request);
}

}  // namespace
}  // namespace picket::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string bytes(data, data + size);
  const std::string signed_lines =
      " HTTP/1.1\r\nx-amz-date: 20300131T000000Z\r\nx-amz-content-sha256: x\r\nAuthorization: "
      "AWS4-HMAC-SHA256 Credential=id/20300131/any/s3/aws4_request,"
      "SignedHeaders=host;x-amz-date,Signature=0";
  for (const std::string& header :
       {bytes, fmt::format("PUT /{}{}\r\n\r\n", bytes, signed_lines),
        fmt::format("PUT /a/b{}{}\r\n\r\n", signed_lines, bytes),
        "GET /a?AWSAccessKeyId=id&Signature=0&Expires=9999999999&" + bytes + " HTTP/1.1\r\n\r\n"}) {
    try {
      picket::gateway::check_request(header);
    } catch (const picket::gateway::S3Error& error) {
      PICKET_CHECK(picket::gateway::is_header_value(error.what()));
    }
  }
  return 0;
}
