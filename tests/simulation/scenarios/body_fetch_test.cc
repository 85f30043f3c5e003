// Reads of a large body whose primary changes, or cannot be reached.
#include "simulation/scenarios/scenario.h"

namespace picket::sim {
namespace {

constexpr size_t kLargeSize = size_t{1} << 20;

// A read whose body fetch restarts must use the map that arrived during the fetch. The parameter
// says whether the primary changes.
using BodyFetch = ScenarioWith<bool>;
INSTANTIATE_TEST_SUITE_P(HasHandover, BodyFetch, testing::Bool());

TEST_P(BodyFetch, RestartedReadUsesTheCurrentPrimary) {
  start_cluster();
  put_object("key", kLargeSize);
  SimulatedClient& reader = add_client();
  run_for(1s);
  drop_messages({.condition = [](const MessageView& message) {
    return is_client_reply(message) && !message.bodies.empty() &&
           message.bodies.front().size() == kLargeSize;
  }});
  const Call& read = reader.start_get("key");
  run_for(2ms);
  if (GetParam()) move_primary_to(*b);
  const Value value = put_object("key");
  reader.wait_for(read);
  EXPECT_TRUE(read.is_ok()) << describe_call(read);
  EXPECT_EQ(read.value, value);
}

// S19. The parameter is the object's size in bytes.
using ForwardedBody = ScenarioWith<size_t>;
INSTANTIATE_TEST_SUITE_P(SizeBytes, ForwardedBody, testing::Values(size_t{100}, kLargeSize));

// The client reaches no member of the key's group, but reaches other peers of those members.
TEST_P(ForwardedBody, IsDeliveredToTheClient) {
  start_cluster({.node_racks = {0, 0, 1, 1, 2, 2}, .group_count = 24});
  std::vector<Host*> member_hosts;
  for (const Member member : cluster->get_map().get_group(cluster->find_group("key")).members) {
    member_hosts.push_back(&cluster->get_node(member.node).get_host());
  }
  // Without a bandwidth limit, a body may overtake its announcement.
  for (NodeServer& sender : cluster->get_nodes()) {
    for (NodeServer& receiver : cluster->get_nodes()) {
      get_network().set_bandwidth(sender.get_host(), receiver.get_host(), 125'000'000);
    }
  }
  get_network().partition({&client->get_host()}, member_hosts);
  const Value value = put_object("key", GetParam());
  const Call& read = client->get("key");
  EXPECT_TRUE(read.is_ok()) << describe_call(read);
  EXPECT_EQ(read.value, value);
}

}  // namespace
}  // namespace picket::sim
