// What the outbox does for a replication: merged rows, exclusive leases, holds and gaps (F4, F8).
#include "simulation/scenarios/feed_scenario.h"

namespace picket::sim {
namespace {

using testing::ElementsAre;

class ReplicationFeed : public FeedScenario {
 protected:
  void start(const ClusterOptions& options = {}) {
    start_with_subscription(proto::SUBSCRIPTION_REPLICATION, options);
  }

  // Leaves the delivery of key "a" running.
  void start_with_lease() {
    start();
    receiver->choose_outcome = keep_running;
    put_key("a");
    wait_for_deliveries(1);
  }

  Status enqueue(const std::string& key) {
    const BucketSubscription subscription = get_subscription();
    return run_call<Status>(cluster->get_world(), [&](auto done) {
      enqueue_key(client->get_core(), subscription.bucket_id, subscription.id, key,
                  proto::FEED_COMPARE_KEY, done);
    });
  }

  // The keys of the undelivered events.
  std::vector<std::string> list_pending_keys() {
    const auto page = run_call<Result<PendingPage>>(cluster->get_world(), [&](auto done) {
      list_pending_events(client->get_core(), get_subscription().id, "", done);
    });
    std::vector<std::string> keys;
    for (const PendingEvent& pending : page->events) {
      if (!pending.event.is_recheck()) keys.push_back(pending.event.key());
    }
    return keys;
  }

  size_t count_gaps() {
    return std::ranges::count(receiver->started, proto::FEED_GAP,
                              [](const FeedDelivery& delivery) { return delivery.event.type(); });
  }
};

TEST_F(ReplicationFeed, ChangesDuringADeliveryShareTheNextOne) {
  start_with_lease();
  for (int count = 0; count < 500; ++count) put_key("a");
  EXPECT_EQ(receiver->started.size(), 1);
  receiver->finish_last();
  wait_for_deliveries(2);
  receiver->finish_last();
  wait_until_trimmed();
  EXPECT_EQ(receiver->started.size(), 2);
}

TEST_F(ReplicationFeed, GetsOnlyTheChangesOfCurrentObjects) {
  start();
  ASSERT_TRUE(calls->set_versioning(Versioning::kEnabled).ok());
  std::vector<std::string> ids;
  for (const char* body : {"1", "2", "3"}) ids.push_back(calls->put_version("a", body));
  wait_until_trimmed();
  receiver->started.clear();
  ASSERT_TRUE(calls->set_tags("a", ids[0], {{"k", "v"}}).ok());
  ASSERT_TRUE(calls->remove_version("a", ids[0]).ok());
  run_for(1s);
  EXPECT_EQ(receiver->started.size(), 0);
  ASSERT_TRUE(calls->remove_version("a", ids[2]).ok());
  wait_for_deliveries(1);
  ASSERT_TRUE(calls->set_tags("a", ids[1], {{"k", "v"}}).ok());
  wait_for_deliveries(2);
}

TEST_F(ReplicationFeed, UnknownOutcomeBlocksTheKeyUntilItsLeaseEnds) {
  start_with_lease();
  receiver->finish_last(proto::FEED_OUTCOME_UNKNOWN);
  put_key("a");
  run_for(kLease - 2s);
  ASSERT_EQ(receiver->started.size(), 1);
  wait_for_deliveries(2);
}

TEST_F(ReplicationFeed, UnknownOutcomeHoldsTheRowForARecheck) {
  start_with_lease();
  receiver->finish_last(proto::FEED_OUTCOME_UNKNOWN);
  receiver->choose_outcome = [](const FeedDelivery&) { return proto::FEED_DELIVERED; };
  wait_for_deliveries(2, 2 * kLease);
  put_key("a");
  wait_for_deliveries(3, 1s);
  run_for(kRecheckDelay - 10s);
  const proto::FeedBacklog backlog = get_backlog();
  ASSERT_EQ(backlog.recheck_count(), 1);
  EXPECT_EQ(backlog.pending_count(), 0);
  EXPECT_EQ(backlog.lag_ms(), 0);
  EXPECT_THAT(list_pending_keys(), ElementsAre());
  wait_until_trimmed();
  ASSERT_EQ(receiver->started.size(), 4);
  EXPECT_TRUE(receiver->started.back().event.is_recheck());
}

TEST_F(ReplicationFeed, NewPrimaryWaitsForTheEarlierLeases) {
  start_with_lease();
  const DeliveryId id = receiver->started[0].id;
  drop_messages({.to = p, .condition = is_feed_request});
  move_primary_to(*b);
  wait_until_active();
  put_key("a");
  put_key("new");
  wait_for_deliveries(2, 3s);
  EXPECT_EQ(receiver->started.back().event.key(), "new");
  wait_for_deliveries(3, 2 * kLease);
  EXPECT_FALSE(receiver->feed->find_lease_end(id));
}

TEST_F(ReplicationFeed, LoweredSettingShortensNoWaitForEarlierLeases) {
  start_with_lease();
  const DeliveryId id = receiver->started[0].id;
  drop_messages({.to = p, .condition = is_feed_request});
  cluster->get_settings().node.group.feed_lease = 6s;
  b->kill();
  b->start();
  ASSERT_TRUE(cluster->wait_until_clean());
  move_primary_to(*b);
  wait_for_deliveries(2, 2 * kLease);
  EXPECT_FALSE(receiver->feed->find_lease_end(id));
}

// `replication remove` waits that long.
TEST_F(ReplicationFeed, LongSettingGrantsNoLeaseBeyondTheLimit) {
  start({.settings = {{"feed_lease_ms", "180000"}}});
  receiver->choose_outcome = keep_running;
  put_key("a");
  wait_for_deliveries(1);
  const auto get_remaining_time = [&] {
    return receiver->feed->find_lease_end(receiver->started[0].id).value() -
           receiver->client.get_process().get_time();
  };
  EXPECT_LE(get_remaining_time(), kMaxGrantedFeedLease);
  run_for(70s);
  EXPECT_LE(get_remaining_time(), kMaxGrantedFeedLease);
}

TEST_F(ReplicationFeed, EarlierRowIsDeliveredWhileThePrimaryKeepsChanging) {
  start();
  receiver->concurrency = 0;
  put_key("a");
  for (const NodeServer* node : {b, c, p, b, c, p}) {
    move_primary_to(*node);
    wait_until_active();
    receiver->concurrency = 8;
    run_for(kLease * 2 / 3);
  }
  EXPECT_FALSE(receiver->started.empty());
}

TEST_F(ReplicationFeed, KeyThatChangesInEveryIntervalIsDeliveredRepeatedly) {
  start();
  for (int round = 0; round < 3; ++round) {
    const size_t delivery_count = receiver->started.size();
    for (int cycle = 0; cycle < 3; ++cycle) {
      for (const NodeServer* node : {b, c, p}) {
        put_key("a");
        move_primary_to(*node);
        wait_until_active();
        run_for(kLease / 6);
      }
    }
    EXPECT_GT(receiver->started.size(), delivery_count) << "round " << round;
  }
}

class SecondNewPrimary : public ReplicationFeed {
 protected:
  // B has leased the last delivery, and can no longer end that lease.
  void expect_wait_for_last_lease() {
    const size_t delivery_count = receiver->started.size();
    const DeliveryId id = receiver->started.back().id;
    drop_messages({.to = b, .condition = is_feed_request});
    move_primary_to(*c);
    wait_for_deliveries(delivery_count + 1, 2 * kLease);
    EXPECT_FALSE(receiver->feed->find_lease_end(id));
  }
};

TEST_F(SecondNewPrimary, WaitsForALeaseOfAnInheritedRow) {
  start();
  receiver->concurrency = 0;
  put_key("a");
  move_primary_to(*b);
  wait_until_active();
  receiver->concurrency = 8;
  receiver->choose_outcome = keep_running;
  wait_for_deliveries(1, 2 * kLease);
  expect_wait_for_last_lease();
}

TEST_F(SecondNewPrimary, WaitsForALeaseOfItsPredecessorsOwnRow) {
  start();
  move_primary_to(*b);
  wait_until_active();
  run_for(2 * kLease);
  receiver->choose_outcome = keep_running;
  put_key("a");
  wait_for_deliveries(1);
  expect_wait_for_last_lease();
}

TEST_F(SecondNewPrimary, GetsTheAnnouncementOfEveryInheritedLease) {
  start();
  receiver->concurrency = 0;
  put_key("a");
  move_primary_to(*b);
  wait_until_clean();
  receiver->concurrency = 8;
  receiver->choose_outcome = keep_running;
  drop_messages({.from = b, .kind = GroupMessage::kAppend});
  run_for(kLease + 5s);
  b->cut_power();
  wait_until([&] { return &get_primary() != b; });
  run_for(5s);
  EXPECT_EQ(receiver->started.size(), 1);
  clear_message_rules();
}

TEST_F(ReplicationFeed, NewPrimaryRechecksEveryEarlierRow) {
  start({.settings = {{"feed_window_events", "8"}}});
  receiver->concurrency = 0;
  put_keys("key", 100);
  replace_primary();
  receiver->concurrency = 8;
  wait_for_deliveries(100, 2 * kLease);
  run_for(kRecheckDelay - 10s);
  ASSERT_EQ(get_backlog().recheck_count(), 100);
  EXPECT_EQ(get_backlog().pending_count(), 0);
  EXPECT_THAT(list_pending_keys(), ElementsAre());
  wait_until_trimmed();
  EXPECT_EQ(receiver->started.size(), 200);
}

TEST_F(ReplicationFeed, LeaseEndsInTimeAlthoughItsReplyWasLate) {
  start();
  receiver->choose_outcome = keep_running;
  run_for(2s);
  hold_messages({.from = p, .condition = is_feed_reply});
  put_key("a");
  run_for(2s);
  clear_message_rules();
  drop_messages({.to = p, .condition = [](const MessageView& message) {
                   return message.envelope.feed_request().has_update();
                 }});
  get_network().release_held_messages();
  wait_for_deliveries(1, 1s);
  wait_for_deliveries(2, 2 * kLease);
  EXPECT_FALSE(receiver->feed->find_lease_end(receiver->started[0].id));
}

TEST_F(ReplicationFeed, DeposedPrimaryWithAStoppedClockGrantsNoLease) {
  start();
  Receiver& late = *receiver;
  late.concurrency = 0;
  put_key("a");
  run_for(5s);
  p->freeze();
  cut_off({&p->get_host(), &late.client.get_host()});
  wait_for_failover(*p);
  run_for(kLease);
  late.concurrency = 1;
  run_for(1s);
  p->resume();
  run_for(kLease);
  EXPECT_THAT(late.list_keys(), ElementsAre());
}

// The new primary has applied both rows of the key, but not the trim of the first.
TEST_F(ReplicationFeed, RowIsNotMergedIntoOneWhoseTrimIsInTheLog) {
  start_with_lease();
  put_key("a");
  run_for(5s);
  b->get_disk().set_hung(true);
  receiver->concurrency = 0;
  cluster->get_settings().node.group.feed_trim_delay = 0s;
  cluster->get_settings().monitor.demote_slow_disks = false;
  receiver->finish_last();
  run_for(300ms);
  move_primary_to(*b);
  run_for(3s);
  b->cut_power();
  b->get_disk().set_hung(false);
  wait_for_failover(*b);
  EXPECT_THAT(list_pending_keys(), ElementsAre("a"));
}

TEST_F(ReplicationFeed, FullOutboxStoresAGapAndAcceptsWrites) {
  start({.settings = {{"feed_max_bytes", "4096"}}});
  receiver->concurrency = 0;
  put_keys("stored", 60);
  run_for(2s);
  const uint64_t row_count = get_backlog().pending_count();
  put_keys("dropped", 100);
  ASSERT_TRUE(get_backlog().has_gap());
  EXPECT_EQ(get_backlog().pending_count(), row_count);
  replace_primary();
  run_for(5s);
  EXPECT_TRUE(get_feed_status().backlog().has_gap());
  receiver->concurrency = 8;
  wait_until_trimmed();
  EXPECT_EQ(count_gaps(), 1);
}

TEST_F(ReplicationFeed, NewPrimaryReportsAGapBeforeItsFirstScan) {
  start({.settings = {{"feed_max_bytes", "4096"}}});
  receiver->concurrency = 0;
  put_keys("stored", 60);
  run_for(2s);
  put_key("dropped");
  for (const NodeServer* node : {b, c, p}) {
    move_primary_to(*node);
    EXPECT_TRUE(get_backlog().has_gap());
  }
}

TEST_F(ReplicationFeed, HeldRowsDoNotCountTowardsTheBound) {
  start({.settings = {{"feed_max_bytes", "4096"}}});
  receiver->concurrency = 0;
  put_keys("stored", 60);
  run_for(2s);
  put_key("dropped");
  replace_primary();
  receiver->concurrency = 8;
  wait_for_deliveries(61, 2 * kLease);
  EXPECT_EQ(count_gaps(), 1);
  run_for(5s);
  ASSERT_EQ(get_backlog().recheck_count(), 60);
  EXPECT_FALSE(get_feed_status().backlog().is_full());
  put_key("new");
  ASSERT_TRUE(enqueue("synced").ok());
  wait_for_deliveries(63);
  EXPECT_FALSE(get_backlog().has_gap());
  receiver->concurrency = 0;
  run_for(20s);
  put_keys("undelivered", 60);
  run_for(2s);
  put_key("dropped");
  EXPECT_TRUE(get_backlog().has_gap());
}

TEST_F(ReplicationFeed, DropDuringTheDeliveryOfAGapLeavesAnother) {
  start({.settings = {{"feed_trim_delay_ms", "0"}}});
  receiver->choose_outcome = keep_running;
  p->get_index().is_space_short = true;
  ASSERT_TRUE(calls->remove("a").ok());
  wait_for_deliveries(1);
  ASSERT_TRUE(calls->remove("b").ok());
  p->get_index().is_space_short = false;
  receiver->finish_last();
  run_for(2s);
  replace_primary();
  wait_for_deliveries(2);
  EXPECT_EQ(count_gaps(), 2);
}

TEST_F(ReplicationFeed, EnqueuedKeysStopAtADeepBacklog) {
  start({.settings = {{"feed_window_events", "8"}}});
  receiver->concurrency = 0;
  for (const char* key : {"a", "b", "c", "d"}) ASSERT_TRUE(enqueue(key).ok());
  run_for(1s);
  EXPECT_EQ(enqueue("e").code(), StatusCode::kOverloaded);
  put_key("a");
  EXPECT_THAT(list_pending_keys(), ElementsAre("a", "b", "c", "d"));
  receiver->concurrency = 8;
  wait_for_deliveries(4);
  EXPECT_EQ(receiver->started[0].event.type(), proto::FEED_PUT);
  EXPECT_EQ(receiver->started[1].event.type(), proto::FEED_COMPARE_KEY);
  run_for(1s);
  EXPECT_TRUE(enqueue("e").ok());
  EXPECT_EQ(calls->list()->objects.size(), 1);
}

}  // namespace
}  // namespace picket::sim
