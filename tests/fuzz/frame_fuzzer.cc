// The frame decoder must survive any stream, and its result must not depend on how the stream is
// split. A mutated frame rarely has a valid checksum, so the input is also encoded as a message.
#include "base/check.h"
#include "net/frame.h"
#include "proto/envelope.pb.h"

namespace picket {
namespace {

// Returns the envelopes and bodies, then the error if there is one.
std::vector<std::string> decode_stream(std::string_view stream, size_t piece_size) {
  FrameDecoder decoder(kClientFrameLimits);
  std::vector<std::string> results;
  for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
    const std::string piece(stream.substr(offset, piece_size));
    for (std::string_view input = piece;; decoder.release_frame()) {
      const Result<bool> has_frame = decoder.decode_frame(input);
      if (!has_frame.ok()) {
        results.push_back(has_frame.status().message());
        return results;
      }
      if (!*has_frame) break;
      results.emplace_back(decoder.get_envelope());
      for (const Buffer& body : decoder.get_bodies()) results.emplace_back(body.view());
    }
  }
  return results;
}

void check_round_trip(const std::string& bytes, size_t piece_size) {
  proto::Envelope envelope;
  if (!envelope.ParseFromString(bytes)) envelope.mutable_monitor();
  const Buffer body = Buffer::copy_from(bytes);
  size_t total_bytes = 0;
  SendQueue queue(total_bytes);
  if (!encode_frame(envelope, {&body, 1}, kClientFrameLimits, queue).ok()) return;
  std::string stream;
  for (iovec range{}; queue.get_ranges({&range, 1}) == 1; queue.consume_bytes(range.iov_len)) {
    stream.append(static_cast<const char*>(range.iov_base), range.iov_len);
  }
  const std::vector<std::string> results = decode_stream(stream + bytes, piece_size);
  PICKET_CHECK(results.size() >= 2 && results[1] == bytes);
}

}  // namespace
}  // namespace picket

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const google::protobuf::LogSilencer silencer;
  const size_t piece_size = 1 + data[0];
  const std::string stream(data + 1, data + size);
  PICKET_CHECK(picket::decode_stream(stream, piece_size) == picket::decode_stream(stream, size));
  picket::check_round_trip(stream, piece_size);
  return 0;
}
