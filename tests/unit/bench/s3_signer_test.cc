#include "bench/s3_signer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace picket::bench {
namespace {

// The expected signature is botocore's for the same request.
TEST(S3SignerTest, SignsAsBotocoreDoes) {
  const std::string path = "/bench/" + encode_uri("a b/\xC3\xA9+", true);
  const std::string query = "list-type=2&prefix=" + encode_uri("a/", false);
  const std::string head =
      S3Signer("key", "secret", "us-east-1")
          .format_signed_head({"PUT", "127.0.0.1:9000", path, query, "abc"}, 1'800'000'000);
  EXPECT_THAT(head, testing::StartsWith("PUT /bench/a%20b/%C3%A9%2B?list-type=2&prefix=a%2F HTTP"));
  EXPECT_THAT(
      head, testing::HasSubstr("8a86aad44c0f9d8eb927e58f5ad41be4a706982063081791cf3195b770098b8c"));
}

}  // namespace
}  // namespace picket::bench
