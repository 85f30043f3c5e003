// Scripted scenarios for the store: damage, full and slow disks, compaction and scans.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <xxhash.h>

#include "store/index/index_rows.h"
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(StoreTest, EmptyStoreTakesTwoSegmentsAndOnlyProbes) {
  settings = {};
  stop_process();
  disk.wipe();
  EXPECT_EQ(restart().position, 0);
  wait_for_position(store->write_boot_record({5, NodeId{3}, 2, BootId{9}}));
  world.run_for(10s);
  EXPECT_LE(disk.get_used_bytes(), 17 << 20);
  const uint64_t written_bytes = disk.get_written_bytes();
  world.run_for(10s);
  EXPECT_EQ(disk.get_written_bytes() - written_bytes, 20 * kDiskBlockBytes);
  EXPECT_GE(store->get_disk_report().sync_count(), 2);
  EXPECT_GE(store->get_disk_report().read_count(), 2);
  EXPECT_EQ(restart().boot.boot_id, BootId{9});
}

TEST_F(StoreTest, StalledWriteDelaysNoReadAndShowsInTheReport) {
  const proto::LogEntry entry = put_object(kGroup, "a");
  disk.conditions.write_latency = {300ms, 300ms};
  const StorePosition position = store->set_rolled_back(kOtherGroup, false);
  world.run_for(200ms);
  expect_body(entry);
  EXPECT_LT(store->get_durable_position(), position);
  EXPECT_GE(store->get_disk_report().sync_max_us(), 200'000);
}

TEST_F(StoreTest, SecondReadIsAnsweredAtOnce) {
  const proto::LogEntry entry = put_object(kGroup, "a");
  expect_body(entry);
  std::vector<bool> has_body;
  for (const Version known_version : {Version{}, get_version(entry.object())}) {
    store->read(kGroup, entry.object().key(), true, known_version,
                [&](Result<ReadResult> result) { has_body.push_back(result->body.has_value()); });
  }
  EXPECT_THAT(has_body, ElementsAre(true, false));
}

TEST_F(StoreTest, FailedSyncStopsTheStoreAndConfirmsNothing) {
  put_object(kGroup, "a");
  bool is_confirmed = false;
  listener.on_durable = [&] { is_confirmed = true; };
  restart();
  world.run_for(100ms);
  disk.conditions.write_failure_probability = 1;
  store->set_rolled_back(kGroup, true);
  world.run_for(1s);
  EXPECT_THAT(exit_error, HasSubstr("cannot write its log"));
  EXPECT_FALSE(is_confirmed);
}

TEST_F(StoreTest, DamagedFrameRollsBackOnlyItsGroupUntilCleared) {
  append_entry(kGroup, proto::ENTRY_PUT, "first", 100);
  append_entry(kGroup, proto::ENTRY_PUT, "damaged", 100);
  append_entry(kOtherGroup, proto::ENTRY_PUT, "other", 100);
  append_entry(kGroup, proto::ENTRY_PUT, "last", 100);
  ASSERT_EQ(disk.corrupt_occurrences("damaged"), 1);
  for (int count = 0; count < 2; ++count) {
    restart();
    EXPECT_FALSE(recovered.damaged);
    EXPECT_TRUE(recovered.groups.at(0).rolled_back);
    EXPECT_EQ(recovered.groups.at(0).log.size(), 1);
    EXPECT_FALSE(recovered.groups.at(1).rolled_back);
    EXPECT_EQ(recovered.groups.at(1).log.size(), 1);
  }
  wait_for_position(store->set_rolled_back(kGroup, false));
  EXPECT_FALSE(restart().groups.at(0).rolled_back);
}

TEST_F(StoreTest, NeedsSnapshotSurvivesRestartsUntilAnInstall) {
  put_object(kGroup, "a");
  put_object(kOtherGroup, "b");
  store->set_needs_snapshot(kGroup);
  wait_for_position(store->set_rolled_back(kGroup, false));
  for (const char* source : {"log", "checkpoint"}) {
    restart();
    EXPECT_TRUE(recovered.groups.at(0).needs_snapshot) << source;
    EXPECT_TRUE(recovered.groups.at(0).rolled_back) << source;
    EXPECT_FALSE(recovered.groups.at(1).needs_snapshot) << source;
    write_checkpoint();
  }
  wait_for_call([&](auto done) { store->install_snapshot(kGroup, {}, {}, done); });
  EXPECT_FALSE(restart().groups.at(0).needs_snapshot);
  EXPECT_TRUE(recovered.groups.at(0).rolled_back);
  wait_for_position(store->set_rolled_back(kGroup, false));
  EXPECT_FALSE(restart().groups.at(0).rolled_back);
}

TEST_F(StoreTest, RemovingAGroupClearsNeedsSnapshot) {
  store->set_needs_snapshot(kGroup);
  store->remove_group(kGroup);
  append_entry(kGroup, proto::ENTRY_NO_OP, "");
  EXPECT_FALSE(restart().groups.at(0).needs_snapshot);
}

TEST_F(StoreTest, DamageToTheLastFrameOfAnIdleStoreIsNoTornTail) {
  append_entry(kGroup, proto::ENTRY_PUT, "damaged", 100);
  world.run_for(1s);
  ASSERT_EQ(disk.corrupt_occurrences("damaged"), 1);
  EXPECT_TRUE(restart().groups.at(0).rolled_back);
}

TEST_F(StoreTest, DamagedBodyIsMissingIfCommittedAndRollsBackIfNot) {
  const proto::LogEntry committed = append_entry(kGroup, proto::ENTRY_PUT, "a", 100);
  const proto::LogEntry uncommitted = append_entry(kOtherGroup, proto::ENTRY_PUT, "b", 100);
  append_entry(kGroup, proto::ENTRY_NO_OP, "");
  disk.corrupt_occurrences(make_body(committed.object()).view());
  disk.corrupt_occurrences(make_body(uncommitted.object()).view());
  restart();
  EXPECT_FALSE(recovered.groups.at(0).rolled_back);
  EXPECT_TRUE(recovered.groups.at(1).rolled_back);
  EXPECT_TRUE(recovered.groups.at(1).log.empty());
  apply_recovered_entries();
  EXPECT_FALSE(store->is_missing_body_count_exact(kGroup));
  wait_until([&] { return store->is_missing_body_count_exact(kGroup); });
  EXPECT_EQ(store->get_missing_body_count(kGroup), 1);

  wait_for_call([&](auto done) {
    store->restore_body(kGroup, committed.object(), make_body(committed.object()), done);
  });
  EXPECT_EQ(store->get_missing_body_count(kGroup), 0);
  restart();
  apply_recovered_entries();
  expect_body(committed);
}

TEST_F(StoreTest, VerificationCountsADamagedBodyAcrossRestarts) {
  const proto::LogEntry entry = put_object(kGroup, "a", 100);
  put_object(kGroup, "b");
  expect_body(entry);
  write_checkpoint();
  disk.corrupt_occurrences(make_body(entry.object()).view());
  EXPECT_EQ(verify_bodies(kGroup), 1);
  EXPECT_FALSE(read_object(kGroup, entry.object().key()).body);
  world.run_for(1s);
  EXPECT_TRUE(restart().groups.at(0).log.empty());
  EXPECT_EQ(store->get_missing_body_count(kGroup), 1);
}

TEST_F(StoreTest, ReadErrorsOnAWholeFileDiscardNoBody) {
  const proto::LogEntry entry = put_object(kGroup, "a");
  disk.conditions.read_failure_probability = 1;
  EXPECT_FALSE(read_object(kGroup, entry.object().key()).body);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 1);
  disk.conditions.read_failure_probability = 0;
  expect_body(entry);
  wait_until([&] { return store->get_missing_body_count(kGroup) == 0; });
}

TEST_F(StoreTest, VerificationReportsEveryBodyOfAnUnreadableFile) {
  for (int index = 0; index < 40; ++index) put_object(kGroup, std::to_string(index));
  disk.conditions.read_failure_probability = 1;
  EXPECT_EQ(verify_bodies(kGroup), 40);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 40);
  disk.conditions.read_failure_probability = 0;
  EXPECT_EQ(verify_bodies(kGroup), 0);
  wait_until([&] { return store->get_missing_body_count(kGroup) == 0; });
}

TEST_F(StoreTest, UnreadableBodySurvivesCompactionAndRestarts) {
  settings.erase_time = 100s;
  const proto::LogEntry entry = put_object(kGroup, "a");
  disk.unreadable_offsets.emplace(disk.get_image().begin()->first, 2000);
  for (int count = 0; count < 100; ++count) put_object(kOtherGroup, "garbage");
  EXPECT_FALSE(read_object(kGroup, entry.object().key()).body);
  world.run_for(settings.erase_time);
  restart();
  EXPECT_EQ(store->get_missing_body_count(kGroup), 1);
  disk.unreadable_offsets.clear();
  expect_body(entry);
}

TEST_F(StoreTest, SegmentsOfTwoDisksAreRefused) {
  put_object(kGroup, "a");
  stop_process();
  sim::DiskImage image = disk.get_image();
  SegmentName name = parse_segment_name(image.begin()->first).value();
  ++name.salt;
  image.emplace(format_segment_name(name), image.begin()->second);
  disk.restore_image(image);
  EXPECT_THAT(try_open().message(), HasSubstr("mixes the files of two disks"));
}

TEST_F(StoreTest, RemovedSegmentFileBecomesMissingBodies) {
  for (int index = 0; index < 40; ++index) put_object(kGroup, std::to_string(index));
  write_checkpoint();
  stop_process();
  sim::DiskImage image = disk.get_image();
  image.erase(image.begin());
  disk.restore_image(image);
  EXPECT_FALSE(restart().groups.at(0).rolled_back);
  EXPECT_FALSE(store->is_missing_body_count_exact(kGroup));
  wait_until([&] { return store->is_missing_body_count_exact(kGroup); });
  EXPECT_EQ(store->get_missing_body_count(kGroup), 16);
}

TEST_F(StoreTest, CorruptIndexStopsOnceAndKeepsIdentityAndSegments) {
  wait_for_position(store->write_boot_record({5, NodeId{3}, 2, BootId{9}}));
  const proto::LogEntry entry = put_object(kGroup, "a", 100);
  write_checkpoint();
  const StorePosition position = store->get_durable_position();
  index_state.is_corrupt = true;
  Status status;
  store->read(kGroup, make_key("b"), true, {},
              [&](const auto& result) { status = result.status(); });
  world.run_for(1s);
  EXPECT_EQ(status.code(), StatusCode::kCorruption);
  EXPECT_THAT(exit_error, HasSubstr("the index is corrupt"));
  index_state.is_corrupt = false;  // The next start does not read the damaged part.
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(restart().damaged);
    EXPECT_TRUE(recovered.groups.empty());
    EXPECT_EQ(recovered.boot.incarnation, 2);
    EXPECT_GT(recovered.position, position);
    world.run_for(10s);
  }
  wait_for_position(store->write_boot_record({5, NodeId{3}, 2, BootId{10}}));
  EXPECT_FALSE(restart().damaged);
  EXPECT_EQ(disk.corrupt_occurrences(make_body(entry.object()).view()), 1);
}

TEST_F(StoreTest, SegmentsOfALostIndexGiveWayToNewData) {
  settings.capacity_bytes = 2 << 20;
  const int count = fill_store();
  write_checkpoint();
  stop_process();
  index_state = {};
  ASSERT_TRUE(restart().damaged);
  store->write_boot_record({.cluster_id = 1});
  wait_until([&] { return store->get_available_bytes() > settings.capacity_bytes / 2; });
  for (int index = 0; index < count * 3 / 4; ++index)
    put_object(kOtherGroup, std::to_string(index));
  EXPECT_LE(disk.get_used_bytes(), settings.capacity_bytes + 2 * kDiskBlockBytes);
}

TEST_F(StoreTest, SegmentsOfALostIndexOutlastTheRefillOfAnotherGroup) {
  settings.capacity_bytes = 2 << 20;
  const proto::LogEntry entry = put_object(kGroup, "a", 100);
  const uint64_t count = fill_store() / 2;
  write_checkpoint();
  stop_process();
  index_state = {};
  ASSERT_TRUE(restart().damaged);
  store->set_rolled_back(kGroup, true);
  store->write_boot_record({.cluster_id = 1});
  uint64_t restored_count = 0;
  for (uint64_t sequence = 1; sequence <= count; ++sequence) {
    const proto::LogEntry put = make_entry(proto::ENTRY_PUT, make_key(std::to_string(sequence)),
                                           {Epoch{1}, sequence}, 3000);
    wait_for_position(store->append(kOtherGroup, put, std::nullopt, sequence));
    store->apply(kOtherGroup, put, {});
    store->restore_body(kOtherGroup, put.object(), make_body(put.object()),
                        [&] { ++restored_count; });
  }
  world.run_for(60s);
  EXPECT_EQ(disk.corrupt_occurrences(make_body(entry.object()).view()), 1);
  store->set_rolled_back(kGroup, false);
  wait_until([&] { return restored_count == count; });
}

TEST_F(StoreTest, SegmentsOfALostIndexDoNotPassForTheWholeLog) {
  put_object(kGroup, "a");
  restart();
  append_entry(kGroup, proto::ENTRY_PUT, "b");  // In a later generation.
  write_checkpoint();
  stop_process();
  index_state = {};
  ASSERT_TRUE(restart().damaged);
  wait_for_position(store->write_boot_record({.cluster_id = 1}));
  put_object(kOtherGroup, "c");
  stop_process();
  index_state = {};
  disk.truncate_file("store-state", 0);
  EXPECT_TRUE(restart().groups.at(0).rolled_back);
}

TEST_F(StoreTest, TruncatedSegmentFileBecomesMissingBodies) {
  const proto::LogEntry first = put_object(kGroup, "first");
  for (int index = 0; index < 40; ++index) put_object(kGroup, std::to_string(index));
  write_checkpoint();
  stop_process();
  disk.truncate_file(disk.get_image().begin()->first, 10 * kDiskBlockBytes);
  EXPECT_FALSE(restart().groups.at(0).rolled_back);
  wait_until([&] { return store->is_missing_body_count_exact(kGroup); });
  EXPECT_EQ(store->get_missing_body_count(kGroup), 6);
  expect_body(first);
}

TEST_F(StoreTest, NoStartNeedsAFrameFromBeforeAScrub) {
  const proto::LogEntry entry = put_object(kGroup, "damaged-key");
  put_object(kGroup, "b");
  ASSERT_EQ(disk.corrupt_occurrences("damaged-key"), 1);
  wait_for_result<VerifyProgress>([&](auto done) { store->verify_index_file("", done); });
  world.run_for(1s);
  EXPECT_FALSE(restart().groups.at(0).rolled_back);
  expect_body(entry);
}

TEST_F(StoreTest, UnknownFormatVersionsAreRefused) {
  put_object(kGroup, "a");
  world.run_for(1s);
  stop_process();
  const sim::DiskImage original = disk.get_image();
  for (const std::string& name : {original.begin()->first, std::string("store-state")}) {
    sim::DiskImage image = original;
    std::string block(image[name].blocks.at(0).view());
    block[16] = 99;
    const uint64_t checksum =
        XXH3_64bits_withSeed(&block[8], get_sealed_length(block) - 8,
                             parse_segment_name(name).value_or(SegmentName{}).salt);
    std::memcpy(block.data(), &checksum, sizeof(checksum));
    image[name].blocks[0] = Buffer::from_string(block);
    disk.restore_image(image);
    EXPECT_THAT(try_open().message(), HasSubstr(name + " has format version 99"));
  }
  disk.restore_image(original);
  disk_format::Checkpoint checkpoint;
  checkpoint.set_format_version(99);
  index_state.entries[make_row_key(RowKind::kCheckpoint, 0)] = checkpoint.SerializeAsString();
  EXPECT_THAT(try_open().message(), HasSubstr("the index has format version 99"));
}

TEST_F(StoreTest, CompactionBoundsSpaceAndKeepsAnUnappliedEntry) {
  const proto::LogEntry unapplied = append_entry(kOtherGroup, proto::ENTRY_PUT, "waiting", 5000);
  const std::string first_file = disk.get_image().begin()->first;
  sim::Random random(1);
  std::map<std::string, proto::LogEntry> entries;
  for (int count = 0; count < 10'000; ++count) {
    const std::string name = std::to_string(random.draw_index(1000));
    entries[name] = put_object(kGroup, name, 6000);
  }
  world.run_for(60s);
  EXPECT_LE(disk.get_used_bytes(), entries.size() * 6000 * 3 / 2);
  EXPECT_FALSE(disk.get_image().contains(first_file));
  const uint64_t moved_bytes = get_metric("store_compacted_bytes_total");
  world.run_for(60s);
  EXPECT_EQ(get_metric("store_compacted_bytes_total"), moved_bytes);
  restart();
  EXPECT_EQ(recovered.groups.at(1).log.at(0).body.view(), make_body(unapplied.object()).view());
  apply_recovered_entries();
  for (const auto& [name, entry] : entries) expect_body(entry);
}

// The parameter is store_cache_bytes.
class CompactionSourceTest : public StoreTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(CompactionSourceTest, ReadsSegmentsOnlyForBodiesThatAreNotCached) {
  constexpr uint64_t kObjectCount = 200;
  constexpr uint32_t kBodyBytes = 6000;
  settings.cache_bytes = GetParam();
  sim::Random random(1);
  std::map<std::string, proto::LogEntry> entries;
  for (int count = 0; count < 2000; ++count) {
    const std::string name = std::to_string(random.draw_index(kObjectCount));
    entries[name] = append_entry(kGroup, proto::ENTRY_PUT, name, kBodyBytes);
    store->apply(kGroup, entries[name], make_body(entries[name].object()));
  }
  const uint64_t start_read_bytes = disk.get_read_bytes();
  const uint64_t start_moved_bytes = get_metric("store_compacted_bytes_total");
  for (uint64_t index = 0; index < kObjectCount; index += 2) {
    delete_object(std::to_string(index));
    entries.erase(std::to_string(index));
  }
  world.run_for(10s);
  const uint64_t moved_bytes = get_metric("store_compacted_bytes_total") - start_moved_bytes;
  const uint64_t probe_bytes = 21 * kDiskBlockBytes;
  EXPECT_GT(moved_bytes, 2 * probe_bytes);
  EXPECT_EQ(disk.get_read_bytes() - start_read_bytes <= probe_bytes,
            settings.cache_bytes > kObjectCount * kBodyBytes);
  world.run_for(60s);
  EXPECT_LE(disk.get_used_bytes(), entries.size() * kBodyBytes * 2);
  restart();
  apply_recovered_entries();
  for (const auto& [name, entry] : entries) expect_body(entry);
}

INSTANTIATE_TEST_SUITE_P(CacheSizes, CompactionSourceTest, testing::Values(0, 500'000, 10'000'000));

class HotAndColdTest : public StoreTest {
 protected:
  static constexpr uint32_t kBodyBytes = 8000;

  HotAndColdTest() {
    settings.min_segment_bytes = settings.max_segment_bytes = 256 << 10;
    settings.index_batch_delay = 1ms;
    settings.max_space_amplification = 1.8;
  }

  // Of the puts, 9 in 10 replace one of 20 objects, and the others one of 1,000.
  void put_objects(int count) {
    for (int index = 0; index < count; ++index) {
      const bool is_hot = random_.draw_index(10) != 0;
      const std::string name = std::to_string(random_.draw_index(is_hot ? 20 : 1000));
      entries[name] = put_object(kGroup, name, kBodyBytes);
      world.run_for(2ms);
    }
  }

  std::map<std::string, proto::LogEntry> entries;

 private:
  sim::Random random_{1};
};

TEST_F(HotAndColdTest, ColdBodiesAreNotMovedWithEachSegmentOfHotOnes) {
  put_objects(20'000);
  const uint64_t moved_bytes = get_metric("store_compacted_bytes_total");
  put_objects(10'000);
  EXPECT_LT(get_metric("store_compacted_bytes_total") - moved_bytes, 4000 * kBodyBytes);
}

TEST_F(HotAndColdTest, PowerLossDuringCopiesLosesNoBody) {
  put_objects(3000);
  for (int round = 0; round < 40; ++round) {
    // Some of the indexes that are recovered then refer to the open copy segment.
    if (round % 2 == 0) store->write_checkpoint([] {});
    put_objects(1 + (round % 7));
    ASSERT_FALSE(restart().groups.at(0).rolled_back);
    apply_recovered_entries();
    put_objects(200 + round);
    for (const auto& [name, entry] : entries) expect_body(entry);
    put_objects(100);
  }
  EXPECT_EQ(verify_bodies(kGroup), 0);
}

TEST_F(StoreTest, CompactionStopsWhenOnlyPaddingIsLeft) {
  settings.max_write_bytes = 1;  // One body in each frame.
  for (int index = 0; index < 200; ++index) put_object(kGroup, std::to_string(index), 1000);
  world.run_for(60s);
  const uint64_t moved_bytes = get_metric("store_compacted_bytes_total");
  EXPECT_GT(moved_bytes, 0);
  world.run_for(60s);
  EXPECT_EQ(get_metric("store_compacted_bytes_total"), moved_bytes);
}

TEST_F(StoreTest, CompactionObeysItsRate) {
  for (int index = 0; index < 4000; ++index) put_object(kGroup, std::to_string(index), 4000);
  world.run_for(120s);
  store->set_compaction_rate(1 << 20);
  const uint64_t read_bytes = disk.get_read_bytes();
  const Duration start_time = world.get_time();
  for (int index = 0; index < 4000; index += 40) delete_object(std::to_string(index));
  settings.max_space_amplification = 1.05;
  world.run_for(2s - (world.get_time() - start_time));
  EXPECT_GT(disk.get_read_bytes() - read_bytes, 1 << 20);
  EXPECT_LT(disk.get_read_bytes() - read_bytes, 3 << 20);
}

TEST_F(StoreTest, CompactionReadsALongFrameOnceAndInSmallSteps) {
  settings.min_segment_bytes = settings.max_segment_bytes = 4 << 20;
  settings.cache_bytes = 0;
  settings.large_body_bytes = UINT64_MAX;  // The log holds them, as in format version 1.
  std::vector<proto::LogEntry> entries;
  for (int index = 0; index < 24; ++index) {
    entries.push_back(put_object(kGroup, std::to_string(index), 1'000'000));
  }
  world.run_for(20s);  // The rate may rise only while clients write.
  store->set_compaction_rate(4 << 20);
  for (int index = 0; index < 24; index += 2) delete_object(std::to_string(index));
  const uint64_t start_read_bytes = disk.get_read_bytes();
  while (get_metric("store_compacted_bytes_total") < 2'000'000) {
    const uint64_t read_bytes = disk.get_read_bytes();
    world.run_for(5ms);
    ASSERT_LE(disk.get_read_bytes() - read_bytes, (128 << 10) + kDiskBlockBytes);
    ASSERT_LT(world.get_time(), 60s);
  }
  EXPECT_LT(disk.get_read_bytes() - start_read_bytes, 5 << 20);
  world.run_for(60s);
  for (size_t index = 1; index < entries.size(); index += 2) expect_body(entries[index]);
}

TEST_F(StoreTest, CompactionOfSlowWritesHasNoBursts) {
  settings = {};
  restart();
  store->set_compaction_rate(256 << 20);
  uint64_t most_written_bytes = 0;
  for (int second = 0; second < 300; ++second) {
    const uint64_t written_bytes = get_metric("store_compacted_bytes_total");
    for (int index = 0; index < 100; ++index) {
      put_object(kGroup, std::to_string(second * 100 + index), 5000);
      world.run_for(10ms);
    }
    most_written_bytes = std::max<uint64_t>(
        most_written_bytes, get_metric("store_compacted_bytes_total") - written_bytes);
  }
  EXPECT_GT(most_written_bytes, 0);
  EXPECT_LT(most_written_bytes, 4 << 20);
  EXPECT_LT(get_metric("store_segment_bytes"), 1.6 * get_metric("store_live_bytes"));
}

TEST_F(StoreTest, FullStoreRestartsDeletesAndAcceptsPutsAgain) {
  settings.capacity_bytes = 2 << 20;
  int count = fill_store();
  for (int round = 0; round < 5; ++round) {
    restart();
    apply_recovered_entries();
    world.run_for(10s);
    count = std::max(count, fill_store());
  }
  EXPECT_TRUE(read_object(kGroup, make_key("1")).body);
  for (int index = 0; index < 2000; ++index) delete_object("absent");
  for (int index = 0; index < count; index += 2) delete_object(std::to_string(index));
  wait_until([&] { return store->get_available_bytes() > settings.capacity_bytes / 16; });
  EXPECT_LE(disk.get_used_bytes(), settings.capacity_bytes + 2 * kDiskBlockBytes);
}

TEST_F(StoreTest, FileSystemThatAnotherProgramFilledStillAllowsDeletes) {
  for (int index = 0; index < 500; ++index) put_object(kGroup, std::to_string(index), 3950);
  world.run_for(30s);
  disk.conditions.capacity_bytes = disk.get_used_bytes();
  restart();
  apply_recovered_entries();
  world.run_for(1s);
  EXPECT_EQ(store->get_available_bytes(), 0);
  put_object(kGroup, "in flight");
  for (int index = 0; index < 500; index += 2) delete_object(std::to_string(index));
  wait_until([&] { return store->get_available_bytes() > 0; });
  EXPECT_TRUE(read_object(kGroup, make_key("499")).body);
}

TEST_F(StoreTest, BodyLargerThanASegmentGetsItsOwn) {
  const proto::LogEntry entry = put_object(kGroup, "large", kMaxBodyBytes);
  restart();
  apply_recovered_entries();
  expect_body(entry);
}

TEST_F(StoreTest, ScanMergesGroupsAndCollapsesCommonPrefixes) {
  for (int index = 10; index < 60; ++index) {
    put_object(index % 3 == 0 ? kGroup : kOtherGroup, fmt::format("p/dir/{}", index), 1);
  }
  for (const char* name : {"a", "p/b", "p/e/1", "q"}) put_object(kGroup, name, 1);
  for (const char* name : {"p/a", "p/dir0", "p/e/0"}) put_object(kOtherGroup, name, 1);
  EXPECT_THAT(scan_names({{kGroup, kOtherGroup}, make_key("p/"), "", 100, "/"}),
              ElementsAre("p/a", "p/b", "p/dir/10", "p/dir0", "p/e/0"));
  EXPECT_THAT(scan_names({{kGroup, kOtherGroup, GroupId{7}}, make_key("p/e"), "", 1}),
              ElementsAre("p/e/0", "p/e/1"));
  EXPECT_EQ(scan_names({{kGroup, kOtherGroup}, "", "", 7}).size(), 57);
}

TEST_F(StoreTest, DigestDependsOnRecordsButNotOnBodies) {
  const auto compute_digest = [&](GroupId group) {
    const SnapshotId snapshot = store->open_snapshot(group);
    const auto digest =
        wait_for_result<GroupDigest>([&](auto done) { store->compute_digest(snapshot, done); });
    store->close_snapshot(snapshot);
    return std::pair(digest.check.scanned.row_count, digest.check.scanned.hash_sum);
  };
  const proto::LogEntry entry = put_object(kGroup, "a");
  wait_for_position(store->append(kOtherGroup, entry, std::nullopt, 1));
  store->apply(kOtherGroup, entry, {});
  EXPECT_EQ(compute_digest(kGroup).first, 1);
  EXPECT_EQ(compute_digest(kGroup), compute_digest(kOtherGroup));
  put_object(kGroup, "a");
  EXPECT_NE(compute_digest(kGroup), compute_digest(kOtherGroup));
}

// A restarted node applies its whole log at once.
TEST_F(StoreTest, MostRequestsOfOneLargeBatchCanBeTrimmed) {
  constexpr uint64_t kEntryCount = 5000;
  std::vector<proto::LogEntry> entries;
  for (uint64_t count = 0; count < kEntryCount; ++count) {
    entries.push_back(append_entry(kGroup, proto::ENTRY_DELETE, "a"));
  }
  for (const proto::LogEntry& entry : entries) store->apply(kGroup, entry, {});
  world.run_for(1s);
  store->trim_requests(kGroup, kEntryCount - 1);
  write_checkpoint();
  const size_t request_count = restart().groups.at(0).requests.size();
  EXPECT_LE(request_count, 64);
}

TEST_F(StoreTest, TrimmedRequestsLeaveTheIndex) {
  settings.index_batch_delay = 50ms;  // Requests are trimmed by whole batches.
  for (uint64_t sequence = 1; sequence <= 300; ++sequence) {
    put_object(kGroup, "a", 10);
    store->trim_requests(kGroup, sequence - std::min<uint64_t>(sequence, 10));
    world.run_for(100ms);
  }
  write_checkpoint();
  EXPECT_LT(index_state.entries.size(), 22);
  EXPECT_EQ(restart().groups.at(0).requests.size(), 10);
  EXPECT_EQ(recovered.groups.at(0).requests.front().request_sequence(), 391);
}

}  // namespace
}  // namespace picket::test
