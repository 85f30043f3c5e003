// Hard disks under more load than they can serve, and after it.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/hard_disk_load_scenario.h"

namespace picket::sim {
namespace {

class HardDiskLoad : public HardDiskLoadScenario {
 protected:
  // Samples the status each second while readers saturate the disks and one holder is repaired.
  std::vector<proto::ErasureStatus> sample_repair(Duration seek_time) {
    constexpr size_t kPhotoCount = 500;
    options.group_count = 48;
    options.settings["store_body_dir_min_bytes"] = "500";
    start_with_photos(kPhotoCount, kBodyBytes, {});
    set_erasure_code("4+2");
    wait_until_settled();
    set_seek_time(seek_time);
    get_node(0).wipe_disk();
    get_node(0).start();
    std::vector<proto::ErasureStatus> samples;
    for (int second = 0; second < 60; ++second) {
      run_closed_loop(32, 1s, {});
      samples.push_back(get_status().erasure());
    }
    skip_final_checks();
    return samples;
  }
};

// The disks are about 60% busy.
TEST_F(HardDiskLoad, GetsSucceedAfterAPauseOfTheNodes) {
  constexpr Duration kInterval = 14ms;
  options.node_racks = {0, 1, 2};
  options.group_count = 12;
  start_with_photos(600, kPhotoBytes, 24ms);
  add_readers(100);
  const Calls early_calls = run_open_loop(kInterval, 5s);
  run_open_loop(kInterval, 2s);
  ASSERT_EQ(get_success_fraction(early_calls), 1);
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::pause);
  run_open_loop(kInterval, 10s);
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::resume);
  run_open_loop(kInterval, 12s);  // The calls of the pause are served in order.
  const Calls late_calls = run_open_loop(kInterval, 5s);
  run_for(15s);
  EXPECT_EQ(get_success_fraction(late_calls), 1);
  skip_final_checks();
}

TEST_F(HardDiskLoad, PutSucceedsAfterShortRangeReadsHaveEnded) {
  options.node_racks = {0, 1, 2};
  options.group_count = 12;
  start_with_photos(300, 2 * kPhotoBytes, 24ms);
  const Calls calls = run_closed_loop(256, 15s, ByteRange{kPhotoBytes, 1000});
  wait_until([&] { return client->get_pending_count() == 0; });
  EXPECT_EQ(get_success_fraction(calls), 1);
  EXPECT_TRUE(client->put("new", {kPhotoBytes}).is_ok());
  skip_final_checks();
}

TEST_F(HardDiskLoad, FragmentRepairProgressesAndReportsNoBodyAsUndecodable) {
  const std::vector<proto::ErasureStatus> samples = sample_repair(32ms);
  const uint64_t last_count = samples.back().missing_fragment_count();
  // A twelfth of five disks rebuilds 3 fragments a second.
  EXPECT_LT(last_count + 80, samples[samples.size() - 31].missing_fragment_count());
  EXPECT_EQ(
      std::ranges::max(samples, {}, &proto::ErasureStatus::undecodable_count).undecodable_count(),
      0);
}

TEST_F(HardDiskLoad, KnownIssueRepairOnSlowDisksReportsNoBodyAsUndecodable) {
  const uint64_t undecodable_count =
      std::ranges::max(sample_repair(150ms), {}, &proto::ErasureStatus::undecodable_count)
          .undecodable_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(undecodable_count, 0), "undecodable_count");
}

TEST_F(HardDiskLoad, HolderDropsTheFragmentReadsThatHaveTimedOut) {
  options.settings["store_body_dir_min_bytes"] = "500";
  options.settings["demote_slow_disks"] = "false";
  start_with_photos(200, kBodyBytes, {});
  set_erasure_code("4+2");
  wait_until_settled();
  set_seek_time(8ms);
  SimulatedDisk& disk = get_node(0).get_body_disk();
  disk.conditions.seek_time = 12s;
  add_readers(1);
  const Calls calls = run_open_loop(1ms, 200ms);
  disk.conditions.seek_time = 8ms;
  run_for(11s);
  EXPECT_EQ(get_success_fraction(calls), 1);
  const uint64_t operation_count = disk.get_operation_count();
  wait_until([&] { return disk.get_pending_count() == 0; });
  EXPECT_EQ(disk.get_operation_count(), operation_count);
  skip_final_checks();
}

TEST_F(HardDiskLoad, NoPutWaitsForThreeSlowDisksOfOneRack) {
  options.node_racks = {0, 1, 2, 0, 1, 2, 0, 1, 2};
  options.group_count = 36;
  options.settings["write_queue_bytes"] = "500000";
  start_with_photos(20, kPhotoBytes, 8ms);
  for (const uint32_t id : {0, 3, 6}) {
    get_node(id).get_body_disk().conditions = {.write_latency = {2s, 2s}};
  }
  std::vector<const Call*> calls;
  for (int index = 0; index < 800; ++index) {
    const Call& call = client->start_put("new" + std::to_string(index), {kPhotoBytes});
    // The monitors get 20 s to demote the nodes.
    if (index >= 400) calls.push_back(&call);
    run_for(50ms);
  }
  run_for(15s);
  const auto delayed_count = std::ranges::count_if(calls, [](const Call* call) {
    return !call->is_ok() || call->end_time.value() - call->start_time > 1s;
  });
  EXPECT_EQ(delayed_count, 0);
  skip_final_checks();
}

}  // namespace
}  // namespace picket::sim
