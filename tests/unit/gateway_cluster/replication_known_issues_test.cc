// Strict expected failures, for the rows on replication in docs/known-issues.md.
#include <gtest/gtest-spi.h>

#include "unit/gateway_cluster/replication_fixture.h"

namespace picket::gateway {
namespace {

class ReplicationKnownIssue : public testing::Test, protected Sites {
 protected:
  explicit ReplicationKnownIssue(const sim::SettingValues& settings = {}) : Sites(1, settings) {}

  void start_replication() {
    create_replication();
    EXPECT_TRUE(wait_until_delivered());
  }
};

TEST_F(ReplicationKnownIssue, CompletionFromASiteThatIsDownReplacesNoNewerObject) {
  start_replication();
  delay_next_body([&] { put("key", "old"); });
  for (sim::NodeServer& node : cluster.get_nodes()) node.kill();
  world.run_for(2min);
  store.bodies["key"] = "new";
  store.serve_delayed_requests();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(store.bodies["key"], "new"), "old");
}

TEST_F(ReplicationKnownIssue, DeleteThatTheStoreHasDelayedRemovesNoNewerCopy) {
  put("key", "old");
  start_replication();
  store.choose_fate = [&](const HttpRequest& request) {
    const bool is_first_write = is_object_write(request) && store.delayed_requests.empty();
    return is_first_write ? Fate::kDelayed : Fate::kServed;
  };
  ASSERT_TRUE(calls->remove("key").ok());
  ASSERT_TRUE(world.run_until([&] { return !store.delayed_requests.empty(); }, 1min));
  put("key", "new");
  ASSERT_TRUE(wait_until_delivered());
  ASSERT_EQ(store.bodies["key"], "new");
  store.checks_expiry = false;  // It did so when it accepted the request.
  store.serve_delayed_requests();
  ASSERT_TRUE(wait_until_delivered());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(store.bodies.contains("key")), "contains");
}

// An empty object is sent in one request, which nothing can abort.
TEST_F(ReplicationKnownIssue, CopyOfADeletedEmptyParentHidesNoKey) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lists_child_of_slow_parent("", "X-Amz-Expires")), "lists_");
}

TEST_F(ReplicationKnownIssue, LossAtTheDestinationIsRepairedOrReported) {
  put("key", "body");
  start_replication();
  store.bodies.erase("key");
  world.run_for(10min);
  const bool is_complete = wait_until_delivered(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(is_complete, store.bodies.contains("key")), "is_complete");
}

TEST_F(ReplicationKnownIssue, RuleThatFollowsASyncCountsFromTheLastUpload) {
  put("key", "body");
  start_replication();
  const WallSeconds first_time = store.modified_times.at("key");
  world.run_for(5min);
  gateways.back().client.get_process().pause();
  proto::SubscriptionChange change;
  change.set_bucket(sim::kBucket);
  change.set_kind(proto::SUBSCRIPTION_REPLICATION);
  change.add_removed_names(subscription.name);
  ASSERT_TRUE(run_call<Status>(world, [&](auto done) {
                change_subscriptions(cluster.get_admin().get_core(), change, done);
              }).ok());
  put("key", "body");
  create_replication(0);
  proto::AdminRequest request;
  (*request.mutable_change_replication() = get_state()).set_may_overwrite(true);
  ASSERT_TRUE(cluster.get_admin().run_command(request).ok());
  add_gateway();
  ASSERT_TRUE(wait_until_delivered());
  store.has_expiry_rule = true;
  world.run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(store.modified_times.at("key"), first_time), "first_time");
}

// `replication remove` waits 120 s for the pending events.
TEST_F(ReplicationKnownIssue, RemovalEndsBesideASlowPart) {
  start_replication();
  start_slow_copy("key", "body", "partNumber", 10min);
  proto::AdminRequest request;
  proto::ReplicationState& state = *request.mutable_change_replication() = get_state();
  state.set_phase(proto::SYNC_NONE);
  state.set_is_being_removed(true);
  ASSERT_TRUE(cluster.get_admin().run_command(request).ok());
  world.run_for(120s);
  const auto backlog = run_call<Result<proto::FeedBacklog>>(world, [&](auto done) {
    read_backlog(cluster.get_admin().get_core(), subscription.id, done);
  });
  ASSERT_TRUE(backlog.ok());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(backlog->pending_count(), 0), "pending_count");
}

TEST_F(ReplicationKnownIssue, KeyThatTheStoreRenamesIsDelivered) {
  start_replication();
  put("/key", "body");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_until_delivered(2min)), "wait_until_delivered");
  ASSERT_TRUE(calls->remove("/key").ok());
  EXPECT_TRUE(wait_until_delivered());
}

class SmallBacklogKnownIssue : public ReplicationKnownIssue {
 protected:
  SmallBacklogKnownIssue() : ReplicationKnownIssue({{"feed_max_bytes", "65536"}}) {}
};

TEST_F(SmallBacklogKnownIssue, DestinationCatchesUpWithoutAnOperator) {
  constexpr size_t kKeyCount = 200;
  start_replication();
  set_store_down(true);
  for (size_t index = 0; index < kKeyCount; ++index) {
    put(fmt::format("{:01000}", index), "body");
    world.run_for(50ms);
  }
  set_store_down(false);
  world.run_for(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(store.bodies.size(), kKeyCount), "kKeyCount");
}

}  // namespace
}  // namespace picket::gateway
