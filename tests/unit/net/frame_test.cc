// The send queue and the frame codec.
#include <gmock/gmock.h>

#include <random>

#include "unit/net/test_process.h"

namespace picket {
namespace {

using testing::HasSubstr;

Result<bool> decode_first_frame(std::string_view bytes, const FrameLimits& limits) {
  return FrameDecoder(limits).decode_frame(bytes);
}

TEST(SendQueue, MatchesAStringUnderRandomAppendsAndPartialWrites) {
  std::mt19937 random(1);
  size_t total_bytes = 0;
  SendQueue queue(total_bytes);
  std::string expected;
  for (int step = 0; step < 20'000; ++step) {
    const std::string bytes = make_pattern(random() % 1500);
    expected += bytes;
    if (random() % 2 == 0) {
      queue.append_bytes(bytes);
    } else {
      SendQueue source(total_bytes);
      source.append_body(Buffer::from_string(bytes));
      queue.append_queue(source);
    }
    std::array<iovec, 5> ranges{};
    std::string prefix;
    for (const iovec& range : std::span(ranges).first(queue.get_ranges(ranges))) {
      prefix.append(static_cast<const char*>(range.iov_base), range.iov_len);
    }
    ASSERT_TRUE(expected.starts_with(prefix));
    const size_t count = std::min<size_t>(prefix.size(), random() % 1700);
    queue.consume_bytes(count);
    expected.erase(0, count);
    ASSERT_EQ(total_bytes, expected.size());
  }
  EXPECT_EQ(take_bytes(queue), expected);
}

TEST(Frame, DecodesAStreamInPiecesOfEverySize) {
  const std::vector<Buffer> bodies = {
      Buffer::from_string("first"), {}, Buffer::from_string("third")};
  const std::string frame = encode_to_string(make_envelope(42), bodies);
  const std::string stream = frame + frame + frame;
  for (size_t piece_size = 1; piece_size <= stream.size(); ++piece_size) {
    FrameDecoder decoder(kClientFrameLimits);
    size_t frame_count = 0;
    for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
      const std::string piece = stream.substr(offset, piece_size);
      for (std::string_view input = piece; *decoder.decode_frame(input); decoder.release_frame()) {
        ++frame_count;
        EXPECT_EQ(decoder.get_envelope(), make_envelope(42).SerializeAsString());
        EXPECT_TRUE(
            std::ranges::equal(decoder.get_bodies(), bodies, {}, &Buffer::view, &Buffer::view));
      }
    }
    EXPECT_EQ(frame_count, 3);
    EXPECT_FALSE(decoder.has_partial_frame());
  }
}

TEST(Frame, DeliversNoMonitorMessageWithAFlippedBit) {
  proto::Envelope envelope;
  envelope.mutable_monitor();
  const std::string frame = encode_to_string(envelope, {Buffer::from_string("a map snapshot")});
  ASSERT_TRUE(*decode_first_frame(frame, kClientFrameLimits));
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string damaged = frame;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    const Result<bool> has_frame = decode_first_frame(damaged, kClientFrameLimits);
    EXPECT_FALSE(has_frame.ok() && *has_frame) << "bit " << bit;
  }
}

TEST(Frame, AppliesTheClientLimitsWhenEncodingAndBeforeTheBodiesArrive) {
  const Buffer largest = Buffer::from_string(make_pattern(kMaxBodyBytes + 1));
  const std::vector<std::pair<std::vector<Buffer>, std::string>> cases = {
      {{largest}, "body size"},
      {std::vector(4, largest.slice(1)), "frame size"},
      {std::vector(17, Buffer()), "body count"}};
  for (const auto& [bodies, expected] : cases) {
    const std::string frame = encode_to_string(make_envelope(1), bodies);
    EXPECT_TRUE(*decode_first_frame(frame, kServerFrameLimits));
    EXPECT_THAT(decode_first_frame(frame.substr(0, 100), kClientFrameLimits).status().message(),
                HasSubstr(expected));
    size_t total_bytes = 0;
    SendQueue queue(total_bytes);
    EXPECT_THAT(encode_frame(make_envelope(1), bodies, kClientFrameLimits, queue).message(),
                HasSubstr(expected));
    EXPECT_TRUE(queue.empty());
  }
}

}  // namespace
}  // namespace picket
