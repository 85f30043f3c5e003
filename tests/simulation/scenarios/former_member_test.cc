// S17: former members and strays with the last copies of bodies that differ from replica to
// replica.
#include <numeric>

#include "map/members.h"
#include "simulation/cluster/payload.h"
#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

class FormerMembers : public OperatorScenario {
 protected:
  void start_with_racks(size_t count) {
    options.node_racks.resize(count);
    std::iota(options.node_racks.begin(), options.node_racks.end(), 0);
    start_with_objects();
    run_for(2s);
  }

  void corrupt_body(NodeServer& node, const std::string& key) {
    ASSERT_NE(node.get_disk().corrupt_occurrences(make_body_token(values.at(key))), 0);
  }

  void move_out(const NodeServer& node) {
    change_node(node, proto::NODE_MARK_OUT);
    wait_until([&] { return !contains_node(list_voters(get_record()), node.get_id()); }, 1min);
    wait_until_active();
  }

  bool is_former_member(const NodeServer& node) {
    return contains_node(get_record().former_members, node.get_id());
  }
};

class FullFormerList : public FormerMembers {
 protected:
  // Leaves C down, outside the map's lists, and with the only copy of "key0". It lacks more bodies
  // than any former member.
  void SetUp() override {
    start_with_racks(kMaxFormerMemberCount + 5);
    drop_messages({.to = c, .kind = GroupMessage::kBodyReply});
    corrupt_body(*c, "key1");
    corrupt_body(*c, "key2");
    scrub_cluster();
    stop_node(*c);
    corrupt_body(*p, "key0");
    corrupt_body(*b, "key0");
    scrub_cluster();
    move_out(*c);
    while (is_former_member(*c)) {
      wait_until([&] { return get_record().learners.empty(); });
      move_out(cluster->get_node(get_record().members.front().node));
    }
    ASSERT_EQ(get_record().former_members.size(), kMaxFormerMemberCount);
    run_for(10s);
    ASSERT_FALSE(client->get("key0").is_ok());
  }

  void expect_recovery() {
    clear_message_rules();
    c->start();
    ASSERT_TRUE(cluster->wait_until_clean(1min));
    expect_values(values);
  }
};

TEST_F(FullFormerList, RemoveRefusesTheNodeThatItHasDropped) {
  const Status status = run_command(make_node_command(c->get_id(), proto::NODE_REMOVE)).status();
  EXPECT_THAT(status.message(), HasSubstr("cannot tell"));
  // `picket check-chunks` lists no body while there is an absent node.
  ASSERT_THAT(get_status().absent_nodes(), Contains(to_number(c->get_id())));
  expect_recovery();
}

TEST_F(FullFormerList, EveryStrayIsAskedWhateverItsCountOfMissingBodies) { expect_recovery(); }

TEST_F(FullFormerList, StrayCountsAsAbsentUntilItHasBeenAsked) {
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(run_command(request).ok());
  // The next primary has asked no former member.
  NodeServer& primary = get_primary();
  stop_node(primary);
  primary.start();
  run_for(10s);
  c->start();
  run_for(20s);
  ASSERT_FALSE(is_former_member(*c));
  EXPECT_THAT(get_status().absent_nodes(), Contains(to_number(c->get_id())));
  request.set_set_recovery_paused(false);
  ASSERT_TRUE(run_command(request).ok());
  expect_recovery();
}

TEST_F(FullFormerList, StopsChangingOnceEveryStrayHasBeenAsked) {
  corrupt_body(*c, "key0");
  c->start();
  run_for(1min);
  const Epoch epoch = cluster->get_map().epoch;
  run_for(1min);
  EXPECT_EQ(cluster->get_map().epoch, epoch);
  EXPECT_TRUE(get_status().absent_nodes().empty());
  put_object("key0");
}

// The monitors promote such a learner, because they compare only the counts.
TEST_F(FormerMembers, OutlastALearnerThatLacksAsManyBodiesButOthers) {
  start_with_racks(4);
  drop_messages({.to = p, .kind = GroupMessage::kBodyReply});
  drop_messages({.to = b, .kind = GroupMessage::kBodyReply});
  drop_messages({.to = c, .kind = GroupMessage::kBodyReply});
  drop_messages({.from = c, .kind = GroupMessage::kBodyReply});
  corrupt_body(*p, "key0");
  corrupt_body(*b, "key0");
  corrupt_body(*c, "key1");
  scrub_cluster();
  move_out(*c);
  run_for(1min);
  ASSERT_EQ(d->get_store().get_missing_body_count(kGroup), 1);
  ASSERT_EQ(c->get_store().get_missing_body_count(kGroup), 1);
  EXPECT_TRUE(is_former_member(*c));
  stop_node(*c);
  EXPECT_FALSE(run_command(make_node_command(c->get_id(), proto::NODE_REMOVE)).ok());
  clear_message_rules();
  c->start();
  wait_until_clean();
  expect_values(values);
}

}  // namespace
}  // namespace picket::sim
