// The space of deleted bodies returns, and their bytes leave the disk, without further writes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/test_hooks.h"
#include "store/index/index_rows.h"
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

// The parameter is the size of a body.
class DeletedDataTest : public StoreTest, public testing::WithParamInterface<uint32_t> {
 protected:
  DeletedDataTest() {
    settings.large_body_bytes = 20'000;
    settings.min_segment_bytes = settings.max_segment_bytes = 256 << 10;
    settings.erase_time = 200s;
    settings.reserve_bytes = 0;
    restart();
  }
  ~DeletedDataTest() override { test_hooks.weakened_rule.clear(); }

  std::vector<proto::LogEntry> put_objects(int count) {
    std::vector<proto::LogEntry> entries;
    entries.reserve(count);
    for (int index = 0; index < count; ++index) {
      entries.push_back(put_object(kGroup, std::to_string(index), GetParam()));
    }
    return entries;
  }

  // Returns where the entry's body starts, by file.
  std::multimap<std::string, uint64_t> find_offsets(const proto::LogEntry& entry) {
    const Buffer part = make_body(entry.object()).slice(0, 16);
    std::multimap<std::string, uint64_t> offsets;
    for (const auto& [name, file] : disk.get_image()) {
      const size_t offset = disk.read_blocking(name, 0, SIZE_MAX)->view().find(part.view());
      if (offset != std::string_view::npos) offsets.emplace(name, offset);
    }
    return offsets;
  }

  [[nodiscard]] bool is_on_disk(const proto::LogEntry& entry) {
    return !find_offsets(entry).empty();
  }

  // The frames cannot be read, and a scan of the index omits the second of two live bodies.
  bool keeps_overlooked_body() {
    const std::vector<proto::LogEntry> entries = put_objects(4);
    auto offsets = find_offsets(entries[1]);
    offsets.emplace(offsets.begin()->first, 0);
    write_checkpoint();
    restart();
    disk.unreadable_offsets = offsets;
    index_state.unscannable_key = make_row_key(RowKind::kObject, 1, entries[2].object().key());
    index_state.shortens_every_scan = true;
    for (const char* key : {"0", "3"}) delete_object(key);
    world.run_for(settings.erase_time);
    disk.unreadable_offsets.clear();
    return is_on_disk(entries[2]);
  }
};

INSTANTIATE_TEST_SUITE_P(BodySizes, DeletedDataTest, testing::Values(7950, 60'000));

TEST_P(DeletedDataTest, AQuarterOfAFullStoreReturns) {
  settings.erase_time = 1000h;
  settings.capacity_bytes = 32 << 20;
  const int count = fill_store(GetParam());
  for (int index = 0; index < count; index += 4) delete_object(std::to_string(index));
  world.run_for(15s);
  EXPECT_GT(store->get_available_bytes(), uint64_t{GetParam()} * count / 4 * 3 / 4);
  EXPECT_EQ(verify_bodies(kGroup), 0);
}

TEST_P(DeletedDataTest, BodiesAreErasedInTimeFromOldAndOpenSegments) {
  const std::vector<proto::LogEntry> entries = put_objects(201);
  for (const size_t index : {size_t{200}, size_t{3}, size_t{100}}) {
    ASSERT_TRUE(is_on_disk(entries[index]));
    delete_object(std::to_string(index));
    world.run_for(settings.erase_time);
    EXPECT_FALSE(is_on_disk(entries[index])) << index;
  }
  EXPECT_EQ(verify_bodies(kGroup), 0);
  EXPECT_EQ(get_metric("store_objects"), 198);
}

TEST_P(DeletedDataTest, BodiesAreErasedInTimeFromRecycledFilesDespitePowerLosses) {
  std::vector<proto::LogEntry> replaced;
  for (int round = 0; round < 6; ++round) {
    std::ranges::move(put_objects(70), std::back_inserter(replaced));
    write_checkpoint();
  }
  const std::vector<proto::LogEntry> live = put_objects(70);
  for (int count = 0; count < 10; ++count) {
    world.run_for(settings.erase_time / 10);
    restart();
    apply_recovered_entries();
  }
  for (const proto::LogEntry& entry : replaced) ASSERT_FALSE(is_on_disk(entry));
  for (const proto::LogEntry& entry : live) expect_body(entry);
}

TEST_P(DeletedDataTest, BodiesAreErasedBesideAnUnreadableOne) {
  const std::vector<proto::LogEntry> entries = put_objects(4);
  const auto body_offsets = find_offsets(entries[1]);
  restart();  // Empties the object cache.
  apply_recovered_entries();
  disk.unreadable_offsets = body_offsets;
  for (const char* key : {"0", "2"}) delete_object(key);
  world.run_for(settings.erase_time);
  disk.unreadable_offsets.clear();
  for (const size_t index : {0, 2}) EXPECT_FALSE(is_on_disk(entries[index])) << index;
  // The error has passed. The body moves, although its frame is gone.
  EXPECT_FALSE(restart().damaged);
  apply_recovered_entries();
  world.run_for(settings.erase_time);
  EXPECT_NE(find_offsets(entries[1]), body_offsets);
  for (const size_t index : {1, 3}) expect_body(entries[index]);
}

TEST_P(DeletedDataTest, KnownIssueBytesInTheBlockOfAnUnreadableBodyAreErased) {
  // The store packs the entries that arrive together.
  const proto::LogEntry deleted =
      make_entry(proto::ENTRY_PUT, make_key("deleted"), {Epoch{1}, 1}, 100);
  store->append(kOtherGroup, deleted, make_entry_body(deleted), 0);
  const proto::LogEntry unreadable = put_object(kGroup, "unreadable", 101);
  store->apply(kOtherGroup, deleted, {});
  put_objects(1);
  const auto body_offsets = find_offsets(unreadable);
  restart();
  apply_recovered_entries();
  disk.unreadable_offsets = body_offsets;
  const proto::LogEntry removal =
      make_entry(proto::ENTRY_DELETE, make_key("deleted"), {Epoch{1}, 2}, 0);
  wait_for_position(store->append(kOtherGroup, removal, {}, 1));
  store->apply(kOtherGroup, removal, {});
  world.run_for(2 * settings.erase_time);
  disk.unreadable_offsets.clear();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_on_disk(deleted)), "is_on_disk");
}

TEST_P(DeletedDataTest, OverlookedBodyStaysBesideAnUnreadableOne) {
  EXPECT_TRUE(keeps_overlooked_body());
}

TEST_P(DeletedDataTest, WithoutTheSumAnOverlookedBodyIsErased) {
  test_hooks.weakened_rule = "store_erase_overlooked_body";
  EXPECT_FALSE(keeps_overlooked_body());
}

TEST_P(DeletedDataTest, OldIndexBesideAnErasedSegmentIsRolledBack) {
  const proto::LogEntry unreadable = put_objects(1).front();
  write_checkpoint();
  const MemoryIndexState old_index = index_state;
  const proto::LogEntry later = put_object(kGroup, "later", GetParam());
  const auto body_offsets = find_offsets(unreadable);
  restart();
  apply_recovered_entries();
  disk.unreadable_offsets = body_offsets;
  delete_object("later");
  world.run_for(settings.erase_time);
  disk.unreadable_offsets.clear();
  ASSERT_FALSE(is_on_disk(later));
  stop_process();
  index_state = old_index;
  const auto state = restart();
  EXPECT_TRUE(state.damaged || state.groups.at(0).rolled_back);
}

TEST_P(DeletedDataTest, SegmentsOfALostIndexAreErasedOnceEveryGroupIsWhole) {
  const proto::LogEntry orphaned = put_objects(50).front();
  write_checkpoint();
  stop_process();
  index_state = {};
  ASSERT_TRUE(restart().damaged);
  const auto expect_to_stay = [&](const char* cause) {
    world.run_for(settings.erase_time);
    EXPECT_TRUE(is_on_disk(orphaned)) << cause;
  };
  expect_to_stay("the lost groups are unknown");
  store->set_rolled_back(kOtherGroup, true);
  store->write_boot_record({.cluster_id = 1});
  expect_to_stay("a group is rolled back");
  const proto::LogEntry entry = make_entry(proto::ENTRY_PUT, make_key("a"), {Epoch{2}, 1}, 100);
  wait_for_position(store->append(kOtherGroup, entry, std::nullopt, 1));
  store->apply(kOtherGroup, entry, {});
  store->set_rolled_back(kOtherGroup, false);
  expect_to_stay("a body is missing");
  store->restore_body(kOtherGroup, entry.object(), make_body(entry.object()), [] {});
  world.run_for((settings.erase_time / 8) - 1s);
  EXPECT_TRUE(is_on_disk(orphaned)) << "the repair may have been an accepted loss";
  world.run_for(2s);
  EXPECT_FALSE(is_on_disk(orphaned));
}

TEST_P(DeletedDataTest, SegmentsOfALostIndexStayForAnEighthOfTheTimeDespiteRestarts) {
  const proto::LogEntry orphaned = put_objects(50).back();
  write_checkpoint();
  stop_process();
  index_state = {};
  ASSERT_TRUE(restart().damaged);
  store->write_boot_record({.cluster_id = 1});
  host.wall_clock_offset = 8760h;
  world.run_for(settings.erase_time / 10);
  EXPECT_TRUE(is_on_disk(orphaned));
  restart();
  world.run_for(settings.erase_time / 10);
  EXPECT_FALSE(is_on_disk(orphaned));
}

TEST_P(DeletedDataTest, SegmentsWithoutDeadBodiesAreNotRewritten) {
  put_objects(400);
  write_checkpoint();
  restart();
  world.run_for(3 * settings.erase_time);
  // The segment that was open at the restart is.
  EXPECT_LE(get_metric("store_compacted_bytes_total"), settings.max_segment_bytes);
}

TEST_F(StoreTest, CompactionFindsItsSegmentsAmongThousands) {
  settings.min_segment_bytes = settings.max_segment_bytes = 16 << 10;
  settings.max_space_amplification = 1.05;
  restart();
  for (int index = 0; index < 10'000; ++index) put_object(kGroup, std::to_string(index), 3800);
  for (int index = 7000; index < 9000; index += 2) delete_object(std::to_string(index));
  world.run_for(30s);
  EXPECT_LT(get_metric("store_segment_bytes"), 1.12 * get_metric("store_live_bytes"));
  EXPECT_LE(get_metric("store_compacted_bytes_total"), 1010 * 3800);
}

}  // namespace
}  // namespace picket::test
