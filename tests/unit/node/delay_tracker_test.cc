#include "node/delay_tracker.h"

#include <gmock/gmock.h>

#include "base/runtime.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

class RoundTrips : public testing::Test {
 protected:
  static constexpr uint64_t kBootId = 7;

  proto::PeerMessage make_message(Duration round_trip, Duration echo_age = 0ms) {
    proto::PeerMessage message;
    message.set_echo_boot_id(kBootId);
    message.set_echo_stamp_ns((now_ - round_trip - echo_age).time_since_epoch().count());
    message.set_echo_age_us(echo_age / 1us);
    return message;
  }

  void receive(uint32_t sender, const proto::PeerMessage& message,
               const std::vector<Buffer>& bodies = {}) {
    tracker_.on_peer_message(NodeId{sender}, message, bodies, now_);
  }

  proto::NodeReport end_window() {
    tracker_.end_window(25ms, now_);
    proto::NodeReport report;
    tracker_.fill_report(report, now_);
    return report;
  }

  // Ends the window, and returns each late peer's round trip in milliseconds.
  std::map<uint32_t, uint32_t> list_late_peers() {
    const proto::NodeReport report = end_window();
    std::map<uint32_t, uint32_t> times;
    for (const proto::LatePeer& peer : report.late_peers())
      times[peer.node()] = peer.round_trip_ms();
    return times;
  }

  TimePoint now_{1h};
  DelayTracker tracker_{BootId{kBootId}, now_};
};

TEST_F(RoundTrips, ReportsAnOutlierForOneWindowWithoutTheAgeOfItsEcho) {
  receive(1, make_message(1ms, 190ms));
  receive(2, make_message(20ms));
  receive(3, make_message(100ms, 50ms));
  receive(3, make_message(1ms));
  receive(4, make_message(1ms));
  EXPECT_THAT(list_late_peers(), testing::ElementsAre(testing::Pair(3, 100)));
  EXPECT_THAT(list_late_peers(), testing::IsEmpty());
}

TEST_F(RoundTrips, ReportsNobodyWhenEveryPeerIsLate) {
  for (uint32_t peer = 1; peer < 5; ++peer) receive(peer, make_message(peer * 20ms + 80ms));
  EXPECT_THAT(list_late_peers(), testing::IsEmpty());
}

TEST_F(RoundTrips, IgnoresTransfersAndEchoesThatMeasureNothing) {
  for (uint32_t peer = 1; peer < 10; ++peer) receive(peer, make_message(1ms));
  const proto::PeerMessage late = make_message(300ms);
  receive(1, late, {Buffer::copy_from(std::string(kMinBulkBodyBytes, 'x'))});
  std::vector<proto::PeerMessage> messages(5, late);
  messages[0].add_messages()->mutable_body_reply();
  messages[1].clear_echo_age_us();
  messages[2].set_echo_boot_id(kBootId - 1);
  messages[3].set_echo_stamp_ns(INT64_MIN);
  messages[4] = make_message(300ms, 20s);
  for (const proto::PeerMessage& message : messages) receive(2, message);
  EXPECT_THAT(list_late_peers(), testing::IsEmpty());
}

TEST_F(RoundTrips, QueueDelayIsWhatSeveralPeersShareAboveTheirBases) {
  for (uint32_t peer = 1; peer < 4; ++peer) receive(peer, make_message(peer * 10ms));
  for (int repeat = 0; repeat < 5; ++repeat) receive(1, make_message(100ms));
  receive(2, make_message(100ms));
  EXPECT_EQ(tracker_.get_queue_delay(), 0ms);
  EXPECT_FALSE(tracker_.needs_report());
  receive(3, make_message(120ms));
  EXPECT_EQ(tracker_.get_queue_delay(), 80ms);
  EXPECT_TRUE(tracker_.needs_report());
  const proto::LoadReport load = end_window().load();
  EXPECT_TRUE(load.has_new_queue());
  EXPECT_EQ(load.queue_delay_us(), 0);
  EXPECT_FALSE(tracker_.needs_report());
}

TEST_F(RoundTrips, VaryingDelayIsAQueueAndConstantDelayIsDistance) {
  const auto measure_window = [this](Duration round_trip, Duration step) {
    for (uint32_t index = 0; index < 12; ++index) {
      now_ += 30ms;
      receive(1 + index % 3, make_message(round_trip + index * step));
    }
    return end_window().load();
  };
  measure_window(1ms, 0ms);
  for (int window = 0; window < 3; ++window) {
    EXPECT_GT(measure_window(40ms, 2ms).queue_delay_us(), 39'000);
  }
  const proto::LoadReport load = measure_window(40ms, 0ms);
  EXPECT_EQ(load.queue_delay_us(), 0);
  EXPECT_FALSE(load.has_new_queue());
  EXPECT_EQ(load.min_round_trip_us(), 40'000);
}

class BodyWaits : public RoundTrips {
 protected:
  void SetUp() override { tracker_.on_body_sent(NodeId{1}, 1, kMinBulkBodyBytes, now_); }

  // Returns the reported wait after `count` replies that are `gap` apart.
  uint32_t measure_wait_ms(int count, Duration gap) {
    for (int index = 0; index < count; ++index) tracker_.on_reply(NodeId{1}, now_ += gap);
    const proto::NodeReport report = end_window();
    return report.body_waits().empty() ? 0 : report.body_waits(0).round_trip_ms();
  }
};

TEST_F(BodyWaits, LastUntilTheAcknowledgementAndAreReportedForASecond) {
  EXPECT_EQ(measure_wait_ms(10, 20ms), 200);
  proto::PeerMessage message;
  message.set_received_body_id(1);
  receive(1, message);
  EXPECT_FALSE(tracker_.has_unacknowledged_bodies());
  EXPECT_EQ(measure_wait_ms(40, 20ms), 200);
  EXPECT_EQ(measure_wait_ms(20, 20ms), 0);
}

TEST_F(BodyWaits, OmitStalls) { EXPECT_EQ(measure_wait_ms(1, 500ms), 30); }

TEST_F(BodyWaits, OmitTheAllowanceOfATestBody) {
  tracker_.excuse_body(NodeId{1}, 300ms);
  EXPECT_EQ(measure_wait_ms(20, 20ms), 100);
}

using LinkCapacity = RoundTrips;

TEST_F(LinkCapacity, IsTheRateOfTheFastestLinkWhileItHadBodies) {
  const auto acknowledge_body = [this](uint32_t peer, uint64_t body_id, Duration delay) {
    now_ += delay;
    proto::PeerMessage message;
    message.set_received_body_id(body_id);
    receive(peer, message);
  };
  receive(1, make_message(10ms));
  for (const uint32_t peer : {1, 2}) {
    for (const uint64_t body_id : {1, 2})
      tracker_.on_body_sent(NodeId{peer}, body_id, 1 << 20, now_);
  }
  acknowledge_body(1, 1, 135ms);
  acknowledge_body(1, 2, 125ms);
  acknowledge_body(2, 2, 500ms);
  EXPECT_EQ(end_window().load().link_capacity_per_s(), 512);  // 8 MiB/s.
  EXPECT_EQ(end_window().load().link_capacity_per_s(), 0);
}

using Backlog = RoundTrips;

TEST_F(Backlog, IsHowLongTheWriteQueueHasBeenLong) {
  for (int tick = 0; tick < 4; ++tick) tracker_.on_tick(0ms, true, now_ += 100ms);
  EXPECT_EQ(end_window().load().backlog_us(), 300'000);
}

TEST_F(Backlog, IsNotReportedForLongerThanTheStallThatCausedIt) {
  tracker_.on_tick(0ms, true, now_);
  tracker_.on_tick(202ms, true, now_ += 302ms);
  EXPECT_EQ(end_window().load().backlog_us(), 302'000);
  const proto::LoadReport load = end_window().load();
  EXPECT_EQ(load.backlog_us(), 0);
  EXPECT_EQ(load.loop_stall_us(), 200'000);
}

}  // namespace
}  // namespace picket
