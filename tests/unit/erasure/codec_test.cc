#include "erasure/codec.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <bit>
#include <random>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "erasure/fragment.h"

namespace picket {
namespace {

constexpr ErasureCode kCode{6, 3};

Buffer make_body(size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return Buffer::from_string(std::move(bytes));
}

void check_every_erasure_pattern(ErasureCode code, uint32_t size) {
  SCOPED_TRACE(testing::Message() << code.data_count << "+" << code.parity_count << ", " << size);
  const Codec codec(code);
  const Buffer body = make_body(size);
  const Result<std::vector<Buffer>> fragments = codec.encode_body(body, get_checksum(body));
  ASSERT_TRUE(fragments.ok()) << fragments.status().message();
  ASSERT_EQ(fragments->size(), code.count_fragments());
  for (uint32_t index = 0; index < code.count_fragments(); ++index) {
    const Buffer& expected = (*fragments)[index];
    ASSERT_EQ(expected.size(), get_fragment_size(code, size));
    ASSERT_EQ(codec.compute_fragment(body, index, get_checksum(expected))->view(), expected.view());
  }
  for (uint32_t erased = 0; erased < 1U << code.count_fragments(); ++erased) {
    std::vector<Buffer> inputs = *fragments;
    for (size_t index = 0; index < inputs.size(); ++index) {
      if ((erased >> index & 1) != 0) inputs[index] = {};
    }
    const Result<Buffer> decoded = codec.decode_body(inputs, size, get_checksum(body));
    if (static_cast<uint32_t>(std::popcount(erased)) > code.parity_count) {
      ASSERT_EQ(decoded.status().code(), StatusCode::kUnavailable) << erased;
    } else {
      ASSERT_TRUE(decoded.ok() && decoded->view() == body.view()) << erased;
    }
  }
}

TEST(Codec, RestoresEveryFragmentWithoutTheSizeAndChecksumOfTheBody) {
  const Codec codec(kCode);
  const Buffer body = make_body(4099);
  const std::vector<Buffer> fragments = *codec.encode_body(body, get_checksum(body));
  for (uint32_t erased = 0; erased < 1U << fragments.size(); ++erased) {
    std::vector<Buffer> inputs = fragments;
    for (size_t index = 0; index < inputs.size(); ++index) {
      if ((erased >> index & 1) != 0) inputs[index] = {};
    }
    const auto restored = codec.restore_fragments(inputs, fragments.front().size());
    ASSERT_EQ(restored.ok(), std::cmp_less_equal(std::popcount(erased), kCode.parity_count));
    ASSERT_TRUE(!restored.ok() ||
                std::ranges::equal(*restored, fragments, {}, &Buffer::view, &Buffer::view));
  }
}

// ISA-L has separate code for lengths below and above each vector width.
TEST(Codec, DecodesEveryErasurePatternAtUnevenSizes) {
  for (const ErasureCode code : {ErasureCode{1, 1}, {2, 1}, {2, 5}, {5, 4}, {6, 3}, {10, 4}}) {
    for (const uint32_t size : {1, 5, 7, 95, 191, 193, 383, 385, 4099}) {
      check_every_erasure_pattern(code, size);
    }
  }
  check_every_erasure_pattern(kCode, (512 << 10) + 1);
  check_every_erasure_pattern(kCode, kMaxBodyBytes);
}

TEST(Codec, DecodesTheWidestCodeFromAllOfItsParity) {
  const Buffer body = make_body(100'003);
  EXPECT_TRUE(Codec({kMaxDataFragmentCount, kMaxParityFragmentCount})
                  .encode_body(body, get_checksum(body))
                  .ok());
}

// Row i, column j of the matrix is 1 / (i xor j) in GF(2^8) with the polynomial 0x11d.
TEST(Codec, ParityIsPartOfTheDiskFormat) {
  const Buffer body = Buffer::from_string({1, 0, 0, 1});
  const std::vector<Buffer> fragments = *Codec({2, 2}).encode_body(body, get_checksum(body));
  EXPECT_EQ(fragments[2].view(), "\x8e\xf4");
  EXPECT_EQ(fragments[3].view(), "\xf4\x8e");
}

// Corrupts one byte of one output, in one call of the kernel.
struct Fault {
  int calls_before = 0;
  int output = 0;
  int offset = 0;
};
Fault fault;

void run_faulty_kernel(int size, int input_count, int output_count, unsigned char* tables,
                       unsigned char** inputs, unsigned char** outputs) {
  ec_encode_data(size, input_count, output_count, tables, inputs, outputs);
  if (fault.calls_before-- == 0) outputs[fault.output][fault.offset] ^= 1;
}

// Returns the number of faults that encode_body() does not notice.
int count_undetected_faults() {
  const Buffer body = make_body(6 * 70 - 5);
  int undetected_count = 0;
  for (const int calls_before : {0, 1}) {
    for (int output = 0; output < 3; ++output) {
      for (int offset = 0; offset < 70; ++offset) {
        fault = {calls_before, output, offset};
        undetected_count +=
            Codec(kCode, run_faulty_kernel).encode_body(body, get_checksum(body)).ok() ? 1 : 0;
      }
    }
  }
  return undetected_count;
}

TEST(Codec, EncodingDetectsEveryWrongByteOfAFaultyEncoderOrDecoder) {
  EXPECT_EQ(count_undetected_faults(), 0);
  test_hooks.weakened_rule = "codec_skips_checksum";
  EXPECT_GT(count_undetected_faults(), 0);
  test_hooks.weakened_rule.clear();
}

TEST(Codec, FaultyDecoderReturnsNoBytes) {
  const Buffer body = make_body(1000);
  std::vector<Buffer> fragments = *Codec(kCode).encode_body(body, get_checksum(body));
  const Codec faulty_codec(kCode, run_faulty_kernel);
  fault = {};
  EXPECT_EQ(faulty_codec.compute_fragment(body, 7, get_checksum(fragments[7])).status().code(),
            StatusCode::kCorruption);
  fault = {};
  fragments[1] = {};
  EXPECT_EQ(faulty_codec.decode_body(fragments, 1000, get_checksum(body)).status().code(),
            StatusCode::kCorruption);
}

TEST(Codec, RejectsABodyOrAFragmentWithWrongBytes) {
  const Codec codec(kCode);
  const Buffer body = make_body(1000);
  EXPECT_EQ(codec.encode_body(body, get_checksum(body) + 1).status().code(),
            StatusCode::kCorruption);
  std::vector<Buffer> fragments = *codec.encode_body(body, get_checksum(body));
  std::swap(fragments[0], fragments[1]);
  EXPECT_EQ(codec.decode_body(fragments, 1000, get_checksum(body)).status().code(),
            StatusCode::kCorruption);
}

TEST(FragmentList, IsSortedAndRejectsPartialOrUnsortedInput) {
  const FragmentId first{1, {Epoch{9}, 2}, UINT64_MAX, 70};
  const FragmentId second{UINT64_MAX, {Epoch{1}, 1}, 3, 1};
  const std::string list(encode_fragment_list({second, first}).view());
  EXPECT_EQ(decode_fragment_list(list), std::vector({first, second}));
  EXPECT_FALSE(decode_fragment_list(list.substr(1)));
  EXPECT_FALSE(decode_fragment_list(list + list));
}

}  // namespace
}  // namespace picket
