// A node that has made its stop record, and only waits for the monitors to store it (S14).
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

using StoppedNode = Scenario;

// P stops as the primary, with two large puts that wait for their bodies to be staged. It then
// receives the map that makes B the primary, and the staging times out.
TEST_F(StoppedNode, AppendsNothingUnderALaterMap) {
  start_cluster({.settings = {{"shutdown_timeout_ms", "0"}}});
  run_for(1s);
  SimulatedClient& first_writer = add_client({{"client_request_timeout_ms", "1000"}});
  SimulatedClient& second_writer = add_client({{"client_request_timeout_ms", "1000"}});
  hold_messages({.to = p, .condition = is_map_update});
  drop_messages({.from = p, .condition = [](const MessageView& message) {
                   return message.envelope.monitor().has_stop_record() ||
                          message.envelope.peer().staged_body_id() != 0;
                 }});
  const size_t& stop_record_count = count_messages({.condition = [](const MessageView& message) {
    return message.envelope.monitor().has_stop_record();
  }});
  const Call& first_put = first_writer.start_put("first", {.size = 100'000});
  const Call& second_put = second_writer.start_put("second", {.size = 100'000});
  run_for(5ms);
  cut_off({&first_writer.get_host(), &second_writer.get_host()});
  p->shut_down();
  wait_until([&] { return stop_record_count > 0 && get_record().primary != p->get_id(); }, 250ms);
  get_network().release_held_messages();
  wait_until_active();
  const Value w = put_object("key");
  wait_until([&] { return !p->is_running(); });
  first_writer.wait_for(first_put);
  second_writer.wait_for(second_put);

  clear_message_rules();
  p->start();
  wait_until_booted(*p);
  wait_until_clean();
  if (get_record().primary != p->get_id()) move_primary_to(*p);
  wait_until_active();
  EXPECT_EQ(cluster->add_client({{"client_hedged_reads", "false"}}).get("key").value, w);
}

}  // namespace
}  // namespace picket::sim
