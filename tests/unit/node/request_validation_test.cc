#include "node/request_validation.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/storage_key.h"

namespace picket {
namespace {

// A coded row without fragments would be an acknowledged object that has no body.
TEST(RequestValidation, RefusesAWriteWithACoding) {
  proto::ClientRequest request;
  request.mutable_write()->set_stamp_ns(1);
  proto::ObjectRecord& object = *request.mutable_write()->mutable_object();
  object.set_key(make_storage_key(KeySpace::kObject, BucketId{1}, "key"));
  object.set_checksum(compute_checksum({}));
  EXPECT_EQ(find_request_error(request, {}), "");
  object.mutable_coding()->set_state(proto::CODING_CODED);
  EXPECT_EQ(find_request_error(request, {}), "the write has a coding, which only nodes maintain");
}

}  // namespace
}  // namespace picket
