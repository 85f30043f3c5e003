// A read that asks the primary, and one backup as its witness (S9).
#include "map/members.h"
#include "simulation/scenarios/clone_scenario.h"

namespace picket::sim {
namespace {

bool is_witness_query(const MessageView& message) {
  return message.envelope.client_request().is_witness_query();
}

bool is_echo_request(const MessageView& message) {
  return message.envelope.peer().reply_requested();
}

class Witnesses : public CloneScenario {
 protected:
  void start_with_reader(const ClusterOptions& options = {}) {
    start_cluster(options);
    reader = &add_client({{"client_hedged_reads", "false"},
                          {"client_share_validations", "false"},
                          {"client_request_timeout_ms", "300"}});
    old_value = put_object("key");
    run_for(1s);
  }

  Duration measure_read() {
    const Duration start_time = get_time();
    const Call& read = reader->start_get("key");
    EXPECT_TRUE(cluster->wait_until([&] { return read.is_finished(); }, 1s, 50us));
    EXPECT_EQ(read.value, old_value) << describe_call(read);
    return get_time() - start_time;
  }

  // P still answers the reader with the old value, and only the rule under test rejects that.
  void expect_no_stale_read(SimulatedClient& writer) {
    ASSERT_TRUE(writer.put("key").is_ok());
    for (int index = 0; index < 8; ++index) EXPECT_FALSE(is_answered(reader->get("key")));
    EXPECT_TRUE(get_replica(*p).is_active_primary);
  }

  SimulatedClient* reader = nullptr;
  Value old_value = kAbsent;
};

TEST_F(Witnesses, ReadTakesOneQueryAndNoEcho) {
  start_with_reader();
  const size_t& query_count = count_messages({.condition = is_witness_query});
  const size_t& echo_count = count_messages({.condition = is_echo_request});
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(reader->get("key").value, old_value);
    EXPECT_EQ(reader->get("absent").code, StatusCode::kNotFound);
  }
  EXPECT_EQ(query_count, 20);
  EXPECT_EQ(echo_count, 0);
}

TEST_F(Witnesses, ReadsOfOneLoopIterationShareAQuery) {
  start_with_reader();
  const size_t& query_count = count_messages({.condition = is_witness_query});
  size_t answer_count = 0;
  reader->get_process().defer([&] {
    for (int index = 0; index < 20; ++index) {
      reader->get_core().stat(kBucket, std::to_string(index), [&](const Result<ObjectInfo>& info) {
        answer_count += info.status().code() == StatusCode::kNotFound ? 1 : 0;
      });
    }
  });
  run_for(100ms);
  EXPECT_EQ(answer_count, 20);
  EXPECT_EQ(query_count, 1);
}

TEST_F(Witnesses, StalledBackupDelaysOneReadByAboutARoundTrip) {
  start_with_reader();
  Duration usual_latency{};
  for (int index = 0; index < 20; ++index) usual_latency = std::max(usual_latency, measure_read());
  b->pause();
  int delayed_count = 0;
  for (int index = 0; index < 20; ++index) {
    const Duration latency = measure_read();
    EXPECT_LT(latency, 2 * usual_latency + 1ms);
    delayed_count += latency > usual_latency + 500us ? 1 : 0;
  }
  EXPECT_LE(delayed_count, 1);
}

TEST_F(Witnesses, DistantBackupIsAvoided) {
  start_with_reader();
  get_network().set_delay(reader->get_host(), b->get_host(), 10ms);
  const size_t& query_count = count_messages({.to = b, .condition = is_witness_query});
  for (int index = 0; index < 100; ++index) measure_read();
  EXPECT_LE(query_count, 3);
}

TEST_F(Witnesses, ClientThatReachesOnlyThePrimaryGetsItsEcho) {
  start_with_reader();
  get_network().partition({&reader->get_host()}, {&b->get_host(), &c->get_host()});
  EXPECT_LT(measure_read(), 100ms);
  EXPECT_LT(measure_read(), 5ms);
}

TEST_F(Witnesses, PrimaryThatIsCutOffFromItsBackupsStillServesReads) {
  start_with_reader();
  pause_monitors();
  get_network().partition({&p->get_host()}, {&b->get_host(), &c->get_host()});
  EXPECT_LT(measure_read(), 5ms);
}

TEST_F(Witnesses, LargeBodyIsSentOnceAlthoughItsWitnessIsLate) {
  start_with_reader();
  const Value value = put_object("photo", 1 << 20);
  hold_messages({.condition = is_witness_query});
  const size_t& body_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.client_reply().has_body();
  }});
  const Call& read = reader->start_get("photo");
  run_for(30ms);
  ASSERT_FALSE(read.is_finished());
  get_network().release_held_messages();
  EXPECT_EQ(reader->wait_for(read).value, value);
  EXPECT_EQ(body_count, 1);
}

TEST_F(Witnesses, ReplyFromBeforeTheReadConfirmsNothing) {
  start_with_reader();
  measure_read();
  cut_off({&p->get_host(), &reader->get_host()});
  wait_for_failover(*p);
  expect_no_stale_read(*client);
}

TEST_F(Witnesses, BackupWithALaterIntervalConfirmsNothing) {
  start_with_reader();
  drop_messages({.condition = [this](const MessageView& message) {
    return is_map_update(message) && (message.receiver == p->get_endpoint() ||
                                      message.receiver == reader->get_process().get_identity());
  }});
  move_primary_to(*b);
  wait_for_failover(*p);
  expect_no_stale_read(*client);
}

// The final interval peers with B and D, and so with neither P nor C.
TEST_F(Witnesses, BackupOfOneMemberSetConfirmsNothingDuringAMove) {
  start_with_reader({.node_racks = {0, 1, 2, 3}});
  hold_messages({.condition = [this](const MessageView& message) {
    return message.envelope.monitor().has_node_report() && !get_record().next_members.empty();
  }});
  change_node(*c, proto::NODE_MARK_OUT);
  wait_until([&] { return !get_record().next_members.empty(); });
  run_for(100ms);
  ASSERT_EQ(&get_primary(), p);
  clear_message_rules();
  cut_off({&p->get_host(), &c->get_host(), &reader->get_host()});
  for (Server* monitor : cluster->get_servers()) {
    if (monitor->get_endpoint().role != Role::kMonitor) continue;
    get_network().unblock(p->get_host(), monitor->get_host());
  }
  drop_messages({.to = p});
  get_network().release_held_messages();
  wait_until([&] { return get_record().next_members.empty(); });
  clear_message_rules();
  cut_off({&p->get_host(), &c->get_host(), &reader->get_host()});
  wait_for_failover(*p);
  expect_no_stale_read(*client);
}

// S15 (b): B holds an entry from after C was marked down, so it activates with a clone of P.
TEST_F(Witnesses, BackupThatIsMarkedDownConfirmsNothing) {
  start_with_reader();
  cut_off({&c->get_host(), &reader->get_host()});
  wait_until([&] { return !is_up(*c); });
  put_object("other");
  get_network().heal();
  NodeServer& clone = make_clone_of(*p);
  clone.restore_image(p->save_image());
  cut_off({&p->get_host(), &c->get_host(), &reader->get_host()});
  get_network().partition({&p->get_host()}, {&c->get_host()});
  get_network().partition({&clone.get_host()}, {&c->get_host(), &reader->get_host()});
  clone.start();
  wait_until_booted(clone);
  expect_no_stale_read(cluster->add_client());
  cluster.reset();
}

// The reader's map has the address of B's first process, and P names the second as a witness.
TEST_F(Witnesses, EarlierProcessOfABackupConfirmsNothing) {
  start_with_reader();
  NodeServer& clone = make_clone_of(*b);
  clone.restore_image(b->save_image());
  cut_off({&b->get_host(), &reader->get_host()});
  clone.start();
  wait_until_booted(clone);
  wait_until([&] { return get_replica(clone).verified; });
  get_network().heal();
  cut_off({&p->get_host(), &b->get_host(), &reader->get_host()});
  get_network().partition({&p->get_host()}, {&b->get_host()});
  get_network().partition({&clone.get_host()}, {&p->get_host(), &reader->get_host()});
  wait_until([&] { return get_record().primary != p->get_id(); });
  expect_no_stale_read(cluster->add_client());
  cluster.reset();
}

TEST_F(Witnesses, ForwarderThatWasFrozenWithThePrimaryGetsNoStaleAnswer) {
  start_with_reader({.node_racks = {0, 1, 2, 3}, .group_count = 16});
  std::string key = "key";
  while (cluster->find_group(key) != kGroup) key += "-";
  put_object(key);
  SimulatedClient& distant_reader = add_client({{"client_hedged_reads", "false"}});
  get_network().partition({&distant_reader.get_host()},
                          {&p->get_host(), &b->get_host(), &c->get_host()});
  wait_until([&] { return distant_reader.get(key).is_ok(); });
  cut_off({&p->get_host(), &d->get_host(), &distant_reader.get_host()});
  p->freeze();
  d->freeze();
  wait_for_failover(*p);
  put_object(key);
  p->resume();
  d->resume();
  EXPECT_FALSE(is_answered(distant_reader.get(key)));
}

}  // namespace
}  // namespace picket::sim
