// Reads with an echo, hedged reads, and the leases of release 0.4.0 (S9 to S11).
#include "simulation/scenarios/scenario.h"
#include "unit/client/simulated_calls.h"

namespace picket::sim {
namespace {

class Reads : public Scenario {
 protected:
  SimulatedClient* reader = nullptr;
};

bool is_read_of_kind(const MessageView& message, proto::ReadKind kind) {
  const proto::ClientRequest& request = message.envelope.client_request();
  return request.has_read() && request.read().kind() == kind;
}

bool is_client_reply(const MessageView& message) { return message.envelope.has_client_reply(); }

TEST_F(Reads, ReadDoesNotShareAnEarlierQuorumConfirmation) {
  start_cluster();
  reader = &add_client({{"client_hedged_reads", "false"}, {"client_share_validations", "false"}});
  put_object("key");
  get_network().partition({&reader->get_host()}, {&b->get_host(), &c->get_host()});
  // From now on the reader asks for an echo at once.
  ASSERT_TRUE(reader->get("key").is_ok());
  hold_messages({.from = b, .to = p});
  hold_messages({.from = c, .to = p});
  reader->start_get("key");
  run_for(5ms);
  ASSERT_GT(get_network().get_held_count(), 0);
  cut_off({&p->get_host(), &reader->get_host()});
  wait_for_failover(*p);
  put_object("key");

  const Call& late_read = reader->start_get("key");
  run_for(5ms);
  get_network().release_held_messages();
  EXPECT_FALSE(is_answered(reader->wait_for(late_read)));
}

// The parameter is the feature version.
using EarlierProcess = ScenarioWith<int>;
INSTANTIATE_TEST_SUITE_P(FeatureVersion, EarlierProcess, testing::Values(4, 5));

// S10: B's earlier process may have been of release 0.4.0, and granted P a lease of 400 ms.
TEST_P(EarlierProcess, DelaysAFailoverOnlyDuringTheUpgrade) {
  start_cluster({.settings = {{"max_feature_version", std::to_string(GetParam())}}});
  run_for(1s);
  p->kill();
  b->kill();
  b->start();
  wait_until_booted(*b);
  const Duration boot_time = get_time();
  wait_for_failover(*p);
  EXPECT_EQ(get_time() - boot_time >= 400ms, GetParam() == 4);
}

TEST_F(Reads, PlannedHandoverDuringTheUpgradeWaitsForNoLease) {
  start_cluster({.settings = {{"max_feature_version", "4"}}});
  run_for(1s);
  move_primary_to(*b);
  wait_until_active(20ms);
}

TEST_F(Reads, ListingOfEveryGroupCostsTheNodesNoRoundTrip) {
  start_cluster({.node_racks = {0, 1, 2, 3, 4, 5}, .group_count = 24});
  put_objects("key", 30);
  run_for(1s);
  const size_t& echo_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.peer().reply_requested();
  }});
  ASSERT_TRUE(client->list().is_ok());
  EXPECT_EQ(echo_count, 0);
}

TEST_F(Reads, DeposedPrimaryListsNothing) {
  start_cluster();
  reader = &add_client({{"client_hedged_reads", "false"}, {"client_request_timeout_ms", "100"}});
  cut_off({&p->get_host(), &reader->get_host()});
  wait_for_failover(*p);
  put_object("new");
  EXPECT_FALSE(is_answered(reader->get("new")));
  EXPECT_FALSE(is_answered(reader->list()));
}

TEST_F(Reads, PausedPrimaryServesNoStaleRead) {
  start_cluster();
  reader = &add_client({{"client_hedged_reads", "false"}, {"client_share_validations", "false"}});
  put_object("key");
  cut_off({&p->get_host(), &reader->get_host()});
  p->pause();
  reader->start_get("key");
  wait_for_failover(*p);
  put_object("key");
  const Call& late_read = reader->start_get("key");
  run_for(5ms);
  p->get_host().get_process()->resume(ResumeOrder::kTimersLast);
  EXPECT_FALSE(is_answered(reader->wait_for(late_read)));
}

TEST_F(Reads, HedgedReadIsServedWhileThePrimaryIsPaused) {
  start_cluster();
  const Value value = put_object("key");
  run_for(10ms);
  pause_monitors();
  p->pause();
  EXPECT_EQ(read_value("key"), value);
  EXPECT_EQ(client->get_core().get_counters().hedge_win_count, 1);
}

TEST_F(Reads, HedgedReadTellsUncommittedDeleteFromNoRecord) {
  start_cluster();
  reader = &add_client({{"client_request_timeout_ms", "1000"}});
  pause_monitors();
  stop_replication_to(*c);
  put_object("key");
  p->get_disk().set_hung(true);
  const Call& remove = client->start_remove("key");
  run_for(10ms);
  ASSERT_FALSE(remove.is_finished());
  p->pause();

  const size_t& b_replies = count_messages({.from = b, .condition = is_client_reply});
  const size_t& c_replies = count_messages({.from = c, .condition = is_client_reply});
  EXPECT_FALSE(is_answered(reader->get("key")));
  EXPECT_GT(b_replies, 0);
  EXPECT_GT(c_replies, 0);
}

TEST_F(Reads, HedgedReadDoesNotCombineAnswersOfDifferentIntervals) {
  start_cluster();
  reader = &add_client({{"client_request_timeout_ms", "30000"}});
  put_object("key");
  drop_messages({.condition = [](const MessageView& message) {
    return is_read_of_kind(message, proto::READ_PRIMARY) || message.envelope.has_forward_request();
  }});
  hold_messages({.to = c, .condition = [](const MessageView& message) {
                   return is_read_of_kind(message, proto::READ_BACKUP);
                 }});
  const size_t& b_replies = count_messages({.from = b, .condition = is_client_reply});
  const Call& read = reader->start_get("key");
  wait_until([&] { return b_replies > 0; });
  get_network().block(reader->get_host(), b->get_host());
  get_network().block(reader->get_host(), p->get_host());

  move_primary_to(*b);
  move_primary_to(*p);
  wait_until_active();
  ASSERT_FALSE(read.is_finished());
  const size_t& c_replies = count_messages({.from = c, .condition = is_client_reply});
  clear_message_rules();
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.has_forward_request();
  }});
  get_network().release_held_messages();
  EXPECT_FALSE(is_answered(reader->wait_for(read)));
  EXPECT_GT(c_replies, 0);
}

TEST_F(Reads, BackupsThatMissedTheDeletionOfABucketReportNoAbsenceInItsSuccessor) {
  start_cluster();
  BucketCalls current{cluster->get_world(), client->get_core(), "videos"};
  const auto run_bucket_call = [&](auto method) {
    return run_call<Status>(current.world,
                            [&](auto done) { (current.core.*method)(current.bucket, done); });
  };
  ASSERT_TRUE(run_bucket_call(&Client::create_bucket).ok());
  SimulatedClient& reader = add_client();
  BucketCalls stale{cluster->get_world(), reader.get_core(), "videos"};
  ASSERT_EQ(stale.get("key").status().code(), StatusCode::kNotFound);
  run_for(1s);

  // B, C and the reader get no new map for 4 s, and the reader does not reach P.
  drop_messages({.condition = [&, end_time = get_time() + 4s](const MessageView& message) {
    const Endpoint& reader_endpoint = reader.get_process().get_identity();
    const bool is_stale = message.receiver == b->get_endpoint() ||
                          message.receiver == c->get_endpoint() ||
                          message.receiver == reader_endpoint;
    return get_time() < end_time &&
           ((is_stale && is_map_update(message)) ||
            (message.sender == reader_endpoint && message.receiver == p->get_endpoint()));
  }});
  ASSERT_TRUE(run_bucket_call(&Client::delete_bucket).ok());
  ASSERT_TRUE(run_bucket_call(&Client::create_bucket).ok());
  ASSERT_TRUE(current.put("key", "new").ok());
  EXPECT_EQ(stale.get("key").status().code(), StatusCode::kOk);

  clear_message_rules();
  ASSERT_TRUE(current.remove("key").ok());
}

using SlowScan = Scenario;

TEST_F(SlowScan, PageIsRequestedOnceFromTheLatePrimary) {
  start_cluster();
  put_object("key");
  Process& process = *p->get_host().get_process();
  process.background_latency = {1s, 1s};
  const size_t& request_count = count_messages({.condition = [this](const MessageView& message) {
    const proto::ClientRequest& request = message.envelope.client_request();
    return message.sender == client->get_process().get_identity() && request.has_list() &&
           !request.list().asks_positions() && request.list().min_sequences().empty();
  }});
  const Call call = client->list();
  process.background_latency = kDefaultBackgroundLatency;
  EXPECT_TRUE(call.is_ok());
  EXPECT_LT(get_time() - call.start_time, 1s);
  EXPECT_EQ(request_count, 1);
}

}  // namespace
}  // namespace picket::sim
