// E9: an operator deletes the bodies that a primary lists, so it lists one only on definite
// answers.
#include "map/members.h"
#include "simulation/scenarios/body_directory_scenario.h"

namespace picket::sim {
namespace {

class UndecodableLists : public BodyDirectoryScenario {
 protected:
  // Returns three holders of 2+2, which are down and have been replaced.
  std::vector<NodeServer*> replace_three_holders() {
    options.node_racks = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
    start_with_coded_objects();
    std::vector<NodeServer*> nodes;
    for (const Member holder : get_set().holders) {
      if (nodes.size() == 3 || contains_node(get_record().members, holder.node)) continue;
      nodes.push_back(&cluster->get_node(holder.node));
    }
    for (NodeServer* node : nodes) node->kill();
    for (NodeServer* node : nodes) wait_until([&] { return !is_up(*node); });
    for (NodeServer* node : nodes) change_node(*node, proto::NODE_MARK_OUT);
    wait_until([&] { return get_set().former_holders.size() == 3; });
    wait_until([&] { return count_undecodable_bodies() == kObjectCount; });
    return nodes;
  }

  // As `check-chunks` asks. Empty if the primary cannot tell.
  std::optional<size_t> count_listed_bodies() {
    std::optional<size_t> count;
    bool is_answered = false;
    const uint64_t request_id = ++last_request_id_;
    const auto scenario_observer = cluster->on_message;
    cluster->on_message = [&](const MessageView& message) {
      const proto::FragmentReply& reply = message.envelope.fragment_reply();
      if (reply.request_id() != request_id) return;
      is_answered = true;
      if (!reply.has_state()) return;
      count = message.bodies.empty() ? 0 : decode_fragment_list(message.bodies[0].view())->size();
    };
    proto::Envelope envelope;
    proto::FragmentRequest& request = *envelope.mutable_fragment_request();
    request.set_request_id(request_id);
    set_fragment_table(*request.mutable_table(), {ErasureCode{2, 2}});
    (lists_lost_bodies ? request.mutable_list_lost_bodies() : request.mutable_list_undecodable())
        ->set_group(to_number(kGroup));
    NodeServer& sender = &get_primary() == b ? *c : *b;
    sender.get_host().get_process()->send(get_primary().get_endpoint(), Lane::kData, envelope, {});
    wait_until([&] { return is_answered; });
    cluster->on_message = scenario_observer;
    return count;
  }

  void expect_no_listed_body(Duration duration) {
    size_t max_count = 0;
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(200ms)) {
      max_count = std::max(max_count, count_listed_bodies().value_or(0));
    }
    EXPECT_EQ(max_count, 0);
  }

  void set_recovery_paused(bool is_paused) {
    proto::AdminRequest request;
    request.set_set_recovery_paused(is_paused);
    ASSERT_TRUE(client->run_command(request).ok());
  }

  bool lists_lost_bodies = false;

 private:
  uint64_t last_request_id_ = 0;
};

TEST_F(UndecodableLists, SilentFormerHolderMayHaveTheFragments) {
  const std::vector<NodeServer*> nodes = replace_three_holders();
  for (NodeServer* node : nodes) {
    drop_messages({.to = node, .condition = is_fragment_read});
    node->start();
  }
  expect_no_listed_body(2min);
  clear_message_rules();
  wait_until_settled();
  expect_values(values);
}

// The nodes answer the repair from empty body directories, and then return with their own.
TEST_F(UndecodableLists, ListFromBeforeTheRestartOfASourceIsNotExact) {
  const std::vector<NodeServer*> nodes = replace_three_holders();
  BodyImages images;
  for (NodeServer* node : nodes) {
    images[node] = node->get_body_disk().get_image();
    node->get_body_disk().wipe();
    node->start();
  }
  wait_until([&] { return count_listed_bodies() == kObjectCount; }, 2min);
  set_recovery_paused(true);
  mount_directories(images);
  run_for(1s);
  expect_no_listed_body(20s);
  set_recovery_paused(false);
  wait_until_settled();
  expect_values(values);
}

// Their search takes minutes, and the primary's repair asks them meanwhile.
TEST_F(UndecodableLists, HolderThatSearchesItsBodyDirectoryMayHaveTheFragments) {
  start_with_coded_objects();
  const std::vector<NodeServer*> nodes = list_three_holders();
  const BodyImages images = unmount_in_turn(nodes);
  for (NodeServer* node : nodes) node->get_body_disk().conditions.read_latency = {20s, 20s};
  mount_directories(images);
  wait_until([&] { return count_undecodable_bodies() == kObjectCount; });
  expect_no_listed_body(10s);
  for (NodeServer* node : nodes) node->get_body_disk().conditions = {};
  wait_until_settled();
  expect_values(values);
}

class LostBodyLists : public UndecodableLists {
 protected:
  void start_with_damaged_body(const std::vector<NodeServer**>& nodes) {
    lists_lost_bodies = true;
    start_cluster({.settings = {{"store_cache_bytes", "0"}}});
    put_object("intact", 70'000);
    value = put_object("damaged", 70'000);
    run_for(1s);
    for (NodeServer* node : {p, b, c}) write_checkpoint(*node);
    for (NodeServer** node : nodes) {
      ASSERT_EQ((*node)->get_disk().corrupt_occurrences(make_body_token(value)), 1);
    }
  }

  void start_scrub() {
    proto::AdminRequest request;
    request.mutable_start_scrub();
    ASSERT_TRUE(client->run_command(request).ok());
  }

  Value value{};
};

TEST_F(LostBodyLists, BodyThatNoReplicaHasIsListed) {
  start_with_damaged_body({&p, &b, &c});
  EXPECT_EQ(count_listed_bodies(), 0);
  start_scrub();
  const Duration end_time = get_time() + 1min;
  while (count_listed_bodies() != 1 && get_time() < end_time) run_for(200ms);
  EXPECT_EQ(count_listed_bodies(), 1);
  remove_object("damaged");
  wait_until_clean();
  EXPECT_EQ(count_listed_bodies(), 0);
}

// After enough deletes, its bodies would be as many as the missing ones, but other ones.
TEST_F(LostBodyLists, InterruptedPassGivesNoList) {
  constexpr size_t kBodyCount = 20;
  lists_lost_bodies = true;
  start_cluster({.settings = {{"store_cache_bytes", "0"}}});
  std::vector<Value> damaged_values;
  while (damaged_values.size() < kBodyCount) {
    damaged_values.push_back(put_object(std::to_string(damaged_values.size()), 70'000));
  }
  run_for(1s);
  for (NodeServer* node : {p, b, c}) {
    write_checkpoint(*node);
    for (const Value damaged : damaged_values) {
      ASSERT_EQ(node->get_disk().corrupt_occurrences(make_body_token(damaged)), 1);
    }
  }
  start_scrub();
  const Duration end_time = get_time() + 1min;
  while (count_listed_bodies() != kBodyCount && get_time() < end_time) run_for(200ms);
  ASSERT_EQ(count_listed_bodies(), kBodyCount);

  for (NodeServer* node : {b, c}) {
    cluster->get_network().set_delay(node->get_host(), p->get_host(), 30ms);
  }
  const size_t& request_count = count_messages({.from = p, .kind = GroupMessage::kBodyRequest});
  wait_until([&] { return request_count != 0; });
  set_recovery_paused(true);
  run_for(5s);
  for (size_t index = 0; index + 1 < kBodyCount; ++index) {
    remove_object(std::to_string(index));
    run_for(2s);
    EXPECT_EQ(count_listed_bodies(), std::nullopt) << "after delete " << index;
  }
  remove_object(std::to_string(kBodyCount - 1));
  set_recovery_paused(false);
  wait_until_clean();
}

TEST_F(LostBodyLists, BodyOfASilentReplicaIsNotListed) {
  start_with_damaged_body({&p, &c});
  drop_messages({.from = b, .kind = GroupMessage::kBodyReply});
  start_scrub();
  expect_no_listed_body(1min);
  EXPECT_EQ(count_listed_bodies(), std::nullopt);
  clear_message_rules();
  wait_until_clean();
  EXPECT_EQ(read_value("damaged"), value);
}

}  // namespace
}  // namespace picket::sim
