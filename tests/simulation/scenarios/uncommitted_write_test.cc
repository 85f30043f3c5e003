// Reads of a key whose write is not committed yet (S9).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

class UncommittedWrite : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.node_racks = {0, 1, 2, 3}, .settings = {{"demote_slow_disks", "false"}}});
    reader = &add_client({{"client_hedged_reads", "false"}, {"client_request_timeout_ms", "100"}});
    old_value = put_object("key");
    writer = &add_client();
  }

  // Returns how long `action` takes.
  Duration measure_duration(const std::function<void()>& action) {
    const Duration start_time = get_time();
    action();
    return get_time() - start_time;
  }

  SimulatedClient* reader = nullptr;
  Value old_value = kAbsent;
  SimulatedClient* writer = nullptr;
};

TEST_F(UncommittedWrite, ReadDoesNotWaitForASlowBackupBesideASilentOne) {
  c->pause();
  b->get_disk().set_hung(true);
  const Call& put = writer->start_put("key");
  run_for(5ms);
  EXPECT_LT(measure_duration([&] { EXPECT_EQ(reader->get("key").value, old_value); }), 10ms);
  EXPECT_FALSE(put.is_finished());
}

TEST_F(UncommittedWrite, ReadDoesNotWaitForASlowPrimaryBesideADownBackup) {
  c->cut_power();
  wait_until([&] { return !is_up(*c); });
  run_for(200ms);
  p->get_disk().set_hung(true);
  const Call& put = writer->start_put("key");
  run_for(5ms);
  EXPECT_LT(measure_duration([&] { EXPECT_EQ(reader->get("key").value, old_value); }), 10ms);
  EXPECT_FALSE(put.is_finished());
}

// C's reply says that it lacks the write, and is delayed until a hedged read has returned it.
TEST_F(UncommittedWrite, ReadDoesNotShareAnEarlierReplyOfABackup) {
  SimulatedClient& hedger = add_client();
  // Both of its reads must be in flight at once.
  reader = &add_client({{"client_hedged_reads", "false"}, {"client_share_validations", "false"}});
  ASSERT_EQ(reader->get("key").value, old_value);
  // C's first reply may share a batch with a report of its earlier progress.
  hold_messages({.from = c,
                 .kind = GroupMessage::kDurableReply,
                 .condition = [this, end_time = get_time() + 12ms](const MessageView&) {
                   return get_time() < end_time;
                 }});
  drop_messages({.kind = GroupMessage::kProgress});
  hold_messages({.kind = GroupMessage::kDurableReply});
  c->get_disk().set_hung(true);
  const Call& put = writer->start_put("key");
  run_for(2ms);
  reader->start_get("key");
  run_for(10ms);
  c->get_disk().set_hung(false);
  run_for(10ms);
  ASSERT_EQ(hedger.get("key").value, put.value);
  const Call& read = reader->start_get("key");
  run_for(1ms);
  get_network().release_held_messages();
  run_for(5ms);
  get_network().release_held_messages();
  EXPECT_FALSE(is_answered(reader->wait_for(read)));
  clear_message_rules();
}

// C was sent nothing, so no hedged read has returned the write. But B, the next primary, has.
TEST_F(UncommittedWrite, ReadDoesNotPassAWriteThatALaterPrimaryMayHaveReturned) {
  c->kill();
  wait_until([&] { return !is_up(*c); });
  run_for(200ms);
  drop_messages({.to = p, .kind = GroupMessage::kProgress});
  const Call& put = writer->start_put("key");
  run_for(5ms);
  cut_off({&p->get_host(), &reader->get_host(), &writer->get_host()});
  c->start();
  wait_for_failover(*p);
  ASSERT_EQ(read_value("key"), put.value);
  EXPECT_FALSE(is_answered(reader->get("key")));
  clear_message_rules();
}

}  // namespace
}  // namespace picket::sim
