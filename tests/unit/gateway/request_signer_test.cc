#include "gateway/auth/request_signer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace picket::gateway {
namespace {

// The expected signature is botocore's for the same request.
TEST(RequestSignerTest, SignsAsBotocoreDoes) {
  Request request{.method = "PUT",
                  .encoded_path = "/bench/" + encode_uri("a b/\xC3\xA9+", UriPart::kPath)};
  request.query.add_field("list-type", "2");
  request.query.add_field("prefix", "a/");
  request.headers.add_field("x-amz-meta-bench-value", "abc");
  RequestSigner("key", "secret", "us-east-1")
      .sign_request(request, "127.0.0.1:9000", WallSeconds(std::chrono::seconds(1'800'000'000)));
  EXPECT_THAT(format_request_head(request),
              testing::StartsWith("PUT /bench/a%20b/%C3%A9%2B?list-type=2&prefix=a%2F HTTP"));
  EXPECT_THAT(
      std::string(request.headers.get_value("authorization")),
      testing::EndsWith("8a86aad44c0f9d8eb927e58f5ad41be4a706982063081791cf3195b770098b8c"));
}

}  // namespace
}  // namespace picket::gateway
