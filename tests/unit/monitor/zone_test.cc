#include "map/members.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Node n is in rack n % 9 and in zone n % 3.
class ZoneTest : public Harness {
 protected:
  void start_zones(uint32_t zone_count = 3) {
    settings.mark_out_delay = 5s;
    settings.zone_mark_out_delay = 60s;
    start_cluster(make_racks(3 * zone_count, 2), 180);
    for (ScriptedNode& node : nodes) {
      EXPECT_EQ(get_status().groups().moving(), 0);
      node.boot_request.mutable_attributes()->set_zone(node.boot_request.rack() % zone_count);
      node.host.kill_process();
      node.start();
      world.run_for(1s);
    }
    ASSERT_TRUE(wait_until_clean());
    world.run_for(settings.start_grace);
    ASSERT_EQ(count_unseparated_groups(), 0);
  }

  [[nodiscard]] size_t count_unseparated_groups() const {
    return std::ranges::count_if(map.groups, [&](const GroupRecord& group) {
      std::set<std::optional<uint32_t>> zones;
      for (const Member member : group.members) zones.insert(map.get_node(member.node).zone);
      return zones.size() < kReplicaCount;
    });
  }

  [[nodiscard]] size_t count_out_nodes() const {
    return std::ranges::count(map.nodes, false, &NodeRecord::in);
  }

  void cut_power(const std::vector<uint32_t>& ids) {
    for (const uint32_t id : ids) nodes[id].host.cut_power();
  }
};

TEST_F(ZoneTest, ARackIsRecopiedWithinItsZone) {
  start_zones();
  cut_power({1, 10});
  ASSERT_TRUE(wait_until([&] { return count_memberships(1) + count_memberships(10) == 0; }, 20s));
  EXPECT_EQ(count_unseparated_groups(), 0);
}

TEST_F(ZoneTest, AFailedZoneIsMarkedOutOnlyAfterItsOwnDelay) {
  start_zones();
  cut_power({1, 4, 7, 10, 13, 16});
  world.run_for(55s);
  EXPECT_EQ(count_out_nodes(), 0);
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("zone 1 is down: 6 of its 6 nodes")));
  EXPECT_THAT(get_status().problems(), Not(Contains(HasSubstr("nodes are down"))));
  world.run_for(10s);
  EXPECT_EQ(count_out_nodes(), 6);
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(get_status().groups().unseparated(), 180);
  for (const uint32_t id : {1, 4, 7, 10, 13, 16}) nodes[id].start();
  EXPECT_TRUE(wait_until([&] { return count_unseparated_groups() == 0; }, 60s));
}

TEST_F(ZoneTest, TheTimersRestartWhenMostOfTheZoneIsBack) {
  start_zones();
  cut_power({1, 4, 7, 10});
  world.run_for(30s);
  nodes[1].start();
  world.run_for(4s);
  EXPECT_EQ(count_out_nodes(), 0);
  world.run_for(4s);
  EXPECT_EQ(count_out_nodes(), 3);
}

TEST_F(ZoneTest, OneOfFourZonesIsRecopiedToTheOthers) {
  start_zones(4);
  cut_power({1, 5, 9, 13, 17, 21});
  world.run_for(10s);
  EXPECT_EQ(count_out_nodes(), 6);
  EXPECT_TRUE(wait_until_clean());
  EXPECT_EQ(count_unseparated_groups(), 0);
}

TEST_F(ZoneTest, TheThirdZoneLeavesOnlyByForceAndANewNodeNeedsAZone) {
  start_zones();
  proto::AdminRequest request;
  request.mutable_change_nodes()->mutable_selector()->add_zones(2);
  request.mutable_change_nodes()->set_action(proto::NODE_DRAIN);
  EXPECT_THAT(run_command(request).status().message(), HasSubstr("only 2 zones would be left"));
  add_node(0).start();
  world.run_for(2s);
  EXPECT_THAT(nodes.back().process->boot_replies.at(0).error(),
              HasSubstr("set `zone` for node 18"));
}

}  // namespace
}  // namespace picket::test
