// One scenario for each rule of a holder. Each also runs without its rule, and must then be unsafe.
#include "base/checksum.h"
#include "map/losses.h"
#include "node/erasure/fragment_messages.h"
#include "unit/holder/holder_cluster.h"

namespace picket::test {
namespace {

constexpr GroupId kLowerChild{1};
constexpr NodeId kHolderNode{0};
constexpr uint64_t kLossEpoch = 5;

// The group continues from version 1.10, in kLossEpoch.
void accept_loss(HolderCluster& cluster, bool reaches_holders = true) {
  record_loss(cluster.map.groups.front(), Epoch{kLossEpoch}, make_version(1, 10));
  cluster.publish_map(reaches_holders);
}

bool is_complete(const Result<HolderAnswer>& answer) {
  return answer.ok() && answer->state.missing_count() == 0 && !answer->state.needs_list();
}

bool is_rolled_back(const HolderCluster& cluster) {
  const auto& tables = cluster.holders.front().store->get_fragments().get_tables();
  return tables.contains(kTable) && tables.at(kTable).is_rolled_back;
}

TEST(HolderRules, E1OnlyBytesWithTheirChecksumAreStored) {
  expect_rule_is_needed("holder_stores_any_bytes", [](HolderCluster& cluster) {
    const Fragment fragment{make_fragment(1).id, make_fragment(2).bytes};
    static_cast<void>(cluster.store_fragment(fragment));
    return !is_complete(cluster.merge_list(make_version(1, 5), {fragment}));
  });
}

TEST(HolderRules, E2AnAnswerSurvivesAPowerLoss) {
  expect_rule_is_needed("holder_answers_before_checkpoint", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {make_fragment(1)});
    cluster.restart_node(kHolderNode);
    return cluster.has_fragment(make_fragment(1)) &&
           get_version(cluster.query_state()->state) == make_version(1, 5);
  });
}

TEST(HolderRules, E2AFormerHolderWithoutAListedFragmentIsNeverComplete) {
  expect_rule_is_needed("former_holder_reflects_list", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {make_fragment(1)});
    cluster.move_table(0, kSpareNode);
    EXPECT_EQ(cluster.merge_list(make_version(1, 9), {make_fragment(2)})->missing_fragments.size(),
              1);
    EXPECT_FALSE(cluster.has_fragment(make_fragment(1)));
    cluster.move_table(0, kHolderNode);
    return !is_complete(cluster.query_state());
  });
}

TEST(HolderRules, E3AListWaitsForItsSendersMap) {
  expect_rule_is_needed("holder_keeps_old_map", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 20), {make_fragment(15)});
    accept_loss(cluster, false);
    static_cast<void>(cluster.merge_list(make_version(kLossEpoch, 11), {}));
    cluster.publish_map(false);
    cluster.world.schedule(100ms, [&] { cluster.publish_map(); });
    EXPECT_TRUE(cluster.merge_list(make_version(kLossEpoch, 12), {}).ok());
    cluster.world.run_for(200ms);
    return cluster.has_fragment(make_fragment(15));
  });
}

TEST(HolderRules, E3AnOlderListIsRefusedAlsoAfterARestart) {
  expect_rule_is_needed("holder_merges_older_list", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(2, 9), {make_fragment(1)});
    cluster.restart_node(kHolderNode);
    static_cast<void>(cluster.merge_list(make_version(1, 12), {}));
    return cluster.has_fragment(make_fragment(1));
  });
}

TEST(HolderRules, E3AParentsLateListErasesNothingOfItsChildren) {
  expect_rule_is_needed("holder_merges_parent_list", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {});
    cluster.split_group();
    EXPECT_TRUE(cluster.store_fragment(make_fragment(7)).ok());
    EXPECT_TRUE(
        is_complete(cluster.merge_list(make_version(2, 9), {make_fragment(7)}, true, kLowerChild)));
    static_cast<void>(cluster.merge_list(make_version(1, 5), {}));
    return cluster.has_fragment(make_fragment(7));
  });
}

TEST(HolderRules, E3AnIncompleteListIsRefused) {
  expect_rule_is_needed("holder_merges_incomplete_list", [](HolderCluster& cluster) {
    const std::vector fragments{make_fragment(1, 100, 1), make_fragment(2, 100, 2)};
    cluster.store_and_list(make_version(1, 5), fragments);
    const Buffer list = encode_fragment_list({fragments[0].id, fragments[1].id});
    proto::FragmentRequest request;
    set_fragment_table(*request.mutable_table(), kTable);
    set_version(*request.mutable_merge(), make_version(1, 6));
    request.mutable_merge()->set_is_agreed(true);
    request.mutable_merge()->set_list_checksum(get_checksum(list));
    const Buffer first_half = list.slice(0, kEncodedFragmentIdBytes);
    cluster.holders.front().server->on_request(make_endpoint(kSenderNode), request,
                                               {&first_half, 1});
    cluster.world.run_for(1s);
    return cluster.has_fragment(fragments[1]);
  });
}

TEST(HolderRules, E3AListOfALostHistoryIsRefused) {
  expect_rule_is_needed("holder_merges_lost_list", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {make_fragment(1)});
    accept_loss(cluster);  // It loses the deletion.
    static_cast<void>(cluster.merge_list(make_version(1, 20), {}));
    return cluster.has_fragment(make_fragment(1));
  });
}

TEST(HolderRules, E4OnlyAnAgreedListErases) {
  expect_rule_is_needed("holder_erases_without_agreement", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {make_fragment(1), make_fragment(2)});
    EXPECT_TRUE(is_complete(cluster.merge_list(make_version(1, 6), {}, false)));
    const bool is_safe = is_complete(cluster.merge_list(make_version(1, 7), {make_fragment(1)}));
    EXPECT_FALSE(cluster.has_fragment(make_fragment(2)));
    return is_safe;
  });
}

// The lost history has coded fragment 15. Several lists and a restart follow the loss.
bool keeps_fragment_of_lost_history(HolderCluster& cluster) {
  cluster.store_and_list(make_version(1, 20), {make_fragment(1), make_fragment(15)});
  accept_loss(cluster);
  EXPECT_TRUE(is_complete(cluster.merge_list(make_version(kLossEpoch, 11), {make_fragment(1)})));
  cluster.restart_node(kHolderNode);
  EXPECT_TRUE(is_complete(cluster.merge_list(make_version(kLossEpoch, 12), {})));
  EXPECT_FALSE(cluster.has_fragment(make_fragment(1)));
  return cluster.has_fragment(make_fragment(15));
}

TEST(HolderRules, E5TheFragmentsOfALostHistoryAreKept) {
  expect_rule_is_needed("holder_ignores_loss", keeps_fragment_of_lost_history);
  expect_rule_is_needed("holder_omits_marks", keeps_fragment_of_lost_history);
}

TEST(HolderRules, E5ARebuildMayHaveForgottenALoss) {
  expect_rule_is_needed("holder_ignores_unrecorded_loss", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 20), {make_fragment(15)});
    record_loss(cluster.map.groups.front(), Epoch{kRebuildEpochGap}, make_version(kLossEpoch, 11));
    cluster.publish_map();
    EXPECT_TRUE(cluster.merge_list(make_version(kRebuildEpochGap, 12), {}).ok());
    return cluster.has_fragment(make_fragment(15));
  });
}

TEST(HolderRules, E5AChildInheritsItsAncestorsBase) {
  expect_rule_is_needed("child_forgets_base", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 20), {make_fragment(15)});
    accept_loss(cluster);
    cluster.split_group();
    EXPECT_TRUE(cluster.merge_list(make_version(9, 11), {}, true, kLowerChild).ok());
    return cluster.has_fragment(make_fragment(15));
  });
}

proto::FragmentRelease make_discard(HolderCluster& cluster) {
  proto::FragmentRelease release = cluster.make_release();
  release.clear_ranges();
  *release.mutable_discarded_bases() = cluster.get_report().kept_bases();
  return release;
}

TEST(HolderRules, E5ADiscardLetsTheNextAgreedListEraseOnlyKeptFragments) {
  HolderCluster cluster;
  ASSERT_TRUE(keeps_fragment_of_lost_history(cluster));
  cluster.store_and_list(make_version(kLossEpoch, 14), {make_fragment(13)});
  ASSERT_EQ(cluster.get_report().kept_bases_size(), 1);
  EXPECT_EQ(get_version(cluster.get_report().kept_bases(0)), make_version(1, 20));
  cluster.deliver_release(make_discard(cluster));
  EXPECT_EQ(cluster.get_report().kept_bases_size(), 0);
  EXPECT_TRUE(is_complete(cluster.merge_list(make_version(kLossEpoch, 15), {make_fragment(13)})));
  EXPECT_FALSE(cluster.has_fragment(make_fragment(15)));
}

TEST(HolderRules, E5AppliesToARelease) {
  expect_rule_is_needed("holder_ignores_loss", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 20), {make_fragment(15)});
    accept_loss(cluster);
    cluster.move_table(0, kSpareNode);
    cluster.deliver_release(cluster.make_release());
    cluster.restart_node(kHolderNode);
    if (!cluster.has_fragment(make_fragment(15))) return false;
    EXPECT_TRUE(cluster.get_report().ranges(0).is_kept());
    cluster.deliver_release(make_discard(cluster));
    EXPECT_FALSE(cluster.get_report().ranges(0).is_kept());
    cluster.deliver_release(cluster.make_release());
    return !cluster.has_fragment(make_fragment(15)) && cluster.get_report().ranges().empty();
  });
}

TEST(HolderRules, E5ADiscardTakesEffectBesideTheRepeatedRelease) {
  HolderCluster cluster;
  cluster.store_and_list(make_version(1, 20), {make_fragment(15)});
  accept_loss(cluster);
  cluster.move_table(0, kSpareNode);
  for (int count = 0; count < 3; ++count) {
    proto::FragmentRelease release = cluster.make_release();
    *release.mutable_discarded_bases() = cluster.get_report().kept_bases();
    cluster.deliver_release(release);
  }
  EXPECT_FALSE(cluster.has_fragment(make_fragment(15)));
}

TEST(HolderRules, E6ALateReleaseErasesNothingAfterTheMoveHasReturned) {
  expect_rule_is_needed("release_ignores_set_epoch", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {make_fragment(1)});
    cluster.move_table(0, kSpareNode);
    const proto::FragmentRelease release = cluster.make_release();
    cluster.move_table(0, kHolderNode);
    cluster.deliver_release(release);
    EXPECT_TRUE(cluster.has_fragment(make_fragment(1)));
    cluster.move_table(0, kSpareNode);
    cluster.deliver_release(release);
    return cluster.has_fragment(make_fragment(1));
  });
}

TEST(HolderRules, E6AReleaseNamesItsBoot) {
  expect_rule_is_needed("release_ignores_boot", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {make_fragment(1)});
    cluster.move_table(0, kSpareNode);
    const proto::FragmentRelease release = cluster.make_release();
    cluster.restart_node(kHolderNode);
    cluster.deliver_release(release);
    return cluster.has_fragment(make_fragment(1));
  });
}

TEST(HolderRules, E6AnInterruptedReleaseLeavesNoCompleteRange) {
  expect_rule_is_needed("release_keeps_base_valid", [](HolderCluster& cluster) {
    std::vector<Fragment> fragments;
    while (fragments.size() < 60) fragments.push_back(make_fragment(fragments.size(), 100));
    cluster.store_and_list(make_version(1, 99), fragments);
    cluster.move_table(0, kSpareNode);
    Store& store = *cluster.holders.front().store;
    const uint64_t live_bytes = store.get_disk_report().live_bytes();
    cluster.holders.front().server->on_release(cluster.make_release());
    EXPECT_TRUE(cluster.world.run_until(
        [&] { return store.get_disk_report().live_bytes() < live_bytes; }, 1s));
    bool is_synced = false;
    store.get_fragments().sync_changes([&] { is_synced = true; });
    EXPECT_TRUE(cluster.world.run_until([&] { return is_synced; }, 1s));
    cluster.restart_node(kHolderNode);
    EXPECT_EQ(cluster.get_report().ranges_size(), 1);
    cluster.move_table(0, kHolderNode);
    return !is_complete(cluster.query_state());
  });
}

TEST(HolderRules, E6AFragmentThatNoListHasNamedIsReportedAlsoWithoutSets) {
  HolderCluster cluster;
  ASSERT_TRUE(cluster.store_fragment(make_fragment(1)).ok());
  cluster.split_group();
  cluster.map.sets.clear();
  cluster.publish_map();
  EXPECT_EQ(cluster.get_report().ranges_size(), 2);
}

TEST(HolderRules, E12ATableWithDamageNeedsAListForEachGroup) {
  expect_rule_is_needed("boot_trusts_fragment_tables", [](HolderCluster& cluster) {
    cluster.store_and_list(make_version(1, 5), {make_fragment(1)});
    cluster.restart_node(kHolderNode, /*is_disk_behind=*/true);
    cluster.restart_node(kHolderNode);
    return !is_complete(cluster.query_state());
  });
}

// The segments of a lost index stay while a table is rolled back, and no longer.
bool erases_lost_index_only_after_repair(HolderCluster& cluster) {
  cluster.settings.erase_time = 40s;
  const Fragment listed = make_fragment(1);
  const Fragment deleted = make_fragment(2);
  cluster.store_and_list(make_version(1, 5), {listed, deleted});
  cluster.split_group();
  HolderCluster::Holder& holder = cluster.holders.front();
  const auto has_old_segment = [&, name = holder.host->get_disk().get_image().begin()->first] {
    return holder.host->get_disk().get_image().contains(name);
  };
  holder.index.is_corrupt = true;
  cluster.restart_node(kHolderNode);
  EXPECT_TRUE(is_complete(cluster.merge_list(make_version(2, 7), {}, true, GroupId{2})));
  cluster.world.run_for(20s);
  if (!has_old_segment()) return false;
  EXPECT_FALSE(is_complete(cluster.merge_list(make_version(2, 7), {listed}, true, kLowerChild)));
  EXPECT_TRUE(is_rolled_back(cluster));
  EXPECT_TRUE(cluster.store_fragment(listed).ok());
  EXPECT_TRUE(is_complete(cluster.query_state(kLowerChild)));
  cluster.world.run_for(20s);
  return !has_old_segment();
}

TEST(HolderRules, E12ALostIndexIsErasedOnceEveryRangeIsComplete) {
  expect_rule_is_needed("boot_trusts_fragment_tables", erases_lost_index_only_after_repair);
  expect_rule_is_needed("holder_stays_rolled_back", erases_lost_index_only_after_repair);
}

}  // namespace
}  // namespace picket::test
