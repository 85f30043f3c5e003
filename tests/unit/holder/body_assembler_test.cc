#include <bit>

#include "base/test_hooks.h"
#include "unit/holder/holder_cluster.h"

namespace picket::test {
namespace {

constexpr uint32_t kBodyBytes = 6 * 100'000 - 1;
constexpr uint32_t kFragmentBytes = 100'000;

// Counts the fragment requests, and the bytes that are requested and not yet answered.
struct Traffic {
  explicit Traffic(HolderCluster& cluster) {
    cluster.world.get_network().set_observer([this](const sim::MessageView& message) {
      const proto::FragmentRequest& request = message.envelope.fragment_request();
      if (request.has_read()) {
        ++request_count;
        requested_bytes += request.read().length();
        parity_count += request.table().index() >= kCode.data_count ? 1 : 0;
      }
      for (const Buffer& body : message.bodies) answered_bytes += body.size();
      max_in_flight_bytes = std::max(max_in_flight_bytes, requested_bytes - answered_bytes);
    });
  }

  uint64_t request_count = 0;
  uint64_t parity_count = 0;
  uint64_t requested_bytes = 0;
  uint64_t answered_bytes = 0;
  uint64_t max_in_flight_bytes = 0;
};

void expect_range(HolderCluster& cluster, const CodedBody& body, BodyRange range = {}) {
  const Result<Buffer> bytes = cluster.read_range(body, range);
  ASSERT_TRUE(bytes.ok()) << bytes.status().message();
  ASSERT_TRUE(bytes->view() == body.bytes.slice(range.offset, range.length).view())
      << range.offset << "+" << range.length;
}

TEST(BodyAssembler, ReadsEveryRangeOfTinyBodies) {
  HolderCluster cluster;
  for (const uint32_t size : {1, 5, 6, 7, 20}) {
    const CodedBody body = cluster.store_body(size);
    for (uint64_t offset = 0; offset <= size; ++offset) {
      for (uint64_t length = 0; length <= size + 1; ++length) {
        expect_range(cluster, body, {offset, length});
      }
    }
  }
}

TEST(BodyAssembler, ReadsWithAnyThreeHoldersSilentAndNeverWithFour) {
  HolderCluster cluster;
  const CodedBody body = cluster.store_body(6001);
  for (uint32_t silent = 0; silent < 1U << 9; ++silent) {
    if (std::popcount(silent) > 4) continue;
    SCOPED_TRACE(silent);
    cluster.world.get_network().set_filter([silent](const sim::MessageView& message) {
      return (silent >> message.receiver.id & 1) != 0 ? sim::Verdict::kDrop
                                                      : sim::Verdict::kDeliver;
    });
    for (const BodyRange range : {BodyRange{999, 3100}, BodyRange{}}) {
      if (std::popcount(silent) <= 3) expect_range(cluster, body, range);
    }
    if (std::popcount(silent) == 4) {
      EXPECT_EQ(cluster.read_range(body).status().code(), StatusCode::kUnavailable);
    }
    if (silent % 2 == 0) cluster.world.run_for(11s);
  }
}

TEST(BodyAssembler, AHealthyReadRequestsOnlyItsOwnBytes) {
  HolderCluster cluster;
  const CodedBody body = cluster.store_body(kBodyBytes);
  const Traffic traffic(cluster);
  expect_range(cluster, body, {kFragmentBytes - 10, 30});
  EXPECT_EQ(traffic.request_count, 2);
  EXPECT_EQ(traffic.requested_bytes, 30);
  expect_range(cluster, body);
  EXPECT_EQ(traffic.request_count, 8);
  EXPECT_EQ(traffic.parity_count, 0);
}

TEST(BodyAssembler, AFormerHolderSuppliesWhatTheHolderLacks) {
  HolderCluster cluster;
  const CodedBody body = cluster.store_body(kBodyBytes);
  cluster.move_table(2, kSpareNode);
  const Traffic traffic(cluster);
  expect_range(cluster, body, {2 * kFragmentBytes, 10});
  EXPECT_EQ(traffic.answered_bytes, 10);
  const auto bytes = cluster.wait_for<Result<Buffer>>(
      [&](auto done) { cluster.assembler->assemble_body(body.record, done); });
  EXPECT_TRUE(bytes->view() == body.bytes.view());
  EXPECT_EQ(traffic.parity_count, 0);
}

TEST(BodyAssembler, ReplacesDamagedDeadAndDownHoldersAtOnce) {
  HolderCluster cluster;
  const CodedBody body = cluster.store_body(kBodyBytes);
  ASSERT_EQ(
      cluster.holders[0].host->get_disk().corrupt_occurrences(body.bytes.view().substr(0, 32)), 1);
  cluster.holders[1].host->kill_process();
  cluster.holders[2].host->cut_power();
  cluster.mark_down(NodeId{2});
  const Duration start_time = cluster.world.get_time();
  expect_range(cluster, body, {5, 100});
  EXPECT_LT(cluster.world.get_time() - start_time, 20ms);
}

TEST(BodyAssembler, AsksAHolderThatIsMarkedDownIfNoOtherRemains) {
  HolderCluster cluster;
  const CodedBody body = cluster.store_body(kBodyBytes);
  for (uint32_t id = 0; id < 4; ++id) cluster.mark_down(NodeId{id});
  expect_range(cluster, body, {5, 100});
}

TEST(BodyAssembler, OneSilentHolderDelaysOneRead) {
  HolderCluster cluster;
  const CodedBody body = cluster.store_body(kBodyBytes);
  const auto measure_read = [&] {
    const Duration start_time = cluster.world.get_time();
    expect_range(cluster, body);
    return cluster.world.get_time() - start_time;
  };
  for (int count = 0; count < 50; ++count) measure_read();
  cluster.holders[3].host->get_process()->pause();
  EXPECT_LT(measure_read(), 10ms);
  const Traffic traffic(cluster);
  for (int count = 0; count < 50; ++count) EXPECT_LT(measure_read(), 3ms);
  EXPECT_EQ(traffic.request_count, 50 * kCode.data_count);
}

TEST(BodyAssembler, SharesConcurrentReadsAndBoundsItsBytesInFlight) {
  HolderCluster cluster;
  cluster.settings.max_segment_bytes = cluster.settings.min_segment_bytes = 8 << 20;
  std::vector<CodedBody> bodies;
  while (bodies.size() < 20) bodies.push_back(cluster.store_body(kMaxBodyBytes));
  const Traffic traffic(cluster);
  size_t correct_count = 0;
  for (const BodyRange range : {BodyRange{}, BodyRange{}, BodyRange{5, 5}}) {
    for (const CodedBody& body : bodies) {
      cluster.assembler->read_range(body.record, range, [&](const Result<Buffer>& bytes) {
        correct_count += bytes.ok() && bytes->view() == body.bytes.view() ? 1 : 0;
      });
    }
  }
  cluster.world.run_for(1s);
  EXPECT_EQ(correct_count, 3 * bodies.size());
  EXPECT_EQ(traffic.request_count, bodies.size() * kCode.data_count);
  EXPECT_NEAR(traffic.max_in_flight_bytes, 64 << 20, 1000);
}

TEST(BodyAssembler, AHolderWithAHungDiskBoundsItsPendingReads) {
  HolderCluster cluster;
  const Fragment fragment = make_fragment(1, 1 << 20);
  ASSERT_TRUE(cluster.store_fragment(fragment).ok());
  sim::SimulatedDisk& disk = cluster.holders.front().host->get_disk();
  disk.set_hung(true);
  size_t refusal_count = 0;
  for (int count = 0; count < 200; ++count) {
    cluster.client->read_fragment({{}, kTable}, {fragment.id}, [&](const Result<Buffer>& bytes) {
      refusal_count += bytes.ok() ? 0 : 1;
    });
  }
  cluster.world.run_for(100ms);
  EXPECT_NEAR(refusal_count, 200 - 128, 10);
  disk.set_hung(false);
  cluster.world.run_for(100ms);
  EXPECT_TRUE(cluster.has_fragment(fragment));
}

TEST(BodyAssembler, FailsWithoutSetsOrWithAMalformedCoding) {
  HolderCluster cluster;
  CodedBody body = cluster.store_body(100);
  CodedBody malformed = body;
  malformed.record.mutable_coding()->set_data_count(7);
  EXPECT_EQ(cluster.read_range(malformed, {1, 1}).status().code(), StatusCode::kUnavailable);
  malformed = body;
  malformed.record.set_checksum(1);
  EXPECT_EQ(cluster.read_range(malformed).status().code(), StatusCode::kUnavailable);
  cluster.map.sets.clear();
  EXPECT_EQ(cluster.read_range(body, {1, 1}).status().code(), StatusCode::kUnavailable);
}

TEST(BodyAssembler, E1ARangeThatIsDamagedOnItsWayIsNotUsed) {
  expect_rule_is_needed("trust_received_fragment", [](HolderCluster& cluster) {
    const CodedBody body = cluster.store_body(kBodyBytes);
    cluster.world.get_network().set_filter([&](const sim::MessageView& message) {
      if (message.sender.id != 0) return sim::Verdict::kDeliver;
      const Buffer damaged = make_bytes(0, message.bodies.front().size());
      cluster.sender->defer([&, damaged, reply = message.envelope.fragment_reply()] {
        cluster.client->on_reply(NodeId{0}, reply, {&damaged, 1});
      });
      return sim::Verdict::kDrop;
    });
    return cluster.read_range(body, {5, 100})->view() == body.bytes.slice(5, 100).view();
  });
}

}  // namespace
}  // namespace picket::test
