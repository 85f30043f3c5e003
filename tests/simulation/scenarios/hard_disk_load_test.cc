// Hard disks under more load than they can serve, and after it.
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kPhotoBytes = 70'000;

class HardDiskLoad : public OperatorScenario {
 protected:
  void start_with_photos(size_t count, size_t size, Duration seek_time) {
    options.body_directory_mask = UINT64_MAX;
    options.settings["client_cache_bytes"] = "0";
    start_cluster(options);
    put_objects("photo", count, size);
    photo_count_ = count;
    run_for(2s);
    set_seek_time(seek_time);
  }

  void set_seek_time(Duration seek_time) {
    for (NodeServer& node : cluster->get_nodes()) {
      node.get_body_disk().conditions.seek_time = seek_time;
    }
  }

  std::string get_next_key() { return "photo" + std::to_string(read_count_++ % photo_count_); }

  void run_closed_loop(size_t reader_count, Duration duration, std::optional<ByteRange> range) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(10ms)) {
      while (client->get_pending_count() < reader_count) client->start_get(get_next_key(), range);
    }
  }

  static double get_success_fraction(const std::vector<const Call*>& calls) {
    return static_cast<double>(std::ranges::count_if(calls, &Call::is_ok)) /
           static_cast<double>(calls.size());
  }

  // Samples the status each second while readers saturate the disks and one holder is repaired.
  std::vector<proto::ErasureStatus> sample_repair() {
    constexpr size_t kPhotoCount = 500;
    options.group_count = 48;
    options.settings["store_body_dir_min_bytes"] = "500";
    start_with_photos(kPhotoCount, kBodyBytes, {});
    set_erasure_code("4+2");
    wait_until_settled();
    set_seek_time(32ms);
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

 private:
  size_t photo_count_ = 0;
  size_t read_count_ = 0;
};

// The disks are about 60% busy.
TEST_F(HardDiskLoad, KnownIssueGetsSucceedAMinuteAfterAPauseOfTheNodes) {
  options.node_racks = {0, 1, 2};
  options.group_count = 12;
  start_with_photos(600, kPhotoBytes, 24ms);
  std::vector<SimulatedClient*> readers(100);
  for (SimulatedClient*& reader : readers) reader = &add_client();
  const auto run_open_loop = [&](Duration duration) {
    constexpr Duration kInterval = 14ms;
    std::vector<const Call*> calls;
    for (int index = 0; index < duration / kInterval; ++index) {
      calls.push_back(&readers[index % readers.size()]->start_get(get_next_key()));
      run_for(kInterval);
    }
    return calls;
  };
  const std::vector<const Call*> early_calls = run_open_loop(5s);
  run_open_loop(2s);
  ASSERT_EQ(get_success_fraction(early_calls), 1);
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::pause);
  run_open_loop(10s);
  std::ranges::for_each(cluster->get_nodes(), &NodeServer::resume);
  run_open_loop(60s);
  const std::vector<const Call*> late_calls = run_open_loop(5s);
  run_for(15s);
  const double success_fraction = get_success_fraction(late_calls);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(success_fraction, 0.95), "success_fraction");
  skip_final_checks();
}

TEST_F(HardDiskLoad, KnownIssuePutSucceedsAfterShortRangeReadsHaveEnded) {
  options.node_racks = {0, 1, 2};
  options.group_count = 12;
  start_with_photos(300, 2 * kPhotoBytes, 24ms);
  run_closed_loop(256, 15s, ByteRange{kPhotoBytes, 1000});
  wait_until([&] { return client->get_pending_count() == 0; });
  const bool is_stored = client->put("new", {kPhotoBytes}).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stored), "is_stored");
  skip_final_checks();
}

TEST_F(HardDiskLoad, KnownIssueFragmentRepairProgresses) {
  const std::vector<proto::ErasureStatus> samples = sample_repair();
  const uint64_t last_count = samples.back().missing_fragment_count();
  const bool is_stalled =
      last_count > 0 && last_count >= samples[samples.size() - 30].missing_fragment_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stalled), "is_stalled");
}

TEST_F(HardDiskLoad, KnownIssueReadableBodiesAreNotReportedAsUndecodable) {
  const uint64_t undecodable_count =
      std::ranges::max(sample_repair(), {}, &proto::ErasureStatus::undecodable_count)
          .undecodable_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(undecodable_count, 0), "undecodable_count");
}

// Only two nodes may be demoted, so the third remains a primary.
TEST_F(HardDiskLoad, KnownIssueNoPutWaitsForThreeSlowDisksOfOneRack) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delayed_count, 0), "delayed_count");
  skip_final_checks();
}

}  // namespace
}  // namespace picket::sim
