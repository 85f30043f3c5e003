// Converting coded bodies back to replicas (E8), and faults at every step of both directions.
#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

using proto::CODING_CODED;
using proto::CODING_PENDING;
using proto::CODING_REPLICATED;

using Conversion = ErasureScenario;

TEST_F(Conversion, RestoresThreeCopiesAndErasesTheFragments) {
  start_with_coded_objects();
  set_erasure_code("replicas");
  wait_until_settled();
  EXPECT_EQ(count_rows(CODING_REPLICATED), kObjectCount);
  EXPECT_EQ(sum_metric("node_recovered_bytes_total"), 3 * kObjectCount * kBodyBytes);
  set_erasure_code("3+2");
  wait_until([&] { return count_rows(CODING_CODED) == kObjectCount; });
  expect_values(values);
}

TEST_F(Conversion, OffKeepsTheCodedRowsAndRepairsThem) {
  start_with_coded_objects();
  set_erasure_code("off");
  put_object("new", kBodyBytes);
  NodeServer& holder = get_outside_holder();
  holder.wipe_disk();
  holder.start();
  wait_until_settled();
  run_for(10s);
  EXPECT_EQ(count_rows(CODING_CODED), kObjectCount);
  EXPECT_EQ(count_rows(CODING_REPLICATED), 1);
}

TEST_F(Conversion, RowStaysPendingUntilEveryMemberHasTheBody) {
  start_with_coded_objects();
  drop_messages({.from = c, .condition = is_fragment_read});
  drop_messages({.to = c, .kind = GroupMessage::kBodyReply});
  set_erasure_code("replicas");
  wait_until([&] { return count_rows(CODING_REPLICATED) + count_rows(CODING_PENDING) != 0; });
  run_for(15min);
  EXPECT_EQ(count_rows(CODING_PENDING), kObjectCount);
  expect_values(values);
}

TEST_F(Conversion, PendingRowWithoutAnyCopyIsReadFromItsFragments) {
  start_with_coded_objects();
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.fragment_request().read().is_background();
  }});
  set_erasure_code("replicas");
  wait_until([&] { return count_rows(CODING_PENDING) == kObjectCount; });
  expect_values(values);
}

TEST_F(Conversion, WaitsForSpace) {
  options.node_racks = {0, 1, 2};
  start_with_coded_objects("1+2");
  c->get_disk().conditions.capacity_bytes = c->get_disk().get_used_bytes() / 2;
  wait_until([&] { return c->get_store().get_available_bytes() == 0; });
  run_for(1s);
  set_erasure_code("replicas");
  run_for(1min);
  ASSERT_EQ(c->get_store().get_available_bytes(), 0);
  EXPECT_EQ(count_rows(CODING_CODED), kObjectCount);
}

TEST_F(Conversion, FrozenPrimaryErasesNothingOfALaterCoding) {
  start_with_coded_objects();
  // This list lacks the next object, and is agreed.
  hold_messages({.from = p, .condition = is_list_merge});
  const size_t& merge_count = count_messages({.from = p, .condition = is_list_merge});
  put_object("small");
  wait_until([&] { return merge_count != 0; });
  p->freeze();
  wait_for_failover(*p);
  change_node(*p, proto::NODE_MARK_OUT);
  values["new"] = put_object("new", kBodyBytes);
  for (const auto& [value, state] :
       {std::pair("2+2", CODING_CODED), {"replicas", CODING_REPLICATED}, {"2+2", CODING_CODED}}) {
    set_erasure_code(value);
    wait_until([&] { return count_rows(state) == kObjectCount + 1; }, 3min);
  }
  clear_message_rules();
  get_network().release_held_messages();
  p->resume();
  run_for(5s);
  expect_values(values);
}

enum class Victim : uint8_t { kSender, kReceiver, kEveryNode };

// Cuts the power at each message of a coding and of the conversion back, in one cluster. The
// parameter selects whose.
class PowerLossInARound : public ErasureScenario, public testing::WithParamInterface<Victim> {
 protected:
  static bool is_step(const MessageView& message) {
    const auto has_change = [](const GroupMessage& group_message) {
      return std::ranges::any_of(group_message.append().entries(),
                                 &proto::LogEntry::has_coding_change);
    };
    return message.envelope.has_fragment_request() || message.envelope.has_fragment_reply() ||
           std::ranges::any_of(message.envelope.peer().messages(), has_change);
  }

  void cut_power(uint64_t sender, uint64_t receiver) {
    for (NodeServer& node : cluster->get_nodes()) {
      const uint64_t id = to_number(node.get_id());
      if (GetParam() == Victim::kEveryNode ||
          id == (GetParam() == Victim::kSender ? sender : receiver)) {
        node.cut_power();
        node.start();
      }
    }
  }

  // Returns false if the change had fewer steps.
  bool change_code(const std::string& value, int step) {
    remaining_step_count_ = step;
    set_erasure_code(value);
    const proto::CodingState state = value == "replicas" ? CODING_REPLICATED : CODING_CODED;
    run_for(3s);
    // The power may be cut during the scan.
    const auto is_converted = [&] {
      const auto rows = read_all_rows(*cluster);
      return rows.ok() && std::ranges::any_of(*rows, [&](const proto::ObjectRecord& row) {
               return row.size() == kBodyBytes && row.coding().state() == state;
             });
    };
    wait_until([&] { return cluster->is_clean() && is_converted(); }, 2min);
    wait_until_settled();
    expect_values(values);
    return std::exchange(remaining_step_count_, -1) < 0;
  }

  int remaining_step_count_ = -1;
};
INSTANTIATE_TEST_SUITE_P(Victims, PowerLossInARound,
                         testing::Values(Victim::kSender, Victim::kReceiver, Victim::kEveryNode));

TEST_P(PowerLossInARound, LosesNothing) {
  options.node_racks = {0, 1, 2, 3};
  start_cluster(options);
  values["key"] = put_object("key", kBodyBytes);
  drop_messages({.condition = [this](const MessageView& message) {
    if (!is_step(message) || remaining_step_count_ < 0) return false;
    if (--remaining_step_count_ < 0) {
      cluster->get_world().schedule(
          700us, [this, sender = message.sender.id, receiver = message.receiver.id] {
            cut_power(sender, receiver);
          });
    }
    return false;
  }});
  int step = 0;
  for (bool has_more = true; has_more; step += 1) {
    has_more = change_code("2+2", step);
    has_more |= change_code("replicas", step);
  }
  EXPECT_GT(step, 20);
}

}  // namespace
}  // namespace picket::sim
