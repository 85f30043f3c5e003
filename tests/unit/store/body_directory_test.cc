// S30: a start knows which bodies its body directory holds. See also the property test.
#include "store/segments/segment_format.h"
#include "unit/store/body_fixture.h"

namespace picket::test {
namespace {

using testing::HasSubstr;

class BodyDirectoryTest : public BodyStoreTest {
 protected:
  // Returns the missing count of an index from before an erasure in place.
  uint64_t restore_index_from_before_erasure() {
    settings.erase_time = 20s;
    put_photos(10);
    write_checkpoint();
    const sim::DiskImage old_files = disk.get_image();
    const MemoryIndexState old_index = index_state;
    delete_object("4");
    wait_until([&] { return get_metric("store_erased_in_place_bytes_total") != 0; });
    stop_process();
    disk.restore_image(old_files);
    index_state = old_index;
    return restart_with(body_disk.get_image());
  }

  // Runs an old data directory that knows only the start of a file, with a dead body in it. Returns
  // a later body of that file.
  proto::LogEntry run_old_data_directory() {
    settings.erase_time = 20s;
    put_photos(2);
    delete_object("0");
    write_checkpoint();
    const sim::DiskImage old_files = disk.get_image();
    const MemoryIndexState old_index = index_state;
    const proto::LogEntry later = put_object(kGroup, "later", kPhotoBytes);
    stop_process();
    disk.restore_image(old_files);
    index_state = old_index;
    restart();
    world.run_for(settings.erase_time);
    return later;
  }

  // Returns the missing count of a copy that lacks the last three bodies of its only file.
  uint64_t restore_shorter_file(bool has_checkpoint) {
    put_photos(4, "old");
    world.run_for(1s);
    const sim::DiskImage old_files = body_disk.get_image();
    put_photos(3, "new");
    has_checkpoint ? write_checkpoint() : world.run_for(1s);
    return restart_with(old_files);
  }
};

TEST_F(BodyDirectoryTest, EachDirectoryHoldsItsBodies) {
  const proto::LogEntry photo = put_object(kGroup, "photo", kPhotoBytes);
  const proto::LogEntry thumbnail = put_object(kGroup, "thumbnail", 16'000);
  EXPECT_TRUE(is_on_body_disk(photo));
  EXPECT_FALSE(is_on_body_disk(thumbnail));
  EXPECT_EQ(restart_with(body_disk.get_image()), 0);
  expect_body(photo);
  expect_body(thumbnail);
}

TEST_F(BodyDirectoryTest, TheBodiesOfAnEmptyDirectoryAreMissingUntilTheRightOneReturns) {
  const std::vector<proto::LogEntry> photos = put_photos(30);
  const proto::LogEntry thumbnail = put_object(kGroup, "thumbnail");
  write_checkpoint();
  const sim::DiskImage right_files = body_disk.get_image();
  EXPECT_EQ(restart_with({}), 30);
  EXPECT_FALSE(recovered.groups.at(0).rolled_back);
  expect_body(thumbnail);
  const ReadResult result = read_object(kGroup, photos[0].object().key());
  EXPECT_TRUE(result.record && !result.body);
  EXPECT_EQ(verify_bodies(kGroup), 0);
  put_photos(20, "new");
  world.run_for(60s);

  EXPECT_EQ(restart_with(right_files), 50);
  world.run_for(60s);
  for (const proto::LogEntry& photo : photos) expect_body(photo);
  write_checkpoint();
  EXPECT_EQ(store->get_missing_body_count(kGroup), 20);
}

TEST_F(BodyDirectoryTest, AnOldCopyLacksExactlyTheLaterBodies) {
  EXPECT_EQ(restore_shorter_file(true), 3);
  EXPECT_EQ(verify_bodies(kGroup), 0);
  EXPECT_EQ(restart_with(body_disk.get_image()), 3);
}

TEST_F(BodyDirectoryTest, AnOldCopyLacksTheBodiesOfReplayedEntries) {
  EXPECT_EQ(restore_shorter_file(false), 3);
  EXPECT_FALSE(recovered.groups.at(0).rolled_back);
}

// As after a restore into a directory that was not empty.
TEST_F(BodyDirectoryTest, TheSaltSelectsAmongFilesWithOneId) {
  const std::vector<proto::LogEntry> photos = put_photos(30);
  write_checkpoint();
  sim::DiskImage files = body_disk.get_image();
  for (const auto& [file_name, file] : body_disk.get_image()) {
    std::optional<SegmentName> name = parse_segment_name(file_name);
    if (!name) continue;
    for (const uint64_t salt : {uint64_t{1}, UINT64_MAX}) {
      name->salt = salt;
      files[format_segment_name(*name)].size = kDiskBlockBytes;
    }
  }
  EXPECT_EQ(restart_with(files), 0);
  for (const proto::LogEntry& photo : photos) expect_body(photo);
}

TEST_F(BodyDirectoryTest, AnOldIndexTrustsNoBodyAfterAnErasure) {
  EXPECT_EQ(restore_index_from_before_erasure(), 10);
  EXPECT_EQ(verify_bodies(kGroup), 0);
  write_checkpoint();
  EXPECT_EQ(store->get_missing_body_count(kGroup), 1);
}

TEST_F(BodyDirectoryTest, WithoutTheSizeCheckAnOldCopyCountsAsComplete) {
  test_hooks.weakened_rule = "store_ignore_short_body_file";
  EXPECT_EQ(restore_shorter_file(true), 0);
}

TEST_F(BodyDirectoryTest, WithoutTheMarkOfEntriesAnOldCopyCountsAsComplete) {
  test_hooks.weakened_rule = "store_trust_unapplied_body";
  EXPECT_EQ(restore_shorter_file(false), 0);
}

TEST_F(BodyDirectoryTest, WithoutCommitRecordsAnIdleGroupIsRolledBack) {
  test_hooks.weakened_rule = "store_no_commit_record";
  restore_shorter_file(false);
  EXPECT_TRUE(recovered.groups.at(0).rolled_back);
}

TEST_F(BodyDirectoryTest, WithoutTheTokenAHoleCountsAsABody) {
  test_hooks.weakened_rule = "store_ignore_body_token";
  EXPECT_EQ(restore_index_from_before_erasure(), 0);
}

TEST_F(BodyDirectoryTest, AStartWaitsForTheBodyOfAnUncommittedEntry) {
  const proto::LogEntry photo = append_entry(kGroup, proto::ENTRY_PUT, "photo", kPhotoBytes);
  stop_process();
  const sim::DiskImage right_files = body_disk.get_image();
  body_disk.wipe();
  settings.waits_for_lost_bodies = true;
  EXPECT_EQ(try_open().code(), StatusCode::kUnavailable);
  EXPECT_EQ(restart_with(right_files), 0);
  EXPECT_EQ(recovered.groups.at(0).log.at(0).body.view(), make_body(photo.object()).view());

  settings.waits_for_lost_bodies = false;
  restart_with({});
  EXPECT_TRUE(recovered.groups.at(0).rolled_back);
}

TEST_F(BodyDirectoryTest, AnotherNodesDirectoryIsRefusedAndUnchanged) {
  const proto::LogEntry photo = put_object(kGroup, "photo", kPhotoBytes);
  world.run_for(1s);
  stop_process();
  disk.wipe();
  index_state = {};
  node = NodeId{4};
  EXPECT_THAT(try_open().message(), HasSubstr("body_dir belongs to node 3, and this is node 4"));
  EXPECT_TRUE(is_on_body_disk(photo));
  test_hooks.weakened_rule = "store_accept_foreign_bodies";
  EXPECT_TRUE(try_open().ok());
}

TEST_F(BodyDirectoryTest, AnotherClustersDirectoryIsRefused) {
  world.run_for(1s);
  stop_process();
  const sim::DiskImage other_files = body_disk.get_image();
  body_disk.wipe();
  disk.wipe();
  index_state = {};
  restart();
  wait_for_position(store->write_boot_record({8, NodeId{3}, 1, BootId{5}}));
  write_checkpoint();
  stop_process();
  body_disk.restore_image(other_files);
  EXPECT_THAT(try_open().message(), HasSubstr("node 3 of another cluster"));
}

TEST_F(BodyDirectoryTest, AnEmptyDataDirectoryErasesNoBodyAndTheRightOneMayReturn) {
  settings.erase_time = 20s;
  const std::vector<proto::LogEntry> photos = put_photos(20);
  world.run_for(1s);
  write_checkpoint();
  stop_process();
  const sim::DiskImage right_files = disk.get_image();
  const MemoryIndexState right_index = std::exchange(index_state, {});
  disk.wipe();
  EXPECT_EQ(restart().body_cluster_id, 7);
  world.run_for(60s);
  stop_process();
  disk.restore_image(right_files);
  index_state = right_index;
  restart();
  for (const proto::LogEntry& photo : photos) expect_body(photo);
}

TEST_F(BodyDirectoryTest, AnEmptyDataDirectoryStartsBesideBodiesWithoutAStateFile) {
  const std::vector<proto::LogEntry> photos = put_photos(2);
  stop_process();
  sim::DiskImage body_files = body_disk.get_image();
  ASSERT_EQ(body_files.erase("body-state"), 1);
  body_disk.restore_image(body_files);
  index_state = {};
  disk.wipe();
  ASSERT_TRUE(try_open().ok());
  restart();
  world.run_for(60s);
  for (const proto::LogEntry& photo : photos) EXPECT_TRUE(is_on_body_disk(photo));
}

TEST_F(BodyDirectoryTest, AnOldDataDirectoryErasesLaterBodiesOnlyOnceTheyAreReleased) {
  const proto::LogEntry later = run_old_data_directory();
  EXPECT_TRUE(is_on_body_disk(later));
  store->set_map_epoch(Epoch{9}, false);
  world.run_for(settings.erase_time);
  EXPECT_TRUE(is_on_body_disk(later));
  EXPECT_TRUE(store->get_disk_report().body().has_orphans());
  wait_for_position(store->set_rolled_back(kGroup, true));
  store->set_orphan_release(proto::ORPHANS_REUSE_SPACE);
  world.run_for(settings.erase_time);
  EXPECT_TRUE(is_on_body_disk(later));
  store->set_rolled_back(kGroup, false);
  world.run_for(settings.erase_time);
  EXPECT_FALSE(is_on_body_disk(later));
}

TEST_F(BodyDirectoryTest, WithoutTheLengthCheckAnOldDataDirectoryErasesLaterBodies) {
  test_hooks.weakened_rule = "store_erase_unknown_tail";
  EXPECT_FALSE(is_on_body_disk(run_old_data_directory()));
}

TEST_F(BodyDirectoryTest, TheBodiesOfALostDataDirectoryGiveWayToTheRefill) {
  body_disk.conditions.capacity_bytes = 16 << 20;
  world.run_for(1s);
  const int count = fill_store(kPhotoBytes);
  stop_process();
  disk.wipe();
  index_state = {};
  restart();
  world.run_for(1s);
  EXPECT_TRUE(store->get_disk_report().body().has_orphans());
  EXPECT_LT(store->get_available_bytes(), 1 << 20);
  store->set_orphan_release(proto::ORPHANS_REUSE_SPACE);
  for (int index = 0; index < count * 9 / 10; ++index) {
    wait_until([&] { return store->get_available_bytes() > kPhotoBytes; });
    const auto entry = put_object(kOtherGroup, std::to_string(index), kPhotoBytes);
    ASSERT_TRUE(index % 20 != 0 || is_on_body_disk(entry)) << index;
  }
}

TEST_F(BodyDirectoryTest, SpaceFollowsTheBodyDeviceUntilTheDataDirectoryIsFull) {
  disk.conditions.capacity_bytes = 64 << 20;
  body_disk.conditions.capacity_bytes = 1 << 30;
  put_photos(10);
  world.run_for(2s);
  const proto::DiskReport report = store->get_disk_report();
  EXPECT_EQ(report.capacity_bytes(), 1 << 30);
  EXPECT_GT(report.free_bytes(), 1000 << 20);
  EXPECT_GT(report.live_bytes(), 10 * kPhotoBytes);
  EXPECT_EQ(report.body().data_capacity_bytes(), 64 << 20);
  for (sim::SimulatedDisk* full_disk : {&disk, &body_disk}) {
    const uint64_t capacity_bytes =
        std::exchange(full_disk->conditions.capacity_bytes, full_disk->get_used_bytes());
    world.run_for(2s);
    EXPECT_LT(store->get_available_bytes(), 1 << 20);
    // An entry that was admitted earlier, and a delete, are still stored.
    expect_body(put_object(kGroup, "late", kPhotoBytes));
    delete_object("late");
    full_disk->conditions.capacity_bytes = capacity_bytes;
    world.run_for(2s);
    EXPECT_GT(store->get_available_bytes(), 1000 << 20);
  }
}

TEST_F(StoreTest, MovesToABodyDirectoryAndRefusesEachWrongLayout) {
  settings.large_body_bytes = 20'000;
  const proto::LogEntry indexed = put_object(kGroup, "indexed", 30'000);
  write_checkpoint();
  const proto::LogEntry logged = put_object(kGroup, "logged", 30'000);
  stop_process();
  has_body_directory = true;
  EXPECT_THAT(try_open().message(), HasSubstr("move every extents-* file to body_dir"));
  stop_process();
  sim::move_extent_files(disk, body_disk);
  restart();
  apply_recovered_entries();
  write_checkpoint();
  EXPECT_EQ(store->get_missing_body_count(kGroup), 0);
  expect_body(indexed);
  expect_body(logged);
  has_body_directory = false;
  EXPECT_THAT(try_open().message(), HasSubstr("body_dir is not set"));
}

}  // namespace
}  // namespace picket::test
