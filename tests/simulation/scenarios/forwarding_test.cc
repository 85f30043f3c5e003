// S19: requests travel through a backup, and listings avoid a primary's disk.
#include "simulation/scenarios/scenario.h"
#include "unit/client/simulated_calls.h"

namespace picket::sim {
namespace {

constexpr size_t kLargeSize = size_t{2} << 20;

bool is_write(const MessageView& message) {
  return message.envelope.client_request().has_write() ||
         message.envelope.forward_request().request().has_write();
}

class Forwarding : public Scenario {
 protected:
  void cut_client_from(const NodeServer& node) {
    get_network().partition({&client->get_host()}, {&node.get_host()});
  }

  void cut_client_from_monitors() {
    for (const auto& monitor : cluster->get_monitors()) {
      get_network().partition({&client->get_host()}, {&monitor.get_host()});
    }
  }

  const size_t& count_bodies_from_client() {
    return count_messages({.condition = [](const MessageView& message) {
      return message.sender.role == Role::kClient && is_write(message) && !message.bodies.empty();
    }});
  }

  static Duration get_latency(const Call& call) {
    EXPECT_TRUE(call.is_ok()) << describe_call(call);
    return call.end_time.value_or(Duration::max()) - call.start_time;
  }

  template <class Method>
  Status run_bucket_call(Method method, const std::string& bucket) {
    return run_call<Status>(cluster->get_world(),
                            [&](auto done) { (client->get_core().*method)(bucket, done); });
  }

  // A host's clock restarts at a random time below 30 s.
  static void cut_power_until_clock_is_in(NodeServer& node, DurationRange range) {
    node.cut_power();
    const auto get_clock = [&] { return node.get_host().get_time().time_since_epoch(); };
    while (get_clock() < range.minimum || get_clock() > range.maximum) {
      node.get_host().cut_power();
    }
  }
};

TEST_F(Forwarding, ClientThatCannotReachThePrimaryGoesThroughABackupAndBack) {
  start_cluster();
  const Epoch epoch = cluster->get_map().epoch;
  cut_client_from(*p);
  EXPECT_LT(get_latency(client->put("first")), 80ms);
  const size_t& body_count = count_bodies_from_client();
  for (int index = 0; index < 20; ++index) {
    EXPECT_LT(get_latency(client->put("key")), 5ms);
    EXPECT_LT(get_latency(client->get("key")), 5ms);
    run_for(100ms);
  }
  EXPECT_EQ(body_count, 20);
  EXPECT_EQ(client->list().listed_values.size(), 2);
  EXPECT_EQ(cluster->get_map().epoch, epoch);

  get_network().heal();
  run_for(100ms);
  put_object("key");
  const size_t& forwarded_count = count_messages(
      {.condition = [](const MessageView& sent) { return sent.envelope.has_forward_request(); }});
  put_objects("later", 20);
  EXPECT_EQ(forwarded_count, 0);
}

TEST_F(Forwarding, ClientThatHasNeverReachedThePrimarySamplesItsClockThroughABackup) {
  start_cluster();
  client = &cluster->add_client();
  cut_client_from(*p);
  EXPECT_EQ(read_value("key"), kAbsent);
  EXPECT_LT(get_latency(client->put("key", {.size = kLargeSize})), 200ms);
  EXPECT_EQ(client->list().listed_values.size(), 2);
}

TEST_F(Forwarding, WriterWithoutMonitorsLearnsOfTheNewPrimaryFromAForwarder) {
  start_cluster();
  cut_client_from_monitors();
  p->cut_power();
  wait_for_failover(*p);
  put_object("key");
}

// An unanswered attempt to P would fix an origin that C must refuse (S6).
TEST_F(Forwarding, FirstWriteOfAnIdleClientWithAnOldMapIsNotRefusedAsTooOld) {
  start_cluster();
  cut_client_from_monitors();
  SimulatedClient* idle_client = std::exchange(client, &add_client());
  move_primary_to(*b);
  // Exceeds RequestTable::kRetention, so the next primary has no record of the first interval.
  for (int second = 0; second < 42; ++second) {
    put_object("key");
    run_for(1s);
  }
  move_primary_to(*c);
  p->cut_power();
  put_object("key");
  const Call call = idle_client->put("key");
  EXPECT_TRUE(call.is_ok()) << describe_call(call);
}

TEST_F(Forwarding, OtherBackupTakesOverFromAForwarderThatBecomesUnreachable) {
  start_cluster();
  cut_client_from(*p);
  cut_client_from(*c);
  put_object("key");
  get_network().heal();
  cut_client_from(*p);
  cut_client_from(*b);
  EXPECT_LT(get_latency(client->put("key")), 200ms);
}

TEST_F(Forwarding, LargeBodyInFlightIsSentAgainOnlyIfThePrimaryStaysUnreachable) {
  start_cluster();
  const size_t& body_count = count_bodies_from_client();
  get_network().set_bandwidth(client->get_host(), p->get_host(), 2 * kLargeSize);
  EXPECT_GT(get_latency(client->put("slow", {.size = kLargeSize})), 400ms);
  EXPECT_EQ(body_count, 1);

  cut_client_from(*p);
  EXPECT_LT(get_latency(client->put("lost", {.size = kLargeSize})), 400ms);
  EXPECT_EQ(body_count, 3);
}

TEST_F(Forwarding, PrimaryThatIsOnlySlowGetsNoWriteTwice) {
  start_cluster({.settings = {{"demote_slow_disks", "false"}}});
  for (NodeServer& node : cluster->get_nodes()) {
    node.get_disk().conditions.write_latency = {40ms, 50ms};
  }
  const size_t& body_count = count_bodies_from_client();
  for (int index = 0; index < 20; ++index) {
    put_object("key");
  }
  EXPECT_EQ(body_count, 20);
}

TEST_F(Forwarding, LateReadsCauseFewProbesOfABusyPrimary) {
  start_cluster({.settings = {{"probe_timeout_ms", "60000"}, {"demote_slow_disks", "false"}}});
  std::vector<SimulatedClient*> readers;
  for (int index = 0; index < 20; ++index) {
    readers.push_back(&add_client());
  }
  const size_t& probe_count =
      count_messages({.to = p, .condition = [](const MessageView& message) {
                        return message.envelope.has_client_request() &&
                               !message.envelope.client_request().has_read();
                      }});
  for (int stall = 0; stall < 10; ++stall) {
    p->pause();
    for (SimulatedClient* reader : readers) {
      reader->start_get("first");
      run_for(5ms);
    }
    p->resume();
    run_for(1ms);
  }
  EXPECT_LE(probe_count, 12);
}

TEST_F(Forwarding, ReadThatCannotBeHedgedGoesThroughTheRemainingBackup) {
  start_cluster();
  c->kill();
  wait_until([&] { return !is_up(*c); });
  cut_client_from(*p);
  EXPECT_LT(get_latency(client->get("first")), 3s);
  EXPECT_LT(get_latency(client->get("first")), 5ms);
}

TEST_F(Forwarding, PutThatHasTimedOutHasNoEffectOnAnotherPrimaryWithTheSameBootId) {
  start_cluster({.settings = {{"flap_backoff_ms", "0"}}});
  // A deadline on P's clock stays in the future of C's for 15 s or more.
  cut_power_until_clock_is_in(*p, {20s, 25s});
  cut_power_until_clock_is_in(*c, {1s, 5s});
  b->cut_power();
  b->start();
  run_for(30ms);
  p->start();
  c->start();
  wait_until_clean();
  move_primary_to(*p);
  ASSERT_EQ(cluster->get_map().get_node(p->get_id()).boot_id,
            cluster->get_map().get_node(c->get_id()).boot_id);

  SimulatedClient& writer = add_client({{"client_request_timeout_ms", "500"}});
  get_network().partition({&writer.get_host()}, {&p->get_host(), &c->get_host()});
  hold_messages({.to = b, .condition = is_write});
  ASSERT_EQ(writer.put("key").code, StatusCode::kOutcomeUnknown);
  ASSERT_GT(get_network().get_held_count(), 0);
  clear_message_rules();
  move_primary_to(*c);
  const Value value = put_object("key");

  const size_t& forwarded_count = count_messages({.from = b, .condition = is_write});
  get_network().release_held_messages();
  run_for(100ms);
  EXPECT_GT(forwarded_count, 0);
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(Forwarding, BackupWithoutAReplyAnswersThatTheOutcomeIsUnknown) {
  start_cluster();
  cut_client_from(*p);
  put_object("first");
  drop_messages({.from = p, .condition = [](const MessageView& message) {
                   return message.envelope.client_reply().has_object();
                 }});
  std::set<proto::ReplyStatus> statuses;
  count_messages({.condition = [&](const MessageView& message) {
    const proto::ForwardReply& reply = message.envelope.forward_reply();
    if (message.envelope.has_forward_reply() && !reply.is_from_node()) {
      statuses.insert(reply.reply().status());
    }
    return false;
  }});
  const Call& put = client->put("key");
  EXPECT_EQ(put.code, StatusCode::kOutcomeUnknown);
  EXPECT_THAT(statuses, testing::ElementsAre(proto::REPLY_UNKNOWN_OUTCOME));
  clear_message_rules();
  EXPECT_EQ(read_value("key"), put.value);
}

TEST_F(Forwarding, ListingsAndBucketDeletionAvoidAHungDiskThatIsNotDemoted) {
  start_cluster({.node_racks = {0, 0, 1, 1, 2, 2},
                 .group_count = 24,
                 .settings = {{"demote_slow_disks", "false"}}});
  BucketCalls videos{cluster->get_world(), client->get_core(), "videos"};
  ASSERT_TRUE(run_bucket_call(&Client::create_bucket, videos.bucket).ok());
  p->get_disk().set_hung(true);
  std::map<std::string, Value> values = put_objects("key", 200);
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(videos.put(std::to_string(index), "video").ok());
  }
  const Call& listing = client->list({.prefix = "key"});
  EXPECT_EQ(listing.listed_values, values);
  EXPECT_LT(get_latency(listing), 1s);
  EXPECT_EQ(client->list({.prefix = "key", .limit = 7}).listed_values.size(), 7);

  EXPECT_EQ(run_bucket_call(&Client::delete_bucket, videos.bucket).code(), StatusCode::kNotEmpty);
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(videos.remove(std::to_string(index)).ok());
  }
  EXPECT_TRUE(run_bucket_call(&Client::delete_bucket, videos.bucket).ok());
  EXPECT_EQ(&get_primary(), p);
}

// The primary's pages never arrive, so each listing is answered by a backup.
class BackupListing : public Forwarding {
 protected:
  void drop_scans_to(const NodeServer& primary) {
    drop_messages({.to = &primary, .condition = [](const MessageView& message) {
                     const proto::ClientRequest& request = message.envelope.client_request();
                     return request.has_list() && !request.list().asks_positions() &&
                            request.list().min_sequences().empty();
                   }});
  }
};

TEST_F(BackupListing, WaitsForWritesThatTheBackupHasNotApplied) {
  start_cluster();
  drop_scans_to(*p);
  // Both backups store the put, but do not learn that it is committed.
  drop_messages({.from = p, .kind = GroupMessage::kNotice});
  const std::map<std::string, Value> values = put_objects("key", 1);
  drop_messages({.from = p, .kind = GroupMessage::kAppend});
  const Call& listing = client->start_list({.prefix = "key"});
  run_for(2s);
  clear_message_rules();
  drop_scans_to(*p);
  EXPECT_EQ(client->wait_for(listing).listed_values, values);
}

TEST_F(BackupListing, TakesNoPositionsFromAPrimaryThatHasNotActivated) {
  start_cluster();
  stop_replication_to(*b);
  put_object("key");
  p->kill();
  // B becomes the primary, and cannot copy the entry that it lacks.
  drop_messages({.kind = GroupMessage::kQueryReply});
  change_node(*c, proto::NODE_SET_PRIMARY_AFFINITY, 0);
  wait_until([&] { return &get_primary() != p; });
  const size_t& position_count = count_messages({.condition = [](const MessageView& message) {
    return !message.envelope.client_reply().last_sequences().empty();
  }});
  EXPECT_FALSE(client->list().is_ok());
  EXPECT_EQ(position_count, 0);
  clear_message_rules();
}

TEST_F(BackupListing, DeposedPrimaryFindsNoBackupInItsInterval) {
  start_cluster();
  SimulatedClient& reader = add_client();
  drop_messages({.condition = [&](const MessageView& message) {
    return is_map_update(message) && (message.receiver == p->get_endpoint() ||
                                      message.receiver == reader.get_process().get_identity());
  }});
  get_network().partition({&p->get_host()}, {&b->get_host(), &c->get_host()});
  wait_for_failover(*p);
  put_object("key");
  const size_t& scan_count = count_messages({.condition = [](const MessageView& message) {
    return !message.envelope.client_request().list().min_sequences().empty();
  }});
  EXPECT_FALSE(reader.list().is_ok());
  EXPECT_GT(scan_count, 0);
  clear_message_rules();
}

}  // namespace
}  // namespace picket::sim
