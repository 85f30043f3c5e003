// E5 and E7: the fragments that only an absent copy names, and those that a former holder lacks.
#include <gtest/gtest-spi.h>

#include "map/members.h"
#include "simulation/cluster/accepted_loss.h"
#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

using testing::HasSubstr;

class KeptFragments : public ErasureScenario {
 protected:
  KeptFragments() {
    options.node_racks = {0, 1, 2, 3, 4, 5, 6, 7};
    options.settings["store_erase_time_ms"] = "40000";
  }

  // Returns the node with the rows of `values`, which is down.
  NodeServer& lose_coded_writes() {
    start_cluster(options);
    set_erasure_code("2+4");
    put_object("old", kBodyBytes);
    wait_until_settled();
    NodeServer& absent = lose_writes(*cluster, kGroup, [&] {
      values = put_objects("key", kObjectCount, kBodyBytes);
      wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount + 1; });
      wait_until_settled();
    });
    change_node(absent, proto::NODE_MARK_OUT);
    wait_until_clean();
    wait_until([&] { return count_keeping_nodes() >= 3; });
    run_for(10s);
    return absent;
  }

  void replace_disk(NodeServer& node) {
    node.wipe_disk();
    node.start();
    wait_until_booted(node);
    wait_until_clean();
    run_for(5s);
  }

  size_t count_keeping_nodes() {
    return std::ranges::count_if(cluster->get_nodes(), [&](NodeServer& node) {
      if (!node.is_running()) return false;
      const auto fragments = read_fragments(*cluster, node);
      return fragments.ok() && fragments->size() >= kObjectCount;
    });
  }

  proto::ErasureStatus get_erasure_status() {
    return cluster->find_leader()->get_monitor().get_status().erasure();
  }
};

TEST_F(KeptFragments, StayAfterADiscardWhileTheirCopyIsAbsent) {
  NodeServer& absent = lose_coded_writes();
  const size_t node_count = count_keeping_nodes();
  const Status status = discard_copies(*cluster);
  run_for(2min);
  ASSERT_EQ(count_keeping_nodes(), node_count);
  EXPECT_EQ(status.code(), StatusCode::kConditionFailed);
  EXPECT_THAT(status.message(), HasSubstr(fmt::format("nodes {} ", to_number(absent.get_id()))));
  declare_lost(*cluster, absent);
  ASSERT_TRUE(discard_copies(*cluster).ok());
  wait_until([&] { return count_keeping_nodes() == 0; }, 2min);
  cluster.reset();  // The history has lost writes.
}

TEST_F(KeptFragments, SurviveEveryDiskReplacementThatOkToStopApproves) {
  lose_coded_writes();
  std::string reasons;
  for (uint32_t index = 0; index < get_set().holders.size(); ++index) {
    NodeServer& holder = get_holder(index);
    proto::AdminRequest request;
    request.mutable_check_stop()->add_nodes(to_number(holder.get_id()));
    const proto::StopCheck check = client->run_command(request)->stop_check();
    reasons += fmt::to_string(fmt::join(check.reasons(), "\n"));
    if (check.ok()) replace_disk(holder);
  }
  ASSERT_GE(count_keeping_nodes(), 3);
  EXPECT_THAT(reasons, HasSubstr("picket read-copy"));
  cluster.reset();
}

TEST_F(KeptFragments, KnownIssueAreRepairedAfterEachDiskFailure) {
  lose_coded_writes();
  for (uint32_t index = 0; index < get_set().holders.size(); ++index) {
    replace_disk(get_holder(index));
  }
  const bool are_decodable = count_keeping_nodes() >= 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_decodable), "are_decodable");
  cluster.reset();
}

// The bodies then exist only on the three members, whose current disks are all lost.
TEST_F(KeptFragments, KnownIssueOldCopyServesBodiesThatWereConvertedBack) {
  start_with_coded_objects("2+4");
  lose_writes(*cluster, kGroup, [&] {
    set_erasure_code("replicas");
    wait_until([&] { return count_rows(proto::CODING_REPLICATED) == kObjectCount; });
    wait_until_settled();
    run_for(10s);
  });
  run_for(1min);
  const Call& get = client->get("key0");
  EXPECT_NE(get.code, StatusCode::kNotFound);
  EXPECT_THAT(get_problems(), HasSubstr("fragment"));
  const bool is_readable = get.is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
  cluster.reset();
}

TEST_F(KeptFragments, FormerHolderThatLacksItsFragmentsIsNoSpare) {
  start_with_coded_objects();
  NodeServer& emptied = get_outside_holder();
  drop_messages({.condition = is_fragment_store});
  emptied.wipe_disk();
  emptied.start();
  wait_until_booted(emptied);
  run_for(10s);
  change_node(emptied, proto::NODE_MARK_OUT);
  wait_until([&] { return !get_set().former_holders.empty(); });
  run_for(10s);
  EXPECT_EQ(get_erasure_status().missing_fragment_count(), kObjectCount);
  NodeServer& other = get_holder(get_set().former_holders.front().table.index == 0 ? 1 : 0);
  other.kill();
  wait_until([&] { return get_erasure_status().endangered_group_count() == 1; });
  clear_message_rules();
}

}  // namespace
}  // namespace picket::sim
