// S16: empty, old and damaged disks.
#include <gmock/gmock.h>

#include "proto/envelope.pb.h"
#include "test_cluster.h"

namespace picket::raft {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

bool elects_leader_within(TestCluster& cluster, Duration timeout) {
  return cluster.world.run_until([&] { return cluster.find_leader().has_value(); }, timeout);
}

void restart_with_image(TestCluster& cluster, uint32_t id, const sim::DiskImage& image,
                        bool keeps_marker) {
  keeps_marker ? cluster.kill(id) : cluster.get_host(id).cut_power();
  cluster.get_disk(id).restore_image(image);
  cluster.start(id);
}

// Gives each leader among `ids` a chance to commit a conflicting command.
void propose_to_leaders(TestCluster& cluster, const std::vector<uint32_t>& ids) {
  for (int round = 0; round < 10; ++round) {
    cluster.world.run_for(1s);
    for (const uint32_t id : ids) {
      if (cluster.get_log(id).is_leader()) {
        cluster.get_log(id).propose("conflict");
      }
    }
  }
}

// Returns the cluster's violation, which includes that monitor `id` never applies the command x.
std::string heal_and_find_violation(TestCluster& cluster, uint32_t id) {
  cluster.get_network().heal();
  if (!cluster.wait_until_converged() || !cluster.has_applied(id, "x")) {
    cluster.report_violation("x is lost");
  }
  return cluster.violation;
}

TEST(Bootstrap, NeedsTheFlagOnEveryMonitor) {
  TestCluster cluster(3);
  cluster.start(0);
  cluster.start(1);
  EXPECT_FALSE(elects_leader_within(cluster, 20min));
  cluster.start(2, false);
  EXPECT_FALSE(elects_leader_within(cluster, 10s));
  cluster.kill(2);
  cluster.start(2);
  EXPECT_TRUE(elects_leader_within(cluster, 500ms));
}

TEST(Bootstrap, WipedMajorityWithTheFlagCreatesNoSecondCluster) {
  TestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.commit(0, "a"));
  cluster.world.run_for(10ms);
  cluster.kill(0);
  restart_with_image(cluster, 1, {}, true);
  restart_with_image(cluster, 2, {}, false);
  EXPECT_FALSE(elects_leader_within(cluster, 20min));
  cluster.start(0);
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_THAT(cluster.get_monitor(1).commands, ElementsAre("a"));
}

// Monitor 1 elects monitor 0 and acknowledges x, then forgets both while monitor 0 is cut off.
std::string forget_vote(bool is_wiped, bool keeps_marker) {
  TestCluster cluster(3);
  cluster.start_all();
  const sim::DiskImage old_image = cluster.get_disk(1).get_image();
  cluster.partition({2});
  cluster.kill(0);
  cluster.start(0);
  cluster.elect(0);
  EXPECT_TRUE(cluster.commit(0, "x"));
  cluster.get_network().heal();
  cluster.partition({0});
  restart_with_image(cluster, 1, is_wiped ? sim::DiskImage() : old_image, keeps_marker);
  propose_to_leaders(cluster, {1, 2});
  return heal_and_find_violation(cluster, 2);
}

TEST(Trust, EmptyOrOldMonitorElectsNoSecondLeader) {
  for (const bool is_wiped : {false, true}) {
    for (const bool keeps_marker : {false, true}) {
      EXPECT_EQ(forget_vote(is_wiped, keeps_marker), "");
      const WeakenedRule rule("raft_trust_unverified_monitor");
      EXPECT_NE(forget_vote(is_wiped, keeps_marker), "");
    }
  }
}

// Of five monitors, M1 acknowledges x and is rolled back. M2 then receives x, M0 commits it, and
// M1 and M4 vote for M3.
std::string commit_with_forgotten_acknowledgement() {
  TestCluster cluster(5);
  cluster.start_all();
  const sim::DiskImage old_image = cluster.get_disk(1).get_image();
  cluster.partition({0, 1});
  EXPECT_FALSE(cluster.commit(0, "x", 10ms));
  restart_with_image(cluster, 1, old_image, false);
  cluster.get_network().heal();
  cluster.partition({0, 2});
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.has_applied(0, "x"); }, 300ms));
  propose_to_leaders(cluster, {1, 3, 4});
  return heal_and_find_violation(cluster, 3);
}

TEST(Trust, EntrySurvivesRollbackOfEarlierAcknowledger) {
  EXPECT_EQ(commit_with_forgotten_acknowledgement(), "");
  const WeakenedRule rule("raft_trust_unverified_monitor");
  EXPECT_NE(commit_with_forgotten_acknowledgement(), "");
}

// Monitors 0 and 1 commit x. Monitor 1 is wiped, and receives only the entries before x again.
std::string refill_part_of_the_log() {
  TestCluster cluster(3);
  cluster.settings.chunk_bytes = 200;
  cluster.start_all();
  EXPECT_TRUE(cluster.commit(0, std::string(1000, 'a')));
  cluster.partition({2});
  EXPECT_TRUE(cluster.commit(0, "x"));
  cluster.get_network().set_filter([](const sim::MessageView& message) {
    const bool has_x = std::ranges::count(message.envelope.raft().append().entries(), "x",
                                          &proto::RaftEntry::command) > 0;
    return has_x ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  restart_with_image(cluster, 1, {}, true);
  cluster.world.run_for(200ms);
  cluster.get_network().set_filter({});
  cluster.get_network().heal();
  cluster.partition({0});
  propose_to_leaders(cluster, {1, 2});
  return heal_and_find_violation(cluster, 2);
}

TEST(Trust, PartlyRefilledMonitorElectsNoLeader) {
  EXPECT_EQ(refill_part_of_the_log(), "");
  const WeakenedRule rule("raft_verify_with_any_entry");
  EXPECT_NE(refill_part_of_the_log(), "");
}

// Monitor 1 knows monitor 2 only as a learner. Monitors 0 and 2 commit x, and 0 is wiped.
std::string wipe_after_unseen_promotion() {
  TestCluster cluster(2);
  cluster.start_all();
  EXPECT_TRUE(cluster.change_monitor(2, TestCluster::get_address(2)).ok());
  cluster.start(2);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.get_log(2).is_verified(); }, 1s));
  cluster.partition({1});
  cluster.world.run_for(200ms);
  EXPECT_TRUE(cluster.commit(0, "x"));
  cluster.get_network().heal();
  cluster.partition({2});
  restart_with_image(cluster, 0, {}, true);
  propose_to_leaders(cluster, {0, 1});
  return heal_and_find_violation(cluster, 1);
}

TEST(Trust, UnanimityIncludesLearners) {
  EXPECT_EQ(wipe_after_unseen_promotion(), "");
  const WeakenedRule rule("raft_unanimity_of_voters_only");
  EXPECT_NE(wipe_after_unseen_promotion(), "");
}

// Monitor 2 leads, removes itself and has the newest log. The others do not know that its removal
// committed, so their unanimous election needs its vote.
TEST(Trust, RemovedMonitorWithNewestLogDoesNotBlockElection) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.kill(0);
  cluster.start(0);
  cluster.elect(2);
  cluster.get_log(2).change_monitor(2, "", [](const Status&) {});
  cluster.world.run_for(0ms);
  cluster.get_network().set_filter([](const sim::MessageView& view) {
    return view.sender.id == 2 ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  cluster.get_log(2).propose("a");
  cluster.world.run_for(50ms);
  cluster.get_network().set_filter({});
  for (uint32_t id = 0; id < 3; ++id) {
    cluster.reboot(id);
  }
  cluster.world.run_for(5s);
  EXPECT_THAT(cluster.find_leader(), testing::Optional(testing::Ne(2)));
  EXPECT_THAT(cluster.committed_commands, ElementsAre("a"));
}

TEST(Trust, PowerLossRightAfterARemovalDoesNotWaitForTheRemovedMonitor) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestCluster cluster(3, seed);
    cluster.start_all();
    // Monitor 0 leads, and removes itself in every second seed.
    const uint32_t removed_id = seed % 2;
    if (removed_id != 0) cluster.kill(removed_id);
    ASSERT_TRUE(cluster.change_monitor(removed_id, "").ok());
    for (uint32_t id = 0; id < 3; ++id) {
      id == removed_id ? cluster.kill(id) : cluster.reboot(id);
    }
    cluster.world.run_for(10s);
    EXPECT_TRUE(cluster.find_leader().has_value()) << "seed " << seed;
  }
}

TEST(Trust, RebootedMonitorsReachAddedMonitorWhoseRemovalIsUncommitted) {
  TestCluster cluster(2);
  cluster.start_all();
  cluster.start(2);
  ASSERT_TRUE(cluster.change_monitor(2, TestCluster::get_address(2)).ok());
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.world.run_for(50ms);
  cluster.partition({0});
  cluster.get_log(0).change_monitor(2, "", [](const Status&) {});
  cluster.world.run_for(50ms);
  cluster.reboot(0);
  cluster.reboot(1);
  restart_with_image(cluster, 2, {}, false);
  cluster.get_network().heal();
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(Trust, WipedMonitorFollowsLeaderThatItsConfigurationFileLacks) {
  TestCluster cluster(2);
  cluster.start_all();
  cluster.start(2);
  ASSERT_TRUE(cluster.change_monitor(2, TestCluster::get_address(2)).ok());
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.world.run_for(50ms);
  cluster.kill(0);
  cluster.elect(2);
  cluster.start(0);
  restart_with_image(cluster, 1, {}, false);
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(Trust, MarkerKeepsCrashedMonitorsVerified) {
  TestCluster cluster(3);
  cluster.start_all();
  for (uint32_t id = 0; id < 3; ++id) {
    cluster.kill(id);
  }
  for (uint32_t id = 0; id < 2; ++id) {
    cluster.start(id);
    cluster.kill(id);  // Before the boot is on disk.
    cluster.start(id);
    EXPECT_TRUE(cluster.get_log(id).is_verified());
  }
  EXPECT_TRUE(elects_leader_within(cluster, 1s));
}

TEST(Trust, UnanimousElectionFollowsPowerLossOfAllMonitors) {
  TestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.commit(0, "a"));
  for (uint32_t id = 0; id < 3; ++id) {
    cluster.reboot(id);
    EXPECT_FALSE(cluster.get_log(id).is_verified());
  }
  ASSERT_TRUE(cluster.wait_until_converged(1s));
  EXPECT_THAT(cluster.get_monitor(2).commands, ElementsAre("a"));
}

// Five monitors lose power. Monitors 0 to 2 hold x; 0 never returns, and 1 is rolled back.
void roll_back_one_of_five(TestCluster& cluster, bool is_wiped) {
  cluster.start_all();
  const sim::DiskImage old_image = cluster.get_disk(1).get_image();
  cluster.partition({3, 4});
  EXPECT_TRUE(cluster.commit(0, "x"));
  for (uint32_t id = 0; id < 5; ++id) {
    cluster.get_host(id).cut_power();
  }
  cluster.get_network().heal();
  restart_with_image(cluster, 1, is_wiped ? sim::DiskImage() : old_image, false);
  cluster.start(3);
  cluster.start(4);
}

TEST(Trust, FourOfFiveRebootedMonitorsElectAtOnceAndKeepEveryCommand) {
  for (const bool is_wiped : {false, true}) {
    TestCluster cluster(5);
    roll_back_one_of_five(cluster, is_wiped);
    EXPECT_FALSE(elects_leader_within(cluster, 1h));
    cluster.start(2);
    ASSERT_TRUE(elects_leader_within(cluster, 500ms));
    ASSERT_TRUE(cluster.commit(cluster.wait_for_leader(), "y"));
    cluster.world.run_for(100ms);
    cluster.kill(4);  // Three verified monitors are a quorum again.
    ASSERT_TRUE(cluster.commit(cluster.wait_for_leader(), "z"));
    EXPECT_THAT(cluster.committed_commands, ElementsAre("x", "y", "z"));
    EXPECT_EQ(cluster.violation, "");
  }
  const WeakenedRule rule("raft_elect_by_unverified_majority");
  TestCluster cluster(5);
  roll_back_one_of_five(cluster, false);
  cluster.world.run_for(2s);
  cluster.start(0);
  cluster.start(2);
  EXPECT_NE(heal_and_find_violation(cluster, 3), "");
}

// Monitors 0 to 2 hold x. Monitor 0 is away, and the other two are wiped.
bool elects_leader_with_two_empty_disks() {
  TestCluster cluster(5);
  roll_back_one_of_five(cluster, true);
  restart_with_image(cluster, 2, {}, false);
  return elects_leader_within(cluster, 1min);
}

TEST(Trust, MajorityPlusOneHasAtMostOneDamagedVoter) {
  EXPECT_FALSE(elects_leader_with_two_empty_disks());
  const WeakenedRule rule("raft_count_two_damaged_votes");
  EXPECT_TRUE(elects_leader_with_two_empty_disks());
}

// Monitor 4 votes, and then receives no entry. The rolled-back monitor 1 may have voted for the
// absent monitor 0 in a later term, which monitor 4 could still elect.
bool commits_on_three_unverified_monitors() {
  TestCluster cluster(5);
  roll_back_one_of_five(cluster, false);
  cluster.start(2);
  cluster.get_network().set_filter([](const sim::MessageView& view) {
    return view.envelope.raft().has_append() && view.receiver.id == 4 ? sim::Verdict::kDrop
                                                                      : sim::Verdict::kDeliver;
  });
  return elects_leader_within(cluster, 10s);
}

TEST(Trust, LeaderOfUnverifiedMonitorsCommitsWithMajorityPlusOne) {
  EXPECT_FALSE(commits_on_three_unverified_monitors());
  const WeakenedRule rule("raft_commit_by_unverified_majority");
  EXPECT_TRUE(commits_on_three_unverified_monitors());
}

TEST(Trust, TwoVotersAreUnanimousAfterPowerLossDuringReplacement) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.kill(2);
  ASSERT_TRUE(cluster.change_monitor(2, "").ok());
  ASSERT_TRUE(cluster.commit(0, "a"));
  cluster.world.run_for(50ms);
  cluster.reboot(0);
  cluster.reboot(1);
  ASSERT_TRUE(cluster.wait_until_converged(1s));
  EXPECT_THAT(cluster.get_monitor(1).commands, ElementsAre("a"));
}

// Monitors 0 and 1 have rebooted, and monitor 2 is away.
void reboot_two_of_three(TestCluster& cluster) {
  cluster.start_all();
  EXPECT_TRUE(cluster.commit(0, "a"));
  cluster.world.run_for(10ms);
  cluster.get_host(2).cut_power();
  cluster.reboot(0);
  cluster.reboot(1);
}

void declare_lost(TestCluster& cluster, uint32_t lost_id) {
  for (const uint32_t id : {0, 1}) {
    EXPECT_TRUE(cluster.get_log(id).declare_lost({lost_id}).ok());
  }
}

TEST(Trust, RebootedMajorityWaitsUntilTheThirdIsDeclaredLost) {
  TestCluster cluster(3);
  reboot_two_of_three(cluster);
  EXPECT_FALSE(elects_leader_within(cluster, 1h));
  EXPECT_THAT(cluster.get_log(0).explain_missing_leader(), HasSubstr("`picket monitor lost 2`"));
  EXPECT_EQ(cluster.get_log(0).declare_lost({1}).code(), StatusCode::kConditionFailed);
  EXPECT_EQ(cluster.get_log(0).declare_lost({7}).code(), StatusCode::kNotFound);
  declare_lost(cluster, 2);
  ASSERT_TRUE(elects_leader_within(cluster, 500ms));
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader(), "b"));
  EXPECT_THAT(cluster.committed_commands, ElementsAre("a", "b"));

  // The declaration has ended with that election.
  cluster.world.run_for(10s);
  cluster.reboot(1);
  cluster.world.run_for(2s);
  EXPECT_FALSE(elects_leader_within(cluster, 1min));
}

TEST(Trust, DeclarationElectsALeaderBesideAnEmptyLearner) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.get_host(2).cut_power();
  ASSERT_TRUE(cluster.change_monitor(3, TestCluster::get_address(3)).ok());
  cluster.reboot(0);
  cluster.reboot(1);
  cluster.start(3, false);
  EXPECT_FALSE(elects_leader_within(cluster, 10s));
  EXPECT_THAT(cluster.get_log(0).explain_missing_leader(), HasSubstr("`picket monitor lost 2`"));
  declare_lost(cluster, 2);
  EXPECT_TRUE(elects_leader_within(cluster, 1s));
}

TEST(Trust, DeclarationDoesNotOutvoteKnownDamage) {
  TestCluster cluster(3);
  reboot_two_of_three(cluster);
  restart_with_image(cluster, 1, {}, false);
  cluster.world.run_for(5s);
  EXPECT_THAT(cluster.get_log(0).explain_missing_leader(), HasSubstr("`picket monitor rebuild`"));
  EXPECT_TRUE(cluster.get_log(0).declare_lost({2}).ok());
  EXPECT_FALSE(elects_leader_within(cluster, 1min));
}

// Monitor 2 returns after it was declared lost, and commits x with monitor 1, which is rolled back.
std::string roll_back_after_lost_monitor_returns() {
  TestCluster cluster(3);
  reboot_two_of_three(cluster);
  cluster.world.run_for(5s);
  declare_lost(cluster, 2);
  cluster.elect(1);
  cluster.start(2);
  EXPECT_TRUE(cluster.wait_until_converged());
  cluster.world.run_for(500ms);
  const sim::DiskImage old_image = cluster.get_disk(1).get_image();
  cluster.partition({0});
  EXPECT_TRUE(cluster.commit(1, "x"));
  cluster.get_network().heal();
  cluster.partition({2});
  restart_with_image(cluster, 1, old_image, false);
  propose_to_leaders(cluster, {0, 1});
  return heal_and_find_violation(cluster, 0);
}

TEST(Trust, DeclarationEndsWhenTheMonitorReturns) {
  EXPECT_EQ(roll_back_after_lost_monitor_returns(), "");
  const WeakenedRule rule("raft_omit_returned_monitor");
  EXPECT_NE(roll_back_after_lost_monitor_returns(), "");
}

TEST(Trust, DeclarationExcludesEmptyAndRolledBackMonitors) {
  for (const bool is_wiped : {false, true}) {
    TestCluster cluster(3);
    cluster.start_all();
    const sim::DiskImage old_image = cluster.get_disk(1).get_image();
    ASSERT_TRUE(cluster.commit(0, "a"));
    cluster.world.run_for(10ms);
    cluster.kill(0);
    restart_with_image(cluster, 1, is_wiped ? sim::DiskImage() : old_image, true);
    cluster.world.run_for(100ms);
    cluster.reboot(1);  // The flag is on disk by now.
    cluster.world.run_for(5s);
    EXPECT_TRUE(cluster.get_log(2).declare_lost({0}).ok());
    EXPECT_FALSE(elects_leader_within(cluster, 30min));
  }
}

// Monitor 0 is declared lost at the moment that monitor 2 hears the rolled-back monitor 1 again.
TEST(Trust, MonitorThatWasCutOffDeclaresNobodyAbsent) {
  for (const bool is_cut_off_from_all : {false, true}) {
    TestCluster cluster(3);
    cluster.start_all();
    const sim::DiskImage old_image = cluster.get_disk(1).get_image();
    cluster.get_network().partition({&cluster.get_host(2)}, {&cluster.get_host(0)});
    if (is_cut_off_from_all) {
      cluster.partition({2});
    }
    ASSERT_TRUE(cluster.commit(0, "a"));
    cluster.world.run_for(20min);
    cluster.kill(0);
    restart_with_image(cluster, 1, old_image, false);
    cluster.get_network().heal();
    std::ignore = cluster.get_log(2).declare_lost({0});
    EXPECT_FALSE(elects_leader_within(cluster, 9min));
  }
}

TEST(Trust, WholeClusterStartsFromOneConsistentCopy) {
  TestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.commit(0, "a"));
  std::vector<sim::DiskImage> images(3);
  for (uint32_t id = 0; id < 3; ++id) {
    images[id] = cluster.get_disk(id).get_image();
  }
  ASSERT_TRUE(cluster.commit(0, "b"));
  cluster.world.run_for(10ms);
  cluster.committed_commands.pop_back();
  for (uint32_t id = 0; id < 3; ++id) {
    restart_with_image(cluster, id, images[id], true);
  }
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_THAT(cluster.get_monitor(0).commands, ElementsAre("a"));
}

// The cluster grows from one monitor to three, and monitor 0 starts first, on its earlier disk.
std::string restore_disk_of_former_single_monitor() {
  TestCluster cluster(1);
  cluster.start_all();
  const sim::DiskImage old_image = cluster.get_disk(0).get_image();
  cluster.listed_count = 3;
  for (const uint32_t id : {1, 2}) {
    cluster.start(id);
    EXPECT_TRUE(cluster.change_monitor(id, TestCluster::get_address(id)).ok());
    EXPECT_TRUE(cluster.wait_until_converged());
    cluster.world.run_for(100ms);
  }
  EXPECT_TRUE(cluster.commit(0, "x"));
  cluster.world.run_for(100ms);
  cluster.get_host(1).cut_power();
  cluster.get_host(2).cut_power();
  restart_with_image(cluster, 0, old_image, false);
  propose_to_leaders(cluster, {0});
  cluster.start(1);
  cluster.start(2);
  return heal_and_find_violation(cluster, 0);
}

TEST(Trust, OldDiskOfFormerSingleMonitorWaitsForListedMonitors) {
  EXPECT_EQ(restore_disk_of_former_single_monitor(), "");
  const WeakenedRule rule("raft_single_member_ignores_listed_monitors");
  EXPECT_NE(restore_disk_of_former_single_monitor(), "");
}

TEST(Trust, RebootedSingleMonitorLeadsOnceListedMonitorsVoteOrAreDeclaredLost) {
  TestCluster cluster(1);
  cluster.start_all();
  cluster.listed_count = 3;
  cluster.kill(0);
  cluster.start(0);
  EXPECT_TRUE(elects_leader_within(cluster, 1s));

  cluster.reboot(0);
  EXPECT_FALSE(elects_leader_within(cluster, 10s));
  EXPECT_THAT(cluster.get_log(0).explain_missing_leader(), HasSubstr("`picket monitor lost 1 2`"));
  EXPECT_TRUE(cluster.get_log(0).is_cluster_confirmed());
  EXPECT_TRUE(cluster.get_log(0).declare_lost({1, 2}).ok());
  EXPECT_TRUE(elects_leader_within(cluster, 1s));
  // The client repeats the command until a leader confirms it.
  EXPECT_TRUE(cluster.get_log(0).declare_lost({1, 2}).ok());
  EXPECT_EQ(cluster.get_log(0).declare_lost({3}).code(), StatusCode::kNotFound);

  cluster.reboot(0);
  cluster.start(1);
  cluster.start(2);
  EXPECT_TRUE(elects_leader_within(cluster, 3s));
}

// Monitor 1 moves to an empty directory, and commits x with a bare majority. It returns on the
// previous directory with that one's marker, beside the monitors that lack x.
std::string return_to_previous_directory(uint32_t monitor_count, uint64_t seed) {
  TestCluster cluster(monitor_count, seed);
  cluster.start_all();
  cluster.kill(1);
  const sim::DiskImage previous_image = cluster.get_disk(1).get_image();
  const std::span<const char> marker = cluster.get_disk(1).get_marker();
  const std::string previous_marker(marker.begin(), marker.end());
  std::vector<uint32_t> holder_ids{0};
  std::vector<uint32_t> outdated_ids{1, 2};
  if (monitor_count == 5) {
    holder_ids.push_back(3);
    outdated_ids.push_back(4);
    cluster.kill(4);  // It never learns of the move.
  }
  restart_with_image(cluster, 1, {}, false);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.get_log(1).is_verified(); }, 5s));
  cluster.kill(2);
  EXPECT_TRUE(cluster.commit(0, "x"));
  cluster.kill(1);
  for (const uint32_t id : holder_ids) {
    cluster.kill(id);
  }
  cluster.get_disk(1).restore_image(previous_image);
  std::ranges::copy(previous_marker, cluster.get_disk(1).get_marker().begin());
  for (const uint32_t id : outdated_ids) {
    cluster.start(id);
  }
  EXPECT_TRUE(cluster.get_log(1).is_verified());
  propose_to_leaders(cluster, outdated_ids);
  for (const uint32_t id : holder_ids) {
    cluster.start(id);
  }
  return heal_and_find_violation(cluster, 1);
}

TEST(Trust, MarkerOfAReplacedDirectoryVerifiesNothing) {
  for (const uint32_t monitor_count : {3, 5}) {
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      EXPECT_EQ(return_to_previous_directory(monitor_count, seed), "");
    }
    const WeakenedRule rule("raft_trust_replaced_directory");
    EXPECT_NE(return_to_previous_directory(monitor_count, 1), "");
  }
}

}  // namespace
}  // namespace picket::raft
