#include "group/echo_table.h"

#include <gtest/gtest.h>

#include "unit/group/three_node_map.h"

namespace picket {
namespace {

TimePoint make_time(int64_t time_ms) { return TimePoint(std::chrono::milliseconds(time_ms)); }

// Node 0 is the primary and node 1 its backup, whose clock is 1,000,000 ms ahead.
class Echoes : public testing::Test {
 protected:
  void exchange_heartbeats(int64_t time_ms) {
    proto::PeerMessage heartbeat;
    primary_.fill_header(NodeId{1}, make_time(time_ms), heartbeat);
    backup_.on_message(NodeId{0}, heartbeat, make_time(1'000'000 + time_ms + 1));
    proto::PeerMessage echo;
    backup_.fill_header(NodeId{0}, make_time(1'000'000 + time_ms + 100), echo);
    primary_.on_message(NodeId{1}, echo, make_time(time_ms + 101));
  }
  [[nodiscard]] bool has_echo(int64_t arrival_ms, Epoch interval_epoch = Epoch{5}) const {
    return primary_.has_echo(make_member(1), interval_epoch, make_time(arrival_ms));
  }

  ClusterMap primary_map_ = make_three_node_map();
  ClusterMap backup_map_ = make_three_node_map();
  EchoTable primary_{primary_map_, BootId{1}};
  EchoTable backup_{backup_map_, BootId{1}};
};

TEST_F(Echoes, EchoCountsOnlyBetweenTheIntervalAndThePrimarysMap) {
  exchange_heartbeats(1000);
  EXPECT_FALSE(has_echo(900, Epoch{11}));
  backup_map_.epoch = Epoch{12};
  exchange_heartbeats(1400);
  EXPECT_TRUE(has_echo(900));
  EXPECT_FALSE(has_echo(1200));
  primary_map_.epoch = Epoch{12};
  EXPECT_TRUE(has_echo(1200));
}

TEST_F(Echoes, ReadNeedsAStampMadeAfterItsArrival) {
  exchange_heartbeats(1000);
  EXPECT_TRUE(has_echo(999));
  EXPECT_FALSE(has_echo(1000));
}

TEST_F(Echoes, StampsIncreaseWhileTheClockStandsStill) {
  const TimePoint first = primary_.make_stamp(make_time(5));
  EXPECT_GT(primary_.make_stamp(make_time(5)), first);
}

}  // namespace
}  // namespace picket
