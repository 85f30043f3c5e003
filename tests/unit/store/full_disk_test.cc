// Bodies that were admitted before another program filled the file system.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "proto/attributes.pb.h"
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

constexpr uint32_t kSegmentBytes = 256 << 10;
constexpr GroupId kGroupZero{0};  // Boot records carry this number too.

// The parameter is store_large_body_bytes: bodies go to extents, or to the log.
class FullDiskTest : public StoreTest, public testing::WithParamInterface<uint32_t> {
 protected:
  FullDiskTest() {
    settings.min_segment_bytes = settings.max_segment_bytes = kSegmentBytes;
    settings.large_body_bytes = GetParam();
    listener.allows_reordering = true;
    listener.is_committed = [this](GroupId, Version version) {
      return version.sequence <= commit_sequence;
    };
    restart();
    world.run_for(1s);
  }
  ~FullDiskTest() override { test_hooks.weakened_rule.clear(); }

  void fill_file_system() { disk.conditions.capacity_bytes = disk.get_used_bytes(); }

  StorePosition start_entry(GroupId group, proto::EntryType type, Version version,
                            uint32_t size = 0) {
    entries.push_back(make_entry(type, make_key(std::to_string(version.sequence)), version, size));
    return store->append(group, entries.back(), make_entry_body(entries.back()), 0);
  }

  // Appends a put that does not fit and a delete, and returns the position of the put.
  StorePosition stall_group(GroupId group) {
    fill_file_system();
    const StorePosition position =
        start_entry(group, proto::ENTRY_PUT, {Epoch{1}, 1}, 4 * kSegmentBytes);
    start_entry(group, proto::ENTRY_DELETE, {Epoch{1}, 2});
    world.run_for(2s);
    EXPECT_FALSE(is_durable(group, position));
    return position;
  }

  bool is_durable(GroupId group, StorePosition position) {
    world.run_for(1s);
    return store->get_durable_position(group) >= position;
  }

  // The file system fills up after the first few bodies of a burst have been written.
  bool store_burst() {
    StorePosition position = 0;
    for (uint64_t sequence = 1; sequence <= 64; ++sequence) {
      position = start_entry(kGroup, proto::ENTRY_PUT, {Epoch{1}, sequence}, 100'000);
    }
    wait_for_position(position - 50);
    fill_file_system();
    return is_durable(kGroup, position);
  }

  // The file system fills up during a pass over a segment that is larger than all spares.
  bool delete_after_interrupted_compaction() {
    settings.min_segment_bytes = settings.max_segment_bytes = 32 * uint64_t{kSegmentBytes};
    for (int index = 0; index < 800; ++index) put_object(kGroup, std::to_string(index), 28'000);
    settings.min_segment_bytes = settings.max_segment_bytes = kSegmentBytes;
    for (int index = 800; index < 2000; ++index) put_object(kGroup, std::to_string(index), 28'000);
    world.run_for(30s);
    settings.max_space_amplification = 10;
    for (int index = 100; index < 700; index += 3) delete_object(std::to_string(index));
    world.run_for(60s);
    settings.max_space_amplification = 1.05;
    const uint64_t moved_bytes = get_metric("store_compacted_bytes_total");
    wait_until([&] { return get_metric("store_compacted_bytes_total") > moved_bytes; });
    fill_file_system();
    world.run_for(10s);
    bool are_durable = true;
    for (uint64_t sequence = 1; sequence <= 20; ++sequence) {
      are_durable = is_durable(kOtherGroup,
                               start_entry(kOtherGroup, proto::ENTRY_DELETE, {Epoch{1}, sequence}));
    }
    return are_durable;
  }

  // Leaves each segment partly dead, and then logs several segments of deletes that free nothing.
  void delete_from_fragmented_store(const std::function<void()>& exhaust_space) {
    for (int index = 0; index < 600; ++index) put_object(kGroup, std::to_string(index), 28'000);
    world.run_for(30s);
    exhaust_space();
    world.run_for(1s);
    for (int index = 0; index < 600; index += 6) delete_object(std::to_string(index));
    world.run_for(10s);
    for (int count = 0; count < 1000; ++count) {
      delete_object("absent");
      if (count % 50 != 0) continue;
      ASSERT_FALSE(restart().groups.at(0).rolled_back);
      apply_recovered_entries();
    }
    EXPECT_EQ(verify_bodies(kGroup), 0);
    EXPECT_EQ(get_metric("store_objects"), 500);
  }

  std::vector<proto::LogEntry> entries;
  uint64_t commit_sequence = 0;
};

INSTANTIATE_TEST_SUITE_P(LargeBodyBytes, FullDiskTest, testing::Values(20'000, 4 << 20));

TEST_P(FullDiskTest, BodyWithoutSpaceDelaysOnlyItsOwnGroup) {
  const StorePosition put = stall_group(kGroupZero);
  const StorePosition flag = store->set_rolled_back(kGroupZero, true);
  const StorePosition boot = store->write_boot_record({5, NodeId{3}, 2, BootId{9}});
  store->set_rolled_back(kOtherGroup, true);
  EXPECT_TRUE(is_durable(kGroup, start_entry(kGroup, proto::ENTRY_DELETE, {Epoch{1}, 1})));
  EXPECT_GE(store->get_highest_durable_position(), boot);
  write_checkpoint();
  EXPECT_FALSE(is_durable(kGroupZero, put));

  disk.conditions.capacity_bytes += 16 * uint64_t{kSegmentBytes};
  world.run_for(1s);
  EXPECT_TRUE(is_durable(kGroupZero, flag));
  EXPECT_EQ(store->get_durable_position(), store->get_highest_durable_position());
  const RecoveredGroup& group = restart().groups.at(0);
  ASSERT_EQ(group.log.size(), 2);
  EXPECT_TRUE(group.log[0].body.view() == make_body(entries[0].object()).view());
  EXPECT_TRUE(group.rolled_back);
}

TEST_P(FullDiskTest, WeakenedRuleLetsItDelayEveryGroup) {
  test_hooks.weakened_rule = "store_block_log_without_space";
  stall_group(kGroup);
  EXPECT_FALSE(
      is_durable(kOtherGroup, start_entry(kOtherGroup, proto::ENTRY_NO_OP, {Epoch{1}, 1})));
}

TEST_P(FullDiskTest, PowerLossKeepsTheRecordsThatOvertookIt) {
  stall_group(kGroup);
  ASSERT_TRUE(is_durable(kOtherGroup, start_entry(kOtherGroup, proto::ENTRY_NO_OP, {Epoch{1}, 1})));
  const StorePosition position = store->get_durable_position();
  EXPECT_EQ(restart().position, position);
  ASSERT_EQ(recovered.groups.size(), 1);
  EXPECT_EQ(recovered.groups[0].group, kOtherGroup);
  EXPECT_FALSE(recovered.groups[0].rolled_back);
}

TEST_P(FullDiskTest, CommittedEntryIsStoredWithoutItsBody) {
  const StorePosition position = stall_group(kGroup);
  commit_sequence = 1;
  ASSERT_TRUE(is_durable(kGroup, position + 1));
  const RecoveredGroup& group = restart().groups.at(0);
  EXPECT_EQ(group.commit_sequence, 1);
  EXPECT_EQ(group.log.size(), 2);
  EXPECT_FALSE(group.rolled_back);
  apply_recovered_entries();
  wait_until([&] { return store->get_missing_body_count(kGroup) == 1; });
}

TEST_P(FullDiskTest, WeakenedRuleConfirmsAnUncommittedEntryWithoutItsBody) {
  test_hooks.weakened_rule = "store_omit_uncommitted_body";
  fill_file_system();
  EXPECT_TRUE(
      is_durable(kGroup, start_entry(kGroup, proto::ENTRY_PUT, {Epoch{1}, 1}, 4 * kSegmentBytes)));
}

TEST_P(FullDiskTest, ReplacedEntryIsOmitted) {
  stall_group(kGroup);
  const StorePosition position = start_entry(kGroup, proto::ENTRY_NO_OP, {Epoch{2}, 1});
  ASSERT_TRUE(is_durable(kGroup, position));
  EXPECT_EQ(restart().position, position);
  const RecoveredGroup& group = recovered.groups.at(0);
  ASSERT_EQ(group.log.size(), 1);
  EXPECT_EQ(group.log[0].entry.object().epoch(), 2);
  EXPECT_FALSE(group.rolled_back);
}

// The install must wait for the removal, which leaves the log with the put and then returns to it.
TEST_P(FullDiskTest, SnapshotFollowsTheRemovalOfItsGroup) {
  fill_file_system();
  start_entry(kGroup, proto::ENTRY_PUT, {Epoch{1}, 1}, 4 * kSegmentBytes);
  store->remove_group(kGroup);
  proto::LogBase base;
  set_version(base, {Epoch{2}, 7});
  wait_for_call([&](auto done) { store->install_snapshot(kGroup, base, {}, done); });
  const RecoveredGroup& group = restart().groups.at(0);
  EXPECT_EQ(group.base.sequence(), 7);
  EXPECT_FALSE(group.rolled_back);
}

TEST_P(FullDiskTest, ReserveFileTakesTheQueuedBodies) {
  ASSERT_TRUE(store_burst());
  restart();
  apply_recovered_entries();
  for (const proto::LogEntry& entry : entries) expect_body(entry);
}

TEST_P(FullDiskTest, WithoutTheReserveFileTheyWait) {
  test_hooks.weakened_rule = "store_no_reserve_file";
  EXPECT_FALSE(store_burst());
}

TEST_P(FullDiskTest, CompactionThatCannotFinishLeavesTheSpaceToDeletes) {
  EXPECT_TRUE(delete_after_interrupted_compaction());
}

TEST_P(FullDiskTest, WeakenedRuleLetsCompactionTakeIt) {
  test_hooks.weakened_rule = "store_compact_without_space";
  settings.large_body_bytes = kMaxBodyBytes;  // All copies then go to the log.
  EXPECT_FALSE(delete_after_interrupted_compaction());
}

TEST_P(FullDiskTest, DeletesContinueOnAFragmentedFileSystem) {
  delete_from_fragmented_store(
      [this] { disk.conditions.capacity_bytes = disk.get_used_bytes() / 2; });
}

TEST_P(FullDiskTest, DeletesContinueAfterTheCapacityIsLowered) {
  delete_from_fragmented_store([this] { settings.capacity_bytes = disk.get_used_bytes() / 2; });
  EXPECT_EQ(store->get_available_bytes(), 0);
}

TEST_P(FullDiskTest, ReserveFileCostsNoCapacity) {
  settings.capacity_bytes = 16 << 20;
  start_entry(kOtherGroup, proto::ENTRY_PUT, {Epoch{1}, 1}, 2 * kSegmentBytes);
  world.run_for(1s);
  const uint64_t available_bytes = store->get_available_bytes();
  restart();
  world.run_for(1s);
  ASSERT_TRUE(disk.get_image().contains("store-reserve"));
  EXPECT_NEAR(store->get_available_bytes(), available_bytes, kSegmentBytes);
  EXPECT_GT(available_bytes, 12 << 20);
  // Such a body takes up to 32 KiB.
  EXPECT_GT(uint64_t{32 << 10} * fill_store(28'000), available_bytes * 9 / 10);
  EXPECT_LE(disk.get_used_bytes(), settings.capacity_bytes + (2 * kDiskBlockBytes));
}

TEST_F(StoreTest, DeletesLeaveSpaceForBootRecordsWhileNoCheckpointFits) {
  settings.min_segment_bytes = settings.max_segment_bytes = 4 * uint64_t{kSegmentBytes};
  stop_process();
  disk.restore_image({});
  index_state = {};
  restart();
  world.run_for(1s);
  // The store limits its segment size, and so the reserve, to a 32nd of the capacity.
  wait_for_call([&](auto done) {
    disk.create_file("filler", 32 * settings.max_segment_bytes, [done](const Status&) { done(); });
  });
  disk.conditions.capacity_bytes = disk.get_used_bytes();
  index_state.is_space_short = index_state.is_journal_full = true;
  const auto is_durable = [&](StorePosition position) {
    return world.run_until([&] { return store->get_durable_position() >= position; }, 10s);
  };
  uint64_t sequence = 0;
  const auto try_delete = [&] {
    const proto::LogEntry entry =
        make_entry(proto::ENTRY_DELETE, make_key("a"), {Epoch{1}, sequence + 1}, 0);
    const bool is_stored = is_durable(store->append(kGroup, entry, std::nullopt, sequence));
    sequence += is_stored ? 1 : 0;
    return is_stored;
  };
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    while (try_delete()) ASSERT_LT(sequence, 10'000);
    restart();
    ASSERT_TRUE(is_durable(store->write_boot_record({.cluster_id = 1}))) << restart_count;
  }
  index_state.is_journal_full = false;  // As after the request ids have expired.
  for (int count = 0; count < 2000; ++count) ASSERT_TRUE(try_delete()) << count;
}

TEST_F(StoreTest, BootReserveLeavesSmallSegmentsToDeletes) {
  world.run_for(1s);
  disk.conditions.capacity_bytes = disk.get_used_bytes();
  index_state.is_space_short = true;
  for (int count = 0; count < 500; ++count) ASSERT_NO_THROW(delete_object("a")) << count;
}

// The spare is smaller than the reserve, and the dead head is recycled only once the log has left
// it.
TEST_F(StoreTest, DeletesContinueBesideASpareBelowTheBootReserve) {
  settings.min_segment_bytes = settings.max_segment_bytes = 4 * uint64_t{kSegmentBytes};
  stop_process();
  disk.restore_image({});
  index_state = {};
  restart();
  world.run_for(1s);
  wait_for_call([&](auto done) {
    disk.create_file("filler", 32 * settings.max_segment_bytes, [done](const Status&) { done(); });
  });
  put_object(kGroup, "kept");  // Its segment stays.
  disk.conditions.capacity_bytes = disk.get_used_bytes() + (32 << 10);
  index_state.is_space_short = true;
  world.run_for(1s);
  for (int count = 0; count < 2000; ++count) ASSERT_NO_THROW(delete_object("a")) << count;
}

TEST_F(StoreTest, DeletesContinueInSegmentsBelowTheBootReserve) {
  settings.min_segment_bytes = settings.max_segment_bytes = 32 << 10;
  stop_process();
  disk.restore_image({});
  index_state = {};
  restart();
  world.run_for(1s);
  wait_for_call(
      [&](auto done) { disk.create_file("filler", 128 << 20, [done](const Status&) { done(); }); });
  disk.conditions.capacity_bytes = disk.get_used_bytes();
  // The files then are far smaller than new ones would be, as those made of a disk's last space.
  settings.min_segment_bytes = settings.max_segment_bytes = 4 << 20;
  index_state.is_space_short = true;
  world.run_for(1s);
  for (int count = 0; count < 200; ++count) ASSERT_NO_THROW(delete_object("a")) << count;
}

// Another program takes the space of each file that compaction removes.
class PermanentlyFullDiskTest : public StoreTest {
 protected:
  // Returns whether deletes continue after half of the large bodies have been deleted.
  bool delete_after_compaction(uint64_t segment_bytes, uint32_t body_bytes = 300'000) {
    settings.min_segment_bytes = settings.max_segment_bytes = segment_bytes;
    for (int index = 0; index < 500; ++index) put_object(kGroup, std::to_string(index), body_bytes);
    world.run_for(30s);
    fill_disk();
    world.run_for(2s);
    try {
      for (int index = 0; index < 500; index += 2) delete_object(std::to_string(index));
      world.run_for(60s);
      for (int count = 0; count < 3000; ++count) delete_object("a");
    } catch (const std::runtime_error&) {
      return false;
    }
    return true;
  }

  void fill_disk() {
    disk.conditions.capacity_bytes = disk.get_used_bytes() / (fill_interval ? 1 : 2);
    if (fill_interval) world.schedule(*fill_interval, [this] { fill_disk(); });
  }

  std::optional<Duration> fill_interval;  // Empty: no space is ever free.
};

TEST_F(PermanentlyFullDiskTest, CompactionOfLargeBodiesLeavesASpare) {
  EXPECT_TRUE(delete_after_compaction(16 * uint64_t{kSegmentBytes}));
}

TEST_F(PermanentlyFullDiskTest, CompactionLeavesASpareBesideAReserveFile) {
  EXPECT_TRUE(delete_after_compaction(4 * uint64_t{kSegmentBytes}));
}

TEST_F(PermanentlyFullDiskTest, CompactionLeavesASpareIfBodiesDoNotFillASegment) {
  EXPECT_TRUE(delete_after_compaction(6 * uint64_t{kSegmentBytes}, 560'000));
}

class BodyAndSegmentSizeTest : public PermanentlyFullDiskTest,
                               public testing::WithParamInterface<std::tuple<uint64_t, uint32_t>> {
};

INSTANTIATE_TEST_SUITE_P(Sizes, BodyAndSegmentSizeTest,
                         testing::Combine(testing::Values(3, 5, 8),
                                          testing::Values(130'000, 270'000, 450'000, 700'000)));

TEST_P(BodyAndSegmentSizeTest, CompactionLeavesASpare) {
  const auto [segment_factor, body_bytes] = GetParam();
  EXPECT_TRUE(delete_after_compaction(segment_factor * kSegmentBytes, body_bytes));
}

TEST_F(PermanentlyFullDiskTest, ScatteredDeletesOfSmallBodiesFreeSpace) {
  settings.min_segment_bytes = settings.max_segment_bytes = kSegmentBytes;
  for (int index = 0; index < 2000; ++index) put_object(kGroup, std::to_string(index), 10'000);
  world.run_for(30s);
  disk.conditions.capacity_bytes = disk.get_used_bytes();
  world.run_for(2s);
  for (int count = 0; count < 500; ++count) delete_object("absent");
  for (int index = 0; index < 2000; index += 2) delete_object(std::to_string(index));
  world.run_for(60s);
  EXPECT_GT(store->get_available_bytes(), 1 << 20);
}

// The store's queries then see the freed space.
TEST_F(PermanentlyFullDiskTest, CompactionLeavesASpareIfTheSpaceIsTakenLater) {
  fill_interval = 700ms;
  EXPECT_TRUE(delete_after_compaction(16 * uint64_t{kSegmentBytes}));
}

// The index's journal may have room for only a quarter of the rows' size.
TEST_F(StoreTest, DeleteOfAChunkedObjectFitsInTheJournal) {
  constexpr size_t kAttributeBytes = 6000;
  proto::LogEntry put = make_entry(proto::ENTRY_PUT, make_key("a"), {Epoch{1}, 1}, 100);
  put.mutable_object()->set_needs_reclaim(true);
  proto::Attributes attributes;
  attributes.mutable_upload()->set_upload_id("upload");
  const std::string reclaim_attributes = attributes.SerializeAsString();
  attributes.add_metadata()->set_value(std::string(kAttributeBytes, 'm'));
  put.mutable_object()->set_attributes(attributes.SerializeAsString());
  const auto commit_entry = [this](const proto::LogEntry& entry) {
    const uint64_t sequence = entry.object().sequence();
    wait_for_position(store->append(kGroup, entry, make_entry_body(entry), sequence - 1));
    store->apply(kGroup, entry, {});
    write_checkpoint();
  };
  commit_entry(put);
  const MemoryIndexState::Entries old_rows = index_state.entries;
  proto::LogEntry removal = make_entry(proto::ENTRY_DELETE, make_key("a"), {Epoch{1}, 2});
  removal.set_omits_reclaim_metadata(true);
  commit_entry(removal);
  size_t added_bytes = 0;
  for (const auto& [key, value] : index_state.entries) {
    if (!old_rows.contains(key)) added_bytes += key.size() + value.size();
  }
  EXPECT_LE(added_bytes, kAttributeBytes / 4);
  const ReadResult result = read_object(kGroup, make_reclaim_key(make_key("a"), {Epoch{1}, 1}));
  EXPECT_EQ(result.record.value().attributes(), reclaim_attributes);
}

}  // namespace
}  // namespace picket::test
