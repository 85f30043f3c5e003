// A body device that fails every read holds no copy, although its writes succeed.
#include "unit/store/body_fixture.h"

namespace picket::test {
namespace {

class UnreadableBodyDevice : public BodyStoreTest {
 protected:
  // Returns the count of missing bodies 2 s after a repair of the one that a read has found lost.
  uint64_t repair_after_read_error() {
    const proto::LogEntry photo = put_object(kGroup, "photo", kPhotoBytes);
    world.run_for(1s);
    body_disk.conditions.read_failure_probability = 1;
    EXPECT_EQ(verify_bodies(kGroup), 1);
    store->restore_body(kGroup, photo.object(), make_body(photo.object()), [] {});
    world.run_for(2s);
    return store->get_missing_body_count(kGroup);
  }
};

TEST_F(UnreadableBodyDevice, StopsAnIdleStore) {
  world.run_for(1s);
  body_disk.conditions.read_failure_probability = 1;
  world.run_for(10s);
  EXPECT_THAT(exit_error, testing::HasSubstr("cannot read body_dir"));
}

TEST_F(UnreadableBodyDevice, TakesNoRepairUntilItReadsAgain) {
  EXPECT_EQ(repair_after_read_error(), 1);
  body_disk.conditions.read_failure_probability = 0;
  world.run_for(10s);
  EXPECT_EQ(exit_error, "");
  EXPECT_EQ(store->get_missing_body_count(kGroup), 0);
}

TEST_F(UnreadableBodyDevice, WithoutTheWaitItsBodiesCountAsRepaired) {
  test_hooks.weakened_rule = "store_repair_on_unreadable_device";
  EXPECT_EQ(repair_after_read_error(), 0);
}

}  // namespace
}  // namespace picket::test
