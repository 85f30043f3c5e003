// Reads of photos over limited links: each body travels once, and a bad holder is still hidden.
#include "proto/envelope.pb.h"
#include "unit/client_cluster/link_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class LargeReadTest : public LinkTest {
 protected:
  // Every read goes to the disk.
  LargeReadTest() : LinkTest({{"store_cache_bytes", "0"}}) {}

  void SetUp() override {
    LinkTest::SetUp();
    store_photos();
    limit_link(client->get_host(), 1000);
  }

  // Returns the reads of the 5 s after `fault`. They do not overlap unless one is late.
  LoadResult run_with_fault(const std::function<void(sim::NodeServer&)>& fault) {
    EXPECT_EQ(run_load(20, 1s, make_photo_reads()).get_failure_count(), 0);
    fault(cluster.get_primary(cluster.find_group("0")));
    received_body_count = 0;
    std::vector<Duration> start_times;
    for (Duration time{}; time < 5s; time += 50ms) start_times.push_back(time);
    LoadResult result = run_calls(start_times, make_photo_reads());
    EXPECT_EQ(result.get_failure_count(), 0);
    return result;
  }

  size_t count_read_requests(int read_count) {
    // A connection's first request may be hedged.
    client->get_core().warm_up({});
    world.run_for(1s);
    run_load(20, 1s, make_photo_reads());
    size_t request_count = 0;
    cluster.on_message = [&](const sim::MessageView& message) {
      request_count += message.envelope.client_request().has_read() ? 1 : 0;
    };
    for (int index = 0; index < read_count; ++index) {
      // The link needs 9.6 ms.
      EXPECT_LT(run_burst(1, make_photo_reads()).latencies.at(0), 12ms);
    }
    cluster.on_message = nullptr;
    return request_count;
  }
};

TEST_F(LargeReadTest, HealthyReadIsOneRequest) { EXPECT_EQ(count_read_requests(300), 300); }

TEST_F(LargeReadTest, LinkNearCapacityCarriesEachBodyOnce) {
  const LoadResult result = run_load(80, 5s, make_photo_reads());
  EXPECT_EQ(result.get_failure_count(), 0);
  EXPECT_EQ(received_body_count, result.latencies.size());
}

TEST_F(LargeReadTest, PacketLossCostsLittleOfTheLink) {
  cluster.get_network().set_link_conditions(
      client->get_host(), {.bytes_per_s = 1000 * kBytesPerMegabit, .loss_probability = 0.03});
  const LoadResult result = run_load(60, 10s, make_photo_reads());
  EXPECT_EQ(result.get_failure_count(), 0);
  EXPECT_GT(received_body_count, result.latencies.size());
  EXPECT_LT(received_body_count, result.latencies.size() * 108 / 100);
}

TEST_F(LargeReadTest, OverloadKeepsTheLinkBusyAndIsRefused) {
  limit_link(client->get_host(), 100);
  LoadResult result = run_load(100, 20s, make_photo_reads());
  EXPECT_GT(result.timely_success_count * kPhotoBytes, 20 * 95 * kBytesPerMegabit);
  EXPECT_EQ(result.counts[StatusCode::kOverloaded], result.get_failure_count());
  EXPECT_EQ(received_body_count, result.latencies.size());
}

// The queue grows by only a few reads a second.
TEST_F(LargeReadTest, AdmittedReadsOfAMildOverloadDoNotQueue) {
  limit_link(client->get_host(), 200);
  const LoadResult result = run_load(26, 60s, make_photo_reads());
  EXPECT_GT(result.get_failure_count(), 0);
  EXPECT_LE(result.get_percentile(90), 2s);
}

TEST_F(LargeReadTest, BodyInEveryAttemptIsDetected) {
  test_hooks.weakened_rule = "every_attempt_has_body";
  limit_link(client->get_host(), 100);
  EXPECT_GT(run_load(100, 3s, make_photo_reads()).counts[StatusCode::kUnavailable], 0);
}

// Each client asks for 384 Mbit/s, and together they need more than one node's link for their
// shared reads.
TEST_F(LargeReadTest, HotPhotoUsesTheLinksOfAllItsReplicas) {
  for (sim::NodeServer& node : cluster.get_nodes()) limit_link(node.get_host(), 100);
  std::vector<sim::SimulatedClient*> readers(8);
  for (auto*& reader : readers) reader = &cluster.add_client({{"client_cache_bytes", "0"}});
  size_t body_count = 0;
  cluster.on_message = [&](const sim::MessageView& message) {
    body_count += select_lane(message.bodies) == Lane::kBulk ? 1 : 0;
  };
  const LoadResult result = run_load(320, 10s, [&](size_t index, const StatusCallback& done) {
    readers[index % readers.size()]->get_core().get(
        sim::kBucket, "0", {}, [done](const Result<Object>& object) { done(object.status()); });
  });
  EXPECT_EQ(result.get_failure_count(), 0);
  EXPECT_GT(body_count * kPhotoBytes, 10 * 150 * kBytesPerMegabit);
}

TEST_F(LargeReadTest, BurstOnASlowLinkIsServedOrRefused) {
  limit_link(client->get_host(), 20);
  LoadResult result = run_burst(200, make_photo_reads());
  EXPECT_GE(result.latencies.size(), 11);  // What the link carries in half of the timeout.
  EXPECT_EQ(result.counts[StatusCode::kOverloaded], result.get_failure_count());
  EXPECT_EQ(received_body_count, result.latencies.size());
}

TEST_F(LargeReadTest, VideoCrossesALinkThatCarriesOneChunkPerTimeout) {
  const std::string video = make_body(6 * kMaxBodyBytes, 2);
  BucketCalls admin_calls{world, cluster.get_admin().get_core(), sim::kBucket};
  ASSERT_TRUE(admin_calls.put("video", video).ok());
  limit_link(client->get_host(), 4);
  BucketCalls calls{world, client->get_core(), sim::kBucket};
  EXPECT_TRUE(calls.get_body("video") == video);
  EXPECT_EQ(received_body_count, 6);
}

TEST_F(LargeReadTest, ThumbnailsKeepTheirLatencyBesideAnOverloadOfPhotos) {
  ASSERT_TRUE((BucketCalls{world, client->get_core(), sim::kBucket}.put("thumbnail", "x").ok()));
  limit_link(client->get_host(), 200);
  Duration max_latency{};
  const CallStarter start_photo_read = make_photo_reads();
  run_load(60, 5s, [&](size_t index, const StatusCallback& done) {
    start_photo_read(index, done);
    client->get_core().get(sim::kBucket, "thumbnail", {},
                           [&, start_time = world.get_time()](const Result<Object>& object) {
                             EXPECT_TRUE(object.ok());
                             max_latency = std::max(max_latency, world.get_time() - start_time);
                           });
  });
  EXPECT_LT(max_latency, 10ms);
}

TEST_F(LargeReadTest, SlowDiskIsHiddenWithoutADuplicate) {
  const LoadResult result = run_with_fault(
      [](sim::NodeServer& node) { node.get_host().get_disk().conditions.slow_probability = 1; });
  world.run_for(2s);
  EXPECT_LT(result.get_percentile(100), 50ms);
  EXPECT_EQ(received_body_count, result.latencies.size());
}

TEST_F(LargeReadTest, DeadNodeIsHidden) {
  const LoadResult result = run_with_fault([](sim::NodeServer& node) { node.cut_power(); });
  EXPECT_LT(result.get_percentile(100), 50ms);
}

TEST_F(LargeReadTest, NarrowLinkIsHidden) {
  const LoadResult result =
      run_with_fault([&](sim::NodeServer& node) { limit_link(node.get_host(), 10); });
  EXPECT_LT(result.get_percentile(100), 50ms);
  EXPECT_LE(received_body_count, result.latencies.size() + 3);
}

TEST_F(LargeReadTest, HolderThatDiesDuringTheBodyIsReplaced) {
  limit_link(client->get_host(), 100);
  world.schedule(50ms, [&] { cluster.get_primary(cluster.find_group("0")).cut_power(); });
  BucketCalls calls{world, client->get_core(), sim::kBucket};
  const auto call = calls.start_get("0");
  EXPECT_TRUE(finish_call(world, call)->body.view() == photo.view());
  EXPECT_LT(call->latency, 1500ms);
}

TEST_F(LargeReadTest, DroppedBodyIsRequestedAgainWhileItsNodeSendsOthers) {
  bool has_dropped = false;
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const bool is_body = message.envelope.client_reply().has_body();
    return is_body && !std::exchange(has_dropped, true) ? sim::Verdict::kDrop
                                                        : sim::Verdict::kDeliver;
  });
  const LoadResult result = run_load(80, 3s, [&](size_t /*index*/, const StatusCallback& done) {
    client->get_core().get(sim::kBucket, "0", {},
                           [done](const Result<Object>& object) { done(object.status()); });
  });
  EXPECT_EQ(result.get_failure_count(), 0);
  EXPECT_LT(result.get_percentile(100), 1500ms);
}

TEST_F(LargeReadTest, ObjectThatIsReplacedInEveryRoundTripCanBeRead) {
  sim::SimulatedClient& reader = cluster.add_client();
  cluster.get_network().set_link_conditions(reader.get_host(), {.delay = 90ms});
  BucketCalls reader_calls{world, reader.get_core(), sim::kBucket};
  BucketCalls writer_calls{world, client->get_core(), sim::kBucket};
  std::vector<std::shared_ptr<PendingCall<Result<Object>>>> reads;
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(writer_calls.put("preview", make_body(100'000, index)).ok());
    reads.push_back(reader_calls.start_get("preview"));
    world.run_for(20ms);
  }
  for (const auto& read : reads) {
    ASSERT_TRUE(finish_call(world, read).ok());
    ASSERT_LT(read->latency, 1s);
  }
}

}  // namespace
}  // namespace picket
