// The monitors keep the fragments that are still needed, and find those that the map lacks (E6,
// E10).
#include "base/test_hooks.h"
#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

class FragmentGuards : public ErasureScenario {
 protected:
  Result<proto::AdminResult> run_command(const proto::AdminRequest& request) {
    return cluster->get_admin().run_command(request);
  }

  proto::ClusterStatus get_status() {
    proto::AdminRequest request;
    request.mutable_get_status();
    return run_command(request)->status();
  }

  bool is_ok_to_stop(const NodeServer& node) {
    proto::AdminRequest request;
    request.mutable_check_stop()->add_nodes(to_number(node.get_id()));
    return run_command(request)->stop_check().ok();
  }

  uint32_t get_index(const NodeServer& holder) {
    return std::ranges::find(get_set().holders, holder.get_id(), &Member::node) -
           get_set().holders.begin();
  }

  std::string get_backup() {
    proto::AdminRequest request;
    request.mutable_get_backup();
    return run_command(request)->backup();
  }

  // Only `node`, if it is given, starts again.
  void rebuild_monitors(const std::string& backup, NodeServer* node = nullptr) {
    for (Server* server : cluster->get_servers()) server->cut_power();
    for (MonitorServer& monitor : cluster->get_monitors()) {
      monitor.wipe_disk();
      monitor.permit_bootstrap();
    }
    for (Server* server : cluster->get_servers()) {
      if (node == nullptr || server == node || server->get_endpoint().role == Role::kMonitor) {
        server->start();
      }
    }
    run_for(15s);
    proto::AdminRequest request;
    request.mutable_rebuild()->set_backup(backup);
    request.mutable_rebuild()->set_force(node != nullptr);
    ASSERT_TRUE(run_command(request).ok());
    run_for(30s);
  }

  // The leader then keeps the primary's last report of its holders.
  void drop_group_reports() {
    drop_messages({.from = &get_primary(), .condition = [](const MessageView& message) {
                     return message.envelope.monitor().node_report().has_groups();
                   }});
  }

  // Nodes 0 to 2 are the failure domain, and 3+2 would need all five nodes.
  void expect_reads_without_crowded_domain() {
    start_with_objects();
    EXPECT_EQ(run_command(make_erasure_command("3+2")).status().code(),
              StatusCode::kConditionFailed);
    run_for(20s);
    for (const uint32_t id : {0, 1, 2}) cluster->get_node(NodeId{id}).kill();
    run_for(5s);
    expect_values(values);
  }

  // With 2+2, the body then needs the fragment of `index`.
  void corrupt_two_other_fragments(const std::string& key, uint32_t index) {
    for (const uint32_t offset : {1, 2}) corrupt_fragment(key, (index + offset) % 4);
  }
};

TEST_F(FragmentGuards, DrainedNodeKeepsItsFragmentsUntilTheNewHolderHasThem) {
  start_with_coded_objects();
  NodeServer& drained = get_outside_holder();
  const uint32_t index = get_index(drained);
  drop_messages({.condition = is_fragment_store});
  change_node(drained, proto::NODE_DRAIN);
  wait_until([&] { return &get_holder(index) != &drained; });
  run_for(30s);
  EXPECT_EQ(get_status().nodes(to_number(drained.get_id())).fragment_range_count(), 1);
  corrupt_two_other_fragments("key3", index);
  expect_values(values);
  clear_message_rules();
  wait_until_settled(5min);
  wait_until(
      [&] { return get_status().nodes(to_number(drained.get_id())).fragment_range_count() == 0; });
}

TEST_F(FragmentGuards, ReturningDiskThatTheMapHasForgottenSuppliesTheLastFragments) {
  start_with_coded_objects();
  NodeServer& absent = get_outside_holder();
  const uint32_t index = get_index(absent);
  absent.kill();
  wait_until([&] { return !is_up(absent); });
  change_node(absent, proto::NODE_MARK_OUT);
  wait_until([&] { return &get_holder(index) != &absent && get_set().former_holders.empty(); },
             2min);
  corrupt_fragment("key3", index);
  corrupt_two_other_fragments("key3", index);
  scrub_cluster();
  wait_until([&] { return get_status().erasure().undecodable_count() == 1; });
  EXPECT_NE(get_status().health(), "ok");
  absent.start();
  wait_until_settled();
  expect_values(values);
}

TEST_F(FragmentGuards, NoHolderMayStopWhileAnotherIsBeingRepaired) {
  start_with_coded_objects();
  NodeServer& wiped = get_outside_holder();
  NodeServer& other = get_holder((get_index(wiped) + 1) % 4);
  EXPECT_TRUE(is_ok_to_stop(other));
  drop_messages({.condition = is_fragment_store});
  wiped.kill();
  wiped.wipe_disk();
  wiped.start();
  run_for(20s);
  EXPECT_FALSE(is_ok_to_stop(other));
  EXPECT_EQ(get_status().erasure().missing_fragment_count(), kObjectCount);
  clear_message_rules();
  wait_until([&] { return is_ok_to_stop(other); }, 5min);
}

TEST_F(FragmentGuards, RebootedHolderIsNotCompleteByAnEarlierReport) {
  start_with_coded_objects();
  NodeServer& rebooted = get_outside_holder();
  NodeServer& other = get_holder((get_index(rebooted) + 1) % 4);
  ASSERT_TRUE(is_ok_to_stop(other));
  drop_group_reports();
  rebooted.cut_power();
  rebooted.start();
  wait_until_booted(rebooted);
  run_for(200ms);
  EXPECT_FALSE(is_ok_to_stop(other));
  clear_message_rules();
  wait_until([&] { return is_ok_to_stop(other); });
}

TEST_F(FragmentGuards, NewHolderIsNotCompleteByTheReportOfAnEarlierSet) {
  options.node_racks = {0, 1, 2, 3, 4, 5, 6, 7};
  start_with_coded_objects();
  NodeServer& drained = get_outside_holder();
  const uint32_t index = get_index(drained);
  NodeServer& other = get_holder((index + 1) % 4);
  // A report names a holder only by its boot id, so the new holder must have the same.
  const auto get_boot_id = [&](const NodeServer& node) {
    return cluster->get_map().get_node(node.get_id()).boot_id;
  };
  for (const NodeServer& node : cluster->get_nodes()) {
    if (get_index(node) == 4 && get_boot_id(node) != get_boot_id(drained)) {
      change_node(node, proto::NODE_DRAIN);
    }
  }
  wait_until_settled();
  ASSERT_TRUE(is_ok_to_stop(other));
  drop_messages({.condition = is_fragment_store});
  drop_group_reports();
  change_node(drained, proto::NODE_DRAIN);
  wait_until([&] { return &get_holder(index) != &drained; });
  ASSERT_EQ(get_boot_id(get_holder(index)), get_boot_id(drained));
  EXPECT_FALSE(is_ok_to_stop(other));
  clear_message_rules();
  wait_until([&] { return is_ok_to_stop(other); }, 5min);
}

TEST_F(FragmentGuards, CodeThatWouldNotSurviveARackIsRefused) {
  options.node_racks = {0, 0, 0, 1, 2};
  expect_reads_without_crowded_domain();
}

TEST_F(FragmentGuards, CodeThatWouldNotSurviveAZoneIsRefused) {
  options.node_racks = {0, 3, 6, 1, 2};
  options.zone_count = 3;
  expect_reads_without_crowded_domain();
}

TEST_F(FragmentGuards, DrainOfANeededRackIsRefusedUntilAnotherIsAdded) {
  options.node_racks = {0, 1, 2, 3, 0};
  start_with_coded_objects();
  const proto::AdminRequest drain = make_node_command(NodeId{3}, proto::NODE_DRAIN);
  EXPECT_THAT(run_command(drain).status().message(), testing::HasSubstr("needs 4 racks"));
  cluster->add_node(4).start();
  wait_until([&] { return run_command(drain).ok(); });
  wait_until([&] { return get_status().nodes(3).fragment_range_count() == 0; }, 2min);
  EXPECT_TRUE(get_set().is_separated);
}

TEST_F(FragmentGuards, DrainIsRefusedIfItsFragmentsWouldFillTheOtherNodes) {
  options.node_racks = {0, 1, 2, 3, 4};
  options.settings.insert({{"store_reserve_bytes", "65536"},
                           {"store_min_segment_bytes", "65536"},
                           {"store_max_segment_bytes", "65536"},
                           {"store_burst_garbage_bytes", "0"},
                           {"store_max_space_amplification", "1.05"}});
  start_with_coded_objects();
  put_objects("large", 200, 30'000);
  wait_until_settled();
  run_for(1min);
  NodeServer& drained = get_outside_holder();
  // The drain adds 750 kB to each node, and only 100 kB fit below the limit of 85%.
  for (NodeServer& node : cluster->get_nodes()) {
    const proto::DiskReport disk = node.get_store().get_disk_report();
    const uint64_t data_bytes = disk.live_bytes() + disk.index_bytes();
    node.get_disk().conditions.capacity_bytes -=
        data_bytes + disk.garbage_bytes() + disk.free_bytes() - (data_bytes + 100'000) * 100 / 85;
  }
  run_for(5s);
  const proto::AdminRequest drain = make_node_command(drained.get_id(), proto::NODE_DRAIN);
  EXPECT_EQ(run_command(drain).status().code(), StatusCode::kNoSpace);
  for (NodeServer& node : cluster->get_nodes()) node.get_disk().conditions = {};
  wait_until([&] { return run_command(drain).ok(); });
}

TEST_F(FragmentGuards, RebuildAdoptsTheCodeOfTheRows) {
  start_with_coded_objects("1+2");
  const std::string backup = get_backup();
  set_erasure_code("replicas");
  wait_until([&] { return run_command(make_erasure_command("2+2")).ok(); }, 2min);
  wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount; });
  wait_until_settled();
  rebuild_monitors(backup);
  EXPECT_EQ(cluster->get_map().erasure_code, (ErasureCode{2, 2}));
  EXPECT_EQ(sum_metric("node_coding_encoded_bytes_total"), 0);
  expect_values(values);
}

TEST_F(FragmentGuards, RebuildLearnsASplitFromAHolderWithoutReplicas) {
  options.node_racks = {0, 1, 2, 3, 4, 5, 6};
  start_with_coded_objects("4+3");
  const std::string backup = get_backup();
  ASSERT_TRUE(run_command(make_split_command(2, false)).ok());
  wait_until([&] { return cluster->get_map().groups.size() == 2; }, 2min);
  wait_until_settled();
  const auto has_no_replica = [&](Member holder) {
    return cluster->get_node(holder.node).get_node().get_replica_statuses().empty();
  };
  const auto holder = std::ranges::find_if(get_set().holders, has_no_replica);
  ASSERT_NE(holder, get_set().holders.end());
  rebuild_monitors(backup, &cluster->get_node(holder->node));
  EXPECT_EQ(cluster->get_map().groups.size(), 2);
  // No member took part in that rebuild, so a second one restores the objects.
  rebuild_monitors(backup);
  expect_values(values);
}

TEST_F(FragmentGuards, RebuildFromABackupBeforeTheCodeMovesNoFragment) {
  start_with_objects();
  const std::string backup = get_backup();
  set_erasure_code("2+2");
  wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount; });
  wait_until_settled();
  const std::vector<Member> holders = get_set().holders;
  rebuild_monitors(backup);
  expect_values(values);
  ASSERT_FALSE(cluster->get_map().sets.empty());
  EXPECT_EQ(get_set().holders, holders);
  EXPECT_EQ(sum_metric("node_coding_repaired_bytes_total"), 0);
}

TEST_F(FragmentGuards, RowsOfAnotherCodeBlockStopsUntilTheMapHasThatCode) {
  options.node_racks = {0, 1, 2, 3};
  start_with_coded_objects("1+2");
  const std::string backup = get_backup();
  // The old fragments are never erased, and take more bytes than the new ones.
  drop_messages({.condition = [](const MessageView& message) {
    const proto::FragmentRequest& request = message.envelope.fragment_request();
    return message.envelope.monitor().has_fragment_release() ||
           (request.has_merge() && request.table().data_count() == 1 && message.bodies.empty());
  }});
  set_erasure_code("replicas");
  wait_until([&] { return run_command(make_erasure_command("2+2")).ok(); }, 2min);
  wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount; });
  ASSERT_EQ(get_row("key0").coding().data_count(), 2);
  // The rebuild misses the code, and the rows cannot be converted back.
  test_hooks.weakened_rule = "rebuild_keeps_old_code";
  for (NodeServer& node : cluster->get_nodes()) node.get_index().is_space_short = true;
  rebuild_monitors(backup);
  ASSERT_EQ(count_rows(proto::CODING_CODED), kObjectCount);
  EXPECT_FALSE(cluster->is_clean());
  EXPECT_FALSE(is_ok_to_stop(*d));
  EXPECT_THAT(get_problems(), testing::HasSubstr("10 bodies have another code"));

  test_hooks.weakened_rule.clear();
  wait_until([&] { return cluster->get_map().erasure_code == ErasureCode{2, 2}; });
  for (NodeServer& node : cluster->get_nodes()) node.get_index().is_space_short = false;
  clear_message_rules();
  wait_until_clean();
  expect_values(values);
}

}  // namespace
}  // namespace picket::sim
