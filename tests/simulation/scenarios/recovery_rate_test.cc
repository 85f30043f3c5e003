// The recovery of large bodies at low rates and on slow links.
#include "map/members.h"
#include "node/body_server.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

// C gets an empty disk, and fetches every body from P and B.
class RecoveryRate : public Scenario {
 protected:
  void start_cluster_with_objects(size_t count, size_t size, const SettingValues& settings) {
    start_cluster({.node_racks = {0, 1, 2}, .group_count = 8, .settings = settings});
    values_ = put_objects("key", count, size);
    total_bytes_ = count * size;
    run_for(2s);
    count_messages(
        {.kind = GroupMessage::kBodyReply, .condition = [this](const MessageView& message) {
           for (const Buffer& body : message.bodies) sent_bytes_ += body.size();
           return false;
         }});
    c->kill();
    wait_until([&] { return !is_up(*c); });
  }
  void replace_disk() {
    c->wipe_disk();
    c->start();
  }
  size_t get_recovered_bytes() {
    return static_cast<size_t>(c->get_metric("node_recovered_bytes_total"));
  }
  void wait_for_request() {
    const size_t& request_count = count_messages({.from = c, .kind = GroupMessage::kBodyRequest});
    wait_until([&] { return request_count > 0; });
  }
  void wait_for_recovery(Duration timeout) {
    wait_for_request();
    wait_until([&] { return get_recovered_bytes() >= total_bytes_; }, timeout);
  }

  std::map<std::string, Value> values_;
  size_t total_bytes_ = 0;
  size_t sent_bytes_ = 0;
};

const SettingValues kLowRate{{"recovery_mode", "fixed"}, {"recovery_rate_bytes", "524288"}};

TEST_F(RecoveryRate, LargeBodiesAtALowRateAreSentOnce) {
  start_cluster_with_objects(12, kMaxBodyBytes, kLowRate);
  replace_disk();
  wait_for_recovery(100s);
  EXPECT_LT(sent_bytes_, total_bytes_ + kMaxBodyBytes);
  expect_values(values_);
}

// The sources need 16 s for the repair alone, and twice as long for a scrub.
TEST_F(RecoveryRate, RepairGoesBeforeScrub) {
  start_cluster_with_objects(640, 100'000,
                             {{"recovery_mode", "fixed"}, {"recovery_rate_bytes", "2000000"}});
  replace_disk();
  wait_for_request();
  wait_until([&] { return get_recovered_bytes() > 0; });
  proto::AdminRequest request;
  request.mutable_start_scrub();
  ASSERT_TRUE(client->run_command(request).ok());
  const auto count_read_bytes = [&] {
    return p->get_disk().get_read_bytes() + b->get_disk().get_read_bytes();
  };
  const uint64_t start_bytes = count_read_bytes();
  wait_for_recovery(1min);
  EXPECT_LT(count_read_bytes() - start_bytes, total_bytes_ * 11 / 10);
}

TEST_F(RecoveryRate, SourcesDropTheRequestsOfADeadNode) {
  start_cluster_with_objects(12, kMaxBodyBytes, kLowRate);
  replace_disk();
  // P gets every request, twice as fast as it serves them.
  drop_messages({c, b, GroupMessage::kBodyRequest});
  wait_for_request();
  run_for(40s);
  c->pause();
  run_for(kBodyRequestTimeout);
  const size_t previous_bytes = sent_bytes_;
  run_for(60s);
  EXPECT_EQ(sent_bytes_, previous_bytes);
  EXPECT_LT(sent_bytes_, total_bytes_);
}

TEST_F(RecoveryRate, SlowLinkCausesFewRepeats) {
  constexpr size_t kLinkRate = kMiB;
  start_cluster_with_objects(24, kMaxBodyBytes, {});
  get_network().set_link_conditions(c->get_host(), {.bytes_per_s = kLinkRate});
  replace_disk();
  wait_for_recovery(std::chrono::seconds(total_bytes_ / kLinkRate * 3 / 2));
  EXPECT_LE(sent_bytes_, total_bytes_ * 3 / 2);
}

constexpr size_t kPhotoBytes = 300'000;
const SettingValues kSmallestWindows{{"recovery_mode", "fixed"},
                                     {"recovery_rate_bytes", "8388608"},
                                     {"recovery_max_window_bytes", "1"}};

TEST_F(RecoveryRate, OneSlowSourceDoesNotFillTheWindow) {
  start_cluster_with_objects(100, kPhotoBytes, kSmallestWindows);
  drop_messages({b, c, GroupMessage::kBodyReply});
  replace_disk();
  wait_for_request();
  // P needs 3.6 s. The group whose request B holds waits for the timeout.
  wait_until([&] { return get_recovered_bytes() >= total_bytes_ * 3 / 4; }, 4500ms);
}

// B and C each hold the only reachable copies of what the other lacks.
TEST_F(RecoveryRate, TwoNodesRecoverFromEachOtherWithTheSmallestWindows) {
  constexpr size_t kCount = 60;
  start_cluster({.node_racks = {0, 1, 2}, .group_count = 8, .settings = kSmallestWindows});
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(client->run_command(request).ok());
  for (NodeServer* node : {b, c}) {
    node->kill();
    wait_until([&] { return !is_up(*node); });
    values_.merge(put_objects(node == b ? "b" : "c", kCount, kPhotoBytes));
    node->start();
    wait_until_booted(*node);
    wait_until([&] { return node->get_metric("node_missing_bodies") == kCount; });
    run_for(5s);
  }
  p->kill();
  wait_until([&] { return !is_up(*p); });
  request.set_set_recovery_paused(false);
  ASSERT_TRUE(client->run_command(request).ok());
  // The rate allows 3.2 s.
  wait_until(
      [&] {
        return b->get_metric("node_missing_bodies") + c->get_metric("node_missing_bodies") == 0;
      },
      5s);
  expect_values(values_);
}

TEST_F(RecoveryRate, DeadlineRaisesTheRate) {
  start_cluster_with_objects(400, 100'000, {{"recovery_deadline_ms", "1000"}});
  // No progress is made, so only the deadline can raise the rate.
  drop_messages({.to = c, .kind = GroupMessage::kBodyReply});
  replace_disk();
  wait_for_request();
  wait_until(
      [&] {
        return p->get_metric("node_background_rate_bytes") > static_cast<double>(total_bytes_);
      },
      20s);
}

TEST_F(RecoveryRate, SourceWithAHungDiskHoldsNoRequest) {
  SettingValues settings = kSmallestWindows;
  settings["store_cache_bytes"] = "0";
  settings["recovery_slots"] = "1";
  start_cluster_with_objects(40, kPhotoBytes, settings);
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(client->run_command(request).ok());
  replace_disk();
  run_for(5s);
  b->get_disk().set_hung(true);
  request.set_set_recovery_paused(false);
  ASSERT_TRUE(client->run_command(request).ok());
  wait_until([&] { return get_recovered_bytes() >= total_bytes_; }, 1min);
}

// Node 0 lacks every body, and shares about half of its groups with node 2.
class RecoveryOrder : public Scenario {
 protected:
  void start_with_missing_bodies(const std::vector<uint32_t>& absent_nodes) {
    start_cluster({.node_racks = {0, 0, 1, 1, 2},
                   .group_count = 48,
                   .settings = {{"recovery_mode", "fixed"},
                                {"recovery_rate_bytes", "100000"},
                                {"recovery_snapshot_cost_bytes", "0"},
                                {"recovery_slots", "2"}}});
    set_recovery_paused(true);
    for (const uint32_t node : absent_nodes) {
      get_node(node).kill();
      put_objects(std::to_string(node) + "/", node == 0 ? 400 : 1200, 20'000);
      get_node(node).start();
      run_for(5s);
    }
  }

  void set_recovery_paused(bool is_paused) {
    proto::AdminRequest request;
    request.set_set_recovery_paused(is_paused);
    ASSERT_TRUE(client->run_command(request).ok());
  }

  NodeServer& get_node(uint32_t id) { return cluster->get_node(NodeId{id}); }

  size_t count_incomplete_groups(bool are_shared_with_node_2) {
    size_t count = 0;
    for (uint32_t index = 0; index < cluster->get_map().groups.size(); ++index) {
      const auto& members = cluster->get_map().groups[index].members;
      if (contains_node(members, NodeId{2}) == are_shared_with_node_2 &&
          get_node(0).get_store().get_missing_body_count(GroupId{index}) != 0) {
        ++count;
      }
    }
    return count;
  }
};

TEST_F(RecoveryOrder, GroupsWithOneCompleteCopyGoFirst) {
  start_with_missing_bodies({0, 2});
  const size_t other_count = count_incomplete_groups(false);
  ASSERT_GT(other_count, 5);
  set_recovery_paused(false);
  wait_until([&] { return count_incomplete_groups(true) == 0; }, 5min);
  EXPECT_GE(count_incomplete_groups(false), other_count / 2);
}

TEST_F(RecoveryOrder, GroupsWhoseSourceLacksTheBodiesDelayNoOther) {
  start_with_missing_bodies({0});
  drop_messages({.from = &get_node(2), .kind = GroupMessage::kBodyRequest});
  write_checkpoint(get_node(2));
  restart_with_lost_index(get_node(2));
  run_for(1min);
  get_node(4).kill();
  run_for(5s);
  set_recovery_paused(false);
  wait_until([&] { return count_incomplete_groups(false) == 0; }, 2min);
  EXPECT_GT(count_incomplete_groups(true), 5);
}

TEST_F(RecoveryOrder, GroupsWithoutASourceDelayNoOther) {
  start_with_missing_bodies({0});
  get_node(2).kill();
  get_node(4).kill();
  run_for(5s);
  set_recovery_paused(false);
  wait_until([&] { return count_incomplete_groups(false) == 0; }, 1min);
}

}  // namespace
}  // namespace picket::sim
