// Elections, replication, snapshots and membership with intact disks. Times are simulated.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <iostream>

#include "proto/envelope.pb.h"
#include "raft/log_recovery.h"
#include "test_cluster.h"

namespace picket::raft {
namespace {

using testing::ElementsAre;

TEST(Replication, AppliesCommandsInOrderOnEveryMonitor) {
  for (const uint32_t monitor_count : {1, 2, 3, 5}) {
    TestCluster cluster(monitor_count);
    cluster.start_all();
    cluster.get_log(0).propose("a");
    cluster.get_log(0).propose("");
    ASSERT_TRUE(cluster.commit(0, "b"));
    ASSERT_TRUE(cluster.wait_until_converged());
    EXPECT_THAT(cluster.get_monitor(monitor_count - 1).commands, ElementsAre("a", "", "b"));
  }
}

TEST(Replication, ReplacesSilentOrKilledLeaderQuickly) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    TestCluster cluster(seed % 4 < 2 ? 3 : 5, seed);
    cluster.start_all();
    cluster.world.run_for(cluster.world.get_random().draw_duration({0ms, 100ms}));
    const bool is_silent = seed % 2 == 0;
    is_silent ? cluster.get_host(0).cut_power() : cluster.kill(0);
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.find_leader().has_value(); },
                                        is_silent ? 250ms : 50ms))
        << "seed " << seed;
  }
}

TEST(Replication, KeepsLeaderThroughShortPausesAndReturningFollower) {
  TestCluster cluster(3);
  cluster.start_all();
  const uint64_t term = cluster.get_log(0).get_term();
  for (uint32_t round = 0; round < 30; ++round) {
    sim::Process& process = *cluster.get_host(round % 3).get_process();
    process.pause();
    cluster.world.run_for(round % 3 == 0 ? 100ms : 3s);
    process.resume();
    cluster.world.run_for(170ms);
  }
  cluster.partition({2});
  cluster.world.run_for(10s);
  cluster.get_network().heal();
  cluster.world.run_for(2s);
  EXPECT_TRUE(cluster.get_log(0).is_leader());
  EXPECT_EQ(cluster.get_log(0).get_term(), term);
}

// Monitor 0 leads, pauses for 40 s and resumes. Its successor then stalls for `stall`. Returns
// whether the successor keeps its term.
bool keeps_successor_after_resume(Duration stall) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.get_host(0).get_process()->pause();
  cluster.world.run_for(40s);
  const uint32_t successor = cluster.wait_for_leader();
  const uint64_t term = cluster.get_log(successor).get_term();
  cluster.get_host(0).get_process()->resume();
  cluster.get_host(successor).get_process()->pause();
  cluster.world.run_for(stall);
  cluster.get_host(successor).get_process()->resume();
  cluster.world.run_for(3s);
  return cluster.get_log(successor).get_term() == term;
}

TEST(Replication, LeaderThatResumesCausesNoElection) {
  EXPECT_TRUE(keeps_successor_after_resume(0ms));
  EXPECT_TRUE(keeps_successor_after_resume(100ms));
}

// Until the stall ends, the others cannot tell it from a failure.
TEST(Replication, KnownIssueLeaderKeepsItsTermThroughAStallAboveTheElectionTimeout) {
  const bool keeps_term = keeps_successor_after_resume(400ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_term), "keeps_term");
}

// Pauses each monitor for `stall`, about twice a second. Returns the number of elections.
uint64_t count_elections_under_stalls(TestCluster& cluster, uint32_t monitor_count,
                                      sim::DurationRange stall, Duration duration) {
  const uint64_t term = cluster.get_log(cluster.wait_for_leader()).get_term();
  sim::Random& random = cluster.world.get_random();
  std::vector<Duration> change_times(monitor_count);
  for (const Duration end = cluster.world.get_time() + duration; cluster.world.get_time() < end;) {
    for (uint32_t id = 0; id < monitor_count; ++id) {
      if (cluster.world.get_time() < change_times[id]) {
        continue;
      }
      sim::Process& process = *cluster.get_host(id).get_process();
      process.is_paused() ? process.resume() : process.pause();
      change_times[id] =
          cluster.world.get_time() +
          random.draw_duration(process.is_paused() ? stall : sim::DurationRange{1ms, 1s});
    }
    cluster.world.run_for(1ms);
  }
  uint64_t last_term = term;
  for (uint32_t id = 0; id < monitor_count; ++id) {
    last_term = std::max(last_term, cluster.get_log(id).get_term());
  }
  return last_term - term;
}

TEST(Replication, KeepsLeaderWhileEveryHostStalls) {
  for (const uint32_t monitor_count : {3, 5}) {
    TestCluster cluster(monitor_count);
    cluster.start_all();
    EXPECT_EQ(count_elections_under_stalls(cluster, monitor_count, {20ms, 100ms}, 10min), 0);
  }
}

TEST(Replication, AdaptsElectionTimeoutToLongerStalls) {
  TestCluster cluster(3);
  cluster.start_all();
  const uint64_t count = count_elections_under_stalls(cluster, 3, {100ms, 400ms}, 10min);
  std::cout << count << " elections in 10 minutes\n";
  EXPECT_LE(count, 60);
}

TEST(Replication, IsolatedLeaderConfirmsNothingAndLosesItsProposals) {
  TestCluster cluster(3);
  cluster.start_all();
  std::vector<bool> results;
  const auto record_result = [&](bool is_confirmed) { results.push_back(is_confirmed); };
  cluster.get_log(0).confirm_leadership(record_result);
  cluster.world.run_for(10ms);
  cluster.partition({0});
  cluster.get_log(0).confirm_leadership(record_result);
  EXPECT_FALSE(cluster.commit(0, "lost"));
  EXPECT_THAT(results, ElementsAre(true, false));
  EXPECT_FALSE(cluster.get_log(0).is_leader());
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader(), "kept"));
  cluster.get_network().heal();
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_THAT(cluster.get_monitor(0).commands, ElementsAre("kept"));
}

TEST(Replication, LeaderWithHungDiskCommitsAndHandsOver) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.get_disk(0).set_hung(true);
  EXPECT_TRUE(cluster.commit(0, "a", 5ms));
  cluster.world.run_for(cluster.settings.disk_timeout + 150ms);
  ASSERT_THAT(cluster.find_leader(), testing::Optional(testing::Ne(0)));
  EXPECT_TRUE(cluster.commit(cluster.wait_for_leader(), "b", 5ms));
}

TEST(Replication, LeaderWithHungDiskHandsOverToTheOnlyFollowerThatItReaches) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.get_network().partition({&cluster.get_host(0)}, {&cluster.get_host(2)});
  cluster.get_disk(0).set_hung(true);
  cluster.get_log(0).propose("a");
  cluster.world.run_for(10 * cluster.settings.disk_timeout + 1s);
  ASSERT_THAT(cluster.find_leader(), testing::Optional(testing::Ne(0)));
  EXPECT_TRUE(cluster.commit(cluster.wait_for_leader(), "b"));
}

TEST(Replication, KeepsASlowLeaderThatEveryQuorumNeeds) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.kill(2);
  const uint64_t term = cluster.get_log(0).get_term();
  cluster.get_disk(0).conditions.write_latency = {1500ms, 1500ms};
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(cluster.commit(0, std::to_string(index), 4s));
  }
  EXPECT_EQ(cluster.get_log(0).get_term(), term);
}

TEST(Replication, RefusesARemovalThatLeavesAMajorityOnlyWithAHungDisk) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.get_disk(1).set_hung(true);
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.change_monitor(2, "").code(), StatusCode::kInvalidArgument);
  EXPECT_TRUE(cluster.commit(0, "a"));
}

TEST(Replication, ElectsAndKeepsLeaderWhenEveryDiskIsSlow) {
  TestCluster cluster(3);
  for (uint32_t id = 0; id < 3; ++id) {
    cluster.get_disk(id).conditions.write_latency = {800ms, 900ms};
    cluster.start(id);
  }
  ASSERT_TRUE(cluster.wait_until_converged(30s));
  const uint32_t leader = cluster.wait_for_leader();
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(cluster.commit(leader, std::to_string(index)));
  }
}

TEST(Replication, TransfersLeadershipWithoutElectionTimeout) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.get_log(0).propose("a");
  cluster.get_log(0).transfer_leadership();
  cluster.world.run_for(20ms);
  EXPECT_THAT(cluster.find_leader(), testing::Optional(testing::Ne(0)));
  EXPECT_THAT(cluster.committed_commands, ElementsAre("a"));
}

TEST(Replication, SendsLargeCommandsAndSnapshotsInChunks) {
  TestCluster cluster(3);
  cluster.start_all();
  cluster.kill(2);
  const std::string large_command(size_t{20} << 20, 'x');
  ASSERT_TRUE(cluster.commit(0, large_command));
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(cluster.commit(0, std::to_string(index)));
  }
  size_t snapshot_bytes = 0;
  cluster.get_network().set_filter([&](const sim::MessageView& view) {
    snapshot_bytes += view.envelope.raft().snapshot_chunk().data().size();
    return sim::Verdict::kDeliver;
  });
  cluster.start(2);
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_TRUE(cluster.has_applied(2, large_command));
  EXPECT_EQ(snapshot_bytes >> 20, 20);
  EXPECT_LT(cluster.max_message_bytes, size_t{1} << 20);
  const uint64_t reserve_bytes = cluster.get_disk(0).get_image().at(kReserveFileName).size;
  EXPECT_LT(cluster.get_disk(0).get_used_bytes() - reserve_bytes, size_t{21} << 20);
  EXPECT_LT(reserve_bytes, size_t{24} << 20);
}

// Figure 8 of the Raft paper. Returns the violation.
std::string overwrite_entry_of_earlier_term() {
  TestCluster cluster(3);
  cluster.settings.chunk_bytes = 16;  // One entry in each message.
  cluster.start_all();
  cluster.partition({0});
  EXPECT_FALSE(cluster.commit(0, "first term entry", 10ms));
  // Monitor 2 wins a term, but its entries reach nobody.
  uint64_t candidate = 2;
  cluster.get_network().set_filter([&](const sim::MessageView& view) {
    const proto::RaftMessage& message = view.envelope.raft();
    const bool has_no_op = std::ranges::any_of(
        message.append().entries(), [](const auto& entry) { return !entry.has_command(); });
    return has_no_op || (message.has_vote_request() && view.sender.id != candidate)
               ? sim::Verdict::kDrop
               : sim::Verdict::kDeliver;
  });
  cluster.world.run_for(3s);
  // Monitor 0 wins the next term, and copies only its old entry to monitor 1.
  cluster.kill(2);
  cluster.get_network().heal();
  candidate = 0;
  cluster.world.run_for(3s);
  cluster.kill(0);
  cluster.kill(1);
  cluster.start(1);
  cluster.start(2);
  cluster.elect(2);
  EXPECT_TRUE(cluster.commit(2, "written later"));
  return cluster.violation;
}

TEST(Membership, ReplacesMonitorsIncludingLeader) {
  TestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(cluster.commit(0, "a"));
  ASSERT_TRUE(cluster.change_monitor(3, TestCluster::get_address(3)).ok());
  cluster.world.run_for(2s);
  EXPECT_FALSE(cluster.get_log(0).get_monitors().at(3).is_voter);
  EXPECT_THAT(cluster.change_monitor(1, "").message(), testing::HasSubstr("until monitor 3"));
  cluster.start(3);
  ASSERT_TRUE(cluster.wait_until_converged());
  cluster.world.run_for(100ms);
  ASSERT_TRUE(cluster.change_monitor(0, "").ok());
  cluster.world.run_for(200ms);
  ASSERT_THAT(cluster.find_leader(), testing::Optional(testing::Ne(0)));
  cluster.kill(0);
  cluster.kill(1);
  ASSERT_TRUE(cluster.commit(cluster.wait_for_leader(), "b"));
  EXPECT_THAT(cluster.committed_commands, ElementsAre("a", "b"));
}

TEST(Membership, RefusesInvalidAndUnsafeChanges) {
  TestCluster cluster(3);
  cluster.start_all();
  EXPECT_EQ(cluster.change_monitor(4, "").code(), StatusCode::kNotFound);
  EXPECT_EQ(cluster.change_monitor(kMaxMonitorId + 1, "a:1").code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(cluster.change_monitor(4, "a\n:1").code(), StatusCode::kInvalidArgument);
  cluster.kill(2);
  cluster.world.run_for(2s);
  EXPECT_THAT(cluster.change_monitor(1, "").message(), testing::HasSubstr("no majority"));
  cluster.get_log(0).change_monitor(2, "", [](const Status& status) { EXPECT_TRUE(status.ok()); });
  EXPECT_EQ(cluster.change_monitor(4, "a:1").code(), StatusCode::kUnavailable);
  cluster.world.run_for(100ms);
  EXPECT_EQ(cluster.get_log(0).get_monitors().size(), 2);
}

TEST(Replication, DoesNotCommitEntryOfEarlierTermByCounting) {
  EXPECT_EQ(overwrite_entry_of_earlier_term(), "");
  const WeakenedRule rule("raft_commit_earlier_term_by_counting");
  EXPECT_NE(overwrite_entry_of_earlier_term(), "");
}

TEST(Replication, KeepsLeaderWithTheSmallestChunks) {
  TestCluster cluster(3);
  cluster.settings.chunk_bytes = 16;
  cluster.start_all();
  const uint64_t term = cluster.get_log(0).get_term();
  EXPECT_TRUE(cluster.commit(0, std::string(size_t{1} << 20, 'x')));
  EXPECT_EQ(cluster.get_log(0).get_term(), term);
}

TEST(Membership, GivesNoVoterAnAddressThatItContradicts) {
  TestCluster cluster(3);
  cluster.start_all();
  for (uint32_t id = 0; id < 3; ++id) {
    ASSERT_THAT(cluster.change_monitor(id, "wrong:1").message(),
                testing::HasSubstr(TestCluster::get_address(id)));
  }
  ASSERT_TRUE(cluster.change_monitor(3, TestCluster::get_address(3)).ok());
  cluster.own_addresses[3] = "other:1";
  cluster.start(3);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.get_log(3).is_verified());
  EXPECT_FALSE(cluster.get_log(0).get_monitors().at(3).is_voter);
  cluster.own_addresses.clear();
  cluster.kill(3);
  cluster.start(3);
  EXPECT_TRUE(cluster.wait_until_converged());
}

}  // namespace
}  // namespace picket::raft
