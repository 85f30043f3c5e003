#include "gateway/protocol/digest.h"

#include <gtest/gtest.h>

#include "gateway/operations/object_attributes.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr std::array kCrcs{Algorithm::kCrc32, Algorithm::kCrc32c, Algorithm::kCrc64Nvme};

TEST(DigestTest, MatchesTheStandardCheckValues) {
  EXPECT_EQ(encode_hex(compute_digest(Algorithm::kCrc32, "123456789")), "cbf43926");
  EXPECT_EQ(encode_hex(compute_digest(Algorithm::kCrc32c, "123456789")), "e3069283");
  EXPECT_EQ(encode_hex(compute_digest(Algorithm::kCrc64Nvme, "123456789")), "ae8b14860a799888");
  EXPECT_EQ(encode_hex(compute_digest(Algorithm::kMd5, "")), "d41d8cd98f00b204e9800998ecf8427e");
}

TEST(DigestTest, CrcsDoNotDependOnHowTheBytesAreCut) {
  std::string bytes;
  for (int index = 0; index < 600; ++index) bytes += static_cast<char>(index * index / 7);
  for (const Algorithm algorithm : kCrcs) {
    const std::string expected = compute_digest(algorithm, bytes);
    Digest digest(algorithm);
    for (const char& byte : bytes) digest.add_bytes({&byte, 1});
    EXPECT_EQ(digest.finish_digest(), expected);
    for (size_t cut = 0; cut <= bytes.size(); ++cut) {
      EXPECT_EQ(combine_crcs(algorithm, compute_digest(algorithm, bytes.substr(0, cut)),
                             compute_digest(algorithm, bytes.substr(cut)), bytes.size() - cut),
                expected);
    }
  }
}

TEST(ChecksumTest, EntryThatAnOldLibraryKeptForANewBodyIsIgnored) {
  ObjectInfo info{.etag = "etag", .metadata = {{":checksum", "CRC32 P13U5Q=="}}};
  EXPECT_EQ(load_object_checksum(info).value, "P13U5Q==");
  info.etag.clear();
  EXPECT_EQ(load_object_checksum(info).kind, nullptr);
}

TEST(TextTest, Base64AcceptsOnlyTheCanonicalForm) {
  for (const std::string bytes : {"", "a", "ab", "abc", "\xff\xfe\xfd\xfc"}) {
    EXPECT_EQ(decode_base64(encode_base64(bytes)), bytes);
  }
  for (const char* text : {"a", "YQ", "YQ= ", "====", "YQ==YQ==", "Y!==", "YR=="}) {
    EXPECT_EQ(decode_base64(text), std::nullopt) << text;
  }
}

TEST(TextTest, FormatsAndParsesTimes) {
  const WallSeconds time(std::chrono::seconds(784111777));
  EXPECT_EQ(format_http_time(time), "Sun, 06 Nov 1994 08:49:37 GMT");
  EXPECT_EQ(format_iso_time(time), "1994-11-06T08:49:37.000Z");
  EXPECT_EQ(parse_http_time("Sun, 06 Nov 1994 08:49:37 GMT"), time);
  EXPECT_EQ(parse_http_time("Sunday, 06-Nov-94 08:49:37 GMT"), time);
  EXPECT_EQ(parse_http_time("Sun Nov  6 08:49:37 1994"), time);
  EXPECT_EQ(format_compact_time(time), "19941106T084937Z");
  EXPECT_EQ(parse_iso_time("1994-11-06T08:49:37.123Z"), time);
  EXPECT_EQ(parse_compact_time("19941106T084937Z"), time);
  EXPECT_EQ(parse_compact_time("19940231T084937Z"), std::nullopt);
  EXPECT_EQ(parse_iso_time("1994-11-06T08:49:37+02:00"), std::nullopt);
}

}  // namespace
}  // namespace picket::gateway
