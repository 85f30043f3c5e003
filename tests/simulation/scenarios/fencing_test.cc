// Deposed primaries and stale messages (P3, P4, S2).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using Fencing = Scenario;

bool is_acknowledgement(const MessageView& message) {
  const proto::ClientReply& reply = message.envelope.client_reply();
  return reply.status() == proto::REPLY_OK && reply.has_object();
}

TEST_F(Fencing, DeposedPrimaryWriteIsRejectedForItsStaleEpoch) {
  start_cluster();
  SimulatedClient& stale_client = add_client({{"client_request_timeout_ms", "1000"}});
  cut_off({&p->get_host(), &stale_client.get_host()});
  // Without a recent echo by its own clock, P would not even log the write.
  p->freeze();
  wait_for_failover(*p);
  const Value value = put_object("key");
  p->resume();

  // P reaches the backups again, but no map tells it that it is deposed.
  drop_messages({.to = p, .condition = is_map_update});
  for (const NodeServer* backup : {b, c}) {
    get_network().unblock(p->get_host(), backup->get_host());
  }
  const size_t& b_rejections = count_messages({b, p, GroupMessage::kStaleEpoch});
  const size_t& c_rejections = count_messages({c, p, GroupMessage::kStaleEpoch});
  const size_t& acknowledgements = count_messages({.from = p, .condition = is_acknowledgement});
  ASSERT_TRUE(get_replica(*p).is_active_primary);
  EXPECT_FALSE(stale_client.put("key").is_ok());
  EXPECT_GT(b_rejections, 0);
  EXPECT_GT(c_rejections, 0);
  EXPECT_EQ(acknowledgements, 0);

  end_faults(*cluster);
  wait_until_clean();
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(Fencing, ClientRequestWithStaleStampIsRejected) {
  start_cluster();
  hold_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_request().has_write();
  }});
  const Call& put = client->start_put("key");
  run_for(10ms);
  p->kill();
  p->start();
  const Epoch interval_epoch = get_record().interval_epoch;
  wait_until([&] { return get_record().interval_epoch > interval_epoch && is_up(*p); });
  wait_until_active();

  const size_t& rejections =
      count_messages({.from = p, .condition = [](const MessageView& message) {
                        return message.envelope.client_reply().status() == proto::REPLY_STALE_EPOCH;
                      }});
  clear_message_rules();
  get_network().release_held_messages();
  run_for(10ms);
  EXPECT_GT(rejections, 0);
  EXPECT_TRUE(client->wait_for(put).is_ok());
}

TEST_F(Fencing, WriteIsRefusedWithOneReplicaReachable) {
  start_cluster();
  get_network().isolate(b->get_host());
  get_network().isolate(c->get_host());
  EXPECT_FALSE(client->put("before the monitors notice").is_ok());
  ASSERT_FALSE(is_up(*b) || is_up(*c));
  EXPECT_EQ(client->put("after the monitors notice").code, StatusCode::kUnavailable);

  get_network().reconnect(b->get_host());
  put_object("with two replicas");
  EXPECT_EQ(read_value("after the monitors notice"), kAbsent);
}

TEST_F(Fencing, PeeringReplyOfAnEarlierIntervalIsDropped) {
  start_cluster();
  move_primary_to(*c);
  wait_until_clean();
  hold_messages({b, p, GroupMessage::kQueryReply});
  move_primary_to(*p);
  wait_until_clean();
  ASSERT_GT(get_network().get_held_count(), 0);

  // Another primary commits w without P, and P becomes primary again.
  move_primary_to(*c);
  wait_until_clean();
  clear_message_rules();
  stop_replication_to(*p);
  drop_messages({.to = p, .kind = GroupMessage::kQueryReply});
  const Value w = put_object("key");
  move_primary_to(*p);
  run_for(100ms);
  get_network().release_held_messages();
  const size_t& appends = count_messages({.from = p, .kind = GroupMessage::kAppend});
  run_for(1s);
  EXPECT_EQ(appends, 0);

  clear_message_rules();
  EXPECT_EQ(read_value("key"), w);
}

TEST_F(Fencing, DeposedPrimaryDoesNotAcknowledgeDeleteOfAbsentKey) {
  start_cluster();
  SimulatedClient& stale_client = add_client();
  cut_off({&p->get_host(), &stale_client.get_host()});
  wait_for_failover(*p);
  const Value value = put_object("key");
  EXPECT_FALSE(stale_client.remove("key").is_ok());

  end_faults(*cluster);
  wait_until_clean();
  EXPECT_EQ(read_value("key"), value);
}

TEST_F(Fencing, WipedBackupGivesDeposedPrimaryNoQuorum) {
  start_cluster();
  SimulatedClient& stale_client = add_client();
  cut_off({&p->get_host(), &stale_client.get_host()});
  wait_for_failover(*p);
  const Value value = put_object("key");

  b->wipe_disk();
  get_network().heal();
  cut_off({&p->get_host(), &b->get_host(), &stale_client.get_host()});
  b->start();
  EXPECT_FALSE(stale_client.put("key").is_ok());

  end_faults(*cluster);
  wait_until_clean();
  EXPECT_EQ(read_value("key"), value);
}

}  // namespace
}  // namespace picket::sim
