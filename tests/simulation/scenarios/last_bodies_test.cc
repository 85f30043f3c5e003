// A node that has left a group returns with the only copies of bodies (S17).
#include "map/members.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class LastBodies : public Scenario {
 protected:
  void SetUp() override { start_cluster({.node_racks = {0, 1, 2, 3, 4}}); }

  void declare_lost(NodeServer& node) {
    node.cut_power();
    wait_until([&] { return !is_up(node); });
    run_for(1s);
    change_node(node, proto::NODE_DECLARE_LOST);
    wait_until([&] { return !contains_node(list_voters(get_record()), node.get_id()); });
    wait_until_active();
  }

  void replace_disk(NodeServer& node) {
    const Member old{node.get_id(), cluster->get_map().get_node(node.get_id()).incarnation};
    node.wipe_disk();
    node.start();
    wait_until([&] { return !contains_member(list_voters(get_record()), old); });
    wait_until_active();
  }

  // Leaves P as the only holder of the returned objects' bodies, and as no former member.
  std::map<std::string, Value> lose_bodies_after_primary_has_left() {
    const std::map<std::string, Value> values = put_objects("key", 10);
    declare_lost(*p);
    wait_until([&] { return cluster->is_clean() && get_record().former_members.empty(); });
    drop_messages({.kind = GroupMessage::kBodyReply});
    for (const Member member : GroupRecord(get_record()).members) {
      replace_disk(cluster->get_node(member.node));
    }
    return values;
  }

  void expect_recovery(const std::map<std::string, Value>& values) {
    clear_message_rules();
    wait_until_clean();
    expect_values(values);
  }
};

TEST_F(LastBodies, RetiredDiskStaysAFormerMemberUntilThreeMembersAreComplete) {
  drop_messages({.kind = GroupMessage::kBodyReply});
  c->kill();
  const std::map<std::string, Value> values = put_objects("key", 10);
  c->start();
  wait_until_booted(*c);
  run_for(2s);
  declare_lost(*p);
  replace_disk(*b);
  run_for(5s);
  EXPECT_TRUE(contains_node(get_record().former_members, p->get_id()));

  p->start();
  run_for(10s);
  expect_recovery(values);
  wait_until([&] { return get_record().former_members.empty(); });
}

TEST_F(LastBodies, StrayIsAskedForBodiesThatTheMembersLostAfterItLeft) {
  const std::map<std::string, Value> values = lose_bodies_after_primary_has_left();
  change_node(*p, proto::NODE_MARK_OUT);
  p->start();
  run_for(10s);
  expect_values(values);
  expect_recovery(values);
  wait_until([&] { return !p->find_replica(kGroup); });
}

TEST_F(LastBodies, DiskOfARemovedNodeSuppliesItsBodies) {
  const std::map<std::string, Value> values = lose_bodies_after_primary_has_left();
  change_node(*p, proto::NODE_REMOVE);
  p->start();
  run_for(10s);
  expect_recovery(values);
}

TEST_F(LastBodies, LostNodeCanBeRemovedWhileMembersLackBodies) {
  const std::map<std::string, Value> values = put_objects("key", 10);
  drop_messages({.kind = GroupMessage::kBodyReply});
  declare_lost(*p);
  ASSERT_TRUE(contains_node(get_record().former_members, p->get_id()));
  change_node(*p, proto::NODE_REMOVE);
  wait_until([&] { return get_record().former_members.empty(); });
  convergence.absent_servers = {p->get_endpoint()};
  expect_recovery(values);
}

}  // namespace
}  // namespace picket::sim
