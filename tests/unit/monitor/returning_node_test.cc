#include "map/members.h"
#include "monitor_harness.h"

namespace picket::test {
namespace {

class ReturningNodeTest : public Harness {
 protected:
  [[nodiscard]] std::set<uint32_t> list_groups_of(uint32_t node) const {
    std::set<uint32_t> groups;
    for (uint32_t group = 0; group < map.groups.size(); ++group) {
      if (contains_node(map.groups[group].members, NodeId{node})) groups.insert(group);
    }
    return groups;
  }
};

TEST_F(ReturningNodeTest, GetsItsStraysBackFromANewLeaderExceptAKeptCopy) {
  settings.mark_out_delay = 2s;
  start_cluster(make_racks(10, 1), 100);
  const std::set<uint32_t> old_groups = list_groups_of(0);
  nodes[0].host.cut_power();
  ASSERT_TRUE(wait_until([&] { return count_memberships(0) == 0; }, 20s));
  ASSERT_TRUE(wait_until_clean());
  monitor_hosts[*find_leader()]->cut_power();
  world.run_for(5s);
  const uint32_t kept_group = *old_groups.begin();
  nodes[0].edit_report = [&](proto::NodeReport& report) {
    for (const uint32_t group : old_groups) {
      proto::ReplicaPosition& replica = *report.add_idle_replicas();
      replica.set_group(group);
      replica.set_sequence(1);
      replica.set_is_kept(group == kept_group);
    }
  };
  on_map = [&] { EXPECT_FALSE(contains_node(list_replicas(map.groups[kept_group]), NodeId{0})); };
  nodes[0].start();
  ASSERT_TRUE(wait_until([&] { return map.nodes[0].in; }, 5s));
  ASSERT_TRUE(wait_until_clean());
  const auto was_held = [&](uint32_t group) { return old_groups.contains(group); };
  EXPECT_GE(std::ranges::count_if(list_groups_of(0), was_held), 0.9 * old_groups.size());
}

TEST_F(ReturningNodeTest, CancelsLearnersButNoJointInterval) {
  start_cluster(make_racks(3, 2), 8);
  const std::set<uint32_t> old_groups = list_groups_of(0);
  nodes[3].has_bodies = false;
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_OUT).ok());
  const GroupId group{*old_groups.begin()};
  ASSERT_TRUE(wait_until([&] { return !map.get_group(group).learners.empty(); }, 5s));
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_IN).ok());
  world.run_for(1s);
  for (const GroupRecord& record : map.groups) EXPECT_TRUE(record.learners.empty());
  EXPECT_EQ(list_groups_of(0), old_groups);

  for (ScriptedNode& node : nodes) node.activates_joint_intervals = false;
  nodes[3].has_bodies = true;
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_OUT).ok());
  ASSERT_TRUE(wait_until([&] { return !map.get_group(group).next_members.empty(); }, 5s));
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_IN).ok());
  EXPECT_FALSE(wait_until([&] { return map.get_group(group).next_members.empty(); }, 3s));
  for (ScriptedNode& node : nodes) node.activates_joint_intervals = true;
  EXPECT_TRUE(wait_until_clean());
}

}  // namespace
}  // namespace picket::test
