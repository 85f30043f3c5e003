// An object's time is right if the clocks are, whatever its primary last heard from former peers.
#include "simulation/scenarios/scenario.h"
#include "unit/client/simulated_calls.h"

namespace picket::sim {
namespace {

class FormerPeers : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.node_racks = {0, 1, 2, 3, 4, 5}, .group_count = 64});
    while (cluster->find_group(key_) != kGroup) key_ += "-";
    run_for(1s);
    pause_monitors();
  }

  // Three of P's five peers then send it nothing more, and stay up.
  void silence_other_nodes() {
    for (NodeServer& node : cluster->get_nodes()) {
      if (&node != p && &node != b && &node != c) {
        get_network().block(node.get_host(), p->get_host());
      }
    }
  }

  void expect_current_time() {
    BucketCalls calls{cluster->get_world(), client->get_core(), kBucket};
    const auto start_time = client->get_process().get_wall_time();
    put_object(key_);
    EXPECT_GE(calls.stat(key_)->modified_time, start_time - 1ms);
  }

 private:
  std::string key_ = "key";
};

TEST_F(FormerPeers, MessagesThatWaitedDuringAPauseDateNothing) {
  p->pause();
  run_for(1s);
  silence_other_nodes();
  run_for(30s);
  p->resume();
  run_for(500ms);
  expect_current_time();
}

TEST_F(FormerPeers, SamplesFromBeforeAFreezeDateNothing) {
  silence_other_nodes();
  p->get_host().freezes_wall_clock = false;
  p->freeze();
  run_for(30s);
  p->resume();
  expect_current_time();
}

TEST_F(FormerPeers, SamplesFromBeforeAStepOfAllClocksDateNothing) {
  silence_other_nodes();
  for (Host* host : cluster->get_hosts()) host->wall_clock_offset = 5min;
  expect_current_time();
}

TEST_F(FormerPeers, SamplesOfSlowClocksThatWereSetSinceDateNothing) {
  for (NodeServer& node : cluster->get_nodes()) {
    if (&node != p) node.get_host().wall_clock_offset = -5min;
  }
  run_for(1s);
  silence_other_nodes();
  for (Host* host : cluster->get_hosts()) host->wall_clock_offset = {};
  run_for(5s);
  expect_current_time();
}

using WallClock = Scenario;

// The writer's clock is ahead too, so only the peers bound the time, as they do for a marker.
TEST_F(WallClock, StepWhileAWriteWaitsPutsNoTimeIntoTheFuture) {
  start_cluster({.settings = {{"store_cache_bytes", "0"}}});
  SimulatedClient& writer = add_client();
  writer.get_host().wall_clock_offset = 24h;
  p->get_host().get_process()->background_latency = {20ms, 20ms};
  const Call& put = writer.start_put("key", {.expected_value = kAbsent});
  run_for(10ms);
  hold_messages({.to = p, .condition = [](const MessageView& message) {
                   return message.envelope.has_peer();
                 }});
  p->get_host().wall_clock_offset = 24h;
  run_for(50ms);
  clear_message_rules();
  get_network().release_held_messages();
  ASSERT_TRUE(writer.wait_for(put).is_ok());
  BucketCalls calls{cluster->get_world(), client->get_core(), kBucket};
  EXPECT_LE(calls.stat("key")->modified_time, client->get_process().get_wall_time() + 1s);
}

}  // namespace
}  // namespace picket::sim
