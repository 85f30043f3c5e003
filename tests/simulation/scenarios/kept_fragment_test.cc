// E5 and E7: the fragments that only an absent copy names, and those that a former holder lacks.
#include <gtest/gtest-spi.h>

#include "base/checksum.h"
#include "map/members.h"
#include "simulation/cluster/accepted_loss.h"
#include "simulation/cluster/rebuild.h"
#include "simulation/scenarios/erasure_scenario.h"

namespace picket::sim {
namespace {

using testing::Contains;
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

  // The fragments of `values` that the holders have, by the checksums of the original bytes.
  size_t count_held_fragments() {
    size_t count = 0;
    for (uint32_t index = 0; index < get_set().holders.size(); ++index) {
      NodeServer& holder = get_holder(index);
      if (!holder.is_running()) continue;
      const auto stored = read_fragments(*cluster, holder);
      if (!stored.ok()) continue;
      for (const std::string& key : values | std::views::keys) {
        const uint64_t checksum = get_checksum(make_fragments(key).at(index));
        count += std::ranges::count_if(*stored, [&](const auto& item) {
          return item.first.index == index && item.second.checksum == checksum;
        });
      }
    }
    return count;
  }

  // Also waits until a list would have erased the fragments without a mark.
  void expect_every_fragment() {
    wait_until_clean();
    EXPECT_EQ(count_held_fragments(), kFragmentCount);
    const size_t& store_count = count_messages({.condition = is_fragment_store});
    run_for(1min);
    EXPECT_EQ(count_held_fragments(), kFragmentCount);
    EXPECT_EQ(store_count, 0);
  }

  proto::StopCheck check_stop(const NodeServer& node) {
    proto::AdminRequest request;
    request.mutable_check_stop()->add_nodes(to_number(node.get_id()));
    return client->run_command(request)->stop_check();
  }

  static constexpr size_t kFragmentCount = 6 * kObjectCount;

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

TEST_F(KeptFragments, NodeThatMayHaveTheirCopyIsRemovedOnlyOnceItIsDeclaredLost) {
  const NodeServer& absent = lose_coded_writes();
  const auto remove_node = [&] {
    return client->run_command(make_node_command(absent.get_id(), proto::NODE_REMOVE)).status();
  };
  EXPECT_THAT(remove_node().message(), HasSubstr("may have a copy"));
  declare_lost(*cluster, absent);
  EXPECT_TRUE(remove_node().ok());
  cluster.reset();
}

TEST_F(KeptFragments, NodeWhoseReplacedDiskMayReturnIsNotRemoved) {
  NodeServer& node = lose_coded_writes();
  replace_disk(node);
  node.kill();
  wait_until([&] { return !is_up(node); });
  const auto remove_node = [&] {
    return client->run_command(make_node_command(node.get_id(), proto::NODE_REMOVE)).status();
  };
  EXPECT_THAT(remove_node().message(), HasSubstr("replaced disk"));
  declare_lost(*cluster, node);
  EXPECT_TRUE(remove_node().ok());
  cluster.reset();
}

TEST_F(KeptFragments, StayWhileAReplacedDiskMayReturn) {
  NodeServer& node = lose_coded_writes();
  const ServerImage old_disk = node.save_image();
  replace_disk(node);
  const Status status = discard_copies(*cluster, /*are_replaced_disks_lost=*/false);
  run_for(1min);
  ASSERT_EQ(count_held_fragments(), kFragmentCount);
  EXPECT_THAT(status.message(), HasSubstr("--replaced-disks-are-lost"));
  node.kill();
  node.restore_image(old_disk);
  node.start();
  wait_until([&] { return get_problems().find("kept copies may hold") != std::string::npos; });
  cluster.reset();
}

TEST_F(KeptFragments, NeedNoConfirmationForADiskThatWasReplacedBeforeTheirWrites) {
  start_cluster(options);
  NodeServer& node = cluster->get_node(NodeId{0});
  replace_disk(node);
  move_primary_to(&get_primary() == b ? *c : *b);
  wait_until_clean();
  put_object("old");
  const NodeServer& absent = lose_writes(*cluster, kGroup, [&] { put_object("lost"); });
  const NodeServer* wiped = nullptr;
  for (const NodeServer& other : cluster->get_nodes()) {
    if (&other != &node && cluster->get_map().get_node(other.get_id()).incarnation > 1)
      wiped = &other;
  }
  declare_lost(*cluster, absent);
  run_for(5s);
  ASSERT_NE(wiped, nullptr);
  EXPECT_THAT(discard_copies(*cluster, /*are_replaced_disks_lost=*/false).message(),
              HasSubstr(fmt::format("disks of nodes {} may", to_number(wiped->get_id()))));
  cluster.reset();
}

TEST_F(KeptFragments, OfAnAbsentCopyOutlastTheDiscardOfALaterLoss) {
  lose_coded_writes();
  NodeServer& later = lose_writes(*cluster, kGroup, [&] {
    put_objects("later", kObjectCount, kBodyBytes);
    wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount + 1; });
  });
  later.start();
  run_for(30s);
  ASSERT_EQ(count_held_fragments(), kFragmentCount);
  ASSERT_THAT(get_problems(), HasSubstr("kept copies may hold"));
  ASSERT_TRUE(discard_copies(*cluster).ok());
  run_for(2min);
  EXPECT_EQ(count_held_fragments(), kFragmentCount);
  cluster.reset();
}

// Below feature version 6, nothing repairs them.
TEST_F(KeptFragments, SurviveEveryDiskReplacementThatOkToStopApproves) {
  options.settings["max_feature_version"] = "5";
  lose_coded_writes();
  std::string reasons;
  for (uint32_t index = 0; index < get_set().holders.size(); ++index) {
    NodeServer& holder = get_holder(index);
    const proto::StopCheck check = check_stop(holder);
    reasons += fmt::to_string(fmt::join(check.reasons(), "\n"));
    if (check.ok()) replace_disk(holder);
  }
  ASSERT_GE(count_keeping_nodes(), 3);
  EXPECT_THAT(reasons, HasSubstr("picket read-copy"));
  cluster.reset();
}

TEST_F(KeptFragments, AreRepairedAfterEachDiskFailure) {
  lose_coded_writes();
  for (uint32_t index = 0; index < get_set().holders.size(); ++index) {
    replace_disk(get_holder(index));
  }
  expect_every_fragment();
  cluster.reset();
}

TEST_F(KeptFragments, AreRepairedFromExactlyKOthersOnceThoseAreUp) {
  lose_coded_writes();
  std::vector<NodeServer*> holders;
  for (const Member holder : get_set().holders) holders.push_back(&cluster->get_node(holder.node));
  std::ranges::stable_partition(holders, [&](const NodeServer* node) {
    return contains_node(get_record().members, node->get_id());
  });
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.fragment_request().store().has_mark();
  }});
  for (NodeServer* holder : holders | std::views::take(4)) {
    holder->wipe_disk();
    holder->start();
    run_for(20s);
  }
  holders.back()->kill();
  run_for(5s);
  clear_message_rules();
  run_for(1min);
  ASSERT_EQ(count_held_fragments(), kObjectCount);
  holders.back()->start();
  run_for(3s);
  expect_every_fragment();
  cluster.reset();
}

TEST_F(KeptFragments, AreRepairedAfterAScrub) {
  options.settings.erase("store_erase_time_ms");
  lose_coded_writes();
  corrupt_fragment("key0", 5);
  scrub_cluster();
  proto::AdminRequest request;
  request.mutable_get_scrub();
  EXPECT_EQ(client->run_command(request)->scrub().repaired_count(), 1);
  expect_every_fragment();
  cluster.reset();
}

TEST_F(KeptFragments, FollowTheirSetToANewHolder) {
  lose_coded_writes();
  NodeServer& drained = get_outside_holder();
  change_node(drained, proto::NODE_DRAIN);
  wait_until([&] { return !contains_node(get_set().holders, drained.get_id()); });
  run_for(5s);
  expect_every_fragment();
  cluster.reset();
}

TEST_F(KeptFragments, HolderThatLacksSomeIsNoSpare) {
  lose_coded_writes();
  drop_messages({.condition = [blocked = std::make_shared<uint64_t>()](const MessageView& message) {
    const auto& store = message.envelope.fragment_request().store();
    if (store.has_mark() && *blocked == 0) *blocked = store.fragment().placement_hash();
    return store.has_mark() && store.fragment().placement_hash() == *blocked;
  }});
  for (uint32_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(check_stop(get_holder(index)).ok());
    NodeServer& holder = get_holder(index);
    holder.wipe_disk();
    holder.start();
    run_for(1min);
  }
  EXPECT_EQ(get_erasure_status().missing_fragment_count(), 3);
  EXPECT_THAT(check_stop(get_holder(3)).reasons(), Contains(HasSubstr("picket read-copy")));
  cluster.reset();
}

TEST_F(KeptFragments, DoNotReturnFromAHolderThatDiscardsLate) {
  const NodeServer& absent = lose_coded_writes();
  declare_lost(*cluster, absent);
  run_for(5s);
  const NodeServer& early = get_holder(0);
  drop_messages({.condition = [&](const MessageView& message) {
    return message.envelope.monitor().has_fragment_release() &&
           message.receiver != early.get_endpoint();
  }});
  ASSERT_TRUE(discard_copies(*cluster).ok());
  run_for(9s);
  clear_message_rules();
  wait_until([&] { return count_held_fragments() == 0; }, 2min);
  cluster.reset();
}

TEST_F(KeptFragments, AreRepairedAfterTheOtherBodiesAreConvertedBack) {
  lose_coded_writes();
  set_erasure_code("replicas");
  wait_until([&] { return count_rows(proto::CODING_CODED) == 0; });
  run_for(1min);
  ASSERT_FALSE(get_set().holders.empty());
  replace_disk(get_outside_holder());
  expect_every_fragment();
  cluster.reset();
}

TEST_F(KeptFragments, PreventAChangeOfTheCode) {
  lose_coded_writes();
  set_erasure_code("replicas");
  wait_until([&] { return count_rows(proto::CODING_CODED) == 0; });
  run_for(10s);
  EXPECT_THAT(client->run_command(make_erasure_command("2+3")).status().message(),
              HasSubstr("picket discard-copies"));
  cluster.reset();
}

// The rebuilt monitors have the code of their backup, and no row of the group has the later one.
TEST_F(KeptFragments, KnownIssueOfAnotherCodeThanTheMapsAreRepaired) {
  start_cluster(options);
  set_erasure_code("2+3");
  run_for(5s);
  const std::string backup = *fetch_monitor_backup(*cluster);
  set_erasure_code("2+4");
  run_for(5s);
  const NodeServer& absent = lose_writes(*cluster, kGroup, [&] {
    values = put_objects("key", kObjectCount, kBodyBytes);
    wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount; });
  });
  change_node(absent, proto::NODE_MARK_OUT);
  run_for(30s);
  const std::vector<Member> holders = get_set().holders;
  replace_monitors(*cluster);
  for (NodeServer& node : cluster->get_nodes()) {
    if (&node == &absent) continue;
    node.kill();
    node.start();
  }
  run_for(15s);
  ASSERT_TRUE(cluster->get_admin().run_command(make_rebuild_command(backup, /*force=*/true)).ok());
  run_for(30s);
  const size_t node_count = count_keeping_nodes();
  ASSERT_GE(node_count, 3);
  replace_disk(cluster->get_node(holders.front().node));
  run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(count_keeping_nodes(), node_count), "node_count");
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
