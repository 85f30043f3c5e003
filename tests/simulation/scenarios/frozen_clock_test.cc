// Hosts that are frozen together with their monotonic clocks.
#include <gtest/gtest-spi.h>

#include "group/request_table.h"
#include "jobs/reclaimer.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

const SettingValues kOnlyThePrimary{{"client_hedged_reads", "false"},
                                    {"client_request_timeout_ms", "100"}};

void freeze_server(const Server& server) { server.get_host().get_process()->freeze(); }

bool has_write(const MessageView& message) { return message.envelope.client_request().has_write(); }

bool has_forward_request(const MessageView& message) {
  return message.envelope.has_forward_request();
}

// The parameter says whether the reader has called P before.
using FrozenPrimary = ScenarioWith<bool>;
INSTANTIATE_TEST_SUITE_P(KnownReader, FrozenPrimary, testing::Bool());

TEST_P(FrozenPrimary, ServesNoStaleReadAfterItsSuccessorReplacedTheKey) {
  start_cluster();
  SimulatedClient& reader = cluster->add_client(kOnlyThePrimary);
  if (!GetParam()) get_network().block(reader.get_host(), p->get_host());
  put_object("key");
  reader.get("key");
  run_for(300ms);
  cut_off({&p->get_host(), &reader.get_host()});
  freeze_server(*p);
  wait_for_failover(*p);
  put_object("key");
  get_network().unblock(reader.get_host(), p->get_host());
  p->resume();
  EXPECT_FALSE(is_answered(reader.get("key")));
  EXPECT_FALSE(is_answered(reader.get("key")));
}

// A put times out in the network while P is frozen and stays the primary. A delete then overtakes
// it.
class LatePut : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    writer_ = &add_client(kOnlyThePrimary);
    deleter_ = &add_client({{"client_hedged_reads", "false"}});
    put_object("key");
    run_for(300ms);
    writer_->get("key");
    deleter_->get("key");
    drop_messages({.condition = has_forward_request});
    // The monitors learn nothing of P's silence.
    drop_messages({.condition = [](const MessageView& message) {
      return message.envelope.monitor().has_node_report();
    }});
    hold_messages({.to = p, .condition = [this](const MessageView& message) {
                     return has_write(message) &&
                            message.sender == writer_->get_process().get_identity();
                   }});
    drop_messages({.to = p, .condition = [this](const MessageView& message) {
                     return !are_peers_heard_ && message.envelope.has_peer();
                   }});
  }

  void time_out_put(Duration stop_duration) {
    const Call& put = writer_->start_put("key");
    run_for(1ms);
    are_peers_heard_ = false;
    freeze_server(*p);
    run_for(stop_duration);
    ASSERT_EQ(put.code, StatusCode::kOutcomeUnknown);
  }

  void expect_key_to_stay_deleted(SimulatedClient& deleter) {
    const Call& remove = deleter.start_remove("key");
    run_for(20ms);
    get_network().release_held_messages();
    run_for(5ms);
    clear_message_rules();
    ASSERT_TRUE(deleter.wait_for(remove).is_ok());
    EXPECT_EQ(read_value("key"), kAbsent);
  }

  SimulatedClient* writer_ = nullptr;
  SimulatedClient* deleter_ = nullptr;
  bool are_peers_heard_ = true;
};

TEST_F(LatePut, IsRefusedAfterALongStop) {
  time_out_put(5s);
  p->resume();
  are_peers_heard_ = true;
  expect_key_to_stay_deleted(*deleter_);
}

TEST_F(LatePut, IsRefusedAfterAShortStop) {
  time_out_put(150ms);
  p->resume();
  expect_key_to_stay_deleted(*deleter_);
}

TEST_F(LatePut, DoesNotFollowADeleteFromANewConnection) {
  time_out_put(5s);
  SimulatedClient& deleter = cluster->add_client({{"client_hedged_reads", "false"}});
  run_for(1s);
  p->resume();
  expect_key_to_stay_deleted(deleter);
}

TEST_F(LatePut, IsRefusedAlthoughEveryPeerHasRestartedDuringTheStop) {
  time_out_put(1s);
  for (NodeServer* node : {b, c}) {
    node->kill();
    node->start();
  }
  run_for(2s);
  p->resume();
  are_peers_heard_ = true;
  expect_key_to_stay_deleted(*deleter_);
}

// A client is frozen for 40 s after its put was applied, and before the reply arrives.
class FrozenClient : public Scenario {
 protected:
  const Call& start_put_and_freeze(SimulatedClient& writer, size_t size) {
    drop_messages({.condition = [&](const MessageView& message) {
      return message.receiver == writer.get_process().get_identity() &&
             (message.envelope.has_client_reply() || message.envelope.has_forward_reply());
    }});
    const Call& put = writer.start_put("key", {.size = size});
    run_for(50ms);
    writer.get_process().freeze();
    clear_message_rules();
    return put;
  }

  void expect_single_application(const std::function<void()>& inject_fault) {
    SimulatedClient& writer = add_client();
    const Call& put = start_put_and_freeze(writer, 100);
    ASSERT_EQ(read_value("key"), put.value);
    remove_object("key");
    // The store drops request ids by checkpoint, and keeps the newest.
    for (NodeServer* node : {p, b, c}) write_checkpoint(*node);
    put_object("other");
    run_for(40s);
    inject_fault();
    writer.get_process().resume();
    EXPECT_EQ(writer.wait_for(put).code, StatusCode::kOutcomeUnknown);
    EXPECT_EQ(read_value("key"), kAbsent);
  }
};

TEST_F(FrozenClient, AppliesItsPutOnce) {
  start_cluster();
  expect_single_application([] {});
}

TEST_F(FrozenClient, AppliesItsPutOnceAlthoughEveryNodeHasRestarted) {
  start_cluster();
  expect_single_application([this] {
    // Without a checkpoint, a node finds the request id in its log again.
    for (NodeServer* node : {p, b, c}) write_checkpoint(*node);
    for (NodeServer* node : {p, b, c}) {
      node->kill();
      node->start();
    }
    run_for(3s);
  });
}

TEST_F(FrozenClient, AppliesItsPutOnceAlthoughThePrimaryHasChanged) {
  start_cluster();
  expect_single_application([this] {
    p->kill();
    wait_for_failover(*p);
  });
}

TEST_F(FrozenClient, LearnsALoggedResultFromTheNextPrimary) {
  start_cluster();
  SimulatedClient& writer = add_client();
  const Call& put = start_put_and_freeze(writer, 100);
  p->kill();
  writer.get_process().resume();
  EXPECT_TRUE(writer.wait_for(put).is_ok());
}

TEST_F(FrozenClient, ResendsAnUncommittedPutToTheNextPrimary) {
  start_cluster();
  SimulatedClient& writer = add_client();
  run_for(1min);
  for (const NodeServer* backup : {b, c}) stop_replication_to(*backup);
  const Call& put = writer.start_put("key");
  run_for(10ms);
  p->kill();
  clear_message_rules();
  EXPECT_TRUE(writer.wait_for(put).is_ok()) << describe_call(put);
}

TEST_F(FrozenClient, ResendsALostPutAlthoughOtherRequestIdsHaveExpired) {
  start_cluster();
  SimulatedClient& writer = add_client();
  writer.get_process().freeze();
  for (int second = 0; second < 45; ++second) {
    put_object("key");
    run_for(1s);
  }
  writer.get_process().resume();
  drop_messages({.condition = has_write});
  const Call& put = writer.start_put("key");
  run_for(10ms);
  clear_message_rules();
  EXPECT_TRUE(writer.wait_for(put).is_ok()) << describe_call(put);
}

TEST_F(FrozenClient, KnownIssueLostPutIsRefusedAfterManyOtherClientsHaveWritten) {
  start_cluster();
  SimulatedClient& writer = add_client();
  writer.get_process().freeze();
  for (size_t index = 0; index < RequestTable::kMaxExpiredClientCount + 10; ++index) {
    SimulatedClient& other = cluster->add_client();
    ASSERT_TRUE(other.put("key").is_ok());
    other.get_process().freeze();
  }
  run_for(45s);
  writer.get_process().resume();
  drop_messages({.condition = has_write});
  const Call& put = writer.start_put("key");
  run_for(10ms);
  clear_message_rules();
  const bool is_stored = writer.wait_for(put).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stored), "is_stored");
}

// The backups first hear from the writer after the stop.
TEST_F(FrozenClient, AppliesItsPutOnceIfItsFirstProbesAreDelayed) {
  start_cluster();
  SimulatedClient& writer = cluster->add_client();
  const auto is_for_backup = [&](const MessageView& message) {
    return message.sender == writer.get_process().get_identity() &&
           message.receiver.role == Role::kNode && message.receiver != make_endpoint(p->get_id());
  };
  hold_messages({.condition = is_for_backup});
  drop_messages({.condition = [&](const MessageView& message) {
    return message.envelope.client_reply().has_object() &&
           message.receiver == writer.get_process().get_identity();
  }});
  const Call& put = writer.start_put("key", {.size = 100});
  run_for(50ms);
  writer.get_process().freeze();
  ASSERT_EQ(read_value("key"), put.value);
  remove_object("key");
  run_for(40s);
  p->kill();
  run_for(3s);
  clear_message_rules();
  get_network().release_held_messages();
  run_for(100ms);
  writer.get_process().resume();
  EXPECT_EQ(writer.wait_for(put).code, StatusCode::kOutcomeUnknown);
  EXPECT_EQ(read_value("key"), kAbsent);
}

TEST_F(FrozenClient, FirstPutSurvivesItsPrimaryWithoutAStop) {
  start_cluster();
  SimulatedClient& writer = cluster->add_client();
  for (const NodeServer* backup : {b, c}) {
    hold_messages({.from = backup, .condition = [&](const MessageView& message) {
                     return message.receiver == writer.get_process().get_identity();
                   }});
  }
  const MessagePattern write{.to = p, .condition = [](const MessageView& message) {
                               return message.envelope.client_request().has_write();
                             }};
  drop_messages(write);
  const Call& put = writer.start_put("key", {.size = 100});
  run_for(10ms);
  clear_message_rules();
  drop_messages(write);
  get_network().release_held_messages();
  run_for(20ms);
  p->kill();
  EXPECT_TRUE(writer.wait_for(put).is_ok());
}

// A second put of the upload record would replace the first, which creates a reclaim record.
TEST_F(FrozenClient, KeepsTheChunksOfItsAcknowledgedObject) {
  start_cluster();
  SimulatedClient& writer = add_client({{"client_chunk_bytes", "4096"}});
  const Call& put = start_put_and_freeze(writer, 20'000);
  run_for(40s);
  writer.get_process().resume();
  ASSERT_TRUE(writer.wait_for(put).is_ok());
  Process& process = cluster->get_world().add_host("reclaimer").start_process({Role::kClient, 0});
  process.adopt(Reclaimer::start(process, cluster->get_settings().client,
                                 cluster->get_monitor_addresses(), get_primary().get_id()));
  run_for(5min);
  EXPECT_EQ(read_value("key"), put.value);
}

}  // namespace
}  // namespace picket::sim
