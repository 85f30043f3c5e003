#include "base/checksum.h"

#include <gtest/gtest.h>

namespace picket {
namespace {

TEST(Checksum, IsComputedForABufferThatStoresNone) {
  EXPECT_EQ(get_checksum(Buffer::copy_from("a body")), compute_checksum("a body"));
  EXPECT_EQ(get_checksum({}), compute_checksum(""));
}

TEST(Checksum, IsStoredInCopiesButNotInProperSlices) {
  const auto bytes = std::make_shared<std::string>("a body");
  const Buffer body = attach_checksum({bytes, *bytes});
  bytes->front() = 'A';  // Shows which calls read the bytes again.
  EXPECT_EQ(get_checksum(body), compute_checksum("a body"));
  EXPECT_EQ(get_checksum(body.slice(0)), compute_checksum("a body"));
  EXPECT_EQ(get_checksum(body.slice(0, 3)), compute_checksum("A b"));
  EXPECT_EQ(get_checksum(body.slice(2)), compute_checksum("body"));
}

TEST(Checksum, KeepsTheBytesOnlyAsLongAsTheBuffer) {
  Buffer body = Buffer::copy_from("a body");
  const std::weak_ptr<const void> owner = body.owner();
  body = attach_checksum(body);
  EXPECT_EQ(body.view(), "a body");
  body = {};
  EXPECT_TRUE(owner.expired());
}

}  // namespace
}  // namespace picket
