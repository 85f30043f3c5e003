// Rounds of erasure coding: encoding, repair, moves and erasure (E1, E2, E4, E7, E9, E11).
#include "base/coding_state.h"
#include "map/members.h"
#include "simulation/scenarios/erasure_scenario.h"
#include "unit/client/version_calls.h"

namespace picket::sim {
namespace {

using proto::CODING_CODED;
using proto::CODING_PENDING;
using proto::CODING_REPLICATED;

class CodingRounds : public ErasureScenario {
 protected:
  size_t count_fragments(NodeServer& node) {
    const auto fragments = read_fragments(*cluster, node);
    if (!fragments.ok()) throw std::runtime_error(fragments.status().message());
    return fragments->size();
  }

  size_t count_all_fragments() {
    size_t count = 0;
    for (NodeServer& node : cluster->get_nodes())
      count += node.is_running() ? count_fragments(node) : 0;
    return count;
  }

  // Any write causes another round.
  void run_round() {
    const double round_count = sum_metric("node_coding_rounds_total");
    put_object("small");
    wait_until([&] { return sum_metric("node_coding_rounds_total") > round_count; });
    run_for(3s);
  }

  proto::ErasureStatus get_status() {
    return cluster->find_leader()->get_monitor().get_status().erasure();
  }
};

TEST_F(CodingRounds, MembersFreeTheirCopies) {
  start_with_coded_objects("4+2");
  run_for(5s);
  // Each of the six fragments has about 100 bytes of its own in a segment.
  EXPECT_LT(sum_metric("store_live_bytes"), kObjectCount * (kBodyBytes * 3 / 2 + 1000));
  EXPECT_EQ(sum_metric("node_coding_encoded_bytes_total"), kObjectCount * kBodyBytes);
  EXPECT_EQ(sum_metric("node_coding_repaired_bytes_total"), 0);
  EXPECT_EQ(get_status().coded_bytes(), kObjectCount * kBodyBytes);
  EXPECT_FALSE(get_row("first").has_coding());
  expect_values(values);
}

TEST_F(CodingRounds, IdleGroupRunsNoRound) {
  start_with_coded_objects();
  run_for(10s);
  const double round_count = sum_metric("node_coding_rounds_total");
  run_for(5min);
  EXPECT_EQ(sum_metric("node_coding_rounds_total"), round_count);
}

TEST_F(CodingRounds, RegularRoundsOfManyGroupsDoNotStarveTheCoding) {
  options.node_racks = {0, 1, 2};
  options.group_count = 120;
  options.settings["store_erase_time_ms"] = "10000";
  start_with_coded_objects("1+2");
  put_objects("later", 50, kBodyBytes);
  wait_until_settled(30s);
}

TEST_F(CodingRounds, GroupAtTheLimitOfItsListCodesMoreOnceItIsSplit) {
  start_with_objects();
  cluster->get_settings().node.erasure_max_group_bodies = kObjectCount - 2;
  set_erasure_code("2+2");
  run_for(30s);
  EXPECT_EQ(count_rows(CODING_CODED), kObjectCount - 2);
  ASSERT_TRUE(client->run_command(make_split_command(4, false)).ok());
  wait_until_settled();
}

TEST_F(CodingRounds, BodiesAndChunksAreCodedOnceTheyAreOld) {
  options.settings["erasure_min_age_ms"] = "60000";
  start_with_objects();
  SimulatedClient& chunking_client = add_client({{"client_chunk_bytes", "1024"}});
  values["chunked"] = chunking_client.put("chunked", {.size = 4096}).value;
  set_erasure_code("2+2");
  run_for(50s);
  EXPECT_EQ(count_rows(CODING_REPLICATED), kObjectCount + 4);
  run_for(25s);
  EXPECT_EQ(count_rows(CODING_CODED), kObjectCount + 4);
  expect_values(values);
}

TEST_F(CodingRounds, NoncurrentVersionIsCodedAndPromoted) {
  start_with_coded_objects();
  proto::AdminRequest request;
  request.mutable_create_bucket()->set_name("versions");
  ASSERT_TRUE(client->run_command(request).ok());
  VersionCalls calls{{cluster->get_world(), client->get_core(), "versions"}};
  ASSERT_TRUE(calls.set_versioning(Versioning::kEnabled).ok());
  const std::string old_body(2000, 'o');
  const std::string old_id = calls.put_version("photo", old_body);
  const std::string new_id = calls.put_version("photo", std::string(2000, 'n'));
  wait_until([&] { return count_rows(CODING_CODED) == kObjectCount + 2; });
  EXPECT_EQ(calls.get_version_body("photo", old_id), old_body);
  ASSERT_TRUE(calls.remove_version("photo", new_id).ok());
  wait_until_settled();
  EXPECT_TRUE(is_coded(get_row("photo")));
  EXPECT_EQ(calls.get_version_body("photo", old_id), old_body);
}

TEST_F(CodingRounds, RowStaysPendingUntilEveryHolderHasAnswered) {
  start_with_coded_objects();
  NodeServer& holder = get_outside_holder();
  // Its next list is the first that has the new row.
  bool has_stored = false;
  drop_messages({.to = &holder, .condition = [&](const MessageView& message) {
                   has_stored |= is_fragment_store(message);
                   return has_stored && is_list_merge(message);
                 }});
  values["new"] = put_object("new", kBodyBytes);
  wait_until([&] { return count_rows(CODING_PENDING) == 1; });
  run_for(1min);
  EXPECT_EQ(count_rows(CODING_PENDING), 1);
  clear_message_rules();
}

TEST_F(CodingRounds, SetThatSharesARackCodesNothing) {
  options.node_racks = {0, 1, 2, 3};
  start_with_coded_objects();
  cluster->add_node(0).start();
  NodeServer& drained = cluster->get_node(NodeId{3});
  wait_until_clean();
  drained.kill();
  wait_until([&] { return !is_up(drained); });
  change_node(drained, proto::NODE_DECLARE_LOST);
  convergence.absent_servers.insert(drained.get_endpoint());
  wait_until_settled();
  ASSERT_FALSE(get_set().is_separated);
  values["new"] = put_object("new", kBodyBytes);
  run_for(20s);
  EXPECT_FALSE(get_row("new").has_coding());
}

TEST_F(CodingRounds, RepairDecodesEachBodyOnce) {
  start_with_coded_objects();
  NodeServer& holder = get_outside_holder();
  holder.wipe_disk();
  holder.start();
  wait_until_settled();
  EXPECT_EQ(sum_metric("node_coding_decoded_bytes_total"), kObjectCount * kBodyBytes);
  EXPECT_EQ(sum_metric("node_coding_repaired_bytes_total"), kObjectCount * kBodyBytes / 2);
}

TEST_F(CodingRounds, DrainDecodesNothing) {
  start_with_coded_objects();
  NodeServer& holder = get_outside_holder();
  change_node(holder, proto::NODE_DRAIN);
  wait_until([&] { return count_fragments(holder) == 0; }, 2min);
  wait_until_settled();
  EXPECT_EQ(sum_metric("node_coding_decoded_bytes_total"), 0);
  expect_values(values);
}

TEST_F(CodingRounds, RestartOfAHolderCausesNoRound) {
  start_with_coded_objects();
  run_for(10s);
  const double round_count = p->get_metric("node_coding_rounds_total");
  NodeServer& holder = get_outside_holder();
  holder.kill();
  wait_until([&] { return !are_fragments_complete(*cluster); });
  holder.start();
  wait_until_settled(10s);
  EXPECT_EQ(p->get_metric("node_coding_rounds_total"), round_count);
}

TEST_F(CodingRounds, HolderWithAnOldDiskIsRepaired) {
  options.settings["store_position_interval_ms"] = "600000";
  start_with_coded_objects();
  NodeServer& holder = get_outside_holder();
  write_checkpoint(holder);
  ServerImage image = holder.save_image();
  values["new"] = put_object("new", kBodyBytes);
  wait_until([&] { return count_rows(CODING_CODED) == kObjectCount + 1; });
  run_for(10s);
  holder.cut_power();
  holder.restore_image(std::move(image));
  holder.start();
  wait_until_settled();
}

TEST_F(CodingRounds, ScrubRepairsADamagedFragment) {
  start_with_coded_objects();
  corrupt_fragment("key3", 3);
  scrub_cluster();
  wait_until([&] { return sum_metric("node_coding_repaired_bytes_total") == kBodyBytes / 2.0; },
             5s);
}

TEST_F(CodingRounds, WrongIndexOfThePrimaryErasesNoFragment) {
  start_with_coded_objects();
  NodeServer& wrong = *b;
  remove_row_and_its_hash(wrong, "key5");
  move_primary_to(wrong);
  wait_until_active();
  run_round();
  EXPECT_EQ(count_all_fragments(), 4 * kObjectCount);
  scrub_cluster();
  wait_until([&] { return wrong.get_metric("node_snapshots_installed_total") == 1; }, 1min);
  wait_until_clean();
  expect_values(values);
}

TEST_F(CodingRounds, ShortScanOfThePrimarySendsNoList) {
  start_with_coded_objects();
  write_checkpoint(*p);
  MemoryIndexState& index = p->get_index();
  index.unscannable_key = std::ranges::find_if(index.entries, [](const auto& entry) {
                            return entry.first.ends_with("key5");
                          })->first;
  const size_t& merge_count = count_messages({.from = p, .condition = is_list_merge});
  put_object("small");
  wait_until([&] { return get_replica(*p).needs_snapshot; });
  EXPECT_EQ(merge_count, 0);
  EXPECT_EQ(count_all_fragments(), 4 * kObjectCount);
}

TEST_F(CodingRounds, ClientsGetNoCoding) {
  start_with_coded_objects();
  const size_t& reply_count = count_messages({.condition = [](const MessageView& message) {
    const proto::ClientReply& reply = message.envelope.client_reply();
    return reply.object().has_coding() ||
           std::ranges::any_of(reply.objects(), &proto::ObjectRecord::has_coding);
  }});
  EXPECT_TRUE(client->list().is_ok());
  expect_values(values);
  EXPECT_EQ(reply_count, 0);
}

TEST_F(CodingRounds, PauseOfRecoveryStopsTheCoding) {
  start_with_coded_objects();
  proto::AdminRequest request;
  request.set_set_recovery_paused(true);
  ASSERT_TRUE(client->run_command(request).ok());
  put_object("new", kBodyBytes);
  run_for(1min);
  EXPECT_FALSE(get_row("new").has_coding());
  request.set_set_recovery_paused(false);
  ASSERT_TRUE(client->run_command(request).ok());
  wait_until_settled();
}

TEST_F(CodingRounds, FragmentsOfARetainedRowStayAsLongAsItDoes) {
  options.settings["store_erase_time_ms"] = "400000";
  start_with_coded_objects();
  for (NodeServer* node : {b, c}) remove_row_and_its_hash(*node, "key5");
  scrub_cluster();
  wait_until([&] { return p->get_metric("store_retained_objects") == 1; }, 1min);
  wait_until_clean();
  run_round();
  EXPECT_EQ(count_all_fragments(), 4 * kObjectCount);
  wait_until([&] { return count_all_fragments() == 4 * (kObjectCount - 1); }, 3min);
  // Two wrong indexes have outvoted the right one, so the history must forget the object.
  put_object("key5");
}

TEST_F(CodingRounds, UndecodableBodyIsReportedAndStopsCodingUntilItIsDeleted) {
  start_with_coded_objects();
  for (const uint32_t index : {0, 1, 3}) corrupt_fragment("key3", index);
  scrub_cluster();
  wait_until([&] { return get_status().undecodable_count() == 1; });
  EXPECT_EQ(client->get("key3").code, StatusCode::kUnavailable);
  put_object("new", kBodyBytes);
  run_for(1min);
  EXPECT_FALSE(get_row("new").has_coding());
  const proto::ObjectRecord row = get_row("key3");
  EXPECT_TRUE(is_coded(row));
  EXPECT_TRUE(
      read_fragments(*cluster, get_holder(2))->contains({{{2, 2}, 2}, get_fragment_id(row, 2)}));
  remove_object("key3");
  wait_until_settled();
  EXPECT_TRUE(is_coded(get_row("new")));
}

TEST_F(CodingRounds, CachedBodyOfThePrimaryRestoresTheFragments) {
  options.settings["store_cache_bytes"] = "1000000";
  start_with_coded_objects();
  expect_values(values);
  for (const uint32_t index : {0, 1, 3}) corrupt_fragment("key3", index);
  scrub_cluster();
  wait_until(
      [&] { return sum_metric("node_coding_repaired_bytes_total") == 3 * kBodyBytes / 2.0; });
  wait_until_settled();
  for (NodeServer* member : {p, b, c}) {
    member->kill();
    member->start();
  }
  wait_until_clean();
  expect_values(values);
}

// With growing retry delays, a periodic scrub can preempt every round of a group.
TEST_F(CodingRounds, RoundsThatScrubsPreemptCauseNoRetryDelay) {
  start_with_coded_objects();
  // A scrub then starts before the round has the scan of C.
  DurationRange& latency = c->get_host().get_process()->background_latency;
  latency = {1s, 1s};
  double round_count = p->get_metric("node_coding_rounds_total");
  put_object("new", kBodyBytes);
  for (int index = 0; index < 8; ++index) {
    wait_until([&] { return p->get_metric("node_coding_rounds_total") > round_count; }, 1min);
    round_count = p->get_metric("node_coding_rounds_total");
    scrub_cluster();
  }
  ASSERT_FALSE(get_row("new").has_coding());
  latency = kDefaultBackgroundLatency;
  wait_until([&] { return is_coded(get_row("new")); }, 5s);
}

TEST_F(CodingRounds, StrayWithTheLastFullCopyRestoresTheFragments) {
  options.node_racks = {0, 1, 2, 3, 4, 5, 6};
  start_with_objects();
  run_for(1s);
  NodeServer& stray = *c;
  stray.kill();
  wait_until([&] { return !is_up(stray); });
  change_node(stray, proto::NODE_MARK_OUT);
  wait_until([&] { return !contains_node(list_holders(get_record()), stray.get_id()); }, 2min);
  set_erasure_code("2+2");
  wait_until([&] { return count_rows(CODING_CODED) == kObjectCount; });
  for (const uint32_t index : {0, 1, 3}) corrupt_fragment("key3", index);
  scrub_cluster();
  wait_until([&] { return get_status().undecodable_count() == 1; });
  stray.start();
  wait_until_settled();
  expect_values(values);
}

TEST_F(CodingRounds, DeletedBodyLeavesEveryDiskAlthoughAHolderWasDown) {
  options.settings["store_erase_time_ms"] = "80000";
  start_with_coded_objects();
  const std::vector<Buffer> fragments = make_fragments("key3");
  const auto count_occurrences = [&](NodeServer& node) {
    size_t count = 0;
    for (const Buffer& fragment : fragments) {
      count += node.get_disk().corrupt_occurrences(fragment.view().substr(0, 100));
    }
    return count;
  };
  NodeServer& holder = get_outside_holder();
  holder.kill();
  remove_object("key3");
  run_for(80s);
  for (NodeServer& node : cluster->get_nodes()) {
    if (&node != &holder) {
      EXPECT_EQ(count_occurrences(node), 0) << node.get_name();
    }
  }
  holder.start();
  run_for(80s);
  EXPECT_EQ(count_occurrences(holder), 0);
}

TEST_F(CodingRounds, MemberThatLacksBodiesDelaysNoErasure) {
  start_with_coded_objects();
  drop_messages({.kind = GroupMessage::kBodyReply});
  c->wipe_disk();
  c->start();
  run_for(10s);
  ASSERT_FALSE(cluster->is_clean());
  remove_object("key3");
  NodeServer& holder = get_outside_holder();
  wait_until([&] { return count_fragments(holder) == kObjectCount - 1; });
}

TEST_F(CodingRounds, FormerHolderThatIsNotReleasedErasesDeletedBodies) {
  start_with_coded_objects();
  drop_messages({.condition = [](const MessageView& message) {
    return message.envelope.monitor().has_fragment_release();
  }});
  NodeServer& former = get_outside_holder();
  change_node(former, proto::NODE_DRAIN);
  run_for(20s);
  ASSERT_EQ(get_set().former_holders.size(), 1);
  remove_object("key3");
  wait_until([&] { return count_fragments(former) == kObjectCount - 1; });
}

TEST_F(CodingRounds, DeletesFreeAFullHolderBeforeTheNextRegularRound) {
  options.node_racks = {0, 1, 2, 3};
  start_with_coded_objects();
  cluster->get_settings().node.erasure_min_age = 24h;
  NodeServer& holder = get_outside_holder();
  holder.get_disk().conditions.capacity_bytes = holder.get_disk().get_used_bytes();
  run_for(1min);
  remove_object("key3");
  wait_until([&] { return count_fragments(holder) == kObjectCount - 1; }, 10s);
}

TEST_F(CodingRounds, ChildrenRepairAndEraseTheirOwnRanges) {
  start_with_coded_objects();
  ASSERT_TRUE(client->run_command(make_split_command(4, false)).ok());
  wait_until([&] { return cluster->get_map().groups.size() == 4; }, 2min);
  wait_until_settled();
  remove_object("key3");
  values.erase("key3");
  for (NodeServer& node : cluster->get_nodes()) {
    node.wipe_disk();
    node.start();
    wait_until_booted(node);
    wait_until_settled(5min);
  }
  expect_values(values);
}

}  // namespace
}  // namespace picket::sim
