// S34: another program keeps the file systems full, so the indexes have only their journals.
#include <gtest/gtest-spi.h>

#include "simulation/random/full_disk_faults.h"
#include "simulation/random/seed_run.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

constexpr uint64_t kJournalBytes = 64 << 10;
constexpr size_t kMaxDeleteCount = 40'000;

class FullJournal : public Scenario {
 protected:
  void start_with_object(ClusterOptions options = {}) {
    options.settings["store_min_segment_bytes"] = "1048576";
    options.settings["store_max_segment_bytes"] = "1048576";
    start_cluster(options);
    value = put_object("kept");
    run_for(3s);
  }

  void fill_disks() {
    for (NodeServer* node : {p, b, c}) fill_file_system(*node, kJournalBytes);
    run_for(1s);
  }

  // Returns the code of the first delete that fails.
  StatusCode delete_until_failure() {
    for (size_t index = 0; index < kMaxDeleteCount; ++index) {
      const Call& call = client->remove(std::to_string(index));
      if (!call.is_ok()) return call.code;
    }
    return StatusCode::kOk;
  }

  void expect_reads_after_restarts() {
    for (int count = 0; count < 3; ++count) {
      for (NodeServer* node : {p, b, c}) node->cut_power();
      for (NodeServer* node : {p, b, c}) node->start();
      run_for(5s);
      ASSERT_EQ(read_value("kept"), value);
    }
  }

  Value value{};
};

TEST_F(FullJournal, DeletesWaitForTheirRequestIdsToExpire) {
  start_with_object();
  fill_disks();
  EXPECT_EQ(delete_until_failure(), StatusCode::kOverloaded);
  EXPECT_THAT(get_problems(), testing::HasSubstr("journal"));
  expect_reads_after_restarts();
  run_for(40s);
  for (int index = 0; index < 1000; ++index) remove_object("absent");
}

TEST_F(FullJournal, ReadsSurviveRestartsIfNoCheckpointFits) {
  start_with_object();
  fill_disks();
  for (NodeServer* node : {p, b, c}) node->get_index().is_journal_full = true;
  EXPECT_NE(delete_until_failure(), StatusCode::kOk);
  expect_reads_after_restarts();
  for (NodeServer* node : {p, b, c}) node->get_index().is_journal_full = false;
}

// Each removed row stays in the journal, and no segment dies.
TEST_F(FullJournal, KnownIssueDeletesContinueBeyondTheJournal) {
  start_with_object();
  const std::map<std::string, Value> values = put_objects("small", 2000, 16);
  run_for(40s);
  for (NodeServer* node : {p, b, c}) fill_file_system(*node, kJournalBytes / 4);
  const bool are_all_deleted = std::ranges::all_of(values, [&](const auto& item) {
    for (int attempt = 0; attempt < 10; ++attempt) {
      if (client->remove(item.first).is_ok()) return true;
    }
    return false;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_all_deleted), "are_all_deleted");
  expect_reads_after_restarts();
}

// The removal of each request row that predates the full disk stays in the journal.
TEST_F(FullJournal, KnownIssueExpiredRequestIdsLeaveSpaceForDeletes) {
  ClusterOptions options;
  options.settings["store_checkpoint_entries"] = "2";  // Each checkpoint writes a request row.
  start_with_object(options);
  for (int index = 0; index < 2000; ++index) {
    remove_object("absent");
    run_for(10ms);
  }
  run_for(3s);
  for (NodeServer* node : {p, b, c}) fill_file_system(*node, kJournalBytes / 16);
  run_for(2min);
  const bool is_deleted = client->remove("absent").is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_deleted), "is_deleted");
  expect_reads_after_restarts();
}

// The chunks' deletes pass a full journal, and must stop before the end of the log.
TEST_F(FullJournal, ReclaimerLeavesTheEndOfTheLog) {
  start_with_object();
  constexpr size_t kChunkBytes = 1024;
  SimulatedClient& writer = add_client({{"client_chunk_bytes", std::to_string(kChunkBytes)}});
  constexpr int kObjectCount = 200;
  for (int index = 0; index < kObjectCount; ++index) {
    ASSERT_TRUE(writer.put("chunked" + std::to_string(index), {40 * kChunkBytes}).is_ok());
  }
  for (int index = 0; index < kObjectCount; ++index)
    remove_object("chunked" + std::to_string(index));
  run_for(3s);
  fill_disks();
  for (NodeServer* node : {p, b, c}) node->get_index().is_journal_full = true;
  start_reclaimers(*cluster);
  run_for(2min);
  EXPECT_EQ(client->remove("absent").code, StatusCode::kNoSpace);
  expect_reads_after_restarts();
  for (NodeServer* node : {p, b, c}) node->get_index().is_journal_full = false;
}

// Each reclaim record is far larger than its delete, and only the reclaimer removes it.
TEST_F(FullJournal, DeletesOfChunkedObjectsWaitForTheReclaimer) {
  constexpr int kObjectCount = 100;
  start_with_object();
  SimulatedClient& writer = add_client({{"client_chunk_bytes", "1024"}});
  WriteOptions options;
  options.metadata["exif"] = std::string(6000, 'm');
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name("videos");
  ASSERT_TRUE(client->run_command(request).ok());
  const auto wait_for_call = [&](const auto& start) {
    std::optional<bool> is_ok;
    start([&](const auto& result) { is_ok = result.ok(); });
    wait_until([&] { return is_ok.has_value(); });
    return is_ok == true;
  };
  for (int index = 0; index < kObjectCount; ++index) {
    ASSERT_TRUE(wait_for_call([&](const auto& done) {
      writer.get_core().put("videos", std::to_string(index),
                            Buffer::from_string(std::string(2000, 'v')), options, done);
    }));
  }
  run_for(3s);
  fill_disks();
  start_reclaimers(*cluster);
  const Duration deadline = get_time() + 10min;
  for (int index = 0; index < kObjectCount;) {
    ASSERT_LT(get_time(), deadline) << index;
    const bool is_deleted = wait_for_call([&](const auto& done) {
      writer.get_core().remove("videos", std::to_string(index), {}, done);
    });
    index += is_deleted ? 1 : 0;
    for (int count = 0; count < 20 && is_deleted; ++count) client->remove("absent");
  }
  expect_reads_after_restarts();
}

// The node can write no checkpoint, so it releases no segment. It remains the primary.
TEST_F(FullJournal, DeletesPassAPrimaryWhoseIndexJournalIsFull) {
  start_cluster({.settings = {{"store_min_segment_bytes", "1048576"},
                              {"store_max_segment_bytes", "1048576"}}});
  run_for(3s);
  NodeServer& node = *p;
  node.get_disk().conditions.capacity_bytes = node.get_disk().get_used_bytes();
  node.get_index().is_space_short = node.get_index().is_journal_full = true;
  const auto delete_key = [&](size_t index) {
    node.get_disk().conditions.capacity_bytes = node.get_disk().get_used_bytes();
    return client->remove(std::to_string(index) + std::string(990, 'k')).is_ok();
  };
  size_t delete_count = 0;
  while (delete_count < kMaxDeleteCount && delete_key(delete_count)) ++delete_count;
  run_for(10s);
  const bool is_deleted = delete_key(0);
  EXPECT_EQ(delete_count, kMaxDeleteCount);
  EXPECT_TRUE(is_deleted);

  node.get_disk().conditions = {};
  node.get_index().is_space_short = node.get_index().is_journal_full = false;
  remove_object("absent");
}

TEST_F(FullJournal, OneFullMemberDelaysNoDelete) {
  start_with_object();
  NodeServer& node = *p;
  fill_file_system(node, kJournalBytes);
  node.get_index().is_journal_full = true;
  for (int index = 0; index < 3000; ++index) remove_object("absent");
  EXPECT_NE(&get_primary(), &node);
  expect_reads_after_restarts();
  remove_object("absent");
  node.get_index().is_journal_full = false;
}

TEST_F(FullJournal, MemberThatCannotSplitIsReplaced) {
  start_with_object({.node_racks = {0, 1, 2, 3},
                     .settings = {{"split_delay_ms", "0"}, {"mark_out_delay_ms", "60000"}}});
  c->kill();
  ASSERT_TRUE(client->run_command(make_split_command(2, /*force=*/true)).ok());
  fill_file_system(*c, kJournalBytes);
  c->get_index().is_space_short = true;
  c->start();
  run_for(90s);
  EXPECT_EQ(cluster->find_leader()->get_monitor().get_status().groups().clean(), 2);
  p->kill();
  run_for(5s);
  remove_object("kept");
  c->get_index().is_space_short = false;
}

TEST_F(FullJournal, SnapshotThatExceedsTheJournalWaitsForSpace) {
  start_with_object({.settings = {kNoArchive, {"log_retention_entries", "1"}}});
  c->kill();
  put_objects(std::string(900, 'k'), 500);
  for (NodeServer* node : {p, b}) write_checkpoint(*node);
  for (NodeServer* node : {p, b}) node->kill();
  fill_file_system(*c, 8 * kJournalBytes);
  for (NodeServer* node : {p, b, c}) node->start();
  run_for(30s);
  EXPECT_EQ(c->get_store().get_space_level(), proto::SPACE_JOURNAL_SHORT);
  bool has_checkpoint = false;
  c->get_host().get_process()->defer(
      [&] { c->get_store().write_checkpoint([&] { has_checkpoint = true; }); });
  run_for(5s);
  EXPECT_TRUE(has_checkpoint);
}

}  // namespace
}  // namespace picket::sim
