#include <ranges>

#include "monitor_harness.h"

namespace picket::test {
namespace {

class PeerSpreadTest : public Harness {
 protected:
  // Returns the most groups that a node shares with one rack.
  [[nodiscard]] int count_max_shared_groups() const {
    std::map<std::pair<NodeId, uint32_t>, int> counts;
    for (const GroupRecord& group : map.groups) {
      for (const Member member : group.members) {
        for (const Member peer : group.members) {
          if (peer != member) ++counts[{member.node, map.get_node(peer.node).rack}];
        }
      }
    }
    return std::ranges::max(counts | std::views::values);
  }
};

TEST_F(PeerSpreadTest, SpreadsPeersInSmallStepsAndOnlyWhileNoNodeIsDown) {
  settings.spread_interval = 5s;
  // With a rack for each node, the peers are as random as those of release 0.4.0.
  start_cluster(make_racks(60, 1), 2000);
  nodes[59].host.cut_power();
  for (ScriptedNode& node : nodes | std::views::take(59)) {
    node.host.kill_process();
    node.boot_request.set_rack(node.boot_request.node() % 10);
    node.start();
  }
  world.run_for(15s);
  const std::vector<GroupRecord> groups = map.groups;
  ASSERT_GT(count_max_shared_groups(), 36);
  ASSERT_EQ(get_status().groups().moving(), 0);
  world.run_for(3 * settings.spread_interval);
  EXPECT_TRUE(
      std::ranges::equal(map.groups, groups, {}, &GroupRecord::members, &GroupRecord::members));

  nodes[59].boot_request.set_rack(9);
  nodes[59].start();
  ASSERT_TRUE(wait_until([&] { return map.nodes[59].up; }, 5s));
  ASSERT_TRUE(wait_until_clean());
  size_t max_move_count = 0;
  on_map = [&] {
    const auto is_moving = [](const GroupRecord& group) { return !group.learners.empty(); };
    max_move_count = std::max<size_t>(max_move_count, std::ranges::count_if(map.groups, is_moving));
  };
  for (int step = 0; step < 40 && count_max_shared_groups() > 32; ++step) {
    world.run_for(settings.spread_interval);
  }
  on_map = nullptr;
  EXPECT_LE(count_max_shared_groups(), 32);
  EXPECT_GT(max_move_count, 0);
  EXPECT_LE(max_move_count, 30);
}

}  // namespace
}  // namespace picket::test
