// The chunk decoder's result does not depend on how the input is cut, and it inverts an encoder.
#include <fmt/format.h>

#include "base/check.h"
#include "gateway/protocol/chunk_decoder.h"
#include "gateway/protocol/s3_error.h"

namespace {

std::string decode_in_steps(std::string_view body, size_t step) {
  std::string output;
  picket::gateway::ChunkDecoder decoder([&](std::string_view extension) { output += extension; });
  try {
    for (size_t offset = 0; offset < body.size(); offset += step) {
      for (std::string_view input = body.substr(offset, step); !input.empty();) {
        if (decoder.is_complete()) decoder.resume_trailers();
        output += decoder.decode_bytes(input);
      }
    }
  } catch (const picket::gateway::S3Error& error) {
    return output + error.what();
  }
  return output + (decoder.is_complete() ? "complete" : "incomplete");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string bytes(data, data + size);
  for (const std::string& body : {bytes, "1\r\na\r\n0\r\n" + bytes}) {
    PICKET_CHECK(decode_in_steps(body, 1) == decode_in_steps(body, body.size()));
  }
  const std::string encoded = fmt::format("{:x}\r\n{}.\r\n0\r\n\r\n", size + 1, bytes);
  PICKET_CHECK(decode_in_steps(encoded, 7) == bytes + ".complete");
  return 0;
}
