// The form parser's result does not depend on how the input is cut, and any policy is either
// accepted or refused with an S3Error.
#include "base/check.h"
#include "gateway/auth/form_policy.h"
#include "gateway/protocol/form_parser.h"
#include "gateway/protocol/s3_error.h"

namespace picket::gateway {
namespace {

// Returns nothing unless the form is complete.
std::optional<std::string> parse_in_steps(std::string_view body, size_t step) {
  FormParser parser("multipart/form-data; boundary=b");
  std::string output;
  try {
    for (size_t offset = 0; offset < body.size(); offset += step) {
      parser.add_bytes(body.substr(offset, step));
      output += parser.take_file_bytes();
    }
  } catch (const S3Error&) {
    return std::nullopt;
  }
  for (const auto& [name, value] : parser.get_fields()) output += name + value;
  return parser.is_file_complete() ? std::optional(output) : std::nullopt;
}

void check_bytes(const std::string& bytes) {
  const std::string part = "--b\r\nContent-Disposition: form-data; name=";
  const std::string file = part + "file\r\n\r\n" + bytes + "\r\n--b--";
  for (const std::string& body : {bytes, fmt::format("{}{}\r\n{}", part, bytes, file)}) {
    PICKET_CHECK(parse_in_steps(body, 1) == parse_in_steps(body, body.size()));
  }
  PICKET_CHECK(parse_in_steps(file, 3) == bytes.substr(0, bytes.find("\r\n--b")));
  const std::string start = R"({"expiration": "2030-01-01T00:00:00Z", "conditions": [)";
  for (const std::string& policy : {bytes, start + bytes + "]}"}) {
    try {
      check_form_policy(policy, "bucket", {}, {});
    } catch (const S3Error& error) {
      PICKET_CHECK(error.get_kind().status / 100 == 4);
    }
  }
}

}  // namespace
}  // namespace picket::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  picket::gateway::check_bytes({data, data + size});
  return 0;
}
