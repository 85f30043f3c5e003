// Transcripts of peering and replication. A line is a message that is delivered ("0 > 1 query") or
// a command of a node. Node 0 is the first primary, in interval 5.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "unit/group/recording_node.h"
#include "unit/group/three_node_map.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

constexpr BucketId kBucket{1};

class Transcript : public testing::Test {
 protected:
  Transcript() {
    map.feature_version = kFeatureVersion;
    map.buckets[kBucket] = {};
    for (uint32_t id = 0; id < 3; ++id) boot_node(id, {}, InitialTrust::kVerified);
  }

  void boot_node(uint32_t id, RecoveredGroup recovered, InitialTrust trust) {
    nodes.at(id) = std::make_unique<RecordingNode>(recording, settings, map, NodeId{id},
                                                   std::move(recovered), trust);
  }

  void apply_map(const std::set<uint32_t>& ids) {
    for (const uint32_t id : ids) {
      nodes.at(id)->map = map;
      nodes.at(id)->group->on_map();
    }
  }

  void move_primary(uint32_t primary, const std::set<uint32_t>& ids) {
    map.epoch = map.groups[0].interval_epoch = Epoch{to_number(map.epoch) + 1};
    map.groups[0].primary = NodeId{primary};
    apply_map(ids);
  }

  // Delivers messages among `ids`, and drops the others, until none is left. The nodes in `disks`
  // finish their commands. Returns the transcript since the previous call.
  std::string run_nodes(const std::set<uint32_t>& ids, const std::set<uint32_t>& disks) {
    for (int idle_count = 0; idle_count < 3; ++idle_count) {
      for (; !recording.messages.empty(); recording.messages.pop_front(), idle_count = 0) {
        const SentMessage& message = recording.messages.front();
        const uint32_t sender = to_number(message.sender);
        const uint32_t receiver = to_number(message.receiver);
        if (!ids.contains(sender) || !ids.contains(receiver)) continue;
        for (const proto::GroupMessage& item : message.batch.messages()) {
          recording.text += fmt::format("{} > {} {}\n", sender, receiver, describe_message(item));
        }
        recording.time += 10us;
        nodes.at(receiver)->receive_message(message);
        nodes.at(receiver)->group->get_replica().check_invariants();
      }
      for (const uint32_t id : disks) nodes.at(id)->finish_commands();
    }
    return std::exchange(recording.text, "\n");
  }
  std::string run_nodes(const std::set<uint32_t>& ids = {0, 1, 2}) { return run_nodes(ids, ids); }

  void activate_group() {
    // Heartbeats.
    for (const uint32_t step : {1, 2, 1}) {
      for (const uint32_t id : {0, 1, 2}) nodes.at(id)->request_echo(NodeId{(id + step) % 3});
      run_nodes();
    }
    apply_map({0, 1, 2});
    run_nodes();
  }

  // `request_id` is also the tag.
  void send_put(uint32_t id, uint64_t request_id, const std::string& key,
                proto::Condition condition = proto::CONDITION_NONE) {
    const Buffer body = Buffer::from_string("body");
    proto::WriteRequest request;
    request.mutable_object()->set_key(make_storage_key(KeySpace::kObject, kBucket, key));
    request.mutable_object()->set_size(body.size());
    request.mutable_object()->set_checksum(compute_checksum(body.view()));
    request.set_client_id(1);
    request.set_request_sequence(request_id);
    request.set_boot_id(1);
    request.set_origin_epoch(to_number(nodes.at(id)->map.groups[0].interval_epoch));
    request.set_origin_ns(recording.time.time_since_epoch().count());
    request.set_deadline_ns((recording.time + 10s).time_since_epoch().count());
    request.set_condition(condition);
    const TimePoint stamp = nodes.at(id)->echoes.make_stamp(recording.time);
    request.set_stamp_ns(stamp.time_since_epoch().count());
    nodes.at(id)->group->on_write({.tag = request_id, .arrival_stamp = stamp}, request, body);
  }

  Recording recording{.text = "\n"};
  GroupSettings settings;
  ClusterMap map = make_three_node_map();
  std::array<std::unique_ptr<RecordingNode>, 4> nodes;
};

TEST_F(Transcript, PrimaryActivatesOnceAQuorumHoldsItsFirstEntry) {
  apply_map({0, 1, 2});
  EXPECT_EQ(run_nodes({0, 1}), R"(
0 > 1 query
1 > 0 log ends at 0.0
0 persists 5.1
0 > 1 append after 0.0, 5.1; commit 0
1 persists 5.1
1 > 0 durable 1
0 is active
0 > 1 append after 5.1; commit 1
1 > 0 durable 1, caught up
)");
}

// Learners change within an interval, so the primary can skip the map that lacked this one.
class ReaddedLearner : public Transcript {
 protected:
  void readd_learner(bool is_erased) {
    boot_node(3, {}, InitialTrust::kVerified);
    activate_group();
    set_learners({make_member(3)}, all_nodes);
    run_nodes(all_nodes);
    send_put(0, 1, "a");
    run_nodes(all_nodes);
    ASSERT_EQ(get_learner_log().get_durable_sequence(), 2);
    ASSERT_EQ(get_learner_log().get_commit_sequence(), 1);
    set_learners({}, {3});
    if (is_erased) boot_node(3, {}, InitialTrust::kVerified);
    set_learners({make_member(3)}, all_nodes);
    for (int tick = 0; tick < 10; ++tick) {
      recording.time += 1s;
      for (const uint32_t id : all_nodes) nodes.at(id)->group->on_tick();
      run_nodes(all_nodes);
    }
  }

  void set_learners(const ThinVector<Member>& learners, const std::set<uint32_t>& ids) {
    map.epoch = Epoch{to_number(map.epoch) + 1};
    map.groups[0].learners = learners;
    apply_map(ids);
  }

  const GroupLog& get_learner_log() { return nodes.at(3)->group->get_replica().get_log(); }

  const std::set<uint32_t> all_nodes{0, 1, 2, 3};
};

TEST_F(ReaddedLearner, CommitsItsLastEntryWithoutAnotherWrite) {
  readd_learner(false);
  EXPECT_EQ(get_learner_log().get_applied_sequence(), 2);
  EXPECT_TRUE(nodes.at(0)->group->is_idle());
}

TEST_F(ReaddedLearner, IsRefilledAfterItsReplicaWasErased) {
  readd_learner(true);
  EXPECT_EQ(nodes.at(3)->index.size(), 1);
  EXPECT_TRUE(nodes.at(0)->group->is_idle());
}

TEST_F(Transcript, TwoBackupsCommitAWriteWithoutThePrimarysDisk) {
  activate_group();
  send_put(0, 1, "a");
  EXPECT_EQ(run_nodes({0, 1, 2}, {1}), R"(
0 persists 5.2 put a
0 > 1 append after 5.1, 5.2 put a; commit 1
1 persists 5.2 put a
0 > 2 append after 5.1, 5.2 put a; commit 1
2 persists 5.2 put a
1 > 0 durable 2, caught up
)");
  EXPECT_EQ(run_nodes({0, 1, 2}, {2}), R"(
2 > 0 durable 2, caught up
0 answers request 1: 5.2
)");
  EXPECT_EQ(run_nodes({0, 1, 2}, {0}), R"(
0 applies 5.2 put a
)");
}

TEST_F(Transcript, RetryAndFailedConditionAreAnsweredFromTheLog) {
  activate_group();
  send_put(0, 1, "a");
  send_put(0, 1, "a");
  send_put(0, 2, "a", proto::CONDITION_ABSENT);
  EXPECT_EQ(run_nodes({0, 1}), R"(
0 persists 5.2 put a
0 > 1 append after 5.1, 5.2 put a; commit 1
1 persists 5.2 put a
0 persists 5.3 failed condition
0 > 1 append after 5.2, 5.3 failed condition; commit 1
1 persists 5.3 failed condition
1 > 0 durable 2, caught up
0 applies 5.2 put a
0 answers request 1: 5.2
0 answers request 1: 5.2
1 > 0 durable 3, caught up
0 answers request 2: 5.3, condition failed
)");
}

TEST_F(Transcript, NewPrimaryCopiesTheHighestLog) {
  activate_group();
  send_put(0, 1, "a");
  run_nodes({0, 1});
  move_primary(2, {1, 2});
  EXPECT_EQ(run_nodes({1, 2}), R"(
2 > 1 query
1 > 2 log ends at 5.2
2 > 1 copy_request
1 > 2 append after 5.1, 5.2 put a; commit 1
2 persists 5.2 put a
2 persists 11.3
2 > 1 append after 5.2, 11.3; commit 1
1 persists 11.3
1 > 2 durable 3
2 applies 5.2 put a
2 is active
2 > 1 append after 11.3; commit 3
1 applies 5.2 put a
1 > 2 durable 3, caught up
)");
}

TEST_F(Transcript, DeposedPrimaryIsRejectedAndItsEntryIsReplaced) {
  activate_group();
  move_primary(1, {1, 2});
  run_nodes({1, 2});
  send_put(0, 1, "a");
  EXPECT_EQ(run_nodes({0, 2}), R"(
0 persists 5.2 put a
0 > 2 append after 5.1, 5.2 put a; commit 1
2 > 0 stale_epoch
)");
  apply_map({0});
  recording.time += 600ms;
  nodes[1]->group->on_tick();
  EXPECT_EQ(run_nodes({0, 1}), R"(
0 answers request 1: REPLY_UNKNOWN_OUTCOME
1 > 0 append after 11.2; commit 2
1 > 0 notice
0 > 1 append_rejected
0 > 1 durable 0
1 > 0 append after 5.1, 11.2; commit 2
0 persists 11.2
0 > 1 durable 2, caught up
)");
}

// Node 0 has the longest log, replies first, and is marked slow. The parameter says whether its
// last entry is committed, by node 2.
class SlowFormerPrimary : public Transcript, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    activate_group();
    send_put(0, 1, "a");
    GetParam() ? run_nodes({0, 2}) : run_nodes({0});
    map.nodes[0].slow = true;
    move_primary(1, {0, 1, 2});
  }
};
INSTANTIATE_TEST_SUITE_P(IsCommitted, SlowFormerPrimary, testing::Bool());

TEST_P(SlowFormerPrimary, IsNotCopiedFromIfTheOthersFormAQuorum) {
  const std::string transcript = run_nodes();
  EXPECT_EQ(transcript.find("1 > 0 copy_request"), std::string::npos) << transcript;
  EXPECT_NE(transcript.find("1 is active"), std::string::npos) << transcript;
  EXPECT_EQ(nodes[1]->index.size(), GetParam() ? 1 : 0);
}

TEST_P(SlowFormerPrimary, IsCopiedFromIfTheThirdMemberDoesNotReply) {
  EXPECT_EQ(run_nodes({0, 1}).find("copy_request"), std::string::npos);
  recording.time += settings.retransmit_timeout;
  nodes[1]->group->on_tick();
  run_nodes({0, 1});
  EXPECT_TRUE(nodes[1]->group->get_primary()->is_active());
  EXPECT_EQ(nodes[1]->index.size(), 1);
}

TEST_F(Transcript, UnverifiedReplyNeedsTheThirdMember) {
  boot_node(1, {}, InitialTrust::kUnverified);
  apply_map({0, 1, 2});
  EXPECT_EQ(run_nodes({0, 1}), R"(
0 > 1 query
1 > 0 log ends at 0.0, unverified
)");
}

TEST_F(Transcript, TwoRolledBackMembersBlockPeering) {
  for (const uint32_t id : {1, 2}) boot_node(id, {.rolled_back = true}, InitialTrust::kUnverified);
  apply_map({0, 1, 2});
  EXPECT_EQ(run_nodes(), R"(
0 > 1 query
0 > 2 query
1 > 0 log ends at 0.0, unverified, rolled back
2 > 0 log ends at 0.0, unverified, rolled back
)");
}

TEST_F(Transcript, WrongIndexIsReplacedByASnapshot) {
  activate_group();
  send_put(0, 1, "a");
  run_nodes();
  map.nodes[2].boot_id = BootId{2};
  boot_node(2, {.rolled_back = true, .needs_snapshot = true}, InitialTrust::kUnverified);
  apply_map({0, 2});
  EXPECT_EQ(run_nodes({0, 2}), R"(
0 > 2 append after 5.2; commit 2
2 > 0 append_rejected
0 > 2 snapshot_offer
2 > 0 snapshot_request
0 > 2 snapshot_page
2 > 0 snapshot_request
0 > 2 snapshot_page
2 installs 1 records at 5.2
2 > 0 append_rejected
0 > 2 append after 5.2; commit 2
2 is no longer rolled back
2 > 0 durable 2, caught up
)");
}

// S21. The parameter weakens the receiver's check.
class AlteredSnapshot : public Transcript, public testing::WithParamInterface<bool> {
 protected:
  ~AlteredSnapshot() override { test_hooks.weakened_rule.clear(); }
};
INSTANTIATE_TEST_SUITE_P(IsWeakened, AlteredSnapshot, testing::Bool());

TEST_P(AlteredSnapshot, IsNotInstalled) {
  if (GetParam()) test_hooks.weakened_rule = "install_unchecked_snapshot";
  const std::vector<std::function<void(RecordPage&)>> alterations{
      [](RecordPage& page) { page.records.pop_back(); },
      [](RecordPage& page) { page.records.back().set_needs_reclaim(true); },
      [](RecordPage& page) { page.check.reset(); }};
  activate_group();
  send_put(0, 1, "a");
  send_put(0, 2, "b");
  run_nodes();
  for (const auto& alter_page : alterations) {
    nodes[0]->alter_snapshot_page = alter_page;
    map.nodes[2].boot_id = BootId{to_number(map.nodes[2].boot_id) + 1};
    boot_node(2, {.rolled_back = true, .needs_snapshot = true}, InitialTrust::kUnverified);
    apply_map({0, 2});
    EXPECT_EQ(run_nodes({0, 2}).find("2 installs") != std::string::npos, GetParam());
    EXPECT_EQ(nodes[2]->environment.counters.failed_check_count, GetParam() ? 0 : 1);
  }
}

}  // namespace
}  // namespace picket
