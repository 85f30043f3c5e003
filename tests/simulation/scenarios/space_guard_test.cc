// Moves, coding and conversions are refused, or leave space for puts.
#include "map/members.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr size_t kPhotoBytes = 100'000;

class SpaceGuard : public OperatorScenario {
 protected:
  SpaceGuard() { use_small_segments(); }

  // Sets the size of each node's data directory. The weights stay equal.
  void set_capacities(const std::vector<uint64_t>& capacities_mib) {
    for (uint32_t id = 0; id < capacities_mib.size(); ++id) {
      change_node(get_node(id), proto::NODE_SET_WEIGHT, 1);
      get_node(id).get_disk().conditions.capacity_bytes = capacities_mib[id] * kMebibyte;
    }
    run_for(5s);
  }

  // Counts the refusals among puts that are too small to be coded.
  size_t count_refused_puts() {
    size_t count = 0;
    for (int index = 0; index < 200; ++index) {
      count += client->put("small" + std::to_string(index), {999}).code == StatusCode::kNoSpace;
      run_for(50ms);
    }
    return count;
  }

  // Returns the capacity that `receiver` then has.
  uint64_t grow_until_drain_is_accepted(NodeServer& receiver, const NodeServer& drained) {
    uint64_t& capacity_bytes = receiver.get_disk().conditions.capacity_bytes;
    while (!try_drain(drained) && capacity_bytes < 100 * kMebibyte) {
      capacity_bytes += kMebibyte / 4;
      run_for(3s);
    }
    return capacity_bytes;
  }

  bool has_left(const NodeServer& node) {
    const proto::NodeStatus status = get_status().nodes(static_cast<int>(to_number(node.get_id())));
    return status.replica_count() + status.fragment_range_count() == 0;
  }
};

// Each remaining node needs a replica of every group, and node 3 lacks the space for that.
TEST_F(SpaceGuard, AcceptedDrainFinishes) {
  options.node_racks = {0, 1, 2, 3};
  options.group_count = 32;
  start_cluster(options);
  set_capacities({200, 200, 200, 32});
  put_objects("photo", 300, kPhotoBytes);
  run_for(5s);
  const bool is_accepted = try_drain(get_node(0));
  run_for(2min);
  const bool is_stuck = is_accepted && !has_left(get_node(0));
  EXPECT_FALSE(is_stuck);
  skip_final_checks();
}

// The only node that can take the fragments is too small.
TEST_F(SpaceGuard, AcceptedDrainOfAHolderFinishes) {
  options.node_racks = {0, 1, 2, 3};
  start_with_coded_objects();
  put_objects("photo", 200, kPhotoBytes);
  wait_until_settled();
  NodeServer& spare = cluster->add_node(4);
  spare.get_disk().conditions.capacity_bytes = 8 * kMebibyte;
  spare.start();
  run_for(20s);
  NodeServer& holder = get_outside_holder();
  const bool is_accepted = try_drain(holder);
  run_for(2min);
  const bool is_stuck = is_accepted && !has_left(holder);
  EXPECT_FALSE(is_stuck);
  skip_final_checks();
}

// Photos would leave a quarter of each small segment unused, which no estimate counts.
TEST_F(SpaceGuard, DrainFinishesAtTheSmallestAcceptedCapacity) {
  options.node_racks = {0, 1, 2, 3};
  options.group_count = 32;
  start_cluster(options);
  set_capacities({200, 200, 200, 30});
  put_objects("thumbnail", 2000, 15'000);
  run_for(5s);
  const uint64_t capacity_bytes = grow_until_drain_is_accepted(get_node(3), get_node(0));
  EXPECT_GT(capacity_bytes, 32 * kMebibyte);
  EXPECT_LT(capacity_bytes, 45 * kMebibyte);
  wait_until([&] { return has_left(get_node(0)); }, 2min);
}

TEST_F(SpaceGuard, DrainOfAHolderFinishesAtTheSmallestAcceptedCapacity) {
  options.node_racks = {0, 1, 2, 3};
  start_with_coded_objects();
  put_objects("photo", 200, kPhotoBytes);
  wait_until_settled();
  NodeServer& spare = cluster->add_node(4);
  spare.get_disk().conditions.capacity_bytes = 8 * kMebibyte;
  spare.start();
  run_for(20s);
  NodeServer& holder = get_outside_holder();
  const uint64_t capacity_bytes = grow_until_drain_is_accepted(spare, holder);
  EXPECT_GT(capacity_bytes, 8 * kMebibyte);
  EXPECT_LT(capacity_bytes, 20 * kMebibyte);
  wait_until([&] { return has_left(holder); }, 2min);
}

// One group has all bytes. Each other node of the rack has the space for half of the groups, if
// those had the mean size.
TEST_F(SpaceGuard, KnownIssueAcceptedDrainOfAnOversizedGroupFinishes) {
  options.node_racks = {0, 1, 2, 0, 1, 2, 0, 1, 2};
  options.group_count = 18;
  start_cluster(options);
  std::vector<uint64_t> capacities_mib(options.node_racks.size(), 200);
  for (uint32_t id = 0; id < capacities_mib.size(); ++id) {
    if (get_node(id).get_rack() == p->get_rack() && id != to_number(p->get_id())) {
      capacities_mib[id] = 16;
    }
  }
  set_capacities(capacities_mib);
  for (int index = 0, count = 0; count < 1400; ++index) {
    const std::string key = "thumbnail" + std::to_string(index);
    if (cluster->find_group(key) != kGroup) continue;
    put_object(key, 15'000);
    ++count;
  }
  run_for(5s);
  const bool is_accepted = try_drain(*p);
  run_for(2min);
  const bool is_stuck = is_accepted && !has_left(*p);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stuck), "is_stuck");
  skip_final_checks();
}

// Nodes 3 and 4 each fit on node 0, which is the only other node of their rack.
TEST_F(SpaceGuard, SecondDrainLeavesTheFirstItsSpace) {
  options.node_racks = {0, 1, 2, 0, 0, 1, 2};
  options.group_count = 36;
  start_cluster(options);
  set_capacities({30, 200, 200, 200, 200, 200, 200});
  put_objects("photo", 300, kPhotoBytes);
  run_for(5s);
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(run_command(request).ok());
  ASSERT_TRUE(try_drain(get_node(3)));
  EXPECT_FALSE(try_drain(get_node(4)));
  request.set_set_recovery_paused(false);
  ASSERT_TRUE(run_command(request).ok());
  wait_until([&] { return has_left(get_node(3)); }, 2min);
}

// The trials take longer than the clients' interval between repetitions of a command.
TEST_F(SpaceGuard, ConcurrentDrainsAreCheckedInTurn) {
  options.node_racks = {0, 1, 2, 0, 0, 1, 2};
  options.group_count = 36;
  start_cluster(options);
  set_capacities({30, 200, 200, 200, 200, 200, 200});
  put_objects("photo", 300, kPhotoBytes);
  run_for(5s);
  cluster->find_leader()->get_host().get_process()->background_latency = {300ms, 300ms};
  std::map<uint32_t, StatusCode> codes;
  for (const uint32_t id : {3, 4, 5, 6}) {
    cluster->get_admin().get_core().run_command(
        make_node_command(NodeId{id}, proto::NODE_DRAIN),
        [&codes, id](const Result<proto::AdminResult>& result) {
          codes[id] = result.status().code();
        });
  }
  wait_until([&] { return codes.size() == 4; });
  EXPECT_THAT((std::array{codes[3], codes[4]}),
              testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kNoSpace));
  EXPECT_THAT((std::array{codes[5], codes[6]}), testing::Each(StatusCode::kOk));
}

TEST_F(SpaceGuard, DrainLeavesSpaceInTheDataDirectoryBesideABodyDirectory) {
  options.node_racks = {0, 1, 2, 0};
  options.group_count = 16;
  options.body_directory_mask = UINT64_MAX;
  start_cluster(options);
  set_capacities({64, 200, 200, 64});
  put_objects("thumbnail", 1400, 50'000);
  ASSERT_EQ(count_refused_puts(), 0);
  try_drain(get_node(0));
  run_for(1min);
  const size_t refused_count = count_refused_puts();
  EXPECT_EQ(refused_count, 0);
  skip_final_checks();
}

// Each node must hold a fragment of every body, and node 3 lacks the space for that.
TEST_F(SpaceGuard, CodingLeavesASmallNodeSpaceForPuts) {
  options.node_racks = {0, 1, 2, 3};
  options.group_count = 32;
  start_cluster(options);
  set_capacities({200, 200, 200, 16});
  change_node(get_node(3), proto::NODE_SET_WEIGHT, 0.1);
  run_for(5s);
  wait_until_clean();
  put_objects("photo", 400, kPhotoBytes);
  ASSERT_EQ(count_refused_puts(), 0);
  std::ignore = run_command(make_erasure_command("2+2"));
  run_for(1min);
  const size_t refused_count = count_refused_puts();
  EXPECT_EQ(refused_count, 0);
  skip_final_checks();
}

// Each node loses more bytes of full copies than it gains in fragments.
TEST_F(SpaceGuard, CodingFreesNodesThatAreBeyondTheLimit) {
  options.group_count = 12;
  start_cluster(options);
  put_objects("photo", 600, kPhotoBytes);
  run_for(5s);
  for (uint32_t id = 0; id < 6; ++id) {
    auto& disk = get_node(id).get_disk();
    disk.conditions.capacity_bytes = disk.get_used_bytes() + (2 * kMebibyte);
  }
  run_for(5s);
  const auto has_headroom = [&](uint32_t id) {
    return get_node(id).get_store().get_headroom_bytes() != 0;
  };
  ASSERT_TRUE(std::ranges::none_of(std::views::iota(0U, 6U), has_headroom));
  set_erasure_code("4+2");
  wait_until([&] { return std::ranges::all_of(std::views::iota(0U, 6U), has_headroom); }, 5min);
  skip_final_checks();
}

TEST_F(SpaceGuard, ConvertingBackLeavesSpaceForPuts) {
  options.group_count = 12;
  start_cluster(options);
  set_capacities({16, 16, 16, 16, 16, 16});
  set_erasure_code("4+2");
  for (int batch = 0; batch < 12; ++batch) {
    put_objects(std::to_string(batch) + "/", 28, kPhotoBytes);
    wait_until_settled();
    run_for(5s);
  }
  ASSERT_EQ(count_refused_puts(), 0);
  std::ignore = run_command(make_erasure_command("replicas"));
  size_t refused_count = 0;
  for (int round = 0; round < 3; ++round) refused_count += count_refused_puts();
  EXPECT_EQ(refused_count, 0);
  skip_final_checks();
}

// The old files fill the space that the refill has left, and are protected while any group is down.
TEST_F(SpaceGuard, RefilledNodeTakesPutsWhileAnotherGroupIsDown) {
  options.node_racks = {0, 1, 2, 0, 1, 2};
  options.group_count = 32;
  options.settings["store_reserve_bytes"] = std::to_string(2 * kMebibyte);
  options.body_directory_mask = UINT64_MAX;
  start_cluster(options);
  set_capacities(std::vector<uint64_t>(6, 200));
  NodeServer& node = get_node(2);
  node.get_body_disk().conditions.capacity_bytes = 16 * kMebibyte;
  put_objects("photo", 200, kPhotoBytes);
  run_for(2s);
  node.kill();
  node.restore_image({.body_files = node.save_image().body_files});
  node.start();
  run_for(10s);
  wait_until_clean();
  ASSERT_EQ(count_refused_puts(), 0);
  for (const uint32_t id : {0, 1}) stop_node(get_node(id));
  run_for(15s);
  ASSERT_FALSE(cluster->are_all_groups_active());
  const auto has_running_members = [&](const std::string& key) {
    const auto& members = cluster->get_map().get_group(cluster->find_group(key)).members;
    return std::ranges::all_of(std::array{2U, 3U, 4U},
                               [&](uint32_t id) { return contains_node(members, NodeId{id}); });
  };
  std::string key = "key";
  while (!has_running_members(key) && key.size() < kMaxKeyBytes) key += 'x';
  ASSERT_TRUE(has_running_members(key));
  const bool is_refused = client->put(key, {kMebibyte}).code == StatusCode::kNoSpace;
  EXPECT_FALSE(is_refused);
}

}  // namespace
}  // namespace picket::sim
