// Starts that meet unreadable blocks.
#include "base/recovery_reader.h"
#include "store/segments/segment_format.h"
#include "store/startup/stored_epochs.h"
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

using UnreadableBlockTest = StoreTest;

TEST_F(UnreadableBlockTest, NoBlockLosesAnEntryWithoutPermission) {
  settings.large_body_bytes = 16 << 10;
  std::vector<proto::LogEntry> entries;
  for (const uint32_t size : {100, 9000, 15'000, 15'000, 15'000, 15'000, 100, 20'000}) {
    entries.push_back(put_object(kGroup, std::to_string(entries.size()), size));
  }
  stop_process();
  const sim::DiskImage image = disk.get_image();
  const MemoryIndexState index_image = index_state;
  std::map<StatusCode, size_t> result_counts;
  for (const auto& [name, file] : image) {
    for (uint64_t offset = 0; offset < file.size; offset += kDiskBlockBytes) {
      SCOPED_TRACE(name + " at " + std::to_string(offset));
      stop_process();
      disk.restore_image(image);
      index_state = index_image;
      disk.unreadable_offsets.emplace(name, offset);
      const Status status = try_open();
      ++result_counts[status.code()];
      if (status.ok()) write_checkpoint();
      disk.unreadable_offsets.clear();
      ASSERT_FALSE(restart().groups.at(0).rolled_back);
      apply_recovered_entries();
      for (const proto::LogEntry& entry : entries) expect_body(entry);
    }
  }
  EXPECT_GT(result_counts[StatusCode::kOk], 0) << "unused blocks need no permission";
  EXPECT_GT(result_counts[StatusCode::kUnavailable], 0);
  EXPECT_EQ(result_counts.size(), 2);
}

TEST_F(UnreadableBlockTest, OneReadableStateSlotIsEnough) {
  put_object(kGroup, "a");
  world.run_for(2s);
  for (const uint64_t slot : {0, 1}) {
    disk.unreadable_offsets = {{"store-state", slot * kDiskBlockBytes}};
    EXPECT_FALSE(restart().groups.at(0).rolled_back);
  }
  disk.unreadable_offsets.emplace("store-state", 0);
  EXPECT_EQ(try_open().code(), StatusCode::kUnavailable);
}

TEST_F(UnreadableBlockTest, StateFileHasTheGroupsThatTheIndexLacks) {
  put_object(kGroup, "a");
  world.run_for(2s);
  MemoryIndexState empty_state;
  const StoredEpochs stored = read_stored_epochs(disk, *create_memory_index(empty_state));
  for (uint32_t id = 0; id < 8 * kGroupBitmapBytes; ++id)
    EXPECT_EQ(stored.may_hold_group(GroupId{id}), GroupId{id} == kGroup);
}

TEST_F(UnreadableBlockTest, SkippedLastFrameIsDamageAndNotATornWrite) {
  put_object(kGroup, "a", 100);
  put_object(kGroup, "b", 100);
  disk.unreadable_offsets.emplace(disk.get_image().begin()->first, kDiskBlockBytes);
  settings.skips_unreadable_blocks = true;
  EXPECT_EQ(restart().groups.at(0).log.size(), 1);
  EXPECT_TRUE(recovered.groups.at(0).rolled_back);
  disk.unreadable_offsets.clear();
  EXPECT_TRUE(restart().groups.at(0).rolled_back);
}

TEST_F(UnreadableBlockTest, SkippedFrameNeverFollowsANewOne) {
  put_object(kGroup, "a", 100);
  put_object(GroupId{3}, "b", 100);
  const std::string name = disk.get_image().begin()->first;
  disk.unreadable_offsets = {{name, 0}, {name, kDiskBlockBytes}};
  settings.skips_unreadable_blocks = true;
  ASSERT_TRUE(restart().groups.empty());
  disk.unreadable_offsets.clear();
  put_object(kOtherGroup, "c", 100);
  EXPECT_EQ(restart().groups.size(), 1);
}

TEST_F(UnreadableBlockTest, BlocksBeyondTheLimitFailEveryStart) {
  stop_process();
  disk.wipe();
  settings.min_segment_bytes = settings.max_segment_bytes = 1 << 20;
  settings.skips_unreadable_blocks = true;
  restart();
  put_object(kGroup, "a");
  const std::string name = disk.get_image().begin()->first;
  for (uint64_t block = 0; block <= kMaxUnreadableBlockCount; ++block) {
    disk.unreadable_offsets.emplace(name, 2 * block * kDiskBlockBytes);
  }
  EXPECT_EQ(try_open().code(), StatusCode::kIoError);
  disk.unreadable_offsets.erase(disk.unreadable_offsets.begin());
  EXPECT_EQ(restart().groups.at(0).log.size(), 1);
}

}  // namespace
}  // namespace picket::test
