// Groups with two damaged members (S15), and the commands that let them continue (S17).
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using testing::HasSubstr;
using Values = std::map<std::string, Value>;

class Losses : public Scenario {
 protected:
  Result<proto::AdminResult> run_for_all_groups(
      proto::GroupSelector* (proto::AdminRequest::*select_command)()) {
    proto::AdminRequest request;
    (request.*select_command)()->set_all(true);
    return client->run_command(request);
  }
  void accept_loss() {
    const auto result = run_for_all_groups(&proto::AdminRequest::mutable_accept_loss);
    ASSERT_TRUE(result.ok()) << result.status().message();
  }
  void discard_copies() {
    const auto result = run_for_all_groups(&proto::AdminRequest::mutable_discard_copies);
    ASSERT_TRUE(result.ok()) << result.status().message();
  }

  // Each of `nodes` boots once without its disk, and then with it.
  void boot_once_without_disks(const std::vector<NodeServer*>& nodes) {
    std::map<NodeServer*, ServerImage> images;
    for (NodeServer* node : nodes) {
      node->cut_power();
      images[node] = node->save_image();
      node->wipe_disk();
    }
    for (NodeServer* node : {p, b, c}) node->start();
    run_for(3s);
    ASSERT_FALSE(cluster->is_active(kGroup));
    for (NodeServer* node : nodes) node->restore_image(images[node]);
    for (NodeServer* node : nodes) node->start();
  }

  // Leaves the only intact copy of an acknowledged write on P, which is down.
  Value leave_write_only_on_primary() {
    run_for(1s);
    stop_replication_to(*c);
    const Value value = put_object("key");
    for (NodeServer* node : {p, b, c}) node->cut_power();
    EXPECT_EQ(b->get_disk().corrupt_occurrences(make_body_token(value)), 1);
    clear_message_rules();
    b->start();
    c->start();
    return value;
  }

  // A lost write is expected, so neither the history nor the convergence is checked.
  void skip_final_checks() { cluster.reset(); }

  const ClusterOptions four_nodes{.node_racks = {0, 1, 2, 3}};
};

TEST_F(Losses, GroupRefusesWithOneRetiredAndOneRolledBackMember) {
  start_cluster();
  put_object("deleted");
  run_for(1s);
  c->kill();
  remove_object("deleted");
  put_objects("key", 20);
  write_checkpoint(*p);
  b->cut_power();
  b->wipe_disk();
  b->start();
  restart_with_lost_index(*p);
  c->start();
  EXPECT_FALSE(wait_for_activation(1h));
  EXPECT_FALSE(is_answered(client->get("deleted")));
  EXPECT_THAT(get_problems(), HasSubstr("`picket accept-loss --all --dry-run`"));
  skip_final_checks();
}

TEST_F(Losses, GroupRefusesWithThreeRolledBackMembers) {
  start_cluster();
  put_objects("key", 20);
  for (NodeServer* node : {p, b, c}) write_checkpoint(*node);
  for (NodeServer* node : {p, b, c}) node->cut_power();
  for (NodeServer* node : {p, b, c}) restart_with_lost_index(*node);
  EXPECT_FALSE(wait_for_activation(30s));
  skip_final_checks();
}

TEST_F(Losses, TwoRolledBackMembersBlockTheGroupUntilTheLossIsAccepted) {
  start_cluster();
  const Values values = put_objects("key", 20);
  for (NodeServer* node : {p, b}) write_checkpoint(*node);
  for (NodeServer* node : {p, b}) node->cut_power();
  for (NodeServer* node : {p, b}) restart_with_lost_index(*node);
  ASSERT_FALSE(wait_for_activation(30s));
  accept_loss();
  wait_until_clean();
  expect_values(values);
}

// No peer is left to accuse the last node, so the map keeps it up.
TEST_F(Losses, NoGroupContinuesFromASilentNode) {
  start_cluster();
  put_object("key");
  for (NodeServer* node : {b, c}) node->kill();
  wait_until([&] { return !is_up(*b) && !is_up(*c); });
  run_for(5s);
  p->kill();
  run_for(15s);
  ASSERT_TRUE(is_up(*p));
  const auto result = run_for_all_groups(&proto::AdminRequest::mutable_accept_loss);
  EXPECT_THAT(result.status().message(), HasSubstr("but does not report: start it"));
  for (NodeServer* node : {p, b, c}) node->start();
  wait_until_clean();
}

// Only the monitors mark a member up, and S15 (b) lets a primary use no other.
TEST_F(Losses, KnownIssueBackupThatResumesWithoutMonitorsCompletesNoQuorum) {
  start_cluster();
  put_object("key");
  b->pause();
  wait_until([&] { return !is_up(*b); });
  run_for(1s);
  pause_monitors();
  b->resume();
  run_for(5s);
  c->kill();
  const bool is_stored = client->put("key").is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stored), "is_stored");
}

// Each new interval would start the wait of `accept-loss --all` again.
TEST_F(Losses, ImpairedPrimaryKeepsAGroupThatNoMemberCanActivate) {
  start_cluster();
  put_objects("key", 20);
  for (NodeServer* node : {p, b}) write_checkpoint(*node);
  for (NodeServer* node : {p, b}) node->cut_power();
  for (NodeServer* node : {p, b}) restart_with_lost_index(*node);
  ASSERT_FALSE(wait_for_activation(30s));
  NodeServer& primary = get_primary();
  proto::AdminRequest request;
  auto& change = *request.mutable_change_nodes();
  change.mutable_selector()->add_nodes(to_number(primary.get_id()));
  change.set_action(proto::NODE_START_MAINTENANCE);
  change.set_duration_ms(600'000);
  ASSERT_TRUE(client->run_command(request).ok());
  run_for(3s);
  accept_loss();
  change_node(primary, proto::NODE_END_MAINTENANCE);
  wait_until_clean();
}

TEST_F(Losses, AcceptedLossContinuesFromTheIntactSurvivor) {
  start_cluster(four_nodes);
  const Values values = put_objects("key", 20);
  write_checkpoint(*p);
  b->cut_power();
  convergence.absent_servers = {b->get_endpoint()};
  restart_with_lost_index(*p);
  ASSERT_FALSE(wait_for_activation(12min));

  const auto preview = run_for_all_groups(&proto::AdminRequest::mutable_preview_loss);
  ASSERT_TRUE(preview.ok()) << preview.status().message();
  EXPECT_THAT(preview->message(), HasSubstr(fmt::format("from the copy on node {}, which ends at",
                                                        to_number(c->get_id()))));
  ASSERT_FALSE(wait_for_activation(5s));
  accept_loss();
  wait_until_clean();
  expect_values(values);
}

TEST_F(Losses, AcceptedLossChoosesTheNewestLogAndNotTheMostObjects) {
  start_cluster({.node_racks = {0, 1, 2, 3, 4}});
  Values values = put_objects("key", 20);
  run_for(3s);
  c->kill();
  for (int index = 0; index < 10; ++index) {
    remove_object("key" + std::to_string(index));
    values["key" + std::to_string(index)] = kAbsent;
  }
  const ServerImage image = b->save_image();
  put_object("lost");
  run_for(10s);
  for (NodeServer* node : {p, b}) node->cut_power();
  p->wipe_disk();
  b->restore_image(image);
  for (NodeServer* node : {p, b, c}) node->start();
  ASSERT_FALSE(wait_for_activation(20s));
  accept_loss();
  wait_until_clean();
  expect_values(values);
  skip_final_checks();
}

TEST_F(Losses, AcceptedLossWaitsForEveryNodeThatIsUp) {
  start_cluster(four_nodes);
  const Values values = put_objects("key", 5);
  drop_messages({.from = c, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().node_report().has_groups();
                 }});
  for (NodeServer* node : {p, b}) {
    node->wipe_disk();
    node->start();
  }
  run_for(15s);
  EXPECT_THAT(run_for_all_groups(&proto::AdminRequest::mutable_accept_loss).status().message(),
              HasSubstr(fmt::format("node {} may hold the newest copy", to_number(c->get_id()))));
  clear_message_rules();
  run_for(5s);
  accept_loss();
  wait_until_clean();
  expect_values(values);
}

TEST_F(Losses, OneCommandReopensEveryLostGroup) {
  start_cluster({.node_racks = {0, 1, 2, 3, 4, 5}, .group_count = 32});
  const Values values = put_objects("key", 100);
  run_for(3s);
  for (NodeServer* node : {p, b}) {
    node->cut_power();
    convergence.absent_servers.insert(node->get_endpoint());
    change_node(*node, proto::NODE_MARK_OUT);
  }
  run_for(15s);
  accept_loss();
  wait_until_clean();
  expect_values(values);
}

TEST_F(Losses, UnmountedDisksAreReinstatedBesideALaggingSurvivor) {
  start_cluster(four_nodes);
  c->kill();
  const Values values = put_objects("key", 20);
  boot_once_without_disks({p, b});
  wait_until_clean();
  expect_values(values);
}

TEST_F(Losses, AllThreeUnmountedDisksAreReinstated) {
  start_cluster(four_nodes);
  Values values = put_objects("key", 20);
  run_for(3s);
  c->kill();
  for (int index = 0; index < 10; ++index) {
    remove_object("key" + std::to_string(index));
    values["key" + std::to_string(index)] = kAbsent;
  }
  boot_once_without_disks({p, b, c});
  wait_until_clean();
  expect_values(values);
}

TEST_F(Losses, OldImageOfAnUnmountedDiskIsReinstatedAsRolledBack) {
  start_cluster();
  const ServerImage image = b->save_image();
  put_objects("key", 20);
  run_for(10s);
  stop_replication_to(*b);
  b->cut_power();
  b->wipe_disk();
  b->start();
  wait_until_booted(*b);
  b->restore_image(image);
  b->start();
  wait_until_booted(*b);
  EXPECT_TRUE(get_replica(*b).rolled_back);
  clear_message_rules();
}

TEST_F(Losses, DamagedLastFrameLosesNoWriteWhileThePrimaryIsAwayForAnHour) {
  start_cluster();
  const Value value = leave_write_only_on_primary();
  EXPECT_FALSE(wait_for_activation(1h));
  EXPECT_THAT(get_problems(),
              HasSubstr(fmt::format("`picket node lost node:{}`", to_number(p->get_id()))));
  p->start();
  wait_until_clean();
  EXPECT_EQ(read_value("key"), value);
}

// The parameter is the node count. With four, the lost node's copy is a stray when it returns.
class LostNode : public Losses, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(NodeCount, LostNode, testing::Values(3, 4));

TEST_P(LostNode, ReturnsWithTheOnlyCopyOfAWriteWhichIsKeptUntilItIsDiscarded) {
  start_cluster(GetParam() == 4 ? four_nodes : ClusterOptions());
  const Value value = leave_write_only_on_primary();
  const Version last_version = cluster->get_history().get_put(value).version.value();
  ASSERT_FALSE(wait_for_activation(20s));
  change_node(*p, proto::NODE_DECLARE_LOST);
  ASSERT_TRUE(wait_for_activation(5s));
  put_objects("later", 5);
  run_for(1min);

  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    p->cut_power();
    p->start();
    run_for(2min);
    EXPECT_EQ(get_replica(*p).last_version, last_version);
    EXPECT_THAT(get_problems(), HasSubstr(fmt::format("group 0 on node {}, up to version",
                                                      to_number(p->get_id()))));
    put_object("later");
  }
  discard_copies();
  wait_until_clean();
  EXPECT_THAT(get_problems(), HasSubstr("picket check-chunks"));
  proto::AdminRequest request;
  request.set_record_chunk_check(to_number(cluster->get_map().epoch));
  ASSERT_TRUE(client->run_command(request).ok());
  wait_until([&] { return get_problems().empty(); });
  // A stray is erased once the monitors have answered its next report.
  wait_until(
      [&] {
        const std::optional<ReplicaStatus> replica = p->find_replica(kGroup);
        return !replica || replica->last_version > last_version;
      },
      1s);
  skip_final_checks();
}

TEST_F(Losses, LostNodeThatReturnsWithNothingNewRejoinsByItself) {
  start_cluster();
  const Values values = put_objects("key", 10);
  run_for(1s);
  for (NodeServer* node : {p, b, c}) node->cut_power();
  b->start();
  c->start();
  ASSERT_FALSE(wait_for_activation(20s));
  change_node(*p, proto::NODE_DECLARE_LOST);
  wait_until_active();
  put_objects("later", 5);
  p->start();
  wait_until_clean();
  expect_values(values);
}

TEST_F(Losses, NodeThatIsUpCannotBeDeclaredLost) {
  start_cluster();
  EXPECT_THAT(client->run_command(make_node_command(p->get_id(), proto::NODE_DECLARE_LOST))
                  .status()
                  .message(),
              HasSubstr("is up"));
}

TEST_F(Losses, CopyThatReturnsAfterAnAcceptedLossIsKept) {
  start_cluster({.node_racks = {0, 1, 2, 3, 4}});
  stop_replication_to(*c);
  put_object("key");
  const Version last_version = get_replica(*b).last_version;
  for (NodeServer* node : {p, b}) node->cut_power();
  clear_message_rules();
  p->wipe_disk();
  p->start();
  run_for(15s);
  accept_loss();
  wait_until_clean();
  b->start();
  run_for(2min);
  EXPECT_EQ(get_replica(*b).last_version, last_version);
  EXPECT_THAT(get_problems(), HasSubstr("`picket discard-copies --all`"));
  skip_final_checks();
}

TEST_F(Losses, RepeatedDeclarationOfALostNodeChangesNothing) {
  start_cluster();
  const Values values = put_objects("key", 10);
  run_for(1s);
  const uint32_t incarnation = cluster->get_map().get_node(p->get_id()).incarnation;
  for (NodeServer* node : {p, b, c}) node->cut_power();
  b->start();
  run_for(15s);
  change_node(*p, proto::NODE_DECLARE_LOST);
  run_for(5s);
  const ClusterMap first_map = cluster->get_map();
  for (int count = 0; count < 10; ++count) change_node(*p, proto::NODE_DECLARE_LOST);
  EXPECT_EQ(cluster->get_map().nodes, first_map.nodes);
  EXPECT_EQ(cluster->get_map().groups, first_map.groups);

  for (NodeServer* node : {p, c}) node->start();
  wait_until_clean();
  EXPECT_EQ(cluster->get_map().get_node(p->get_id()).incarnation, incarnation);
  expect_values(values);
}

TEST_F(Losses, MemberIsReinstatedAfterManyBootsWithoutItsDisk) {
  start_cluster();
  c->kill();
  const Values values = put_objects("key", 10);
  std::map<NodeServer*, ServerImage> images;
  for (NodeServer* node : {p, b}) node->cut_power();
  for (NodeServer* node : {p, b}) images[node] = node->save_image();
  for (int boot_count = 0; boot_count < 10; ++boot_count) {
    for (NodeServer* node : {p, b}) node->wipe_disk();
    for (NodeServer* node : {p, b}) node->start();
    for (NodeServer* node : {p, b}) wait_until_booted(*node);
  }
  for (NodeServer* node : {p, b}) node->restore_image(images[node]);
  for (NodeServer* node : {p, b, c}) node->start();
  wait_until_clean();
  expect_values(values);
}

TEST_F(Losses, CopyIsKeptThroughManyLaterLosses) {
  start_cluster(four_nodes);
  const Value value = leave_write_only_on_primary();
  const Version last_version = cluster->get_history().get_put(value).version.value();
  ASSERT_FALSE(wait_for_activation(20s));
  change_node(*p, proto::NODE_DECLARE_LOST);
  wait_until_clean();
  for (int loss_count = 0; loss_count < 10; ++loss_count) {
    for (NodeServer* node : {b, c, d}) node->cut_power();
    for (NodeServer* node : {b, c}) node->start();
    run_for(15s);
    change_node(*d, proto::NODE_DECLARE_LOST);
    wait_until_active();
    d->start();
    wait_until_clean();
  }
  p->start();
  run_for(2min);
  EXPECT_EQ(get_replica(*p).last_version, last_version);
  EXPECT_THAT(get_problems(), HasSubstr("1 kept copies"));
  skip_final_checks();
}

}  // namespace
}  // namespace picket::sim
