// When the replicas of a node that has no space for a missing body move to other nodes.
#include "map/members.h"
#include "simulation/scenarios/scenario.h"
#include "unit/store/verify_all_bodies.h"

namespace picket::sim {
namespace {

class FullNode : public Scenario {
 protected:
  // As another program does that takes all free space at once.
  static void fill_disk(NodeServer& node) {
    node.get_disk().conditions.capacity_bytes = node.get_disk().get_used_bytes();
  }

  // B misses the body of "large".
  void start_with_full_member(const std::vector<uint32_t>& racks) {
    start_cluster({.node_racks = racks, .settings = {{"mark_out_delay_ms", "60000"}}});
    const auto get_rack = [&](NodeServer* node) { return racks[to_number(node->get_id())]; };
    if (get_rack(b) == get_rack(d)) std::swap(b, c);
    run_for(3s);
    capacity_bytes = b->get_disk().conditions.capacity_bytes;
    fill_disk(*b);
    put_object("large", kMaxBodyBytes);
    run_for(10s);
    ASSERT_EQ(b->get_store().get_missing_body_count(kGroup), 1);
  }

  bool is_in(const NodeServer& node) { return cluster->get_map().get_node(node.get_id()).in; }
  bool wait_for_mark_out(Duration timeout) {
    return cluster->wait_until([&] { return !is_in(*b); }, timeout, 100ms);
  }

  uint64_t capacity_bytes = 0;
};

TEST_F(FullNode, IsReplacedUntilItHasSpace) {
  start_with_full_member({0, 1, 2, 3});
  EXPECT_FALSE(wait_for_mark_out(45s));
  ASSERT_TRUE(cluster->wait_until_clean(1min));
  EXPECT_TRUE(contains_node(get_record().members, d->get_id()));
  EXPECT_THAT(get_problems(), testing::HasSubstr("out because of a full disk"));
  for (int second = 0; second < 180; ++second) {
    fill_disk(*b);
    run_for(1s);
    ASSERT_FALSE(is_in(*b));
  }
  b->get_disk().conditions.capacity_bytes = capacity_bytes;
  wait_until([&] { return is_in(*b); }, 90s);
}

TEST_F(FullNode, StaysInIfItGetsSpaceInTime) {
  start_with_full_member({0, 1, 2, 3});
  run_for(40s);
  b->get_disk().conditions.capacity_bytes = capacity_bytes;
  EXPECT_FALSE(wait_for_mark_out(2min));
}

TEST_F(FullNode, StaysInWhileItsReplacementIsFull) {
  start_with_full_member({0, 1, 2, 3});
  fill_disk(*d);
  EXPECT_FALSE(wait_for_mark_out(2min));
  d->get_disk().conditions.capacity_bytes = capacity_bytes;
  EXPECT_TRUE(wait_for_mark_out(30s));
}

TEST_F(FullNode, StaysInAsTheOnlyNodeOfTheThirdRack) {
  start_with_full_member({0, 1, 2, 2});
  EXPECT_FALSE(wait_for_mark_out(2min));
}

// All three disks are full of photos, so no replica can move.
class FullNodes : public Scenario {
 protected:
  void fill_disks(size_t body_bytes) {
    start_cluster({.node_racks = {0, 1, 2},
                   .settings = {{"store_min_segment_bytes", "8388608"},
                                {"store_max_segment_bytes", "8388608"}}});
    for (NodeServer* node : {p, b, c}) node->get_disk().conditions.capacity_bytes = 256 << 20;
    run_for(3s);
    for (int failure_count = 0; failure_count < 10;) {
      const Call& call = client->put(std::to_string(values.size()), {.size = body_bytes});
      if (call.is_ok()) values.push_back(call.value);
      failure_count = call.is_ok() ? 0 : failure_count + 1;
      run_for(call.is_ok() ? 20ms : 2s);
    }
    ASSERT_TRUE(cluster->wait_until_clean(1min));
    restart_b();  // It then caches no body.
  }

  void restart_b() {
    b->kill();
    b->start();
    run_for(10s);
  }
  uint64_t get_missing_count() { return b->get_store().get_missing_body_count(kGroup); }

  std::vector<Value> values;
};

TEST_F(FullNodes, BodiesArePresentAgainAfterBriefReadErrors) {
  fill_disks(1'200'000);
  b->get_disk().conditions.read_failure_probability = 1;
  verify_all_bodies(b->get_store(), kGroup);
  run_for(15s);
  ASSERT_GT(get_missing_count(), 20);
  b->get_disk().conditions.read_failure_probability = 0;
  EXPECT_TRUE(cluster->wait_until([&] { return get_missing_count() == 0; }, 1min));
}

TEST_F(FullNodes, DeletesFreeSpaceBesideDamagedBodies) {
  fill_disks(1'200'000);
  for (size_t index = 1; index < values.size(); index += 3) {
    ASSERT_GT(b->get_disk().corrupt_occurrences(make_body_token(values[index])), 0);
  }
  restart_b();
  convergence.scrub = true;
  for (size_t index = 0; index < values.size(); index += 3) {
    ASSERT_TRUE(client->remove(std::to_string(index)).is_ok());
    run_for(200ms);
  }
  const auto is_repaired = [&] {
    return get_missing_count() == 0 && b->get_store().get_available_bytes() > 20'000'000;
  };
  EXPECT_TRUE(cluster->wait_until(is_repaired, 2min, 100ms));
}

// Recovery puts its row into the cache, from which compaction takes the bodies of that segment.
TEST_F(FullNodes, CompactionEndsBesideACachedRowOfADamagedBody) {
  fill_disks(1'200'000);
  ASSERT_GT(b->get_disk().corrupt_occurrences(make_body_token(values[20])), 0);
  verify_all_bodies(b->get_store(), kGroup);
  run_for(30s);
  ASSERT_EQ(get_missing_count(), 1);
  // The deletes in the damaged body's segment come before any that could free another.
  for (const int index : {19, 21, 18, 22, 17, 23, 16, 24, 15, 25}) {
    client->start_remove(std::to_string(index));
  }
  run_for(5s);
  const uint64_t read_bytes = b->get_disk().get_read_bytes();
  run_for(30s);
  EXPECT_LT(b->get_disk().get_read_bytes() - read_bytes, 100'000'000);
  EXPECT_EQ(get_missing_count(), 0);
}

}  // namespace
}  // namespace picket::sim
