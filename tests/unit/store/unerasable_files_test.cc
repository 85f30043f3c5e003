// A body directory on a file system that cannot punch holes.
#include "unit/store/body_fixture.h"

namespace picket::test {
namespace {

using UnerasableFilesTest = BodyStoreTest;

TEST_F(UnerasableFilesTest, DeletesFreeAFullDevice) {
  settings.erase_time = 20s;
  settings.reserve_bytes = 4 << 20;
  body_disk.conditions.capacity_bytes = 32 << 20;
  body_disk.conditions.can_punch_holes = false;
  world.run_for(1s);
  const int count = fill_store(kPhotoBytes);
  for (int index = 0; index < count; ++index) {
    if (index % 4 != 0) delete_object(std::to_string(index));
  }
  world.run_for(3 * settings.erase_time);
  EXPECT_EQ(verify_bodies(kGroup), 0);
  const uint64_t available_bytes = store->get_available_bytes();
  EXPECT_GT(available_bytes, uint64_t{kPhotoBytes} * count / 4);
}

}  // namespace
}  // namespace picket::test
