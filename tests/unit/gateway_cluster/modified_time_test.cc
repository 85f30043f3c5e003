// Modification times and If-Modified-Since on a simulated cluster whose clocks disagree.
#include <gtest/gtest-spi.h>

#include "gateway/operations/object_attributes.h"
#include "unit/client_cluster/cluster_fixture.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

class ModifiedTimeTest : public ClusterTest {
 protected:
  explicit ModifiedTimeTest(const ClusterTestOptions& options = {.node_racks = {0, 1, 2},
                                                                 .group_count = 1})
      : ClusterTest(options) {}

  ObjectInfo put_object(const std::string& key, Duration writer_offset = {},
                        size_t size_bytes = 1) {
    sim::SimulatedClient& writer = cluster.add_client();
    writer.get_host().wall_clock_offset = writer_offset;
    EXPECT_TRUE(make_calls(writer).put(key, make_body(size_bytes, 0)).ok());
    return *calls->stat(key);
  }

  void set_node_clocks(Duration offset) {
    for (sim::NodeServer& node : cluster.get_nodes()) node.get_host().wall_clock_offset = offset;
  }

  WallTime get_true_time() { return cluster.get_admin().get_process().get_wall_time(); }

  void wait_for_next_second() {
    const WallTime now = get_true_time();
    world.run_for(std::chrono::floor<std::chrono::seconds>(now) + 1s - now);
  }

  // Evaluates the header `name` with the time of `cached` on `current`, a day later.
  Precondition evaluate_date(const std::string& name, const ObjectInfo& cached,
                             const ObjectInfo& current) {
    FieldList headers;
    headers.add_field(name, format_http_time(cached.modified_time));
    const auto now = std::chrono::floor<std::chrono::seconds>(get_true_time() + 24h);
    return evaluate_preconditions(headers, "", current, {now, has_only_ordered_times});
  }

  // Whether a cache that holds `cached` would get 304 for `current`.
  bool is_not_modified(const ObjectInfo& cached, const ObjectInfo& current) {
    return evaluate_date("if-modified-since", cached, current) == Precondition::kNotModified;
  }

  // Replaces the object "key", which is `cached`.
  void expect_detected_replacement(ObjectInfo& cached, Duration writer_offset = {},
                                   size_t size_bytes = 1) {
    const ObjectInfo current = put_object("key", writer_offset, size_bytes);
    EXPECT_GT(current.modified_time, cached.modified_time);
    EXPECT_FALSE(is_not_modified(cached, current));
    EXPECT_EQ(evaluate_date("if-unmodified-since", cached, current), Precondition::kFailed);
    cached = current;
  }

  bool has_only_ordered_times = true;
};

TEST_F(ModifiedTimeTest, WritersWithWrongClocksHideNoReplacement) {
  ObjectInfo cached = put_object("key", 20min);
  EXPECT_LE(cached.modified_time, get_true_time());
  for (const size_t size_bytes : {size_t{1}, 3 * kChunkBytes}) {
    for (const Duration offset : {0min, -20min, 20min, 0min}) {
      world.run_for(3s);
      expect_detected_replacement(cached, offset, size_bytes);
    }
  }
}

TEST_F(ModifiedTimeTest, OnlyASecondVersionInOneSecondLosesItsDateAsAValidator) {
  wait_for_next_second();
  ObjectInfo cached = put_object("key");
  const ObjectInfo other = put_object("other");
  EXPECT_TRUE(is_not_modified(cached, cached));
  EXPECT_TRUE(is_not_modified(other, other));
  expect_detected_replacement(cached);
  ASSERT_TRUE(calls->remove("key").ok());
  expect_detected_replacement(cached);
  ASSERT_EQ(format_http_time(cached.modified_time), format_http_time(other.modified_time));
  wait_for_next_second();
  expect_detected_replacement(cached);
  EXPECT_TRUE(is_not_modified(cached, cached));
}

TEST_F(ModifiedTimeTest, FutureTimeThatRelease020StoredHidesNoReplacement) {
  has_only_ordered_times = false;
  const ObjectInfo cached{.modified_time = get_true_time() + 20min};
  EXPECT_FALSE(is_not_modified(cached, put_object("key")));
}

TEST_F(ModifiedTimeTest, LaterDateValidatesInANewClusterUnlessItIsInTheFuture) {
  const ObjectInfo info = put_object("key");
  has_only_ordered_times = calls->core.get_map().has_only_ordered_times;
  EXPECT_TRUE(is_not_modified({.modified_time = info.modified_time + 1s}, info));
  EXPECT_FALSE(is_not_modified({.modified_time = info.modified_time - 1s}, info));
  EXPECT_FALSE(is_not_modified({.modified_time = info.modified_time + 48h}, info));
}

TEST_F(ModifiedTimeTest, RecreatedBucketHidesNoReplacement) {
  wait_for_next_second();
  ObjectInfo cached = put_object("key");
  const std::string date = format_http_time(cached.modified_time);
  ASSERT_TRUE(calls->remove("key").ok());
  ASSERT_TRUE(calls->delete_bucket().ok());
  ASSERT_TRUE(calls->create_bucket().ok());
  expect_detected_replacement(cached);
  ASSERT_EQ(format_http_time(cached.modified_time), date);
}

TEST_F(ModifiedTimeTest, OnePrimaryWithAFastClockPutsNoTimeIntoTheFuture) {
  set_node_clocks(1000h);
  const ObjectInfo info = put_object("key");
  EXPECT_LE(info.modified_time, get_true_time());
}

TEST_F(ModifiedTimeTest, WriterAndPrimaryWithOneFastClockPutNoTimeIntoTheFuture) {
  cluster.get_primary(GroupId{}).get_host().wall_clock_offset = 1000h;
  const ObjectInfo first = put_object("key", 1000h);
  EXPECT_LE(first.modified_time, get_true_time() + 1s);
  world.run_for(1s);
  const ObjectInfo second = put_object("other");
  EXPECT_LE(second.modified_time, get_true_time());
}

// Of three nodes, these two are the majority.
TEST_F(ModifiedTimeTest, KnownIssueWriterAndMostNodesWithFastClocksAffectLaterObjects) {
  set_node_clocks(1000h);
  const GroupRecord record = cluster.get_map().get_group(GroupId{});
  const Member backup = record.members[record.members[0].node == record.primary ? 1 : 0];
  cluster.get_node(backup.node).get_host().wall_clock_offset = 0h;
  world.run_for(1s);
  put_object("key", 1000h);
  set_node_clocks(0h);
  world.run_for(1s);
  const ObjectInfo later = put_object("other");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(later.modified_time, get_true_time()), "later.modified_time");
}

TEST_F(ModifiedTimeTest, KnownIssueWriterWithASlowClockDatesItsVersionInThePast) {
  world.run_for(1min);
  const WallTime restore_time = get_true_time();
  world.run_for(10s);
  const ObjectInfo later = put_object("key", -30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(later.modified_time, restore_time), "later.modified_time");
}

class SixNodeModifiedTimeTest : public ModifiedTimeTest {
 protected:
  SixNodeModifiedTimeTest()
      : ModifiedTimeTest({.node_racks = {0, 1, 2, 3, 4, 5}, .group_count = 64}) {}
};

TEST_F(SixNodeModifiedTimeTest, WriterAndAllMembersWithFastClocksPutNoTimeIntoTheFuture) {
  for (const Member member : cluster.get_map().get_group(cluster.find_group("key")).members) {
    cluster.get_node(member.node).get_host().wall_clock_offset = 1000h;
  }
  world.run_for(1s);
  // The peers' readings are rounded up to seconds.
  EXPECT_LE(put_object("key", 1000h).modified_time, get_true_time() + 1s);
}

TEST_F(ModifiedTimeTest, OneBackupWithASlowClockPutsNoTimeIntoThePast) {
  const GroupRecord record = cluster.get_map().get_group(GroupId{});
  const Member backup = record.members[record.members[0].node == record.primary ? 1 : 0];
  cluster.get_node(backup.node).get_host().wall_clock_offset = -1000h;
  world.run_for(1s);
  const WallTime start_time = get_true_time();
  EXPECT_GE(put_object("key").modified_time, start_time - 1ms);
}

TEST_F(ModifiedTimeTest, TimeIncreasesAcrossADeleteARestartAndASnapshot) {
  set_node_clocks(20min);
  world.run_for(1s);
  ObjectInfo cached = put_object("key", 20min);
  set_node_clocks(0min);
  ASSERT_TRUE(calls->remove("key").ok());
  // Every member in turn loses its log, and so the put's entry.
  for (sim::NodeServer& node : cluster.get_nodes()) {
    world.run_for(1min);
    node.kill();
    node.wipe_disk();
    node.start();
    ASSERT_TRUE(cluster.wait_until_clean());
  }
  expect_detected_replacement(cached);
  world.run_for(1min);
  for (sim::NodeServer& node : cluster.get_nodes()) node.shut_down();
  world.run_for(10s);
  for (sim::NodeServer& node : cluster.get_nodes()) node.start();
  ASSERT_TRUE(cluster.wait_until_clean());
  expect_detected_replacement(cached);
}

}  // namespace
}  // namespace picket::gateway
