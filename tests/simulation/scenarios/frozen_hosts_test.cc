// Several hosts are frozen with their clocks, in turn or because they share a kernel (S6, S9).
// A first parameter of 0 or false selects the same execution without the earlier fault.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

bool is_write(const MessageView& message) {
  return message.envelope.client_request().has_write() ||
         message.envelope.forward_request().request().has_write();
}

// The parameter is the age, in minutes, of the writer's clock samples of the backups.
using OldClockSample = ScenarioWith<int>;
INSTANTIATE_TEST_SUITE_P(AgeMinutes, OldClockSample, testing::Values(0, 30));

// The drift margin of a sample that is 30 minutes old is 45 s, so no clock shows a stop of 40 s.
TEST_P(OldClockSample, FrozenClientAppliesItsPutOnce) {
  start_cluster();
  SimulatedClient& writer = add_client();
  run_for(std::chrono::minutes(GetParam()));
  drop_messages({.condition = [&](const MessageView& message) {
    return message.receiver == writer.get_process().get_identity() && is_client_reply(message) &&
           message.envelope.client_reply().has_object();
  }});
  const Call& put = writer.start_put("key");
  run_for(10ms);
  writer.get_process().freeze();
  clear_message_rules();
  ASSERT_EQ(read_value("key"), put.value);
  remove_object("key");
  p->kill();
  run_for(40s);
  writer.get_process().resume();
  EXPECT_EQ(writer.wait_for(put).code, StatusCode::kOutcomeUnknown);
  EXPECT_EQ(read_value("key"), kAbsent);
}

// P is frozen alone, so a deadline on its clock has not passed. The parameter says whether there is
// an earlier fault.
class FrozenDeadline : public ScenarioWith<bool> {
 protected:
  void SetUp() override { start_cluster(); }

  static bool has_earlier_fault() { return GetParam(); }

  void freeze_and_repair(NodeServer& node) {
    node.freeze();
    run_for(20s);
    node.resume();
    run_for(2s);
    wait_until_clean();
  }

  void wait_until_p_is_primary() {
    wait_until([&] { return &get_primary() == p && cluster->is_active(kGroup); }, 5min);
    run_for(1s);
  }

  // `writer` has a sample of P's clock from before P was frozen. Its put is delayed by 10 s.
  void expect_timed_out_put_to_precede_delete(SimulatedClient& writer) {
    hold_messages({.condition = is_write});
    ASSERT_EQ(writer.put("key").code, StatusCode::kOutcomeUnknown);
    clear_message_rules();
    remove_object("key");
    get_network().release_held_messages();
    run_for(100ms);
    EXPECT_EQ(read_value("key"), kAbsent);
  }
};
INSTANTIATE_TEST_SUITE_P(EarlierFault, FrozenDeadline, testing::Bool());

TEST_P(FrozenDeadline, TimedOutPutPrecedesDeleteAfterPeersWereFrozenInTurn) {
  if (has_earlier_fault()) {
    freeze_and_repair(*b);
    freeze_and_repair(*c);
  }
  wait_until_p_is_primary();
  SimulatedClient& writer = add_client();
  freeze_and_repair(*p);
  wait_until_p_is_primary();
  expect_timed_out_put_to_precede_delete(writer);
}

// The first message of C's new process arrives 30 s late, and C is down when P is frozen.
TEST_P(FrozenDeadline, TimedOutPutPrecedesDeleteAfterADelayedFirstMessage) {
  if (has_earlier_fault()) {
    c->kill();
    hold_messages({.from = c, .to = p, .condition = [this](const MessageView& message) {
                     return message.envelope.has_peer() && get_network().get_held_count() == 0;
                   }});
    drop_messages({.from = c, .to = p});
    c->start();
    run_for(30s);
    get_network().release_held_messages();
    run_for(10ms);
    clear_message_rules();
    wait_until_clean();
  }
  wait_until_p_is_primary();
  SimulatedClient& writer = add_client();
  c->kill();
  wait_until([&] { return !is_up(*c); });
  p->freeze();
  run_for(15s);
  p->resume();
  wait_until([&] { return is_up(*p) && cluster->is_active(kGroup); });
  run_for(1s);
  ASSERT_EQ(&get_primary(), p);
  expect_timed_out_put_to_precede_delete(writer);
}

TEST_P(FrozenDeadline, TimedOutPutPrecedesDeleteAfterPeersRestartedDuringTheStop) {
  SimulatedClient& writer = add_client();
  get_network().isolate(p->get_host());
  p->freeze();
  run_for(45s);
  if (has_earlier_fault()) {
    for (NodeServer* node : {b, c}) {
      node->kill();
      node->start();
    }
  }
  run_for(2s);
  get_network().heal();
  p->resume();
  wait_until_p_is_primary();
  put_object("other");
  expect_timed_out_put_to_precede_delete(writer);
}

class FrozenHosts : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    gateway_ = &add_client();
    put_object("key");
  }

  void read_twice() {
    for (int index = 0; index < 2; ++index) {
      run_for(300ms);
      ASSERT_TRUE(gateway_->get("key").is_ok());
    }
  }

  // Freezes P, replaces the key at its successor, and resumes P.
  Value replace_key_during_freeze() {
    cut_off({&p->get_host(), &gateway_->get_host()});
    p->freeze();
    wait_for_failover(*p);
    const Value value = put_object("key");
    p->resume();
    return value;
  }

  void expect_no_stale_read(Value expected_value) {
    const Call& read = gateway_->get("key");
    EXPECT_TRUE(!is_answered(read) || read.value == expected_value) << describe_call(read);
  }

  SimulatedClient* gateway_ = nullptr;
};

TEST_F(FrozenHosts, ClientThatWasFrozenForAsLongAsThePrimaryReadsNoStaleValue) {
  read_twice();
  gateway_->get_process().freeze();
  const Value value = replace_key_during_freeze();
  gateway_->get_process().resume();
  expect_no_stale_read(value);
}

TEST_F(FrozenHosts, ClientThatWasFrozenEarlierReadsNoStaleValue) {
  read_twice();
  gateway_->get_process().freeze();
  run_for(20s);
  gateway_->get_process().resume();
  expect_no_stale_read(replace_key_during_freeze());
}

TEST_F(FrozenHosts, ClientThatWasFrozenBrieflyReadsNoStaleValue) {
  read_twice();
  run_for(300ms);
  ASSERT_TRUE(gateway_->get("key").is_ok());
  gateway_->get_process().freeze();
  run_for(235ms);
  gateway_->get_process().resume();
  ASSERT_TRUE(gateway_->get("key").is_ok());
  put_object("other");
  cut_off({&p->get_host(), &gateway_->get_host()});
  p->freeze();
  const Value value = put_object("key");
  p->resume();
  expect_no_stale_read(value);
}

using FullRestart = Scenario;

TEST_F(FullRestart, PutsInProgressSucceedOnceEach) {
  start_cluster();
  const size_t record_count = get_replica(*p).request_record_count;
  drop_messages({.condition = is_client_reply});
  const Call& logged_put = client->start_put("logged");
  run_for(10ms);
  drop_messages({.condition = is_write});
  const Call& lost_put = client->start_put("lost");
  run_for(10ms);
  for (Server* server : cluster->get_servers()) server->kill();
  clear_message_rules();
  for (Server* server : cluster->get_servers()) server->start();
  EXPECT_TRUE(client->wait_for(logged_put).is_ok()) << describe_call(logged_put);
  EXPECT_TRUE(client->wait_for(lost_put).is_ok()) << describe_call(lost_put);
  EXPECT_EQ(get_replica(get_primary()).request_record_count, record_count + 2);
}

}  // namespace
}  // namespace picket::sim
