// Puts of large bodies over limited links are served or refused, and each body travels once.
#include "proto/envelope.pb.h"
#include "unit/client_cluster/link_fixture.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class LargeWriteTest : public LinkTest {
 protected:
  using LinkTest::LinkTest;

  void expect_only_refusals(LoadResult& result) const {
    EXPECT_EQ(result.counts[StatusCode::kOverloaded], result.get_failure_count());
    EXPECT_EQ(sent_body_count, result.latencies.size());
  }

  void delay_disks(Duration delay) {
    for (sim::NodeServer& node : cluster.get_nodes()) {
      node.get_host().get_disk().conditions.write_latency = {delay, delay};
    }
  }

  const Buffer chunk = Buffer::from_string(make_body(kMaxBodyBytes, 2));
};

TEST_F(LargeWriteTest, BurstOfLargestBodiesOnASlowLinkIsServedOrRefused) {
  limit_link(client->get_host(), 20);
  LoadResult result = run_burst(640, make_writes(chunk));
  expect_only_refusals(result);
  EXPECT_GE(result.latencies.size(), 3);  // What the link carries in half of the timeout.
}

TEST_F(LargeWriteTest, BurstIsServedAfterOnePutMetSlowDisks) {
  limit_link(client->get_host(), 200);
  const auto write_latency = cluster.get_nodes().front().get_disk().conditions.write_latency;
  ASSERT_EQ(run_burst(1, make_writes(Buffer())).get_failure_count(), 0);
  delay_disks(600ms);
  ASSERT_EQ(run_burst(1, make_writes(photo.slice(0, 70'000))).get_failure_count(), 0);
  for (sim::NodeServer& node : cluster.get_nodes()) {
    node.get_disk().conditions.write_latency = write_latency;
  }
  world.run_for(10s);
  EXPECT_EQ(run_burst(8, make_writes(chunk)).get_failure_count(), 0);
}

TEST_F(LargeWriteTest, BodyInEveryAttemptIsDetected) {
  test_hooks.weakened_rule = "every_write_attempt_has_body";
  limit_link(client->get_host(), 20);
  EXPECT_GT(run_burst(16, make_writes(chunk)).counts[StatusCode::kOutcomeUnknown], 0);
}

TEST_F(LargeWriteTest, OverloadKeepsTheLinkBusyAndIsRefused) {
  limit_link(client->get_host(), 20);
  LoadResult result = run_load(20, 30s, make_writes(photo));
  expect_only_refusals(result);
  EXPECT_GT(result.timely_success_count * kPhotoBytes, 30 * 18 * kBytesPerMegabit);
}

TEST_F(LargeWriteTest, UnlimitedWindowIsDetected) {
  test_hooks.weakened_rule = "unlimited_transfer_window";
  limit_link(client->get_host(), 20);
  EXPECT_GT(run_load(20, 3s, make_writes(photo)).counts[StatusCode::kOutcomeUnknown], 0);
}

TEST_F(LargeWriteTest, VideoCrossesALinkThatCarriesOneChunkPerTimeout) {
  limit_link(client->get_host(), 4);
  const LoadResult result = run_burst(1, make_writes(Buffer::from_string(make_body(24 << 20, 3))));
  EXPECT_EQ(result.get_failure_count(), 0);
  EXPECT_EQ(sent_body_count, 6);
}

TEST_F(LargeWriteTest, OverloadOfChunkedObjectsIsRefusedBeforeTheirFirstChunk) {
  limit_link(client->get_host(), 100);
  LoadResult result = run_load(10, 10s, make_writes(Buffer::from_string(make_body(6 << 20, 3))));
  EXPECT_GT(result.counts[StatusCode::kOverloaded], 0);
  EXPECT_EQ(result.counts[StatusCode::kOverloaded], result.get_failure_count());
  EXPECT_EQ(sent_body_count, 2 * result.latencies.size());
}

TEST_F(LargeWriteTest, TimeoutOnALinkThatIsTooSlowNamesTheLink) {
  limit_link(client->get_host(), 1);
  BucketCalls calls{world, client->get_core(), sim::kBucket};
  EXPECT_THAT(calls.put("photo", std::string(chunk.view())).status().message(),
              testing::HasSubstr("the link to node"));
  EXPECT_EQ(sent_body_count, 1);
}

TEST_F(LargeWriteTest, SlowCommitCausesNoSecondBody) {
  delay_disks(1s);
  LoadResult result = run_burst(3, make_writes(photo));
  expect_only_refusals(result);
  EXPECT_EQ(result.latencies.size(), 3);
}

TEST_F(LargeWriteTest, DroppedBodyIsSentAgain) {
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const bool is_first_body =
        message.envelope.has_client_request() && !message.bodies.empty() && sent_body_count == 1;
    return is_first_body ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  EXPECT_EQ(run_burst(1, make_writes(photo)).get_failure_count(), 0);
  EXPECT_EQ(sent_body_count, 2);
  BucketCalls calls{world, client->get_core(), sim::kBucket};
  EXPECT_TRUE(calls.get_body("new/0") == photo.view());
}

TEST_F(LargeWriteTest, WritesToASilentGroupDoNotHoldUpTheOthers) {
  limit_link(client->get_host(), 100);
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    const bool is_silent =
        message.envelope.client_request().write().object().key().ends_with("silent");
    return is_silent ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  const CallStarter start_write = make_writes(photo);
  const LoadResult result = run_load(5, 10s, [&](size_t index, const StatusCallback& done) {
    if (index % 2 == 0) {
      client->get_core().put(sim::kBucket, "silent", photo, {}, [](const Result<Version>&) {});
    }
    start_write(index, done);
  });
  EXPECT_EQ(result.get_failure_count(), 0);
  EXPECT_LT(result.get_percentile(100), 2s);
}

TEST_F(LargeWriteTest, ThumbnailsKeepTheirLatencyBesideAnOverloadOfPhotos) {
  limit_link(client->get_host(), 200);
  Duration max_latency{};
  const CallStarter start_write = make_writes(photo);
  run_load(60, 3s, [&](size_t index, const StatusCallback& done) {
    start_write(index, done);
    client->get_core().put(sim::kBucket, "thumbnail", photo.slice(0, 4096), {},
                           [&, start_time = world.get_time()](const Result<Version>& version) {
                             EXPECT_TRUE(version.ok());
                             max_latency = std::max(max_latency, world.get_time() - start_time);
                           });
  });
  EXPECT_LT(max_latency, 15ms);
}

// The parameter is the number of frozen racks.
class ShortFaultTest : public LargeWriteTest, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(RackCount, ShortFaultTest, testing::Values(1, 3));

// The slow disks keep the window small, and the frozen monitors prevent a failover.
TEST_P(ShortFaultTest, QueueOfLargeBodiesIsNoOverload) {
  delay_disks(50ms);
  const CallStarter start_write = make_writes(photo.slice(0, 70'000));
  ASSERT_EQ(run_burst(32, start_write).get_failure_count(), 0);
  const auto schedule_freeze = [this](sim::Server& server) {
    client->get_process().start_timer(2s, [&server] { server.freeze(); });
    client->get_process().start_timer(6s, [&server] { server.resume(); });
  };
  std::ranges::for_each(cluster.get_monitors(), schedule_freeze);
  for (sim::NodeServer& node : cluster.get_nodes()) {
    if (to_number(node.get_id()) % 3 < GetParam()) schedule_freeze(node);
  }
  EXPECT_EQ(run_load(100, 12s, start_write).get_failure_count(), 0);
}

class FullWriteQueueTest : public LargeWriteTest {
 protected:
  FullWriteQueueTest() : LargeWriteTest({{"write_queue_bytes", "1048576"}}) {}
};

TEST_F(FullWriteQueueTest, OverloadedNodeRefusesBeforeTheBodyIsSent) {
  delay_disks(200ms);
  size_t refusal_count = 0;
  cluster.get_network().set_filter([&](const sim::MessageView& message) {
    refusal_count += message.envelope.client_reply().status() == proto::REPLY_OVERLOADED ? 1 : 0;
    return sim::Verdict::kDeliver;
  });
  LoadResult result = run_load(60, 5s, make_writes(photo));
  EXPECT_EQ(result.counts[StatusCode::kOverloaded], result.get_failure_count());
  EXPECT_LT(sent_body_count - result.latencies.size(), refusal_count / 5);
}

}  // namespace
}  // namespace picket
