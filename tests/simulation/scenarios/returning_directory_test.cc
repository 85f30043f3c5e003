// S33 and E11: a directory or a node that returns with the last bytes of a body supplies them.
#include <gtest/gtest-spi.h>

#include "map/members.h"
#include "simulation/scenarios/body_directory_scenario.h"

namespace picket::sim {
namespace {

class ReturningDirectories : public BodyDirectoryScenario {
 protected:
  ReturningDirectories() {
    options.settings["store_erase_time_ms"] = "20000";
    options.settings["client_cache_bytes"] = "0";
  }

  void expect_return_after_rolling_restart(const std::vector<NodeServer*>& nodes) {
    const BodyImages images = unmount_in_turn(nodes);
    run_for(20s);
    mount_directories(images);
    wait_until_settled();
    expect_values(values);
  }

  void start_three_holders() {
    options.node_racks = {0, 1, 2};
    options.body_directory_mask = 0;
    start_with_coded_objects("1+2");
  }

  // The other two members return as former ones. No other node can receive a replica.
  void continue_with_one_member() {
    b->kill();
    c->kill();
    proto::AdminRequest request;
    request.mutable_accept_loss()->set_all(true);
    wait_until([&] { return client->run_command(request).ok(); });
    b->start();
    c->start();
  }

  void expect_repair_from_stray(NodeServer& stray);

  // Returns a member that has been replaced while it was down, and has every body in full.
  NodeServer& replace_member_and_code() {
    options.node_racks = {0, 1, 2, 3, 4};
    options.settings["mark_out_delay_ms"] = "3000";
    options.group_count = 8;
    start_with_objects();
    run_for(2s);
    NodeServer& stray = cluster->get_node(
        cluster->get_map().get_group(cluster->find_group("key0")).members.front().node);
    std::erase_if(values, [&](const auto& item) {
      const GroupRecord& record = cluster->get_map().get_group(cluster->find_group(item.first));
      return !contains_node(record.members, stray.get_id());
    });
    stray.kill();
    wait_until([&] { return !cluster->get_map().get_node(stray.get_id()).in; });
    wait_until_clean();
    set_erasure_code("2+2");
    wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount; });
    wait_until_settled();
    return stray;
  }
};

TEST_F(ReturningDirectories, RestoreTheReplicasAfterARollingRestartWithoutThem) {
  start_with_objects();
  expect_return_after_rolling_restart({p, b, c});
}

TEST_F(ReturningDirectories, RestoreTheFragmentsAfterARollingRestartWithoutThem) {
  start_with_coded_objects();
  expect_return_after_rolling_restart(list_three_holders());
}

// The older indexes rebuild the fragments, and erase the locations that the current ones name.
TEST_F(ReturningDirectories, RestoreTheFragmentsAfterARollingRestartOnOlderDataDirectories) {
  options.node_racks = {0, 1, 2, 3, 4, 5, 6, 7};
  start_with_coded_objects();
  std::vector<NodeServer*> nodes;
  for (const Member holder : get_set().holders) {
    if (contains_node(get_record().members, holder.node)) continue;
    nodes.push_back(&cluster->get_node(holder.node));
  }
  ASSERT_GE(nodes.size(), 3);
  std::map<NodeServer*, ServerImage> images;
  for (NodeServer* node : nodes) images[node] = node->save_image();
  values.merge(put_objects("new", kObjectCount, kBodyBytes));
  wait_until([&] { return count_rows(proto::CODING_CODED) == values.size(); });
  const auto swap_data_directory = [&](NodeServer& node) {
    node.cut_power();
    images[&node].body_files = node.get_body_disk().get_image();
    node.restore_image(std::exchange(images[&node], node.save_image()));
    node.start();
  };
  for (NodeServer* node : nodes) {
    run_for(2s);
    swap_data_directory(*node);
    wait_until_booted(*node);
    wait_until_settled();
  }
  run_for(40s);
  for (NodeServer* node : nodes) swap_data_directory(*node);
  run_for(5s);
  wait_until_settled();
  expect_values(values);
}

// The plan gives the node its groups back while their bodies are undecodable.
void ReturningDirectories::expect_repair_from_stray(NodeServer& stray) {
  const std::vector<NodeServer*> nodes = list_three_holders();
  for (NodeServer* node : nodes) {
    node->kill();
    node->get_body_disk().wipe();
    node->start();
  }
  wait_until([&] { return count_undecodable_bodies() == kObjectCount; });
  // The repair's requests are lost for longer than the node would need to catch up.
  drop_messages({.to = &stray, .kind = GroupMessage::kBodyRequest});
  stray.start();
  stray.get_host().get_process()->background_latency = {100ms, 100ms};  // For a split.
  run_for(20s);
  clear_message_rules();
  wait_until([&] { return count_undecodable_bodies() == kObjectCount - values.size(); }, 2min);
  expect_values(values);
  put_objects("key", kObjectCount, kBodyBytes);
}

TEST_F(ReturningDirectories, StraySuppliesTheLastFullCopiesBeforeItCatchesUp) {
  expect_repair_from_stray(replace_member_and_code());
}

// It lists no replica until its own split has ended.
TEST_F(ReturningDirectories, NodeThatMissedASplitSuppliesTheLastFullCopies) {
  options.settings["split_delay_ms"] = "0";
  NodeServer& stray = replace_member_and_code();
  proto::AdminRequest request;
  request.mutable_split_groups()->set_force(true);
  ASSERT_TRUE(client->run_command(request).ok());
  wait_until([&] { return cluster->get_map().groups.size() == 16; }, 2min);
  wait_until_settled();
  expect_repair_from_stray(stray);
}

// The node's replica is coded already, but the monitors cannot know that.
TEST_F(ReturningDirectories, AnotherNodeReplacesALostMemberBesideAnUndecodableBody) {
  options.node_racks = {0, 1, 2, 3, 4, 5};
  options.body_directory_mask = 0;
  start_with_coded_objects();
  for (const uint32_t index : {0, 1, 2}) corrupt_fragment("key0", index);
  scrub_cluster();
  wait_until([&] { return count_undecodable_bodies() == 1; });
  const auto replace_member = [&](NodeServer& node) {
    change_node(node, proto::NODE_MARK_OUT);
    wait_until([&] { return !contains_node(get_record().members, node.get_id()); }, 2min);
  };
  replace_member(*c);
  change_node(*c, proto::NODE_MARK_IN);
  change_node(*c, proto::NODE_SET_WEIGHT, 100);  // It is then a target.
  run_for(10s);
  b->kill();
  wait_until([&] { return !is_up(*b); });
  replace_member(*b);
  b->start();
  remove_object("key0");
}

// Both other targets have an old replica. The delete that ends their wait needs a second member.
TEST_F(ReturningDirectories, SoleMemberGetsASecondOneBesideAnUndecodableBody) {
  start_three_holders();
  for (const uint32_t index : {0, 1, 2}) corrupt_fragment("key0", index);
  scrub_cluster();
  wait_until([&] { return count_undecodable_bodies() == 1; });
  drop_messages({.condition = is_fragment_read});
  continue_with_one_member();
  wait_until([&] { return get_record().members.size() >= 2; });
  // The third follows once the repair has its answer.
  clear_message_rules();
  wait_until([&] { return get_record().members.size() == kReplicaCount; }, 2min);
  remove_object("key0");
}

// The repair cannot report that it has asked every source, so the third node keeps its old replica.
TEST_F(ReturningDirectories, KnownIssueThirdMemberReturnsBesideAnUndecodableBodyAndADownHolder) {
  options.node_racks = {0, 1, 2, 3};
  options.body_directory_mask = 0;
  start_with_coded_objects("1+3");
  for (const uint32_t index : {0, 1, 2, 3}) corrupt_fragment("key0", index);
  scrub_cluster();
  wait_until([&] { return count_undecodable_bodies() == 1; });
  d->kill();
  wait_until([&] { return !is_up(*d); });
  continue_with_one_member();
  run_for(2min);
  const size_t member_count = get_record().members.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(member_count, kReplicaCount), "member_count");
  d->start();
  wait_until([&] { return get_record().members.size() == kReplicaCount; }, 2min);
  remove_object("key0");
}

// The repair of two holders makes no progress.
TEST_F(ReturningDirectories, ThirdMemberReturnsWhileExactlyKHoldersAreComplete) {
  start_three_holders();
  drop_messages({.condition = is_fragment_store});
  for (const uint32_t index : {0, 1}) corrupt_fragment("key0", index);
  scrub_cluster();
  continue_with_one_member();
  wait_until([&] { return get_record().members.size() == kReplicaCount; });
  clear_message_rules();
}

}  // namespace
}  // namespace picket::sim
