#include <gmock/gmock.h>

#include "command_fixture.h"
#include "monitor/commands/command_reply.h"

namespace picket::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST_F(CommandTest, CreatesAndDeletesBucketsWithoutReusingAnId) {
  EXPECT_EQ(create_bucket("No").code(), StatusCode::kInvalidArgument);
  ASSERT_TRUE(create_bucket("photos").ok());
  const BucketId id = admin->monitors->get_map().bucket_ids.at("photos");
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kAlreadyExists);
  const proto::BucketMark mark = mark_bucket("photos");
  EXPECT_TRUE(admin->monitors->get_map().buckets.at(id).deleting);
  EXPECT_TRUE(remove_bucket(mark).ok());
  ASSERT_TRUE(create_bucket("photos").ok());
  EXPECT_GT(map.bucket_ids.at("photos"), id);
}

TEST_F(CommandTest, PushesOnlyTheChangedBucket) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(create_bucket("bucket-" + std::to_string(index)).ok());
  }
  ASSERT_TRUE(wait_until_clean());
  world.run_for(1min);
  size_t max_bytes = 0;
  world.get_network().set_observer([&](const sim::MessageView& message) {
    if (!message.envelope.monitor().has_map_update()) return;
    max_bytes = std::max(max_bytes, message.bodies.front().size());
  });
  ASSERT_TRUE(create_bucket("photos").ok());
  ASSERT_TRUE(remove_bucket(mark_bucket("bucket-7")).ok());
  world.run_for(1s);
  world.get_network().set_observer({});
  EXPECT_THAT(max_bytes, testing::AllOf(testing::Gt(0), testing::Lt(150)));
  for (const ScriptedNode& node : nodes) {
    EXPECT_EQ(node.process->monitors->get_map().bucket_ids, map.bucket_ids);
  }
}

TEST_F(CommandTest, AnAbandonedMarkExpiresAndThenRemovesNothing) {
  ASSERT_TRUE(create_bucket("photos").ok());
  const proto::BucketMark mark = mark_bucket("photos");
  world.run_for(settings.bucket_mark_timeout + 2s);
  EXPECT_FALSE(map.buckets.begin()->second.deleting);
  EXPECT_EQ(remove_bucket(mark).code(), StatusCode::kConditionFailed);
  mark_bucket("photos");
  EXPECT_EQ(remove_bucket(mark).code(), StatusCode::kConditionFailed);
}

TEST_F(CommandTest, ARetryAtANewLeaderGetsTheFirstResult) {
  const uint32_t leader = *find_leader();
  world.get_network().set_filter([&](const sim::MessageView& message) {
    if (message.sender.id != leader || !message.envelope.monitor().has_command_reply()) {
      return sim::Verdict::kDeliver;
    }
    world.schedule(0s, [&] { monitor_hosts[leader]->cut_power(); });
    return sim::Verdict::kDrop;
  });
  EXPECT_TRUE(create_bucket("photos").ok());
  EXPECT_NE(find_leader(), leader);
}

TEST_F(CommandTest, ATimeoutIsDefiniteOnlyForAQuery) {
  const uint32_t leader = *find_leader();
  for (const auto& [id, host] : monitor_hosts) {
    if (id != leader) host->cut_power();
  }
  EXPECT_EQ(create_bucket("photos").code(), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(list_access_keys().status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(monitors[leader]->get_status().health(), "error");
}

TEST_F(CommandTest, OnlyAnAdministratorChangesTheClusterOrReadsKeys) {
  ASSERT_TRUE(put_access_key("first").ok());
  ClientProcess& client = add_client(false);
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name("photos");
  EXPECT_TRUE(run_command(request, &client).ok());
  for (ClientProcess* sender : {&client, nodes[0].process}) {
    EXPECT_EQ(list_access_keys(sender).status().code(), StatusCode::kPermissionDenied);
    request.mutable_get_backup();
    EXPECT_EQ(run_command(request, sender).status().code(), StatusCode::kPermissionDenied);
    request.set_set_recovery_paused(true);
    EXPECT_EQ(run_command(request, sender).status().code(), StatusCode::kPermissionDenied);
  }
  EXPECT_EQ(list_access_keys()->access_keys(0).secret(), "secret");
  const uint64_t version = map.access_key_version;
  request.mutable_revoke_access_key()->set_id("first");
  EXPECT_TRUE(run_command(request).ok());
  EXPECT_GT(map.access_key_version, version);
  EXPECT_EQ(list_access_keys()->access_keys_size(), 0);
}

TEST(Permission, AGatewayReadsAccessKeysAndAdministersNothing) {
  const Endpoint gateway{.role = Role::kClient, .is_gateway = true};
  proto::AdminRequest request;
  request.mutable_list_access_keys();
  EXPECT_TRUE(check_permission(gateway, request).ok());
  request.mutable_get_backup();
  EXPECT_EQ(check_permission(gateway, request).code(), StatusCode::kPermissionDenied);
  request.mutable_put_access_key();
  EXPECT_EQ(check_permission(gateway, request).code(), StatusCode::kPermissionDenied);
}

TEST(Permission, OnlyAdministratorsChangeDestinationsAndNoClientReadsThem) {
  const Endpoint gateway{.role = Role::kClient, .is_gateway = true};
  proto::AdminRequest request;
  request.mutable_list_destinations();
  EXPECT_TRUE(check_permission(gateway, request).ok());
  EXPECT_FALSE(check_permission({.role = Role::kClient}, request).ok());
  EXPECT_FALSE(check_permission({.role = Role::kNode}, request).ok());
  request.mutable_put_destination();
  EXPECT_FALSE(check_permission(gateway, request).ok());
  request.mutable_remove_destination();
  EXPECT_FALSE(check_permission(gateway, request).ok());
}

TEST_F(CommandTest, ListsAsManyDestinationsAsItStores) {
  proto::AdminRequest request;
  proto::Destination& destination = *request.mutable_put_destination();
  destination.set_url("https://example.com/");
  destination.set_secret("a secret");
  destination.set_region("us-east-1");
  destination.add_buckets("*");
  destination.set_ca_certificates(std::string(1950, 'c'));
  for (int index = 0; index < 200; ++index) {
    destination.set_name(std::to_string(index));
    ASSERT_TRUE(run_command(request).ok());
  }
  destination.set_name("another");
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kNoSpace);
  destination.set_name("0");
  EXPECT_TRUE(run_command(request).ok());
  destination.set_ca_certificates(std::string(20'000, 'c'));
  EXPECT_EQ(run_command(request).status().code(), StatusCode::kNoSpace);

  request.mutable_list_destinations();
  EXPECT_EQ(run_command(request)->destinations(199).secret(), "");
  request.mutable_list_destinations()->set_includes_secrets(true);
  EXPECT_EQ(run_command(request)->destinations(199).secret(), "a secret");
}

TEST_F(CommandTest, ValidatesSettingsAndNodeChanges) {
  proto::AdminRequest request;
  request.mutable_change_setting()->set_name("mark_out_delay_ms");
  request.mutable_change_setting()->set_value("soon");
  EXPECT_THAT(run_command(request).status().message(), HasSubstr("must be an integer"));
  request.mutable_change_setting()->set_value("30000");
  EXPECT_TRUE(run_command(request).ok());
  EXPECT_EQ(map.settings.at("mark_out_delay_ms"), "30000");
  request.mutable_change_setting()->set_reset(true);
  EXPECT_TRUE(run_command(request).ok());
  EXPECT_TRUE(map.settings.empty());
  EXPECT_EQ(change_node(9, proto::NODE_MARK_OUT).code(), StatusCode::kNotFound);
  EXPECT_THAT(change_node(0, proto::NODE_SET_WEIGHT, 1e-20).message(), HasSubstr("from 0.01"));
  EXPECT_EQ(change_node(0, proto::NODE_SET_WEIGHT, std::nan("")).code(),
            StatusCode::kInvalidArgument);
}

TEST_F(CommandTest, ExplainsAFailureInTheStatusTheEventLogAndOkToStop) {
  EXPECT_TRUE(is_ok_to_stop({0, 3}));
  EXPECT_FALSE(is_ok_to_stop({0, 1}));
  nodes[0].host.cut_power();
  world.run_for(5s);
  EXPECT_TRUE(is_ok_to_stop({3}));
  EXPECT_FALSE(is_ok_to_stop({1}));
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "warning");
  EXPECT_EQ(status.groups().degraded(), count_memberships(0));
  EXPECT_THAT(status.problems(), Contains("node 0 is down"));
  EXPECT_EQ(monitors[(*find_leader() + 1) % 3]->get_status().health(), "warning");
  proto::AdminRequest request;
  request.mutable_list_events()->set_limit(1);
  EXPECT_THAT(run_command(request)->events(0).text(), HasSubstr("node 0 is down: "));
}

TEST_F(CommandTest, RefusesToLoseRackSeparationUnlessForcedAndThenReportsIt) {
  proto::AdminRequest request;
  proto::NodeChange& change = *request.mutable_change_nodes();
  change.mutable_selector()->add_racks(2);
  for (const auto action : {proto::NODE_DRAIN, proto::NODE_MARK_OUT, proto::NODE_SET_WEIGHT}) {
    change.set_action(action);
    EXPECT_THAT(run_command(request).status().message(), HasSubstr("only 2 racks would be left"));
  }
  ASSERT_TRUE(change_node(2, proto::NODE_DRAIN).ok());
  EXPECT_EQ(change_node(5, proto::NODE_DRAIN).code(), StatusCode::kConditionFailed);
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(get_status().health(), "ok");

  change.set_force(true);
  ASSERT_TRUE(run_command(request).ok());
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(get_status().health(), "warning");
  EXPECT_EQ(get_status().groups().unseparated(), 20);
  request.mutable_get_group();
  EXPECT_THAT(run_command(request)->group().shared_domain(), HasSubstr("rack "));
}

TEST_F(CommandTest, WithoutTheSeparationCheckTheLastNodeOfARackIsDrained) {
  ASSERT_TRUE(change_node(2, proto::NODE_DRAIN).ok());
  test_hooks.weakened_rule = "drain_without_separation";
  EXPECT_TRUE(change_node(5, proto::NODE_DRAIN).ok());
}

TEST_F(CommandTest, ReportsTheSeparationThatAnAutomaticMarkOutLoses) {
  settings.mark_out_delay = 10s;
  for (const uint32_t id : {2, 5}) nodes[id].host.cut_power();
  world.run_for(15s);
  ASSERT_TRUE(wait_until_clean());
  EXPECT_THAT(get_status().problems(),
              Contains(HasSubstr("20 of 20 groups have two copies in one rack")));
}

TEST_F(CommandTest, OnlyAGroupThatStaysInactiveIsAnError) {
  const auto expect_no_error_until_clean = [&] {
    const auto is_clean = [&] {
      const proto::ClusterStatus status = get_status();
      EXPECT_NE(status.health(), "error") << status.DebugString();
      return status.groups().clean() == status.groups().total();
    };
    EXPECT_TRUE(wait_until(is_clean, 60s));
  };
  ASSERT_TRUE(change_node(0, proto::NODE_DRAIN).ok());
  expect_no_error_until_clean();
  monitor_hosts[*find_leader()]->kill_process();
  expect_no_error_until_clean();
  ASSERT_TRUE(change_node(1, proto::NODE_START_MAINTENANCE, 60'000).ok());
  expect_no_error_until_clean();

  nodes[2].edit_report = [](proto::NodeReport& report) {
    for (proto::GroupReport& group : *report.mutable_groups()) {
      group.set_phase(proto::GROUP_QUERYING);
    }
  };
  world.run_for(5s);
  EXPECT_EQ(get_status().health(), "error");
  EXPECT_EQ(get_status().groups().blocked(), count_primaries(2));
}

TEST_F(CommandTest, GroupThatActivatesBetweenTwoSamplesIsNotBlocked) {
  Duration next_activation_time = world.get_time();
  nodes[2].edit_report = [&](proto::NodeReport& report) {
    if (report.groups().empty()) return;
    if (world.get_time() >= next_activation_time) {
      next_activation_time = world.get_time() + 1500ms;
      return;
    }
    for (proto::GroupReport& group : *report.mutable_groups()) {
      group.set_phase(proto::GROUP_QUERYING);
    }
  };
  for (int step = 0; step < 60; ++step) {
    world.run_for(500ms);
    ASSERT_EQ(get_status().groups().blocked(), 0);
  }
}

TEST_F(CommandTest, ReportsASlowDiskThatTheCapKeepsFromDemotion) {
  for (const uint32_t id : {0, 1}) {
    nodes[id].report_template.mutable_disk()->set_sync_median_us(30'000);
    nodes[id].report_template.mutable_disk()->set_sync_max_us(150'000);
    world.run_for(20s);
  }
  EXPECT_THAT(get_status().problems(), Contains("node 0 is demoted as slow"));
  EXPECT_THAT(get_status().problems(), Contains(HasSubstr("node 1 is slow, but not demoted")));
}

TEST_F(CommandTest, AFollowerShowsNoErrorDuringAnElectionAndNoStaleStatusAfterIt) {
  const uint32_t leader = *find_leader();
  Monitor& follower = *monitors[(leader + 1) % 3];
  monitor_hosts[leader]->cut_power();
  EXPECT_FALSE(wait_until([&] { return follower.get_status().health() == "error"; }, 10s));
  monitor_hosts[(leader + 2) % 3]->cut_power();
  world.run_for(3s);
  EXPECT_EQ(follower.get_status().health(), "error");
  EXPECT_TRUE(follower.get_status().is_from_map());
}

TEST_F(CommandTest, ANewLeaderCallsNoGroupActiveBeforeItsPrimaryReports) {
  for (ScriptedNode& node : nodes) {
    node.edit_report = [](proto::NodeReport& report) { report.clear_groups(); };
  }
  monitor_hosts[*find_leader()]->kill_process();
  EXPECT_EQ(get_status().groups().active(), 0);
  proto::AdminRequest request;
  request.mutable_get_group();
  EXPECT_THAT(run_command(request)->group().explanation(), HasSubstr("has not reported"));
}

TEST_F(CommandTest, EstimatesTheRemainingRecoveryTime) {
  for (uint64_t second = 0; second < 20; ++second) {
    nodes[0].report_template.set_recovered_body_count(100 * second);
    nodes[0].report_template.set_missing_body_count(10000 - 100 * second);
    world.run_for(1s);
  }
  EXPECT_NEAR(get_status().recovery().remaining_s(), 81, 15);
  EXPECT_NEAR(get_status().recovery().done_fraction(), 0.19, 0.03);
}

TEST_F(CommandTest, AScrubFinishesWhenEveryRunningNodeHas) {
  proto::AdminRequest request;
  request.mutable_start_scrub();
  const uint64_t scrub_id = run_command(request)->scrub().scrub_id();
  request.mutable_get_scrub();
  for (uint32_t node = 1; node < nodes.size(); ++node) {
    nodes[node].report_template.mutable_scrub()->set_scrub_id(scrub_id);
    nodes[node].report_template.mutable_scrub()->set_object_count(10);
  }
  world.run_for(1s);
  EXPECT_FALSE(run_command(request)->scrub().finished());
  nodes[0].host.kill_process();
  nodes[0].start();
  world.run_for(1s);
  const proto::ScrubStatus scrub = run_command(request)->scrub();
  EXPECT_TRUE(scrub.finished());
  EXPECT_EQ(scrub.object_count(), 50);
  EXPECT_EQ(scrub.skipped_node_count(), 1);
}

TEST_F(CommandTest, ScrubCountsARestartedOutNodeAsSkippedWhileItIsAMember) {
  for (const bool is_paused : {true, false}) {
    proto::AdminRequest request;
    request.set_set_recovery_paused(is_paused);
    ASSERT_TRUE(run_command(request).ok());
    ASSERT_TRUE(is_paused ? change_node(0, proto::NODE_DRAIN).ok() : wait_until_clean());
    request.mutable_start_scrub();
    ASSERT_TRUE(run_command(request).ok());
    nodes[0].host.kill_process();
    nodes[0].start();
    world.run_for(3s);
    request.mutable_get_scrub();
    EXPECT_EQ(run_command(request)->scrub().skipped_node_count(), is_paused ? 1 : 0);
  }
}

TEST_F(CommandTest, OkToStopRefusesIfARemainingMemberHasAHungDisk) {
  nodes[0].report_template.mutable_disk()->set_sync_max_us(40'000'000);
  world.run_for(10s);
  ASSERT_EQ(get_status().groups().degraded(), 0);
  EXPECT_FALSE(is_ok_to_stop({1, 4}));
  EXPECT_TRUE(is_ok_to_stop({0, 3}));
}

TEST_F(CommandTest, OkToStopRefusesIfTheRemainingMembersDoNotReachEachOther) {
  for (const uint32_t id : {0, 1}) {
    ASSERT_TRUE(change_node(id, proto::NODE_SET_PRIMARY_AFFINITY, 0).ok());
  }
  ASSERT_TRUE(wait_until([&] { return count_primaries(0) + count_primaries(1) == 0; }, 60s));
  nodes[0].edit_report = [&](proto::NodeReport& report) {
    proto::Suspect& suspect = *report.add_suspects();
    suspect.set_node(1);
    suspect.set_boot_id(to_number(map.nodes[1].boot_id));
  };
  world.run_for(10s);
  ASSERT_TRUE(wait_until_clean());
  EXPECT_FALSE(is_ok_to_stop({2, 5}));
  EXPECT_TRUE(is_ok_to_stop({0, 3}));
}

TEST_F(CommandTest, SeparationIsCheckedWhileOnlyThreeOfMoreNodesAreIn) {
  for (const uint32_t id : {0, 1, 2}) ASSERT_TRUE(change_node(id, proto::NODE_MARK_OUT).ok());
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(change_node(5, proto::NODE_MARK_OUT).code(), StatusCode::kConditionFailed);
  ASSERT_TRUE(change_node(0, proto::NODE_MARK_IN).ok());
  ASSERT_TRUE(wait_until_clean());
  EXPECT_EQ(get_status().groups().unseparated(), 0);
}

TEST_F(CommandTest, ForgottenGatewayStaysForgottenAfterTheLeaderCrashes) {
  proto::Envelope envelope;
  envelope.mutable_monitor()->mutable_ping()->mutable_server()->set_kind(
      proto::ServerReport::KIND_GATEWAY);
  monitors[*find_leader()]->on_message({.role = Role::kClient, .id = 99, .is_gateway = true},
                                       envelope, {});
  world.run_for(20s);
  ASSERT_EQ(get_status().gateways_size(), 1);
  proto::AdminRequest request;
  request.mutable_forget_gateways();
  EXPECT_THAT(run_command(request)->message(), HasSubstr("forgot 1"));
  monitor_hosts[*find_leader()]->cut_power();
  world.run_for(20s);
  EXPECT_EQ(get_status().gateways_size(), 0);
}

TEST_F(CommandTest, ClientsFollowTheReplacementOfEveryMonitor) {
  for (uint32_t id = 3; id < 6; ++id) {
    monitor_addresses.push_back("monitor" + std::to_string(id) + ":1");
    start_monitor(id);
    proto::AdminRequest request;
    request.mutable_change_monitor()->set_id(id);
    request.mutable_change_monitor()->set_address(monitor_addresses.back());
    ASSERT_TRUE(run_command(request).ok());
    world.run_for(12s);
    request.mutable_change_monitor()->set_id(id - 3);
    request.mutable_change_monitor()->clear_address();
    EXPECT_EQ(run_command(request).status().message(), "");
    world.run_for(2s);
    monitor_hosts[id - 3]->cut_power();
  }
  EXPECT_TRUE(create_bucket("photos").ok());
  EXPECT_TRUE(wait_until([&] { return get_status().health() == "ok"; }, 5s));
}

TEST_F(CommandTest, TheStateSurvivesSnapshotsAndARestartOfEveryMonitor) {
  settings.raft.log_file_bytes = 64 << 10;
  ASSERT_TRUE(put_access_key("first").ok());
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(create_bucket("bucket-" + std::to_string(index)).ok());
  }
  for (const auto& [id, host] : monitor_hosts) host->cut_power();
  for (uint32_t id = 0; id < 3; ++id) start_monitor(id);
  EXPECT_EQ(get_status().bucket_count(), 100);
  EXPECT_EQ(list_access_keys()->access_keys_size(), 1);
  EXPECT_TRUE(wait_until_clean());
}

TEST_F(CommandTest, ALeaderThatShutsDownHandsOverFirst) {
  const uint32_t leader = *find_leader();
  monitors[leader]->shut_down();
  world.run_for(999ms);  // It waits for the stop notices of nodes.
  ASSERT_EQ(find_leader(), leader);
  world.run_for(1ms);
  world.run_for(100ms);
  EXPECT_EQ(monitor_hosts[leader]->get_process(), nullptr);
  EXPECT_TRUE(find_leader().has_value());
}

TEST_F(CommandTest, AppliesAllOrNoneOfSeveralSettings) {
  proto::AdminRequest request;
  const auto add_setting = [&](const char* name, const char* value) {
    proto::SettingChange& change = *request.mutable_set_settings()->add_values();
    change.set_name(name);
    change.set_value(value);
  };
  add_setting("demote_slow_disks", "false");
  add_setting("heartbeat_interval_ms", "500");
  EXPECT_THAT(run_command(request).status().message(), HasSubstr("peer_timeout_ms is 800"));
  EXPECT_TRUE(map.settings.empty());
  add_setting("peer_timeout_ms", "2000");
  EXPECT_TRUE(run_command(request).ok());
  EXPECT_EQ(map.settings.size(), 3);
}

TEST_F(CommandTest, AddedMonitorsThatHaveAllMovedElectALeaderAndNameTheCorrection) {
  for (uint32_t id = 0; id < monitor_addresses.size(); ++id) {
    proto::AdminRequest request;
    request.mutable_change_monitor()->set_id(id);
    request.mutable_change_monitor()->set_address(monitor_addresses[id]);
    ASSERT_TRUE(run_command(request).ok());
  }
  world.run_for(1s);
  for (const auto& [id, host] : monitor_hosts) {
    host->cut_power();
    monitor_addresses[id].insert(0, "new-");
  }
  for (auto& [id, host] : monitor_hosts) {
    const sim::DiskImage image = host->get_disk().get_image();
    host = &world.add_host(monitor_addresses[id]);
    host->get_disk().restore_image(image);
    start_monitor(id);
  }
  ASSERT_TRUE(wait_until([this] { return find_leader().has_value(); }, 10s));
  admin = &add_client(true);
  world.run_for(5s);
  EXPECT_THAT(get_status().problems(),
              testing::Contains(testing::HasSubstr("`picket monitor add 1 new-monitor1:1`")));
}

}  // namespace
}  // namespace picket::test
