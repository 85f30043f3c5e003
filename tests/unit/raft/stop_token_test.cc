// S16: a monitor that stops in order while the quorum needs it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "proto/envelope.pb.h"
#include "test_cluster.h"

namespace picket::raft {
namespace {

using testing::HasSubstr;

// Monitor 2 is down, so monitor 0 becomes the holder of the token of monitor 1.
struct DegradedCluster : TestCluster {
  explicit DegradedCluster(uint32_t monitor_count = 3) : TestCluster(monitor_count) {
    start_all();
    for (uint32_t id = monitor_count / 2 + 1; id < monitor_count; ++id) kill(id);
    world.run_for(3s);
  }

  sim::DiskImage stop_and_copy(uint32_t id) {
    stop_in_order(id);
    get_host(id).cut_power();
    return get_disk(id).get_image();
  }

  void restore_and_start(uint32_t id, const sim::DiskImage& image) {
    get_host(id).cut_power();
    get_disk(id).restore_image(image);
    start(id);
  }

  bool elects_leader() {
    return world.run_until([&] { return find_leader().has_value(); }, 10s);
  }

  // Monitors 1 and 2 commit x without monitor 0. Monitor 1 then returns on `image`, and reaches
  // only monitor 0. Returns whether x is lost.
  bool loses_command_after_restore(const sim::DiskImage& image) {
    partition({0});
    start(2);
    world.run_for(5s);
    const std::optional<uint32_t> leader = find_leader();
    if (!leader || !commit(*leader, "x")) return false;
    get_network().heal();
    partition({2});
    restore_and_start(1, image);
    return elects_conflicting_leader({0, 1});
  }

  bool elects_conflicting_leader(const std::vector<uint32_t>& ids) {
    world.run_for(10s);
    for (const uint32_t id : ids) {
      if (get_log(id).is_leader()) std::ignore = commit(id, "conflict");
    }
    return !violation.empty();
  }
};

void expect_rule_prevents_loss(const char* rule, bool (*loses_command)()) {
  EXPECT_FALSE(loses_command());
  const WeakenedRule weakened(rule);
  EXPECT_TRUE(loses_command());
}

TEST(StopToken, BareMajorityElectsALeaderAfterEachOrderlyReboot) {
  for (const uint32_t monitor_count : {3, 5}) {
    DegradedCluster cluster(monitor_count);
    // The leader has not stepped down yet after the shorter times.
    for (const Duration downtime : {Duration(0s), Duration(300ms), Duration(1min)}) {
      for (const uint32_t id : {1, 0}) {
        cluster.stop_and_copy(id);
        cluster.world.run_for(downtime);
        cluster.start(id);
        cluster.world.run_for(3s);
        ASSERT_TRUE(cluster.elects_leader());
        ASSERT_TRUE(cluster.commit(cluster.wait_for_leader(),
                                   std::to_string(cluster.get_log(id).get_term())));
      }
    }
    EXPECT_EQ(cluster.violation, "");
  }
}

TEST(StopToken, OutlastsRestartsOfBothProcesses) {
  DegradedCluster cluster;
  cluster.stop_and_copy(1);
  cluster.stop_in_order(0);
  for (int count = 0; count < 2; ++count) {
    cluster.start(1);
    cluster.world.run_for(1s);
    cluster.kill(1);
  }
  cluster.start(1);
  cluster.start(0);
  EXPECT_TRUE(cluster.elects_leader());
}

TEST(StopToken, MonitorsThatStopTogetherKeepTheirMarkers) {
  DegradedCluster cluster;
  cluster.get_log(0).announce_stop();
  cluster.stop_in_order(1);
  cluster.stop_in_order(0);
  for (const uint32_t id : {1, 2}) cluster.start(id);
  EXPECT_TRUE(cluster.elects_leader());
}

TEST(StopToken, MonitorThatNoQuorumNeedsKeepsItsMarker) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.stop_in_order(1);
  cluster.start(1);
  EXPECT_TRUE(cluster.get_log(1).is_verified());
}

TEST(StopToken, VerifiesOnlyOneBoot) {
  expect_rule_prevents_loss("raft_reuse_stop_token", [] {
    DegradedCluster cluster;
    const sim::DiskImage image = cluster.stop_and_copy(1);
    cluster.start(1);
    cluster.world.run_for(3s);
    return cluster.loses_command_after_restore(image);
  });
}

TEST(StopToken, VerifiesNoImageOfAnEarlierStop) {
  expect_rule_prevents_loss("raft_accept_any_stop_token", [] {
    DegradedCluster cluster;
    const sim::DiskImage image = cluster.stop_and_copy(1);
    cluster.start(1);
    cluster.world.run_for(3s);
    // Monitor 0 stores a second token, but gets no entry with x.
    cluster.get_network().set_filter([](const sim::MessageView& view) {
      const bool is_dropped = view.receiver.id == 0 && view.envelope.raft().has_append();
      return is_dropped ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
    });
    cluster.start(2);
    cluster.world.run_for(1s);
    cluster.get_log(0).transfer_leadership();
    cluster.world.run_for(3s);
    EXPECT_TRUE(cluster.commit(cluster.wait_for_leader(), "x"));
    cluster.partition({2});
    cluster.world.run_for(3s);
    cluster.stop_in_order(1);
    cluster.restore_and_start(1, image);
    return cluster.elects_conflicting_leader({0, 1});
  });
}

TEST(StopToken, ReplacesTheMarker) {
  expect_rule_prevents_loss("raft_keep_marker_beside_stop_token", [] {
    DegradedCluster cluster;
    cluster.stop_in_order(1);
    const sim::DiskImage image = cluster.get_disk(1).get_image();
    cluster.partition({0});
    cluster.start(1);
    return cluster.loses_command_after_restore(image);
  });
}

TEST(StopToken, IsConfirmedOnlyOnceItsUseIsDurable) {
  expect_rule_prevents_loss("raft_confirm_unsynced_stop_token", [] {
    DegradedCluster cluster;
    const sim::DiskImage image = cluster.stop_and_copy(1);
    cluster.world.run_for(3s);
    // The holder's process dies before its write of the token's use reaches the disk.
    cluster.get_disk(0).set_hung(true);
    cluster.start(1);
    cluster.world.run_for(500ms);
    const sim::DiskImage holder_image = cluster.get_disk(0).get_image();
    cluster.partition({0});
    cluster.kill(0);
    cluster.get_disk(0).set_hung(false);
    cluster.get_disk(0).restore_image(holder_image);
    cluster.start(0);
    return cluster.loses_command_after_restore(image);
  });
}

// The holder's disk is restored and repaired first, so only one disk is old at a time.
TEST(StopToken, IsNotRevivedByAnOldDiskOfItsHolder) {
  expect_rule_prevents_loss("raft_hold_stop_tokens_of_old_disk", [] {
    DegradedCluster cluster;
    const sim::DiskImage image = cluster.stop_and_copy(1);
    const sim::DiskImage holder_image = cluster.get_disk(0).get_image();
    for (const uint32_t id : {1, 2}) cluster.start(id);
    cluster.world.run_for(3s);
    cluster.restore_and_start(0, holder_image);
    EXPECT_TRUE(cluster.wait_until_converged());
    cluster.kill(2);
    return cluster.loses_command_after_restore(image);
  });
}

// Of five monitors, three others verify monitor 1 while its holder is cut off.
TEST(StopToken, IsVoidAfterAnotherVerification) {
  expect_rule_prevents_loss("raft_stop_token_outlives_verification", [] {
    DegradedCluster cluster(5);
    const sim::DiskImage image = cluster.stop_and_copy(1);
    cluster.partition({0});
    for (const uint32_t id : {3, 4, 1}) cluster.start(id);
    cluster.world.run_for(5s);
    cluster.partition({2});
    cluster.world.run_for(5s);
    EXPECT_TRUE(cluster.commit(cluster.wait_for_leader(), "x"));
    cluster.get_network().heal();
    cluster.partition({3, 4});
    cluster.partition({0});
    cluster.restore_and_start(1, image);
    cluster.world.run_for(2s);
    cluster.get_network().heal();
    cluster.partition({3, 4});
    return cluster.elects_conflicting_leader({0, 1, 2});
  });
}

TEST(StopToken, KnownIssueRestartedMonitorFormsAQuorumWithoutItsHolder) {
  DegradedCluster cluster;
  cluster.stop_in_order(1);
  cluster.kill(0);
  for (const uint32_t id : {1, 2}) cluster.start(id);
  const bool has_leader = cluster.elects_leader();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
  EXPECT_THAT(cluster.get_log(1).explain_missing_leader(), HasSubstr("picket monitor lost 0"));
  for (const uint32_t id : {1, 2}) ASSERT_TRUE(cluster.get_log(id).declare_lost({0}).ok());
  EXPECT_TRUE(cluster.elects_leader());
}

TEST(StopToken, KnownIssueOutlastsACrashDuringItsUse) {
  DegradedCluster cluster;
  cluster.stop_in_order(1);
  cluster.get_disk(0).set_hung(true);
  cluster.start(1);
  cluster.world.run_for(500ms);
  cluster.kill(1);
  cluster.get_disk(0).set_hung(false);
  cluster.world.run_for(500ms);
  cluster.start(1);
  const bool has_leader = cluster.elects_leader();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
}

TEST(StopToken, KnownIssueMonitorFormsAQuorumIfAnotherFailsDuringItsReboot) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.stop_in_order(1);
  cluster.kill(2);
  cluster.reboot(1);
  cluster.world.run_for(10s);
  const bool has_leader = cluster.find_leader().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
}

}  // namespace
}  // namespace picket::raft
