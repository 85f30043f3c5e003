// The bounds on a node's queues, index space and idle work.

#include "base/test_hooks.h"
#include "simulation/scenarios/feed_scenario.h"
#include "store/index/index_rows.h"

namespace picket::sim {
namespace {

using ResourceBounds = FeedScenario;

TEST_F(ResourceBounds, MetadataThatWaitsForAHungDiskIsBounded) {
  constexpr uint64_t kQueueBytes = 200'000;
  constexpr uint64_t kMetadataBytes = 7000;
  start_with_bucket({.settings = {{"write_queue_bytes", std::to_string(kQueueBytes)}}});
  c->get_disk().set_hung(true);
  const uint64_t durable_sequence = get_replica(*c).last_version.sequence;
  const WriteOptions options{.metadata = {{"exif", std::string(kMetadataBytes, 'm')}}};
  for (int index = 0; index < 500; ++index) ASSERT_TRUE(calls->put("key", "", options).ok());
  const uint64_t queued_bytes =
      kMetadataBytes * (get_replica(*c).last_version.sequence - durable_sequence);
  EXPECT_LT(queued_bytes, 4 * kQueueBytes);
}

// The file system has space, but less than the reserve for an index that the archive has enlarged.
TEST_F(ResourceBounds, StoreThatRefusesPutsRemovesItsDeadArchive) {
  start_cluster({.settings = {{"log_retention_entries", "4"}}});
  const auto count_archive_rows = [&] {
    write_checkpoint(*b);
    return std::ranges::count_if(b->get_index().entries, [](const auto& row) {
      return RowKind{row.first.front()} == RowKind::kArchive;
    });
  };
  c->kill();
  wait_until([&] { return !is_up(*c); });
  put_objects("key", 100);
  ASSERT_GT(count_archive_rows(), 0);
  b->get_index().disk_bytes = 4 * b->get_disk().conditions.capacity_bytes;
  run_for(2s);
  c->start();
  wait_until_clean();
  run_for(1min);
  ASSERT_EQ(b->get_store().get_available_bytes(), 0);
  const auto row_count = count_archive_rows();
  EXPECT_EQ(row_count, 0);
  b->get_index().disk_bytes = 0;
}

// The simulated index reports the size that the test sets.
TEST_F(ResourceBounds, ArchiveEndsAtTheFillLimitWhilePutsAreAccepted) {
  start_cluster({.settings = {{"log_retention_entries", "4"}}});
  c->kill();
  wait_until([&] { return !is_up(*c); });
  put_objects("key", 100);
  const GroupId group = get_replica(*b).group;
  ASSERT_TRUE(b->get_store().find_archive_start(group));
  // With its reserve, the index takes nine times the free space.
  b->get_index().disk_bytes = uint64_t{16} << 30;
  b->get_disk().conditions.capacity_bytes = uint64_t{6400} << 20;
  put_objects("later", 100);
  run_for(5s);
  EXPECT_GT(b->get_store().get_available_bytes(), 0);
  EXPECT_FALSE(b->get_store().find_archive_start(group));
  EXPECT_TRUE(p->get_store().find_archive_start(group));
  b->get_index().disk_bytes = 0;
}

// V8: a promotion writes a whole row, and the journal's remaining space is for deletes.
TEST_F(ResourceBounds, PromotionIsRefusedWhileTheBackupsJournalsAreShort) {
  start_with_bucket();
  ASSERT_TRUE(calls->set_versioning(Versioning::kEnabled).ok());
  calls->put_version("key", "older");
  const std::string newest_id = calls->put_version("key", "newest");
  for (NodeServer* node : {b, c}) node->get_index().is_space_short = true;
  run_for(5s);
  const StatusCode code = calls->remove_version("key", newest_id).status().code();
  EXPECT_EQ(code, StatusCode::kNoSpace);
  for (NodeServer* node : {b, c}) node->get_index().is_space_short = false;
}

// A node may have a stream for each subscription and group, so 66,000 with the default groups.
TEST_F(ResourceBounds, StreamsWithoutAConsumerAreNotUpdatedAtEachTick) {
  constexpr uint64_t kStreamCount = 16;
  start_with_bucket({.group_count = kStreamCount});
  ASSERT_TRUE(subscribe(make_subscription(kFeedBucket, proto::SUBSCRIPTION_WEBHOOK, "hook")).ok());
  put_keys("key", 100);
  run_for(10s);
  uint64_t& update_count = test_hooks.coverage_counts["feed_stream_updated"];
  ASSERT_GT(std::exchange(update_count, 0), 0);
  run_for(10s);
  EXPECT_LE(update_count, 10 * kStreamCount);
}

}  // namespace
}  // namespace picket::sim
