// Bodies in extents: ordering, range reads, caching and compaction.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "store/segments/extent_format.h"
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

constexpr uint32_t kLargeBytes = 1'000'000;

class LargeBodyTest : public StoreTest {
 protected:
  LargeBodyTest() {
    settings.min_segment_bytes = settings.max_segment_bytes = 4 << 20;
    settings.probe_interval = 10s;  // The probes' reads would be counted.
    listener.allows_reordering = true;
    restart();
  }

  StorePosition start_put(GroupId group, uint64_t sequence, uint32_t size) {
    const proto::LogEntry entry = make_entry(proto::ENTRY_PUT, make_key(std::to_string(sequence)),
                                             {Epoch{1}, sequence}, size);
    return store->append(group, entry, make_entry_body(entry), 0);
  }

  // Returns the bytes that were read from the disk.
  uint64_t expect_range(const proto::LogEntry& entry, BodyRange range) {
    const uint64_t start_bytes = disk.get_read_bytes();
    EXPECT_TRUE(read_range(kGroup, entry.object().key(), range).body.value().view() ==
                make_body(entry.object()).slice(range.offset, range.length).view())
        << range.offset << "+" << range.length;
    return disk.get_read_bytes() - start_bytes;
  }

  [[nodiscard]] std::string find_extent_file() const {
    const std::string name = disk.get_image().begin()->first;
    EXPECT_THAT(name, testing::StartsWith("extents-"));
    return name;
  }
};

TEST_F(LargeBodyTest, OnlyItsOwnGroupAndBarriersWaitForASlowExtent) {
  put_object(GroupId{9}, "creates the files", kLargeBytes);
  world.run_for(1s);
  const StorePosition start_position = store->get_durable_position();
  const auto fast_latency = std::exchange(disk.conditions.write_latency, {1s, 1s});
  const StorePosition large = start_put(kGroup, 1, kLargeBytes);
  world.run_for(10ms);
  disk.conditions.write_latency = fast_latency;
  const StorePosition same_group = start_put(kGroup, 2, 100);
  const StorePosition other_group = start_put(kOtherGroup, 1, 100);
  store->set_rolled_back(GroupId{9}, false);
  const StorePosition after_barrier = start_put(kOtherGroup, 2, 100);
  world.run_for(10ms);
  EXPECT_EQ(store->get_durable_position(kOtherGroup), other_group);
  EXPECT_EQ(store->get_highest_durable_position(), other_group);
  EXPECT_LT(store->get_durable_position(kGroup), large);
  EXPECT_EQ(store->get_durable_position(), start_position + 1);
  world.run_for(1s);
  EXPECT_GE(store->get_durable_position(kGroup), same_group);
  EXPECT_EQ(store->get_durable_position(), after_barrier);
  EXPECT_EQ(restart().position, after_barrier);
}

TEST_F(LargeBodyTest, RangeReadReturnsThePartWithinTheBody) {
  for (const uint32_t size : {3000U, kLargeBytes, 3 * kLargeBytes}) {
    const proto::LogEntry entry = put_object(kGroup, "a", size);
    for (const BodyRange range : std::vector<BodyRange>{
             {1, 70'000}, {size - 1, 5}, {size, 1}, {UINT64_MAX, 2}, {7, 0}, {2000}, {}, {5, 9}}) {
      expect_range(entry, range);
    }
  }
}

TEST_F(LargeBodyTest, RangeReadOmitsABodyAboveMaxBytes) {
  const std::string key = put_object(kGroup, "a", 3000).object().key();
  EXPECT_EQ(read_range(kGroup, key, {.max_bytes = 2999}).record.value().size(), 3000);
  EXPECT_FALSE(read_range(kGroup, key, {.max_bytes = 2999}).body);
  EXPECT_EQ(read_range(kGroup, key, {.offset = 1, .max_bytes = 2999}).body.value().size(), 2999);
}

TEST_F(LargeBodyTest, RangeReadLoadsOnlyItsBlocksUntilTheBodyIsPopular) {
  const proto::LogEntry entry = put_object(kGroup, "a", kLargeBytes);
  const BodyRange range{3 * kChecksumBlockBytes, kChecksumBlockBytes};
  EXPECT_EQ(expect_range(entry, range), kExtentHeaderBytes + kChecksumBlockBytes);
  EXPECT_EQ(expect_range(entry, {kChecksumBlockBytes - 1, 2}),
            kExtentHeaderBytes + (2 * kChecksumBlockBytes));
  for (int count = 0; count < 50; ++count) expect_range(entry, range);
  EXPECT_EQ(expect_range(entry, {5, 5}), 0);
}

TEST_F(LargeBodyTest, RangeReadFindsADamagedBlock) {
  const proto::LogEntry entry = put_object(kGroup, "a", kLargeBytes);
  disk.flip_bit(find_extent_file(), kExtentHeaderBytes + kLargeBytes - 1);
  expect_range(entry, {0, 10});
  test_hooks.weakened_rule = "store_skip_block_checksums";
  EXPECT_TRUE(read_range(kGroup, entry.object().key(), {kLargeBytes - 10, 1}).body);
  test_hooks.weakened_rule.clear();
  EXPECT_FALSE(read_range(kGroup, entry.object().key(), {kLargeBytes - 10, 1}).body);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 1);
}

TEST_F(LargeBodyTest, DamagedHeaderLosesNoBody) {
  std::vector<proto::LogEntry> entries;
  for (int index = 0; index < 24; ++index) {
    entries.push_back(put_object(kGroup, std::to_string(index), kLargeBytes));
  }
  write_checkpoint();
  settings.probe_interval = 500ms;
  restart();
  const std::string name = find_extent_file();
  disk.flip_bit(name, 30);
  expect_range(entries[0], {10, 10});
  restart();
  for (int index = 1; index < 24; ++index) delete_object(std::to_string(index));
  put_object(kGroup, "2", kLargeBytes);
  settings.erase_time = 60s;
  world.run_for(60s);
  EXPECT_FALSE(disk.get_image().contains(name));
  expect_body(entries[0]);
}

TEST_F(LargeBodyTest, LargeBodiesDoNotEvictSmallOnes) {
  settings.cache_bytes = 40 * kLargeBytes;
  const proto::LogEntry small = put_object(kGroup, "small");
  expect_range(small, {});
  proto::LogEntry large;
  for (int index = 0; index < 130; ++index) {
    large = put_object(kGroup, std::to_string(index), kLargeBytes);
    expect_range(large, {});
  }
  EXPECT_EQ(expect_range(small, {}), 0);
  EXPECT_EQ(expect_range(large, {}), 0);
  EXPECT_LE(get_metric("store_cache_bytes"), settings.cache_bytes);
}

TEST_F(LargeBodyTest, RestartReadsNoCommittedExtent) {
  for (int index = 0; index < 40; ++index) put_object(kGroup, std::to_string(index), kLargeBytes);
  const uint64_t start_bytes = disk.get_read_bytes();
  EXPECT_EQ(restart().groups.at(0).log.back().body.size(), kLargeBytes);
  EXPECT_LT(disk.get_read_bytes() - start_bytes, 15 * kLargeBytes);
}

TEST_F(LargeBodyTest, CompactionReadsOnlyTheLiveBodiesAndObeysItsRate) {
  settings.probe_interval = 500ms;
  std::vector<proto::LogEntry> entries;
  for (int index = 0; index < 40; ++index) {
    entries.push_back(put_object(kGroup, std::to_string(index), kLargeBytes));
  }
  write_checkpoint();
  restart();
  world.run_for(20s);
  store->set_compaction_rate(1 << 20);
  const uint64_t start_bytes = disk.get_read_bytes();
  for (int index = 0; index < 40; ++index) {
    if (index % 4 != 0) delete_object(std::to_string(index));
  }
  world.run_for(4s);
  EXPECT_LE(get_metric("store_compacted_bytes_total"), 5 * kLargeBytes);
  world.run_for(20s);
  const uint64_t moved_bytes = get_metric("store_compacted_bytes_total");
  EXPECT_GE(moved_bytes, 8 * kLargeBytes);
  EXPECT_LT(disk.get_read_bytes() - start_bytes, moved_bytes * 5 / 4);
  EXPECT_EQ(expect_range(entries[0], {0, 1}), kExtentHeaderBytes + kChecksumBlockBytes);
  for (size_t index = 0; index < entries.size(); index += 4) expect_body(entries[index]);
}

TEST_F(LargeBodyTest, DeadExtentSegmentsAreReusedBeforeACheckpointIsDue) {
  settings.checkpoint_bytes = 64 << 20;
  settings.index_batch_entries = 4;
  uint64_t max_used_bytes = 0;
  for (int index = 0; index < 150; ++index) {
    put_object(kGroup, "a", kLargeBytes);
    world.run_for(10ms);
    max_used_bytes = std::max(max_used_bytes, disk.get_used_bytes());
  }
  EXPECT_LT(max_used_bytes, settings.checkpoint_bytes);
}

TEST_F(LargeBodyTest, SegmentsGrowWithTheStore) {
  settings.min_segment_bytes = settings.max_segment_bytes = 32 << 10;
  settings.large_body_bytes = 10'000;
  for (int index = 0; index < 5000; ++index) put_object(kGroup, std::to_string(index), 28'000);
  EXPECT_EQ(std::prev(disk.get_image().lower_bound("segment-"))->second.size, 64 << 10);
}

TEST_F(LargeBodyTest, ExtentsOfALostIndexStayUntilTheirSpaceIsNeeded) {
  settings.capacity_bytes = 128 << 20;
  const proto::LogEntry entry = put_object(kGroup, "first", kLargeBytes);
  const int count = fill_store(kLargeBytes);
  const std::string name = find_extent_file();
  write_checkpoint();
  stop_process();
  index_state = {};
  ASSERT_TRUE(restart().damaged);
  world.run_for(60s);
  ASSERT_TRUE(restart().damaged);
  EXPECT_TRUE(disk.read_blocking(name, kExtentHeaderBytes, kLargeBytes)->view() ==
              make_body(entry.object()).view());
  store->write_boot_record({.cluster_id = 1});
  wait_until([&] { return store->get_available_bytes() > settings.capacity_bytes / 2; });
  for (int index = 0; index < count * 3 / 4; ++index) {
    put_object(kOtherGroup, std::to_string(index), kLargeBytes);
  }
  EXPECT_EQ(verify_bodies(kOtherGroup), 0);
  EXPECT_LE(disk.get_used_bytes(), settings.capacity_bytes + (2 * kDiskBlockBytes));
}

TEST_F(LargeBodyTest, LogTakesTheBodyIfTheFileSystemHasJustFilledUp) {
  put_object(kGroup, "small");
  disk.conditions.capacity_bytes = disk.get_used_bytes();
  const StorePosition position = start_put(kOtherGroup, 1, kLargeBytes);
  world.run_for(1s);
  EXPECT_EQ(store->get_available_bytes(), 0);
  disk.conditions.capacity_bytes += 4 * settings.max_segment_bytes;
  wait_for_position(position);
  EXPECT_THAT(disk.get_image().begin()->first, testing::StartsWith("segment-"));
  EXPECT_EQ(restart().groups.at(1).log.at(0).body.size(), kLargeBytes);
}

}  // namespace
}  // namespace picket::test
