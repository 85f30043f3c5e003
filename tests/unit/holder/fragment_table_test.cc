// Fragment tables under crashes, damage, compaction and full disks.
#include <set>

#include "base/checksum.h"
#include "unit/holder/holder_cluster.h"
#include "unit/store/verify_all_bodies.h"

namespace picket::test {
namespace {

constexpr NodeId kHolderNode{0};

// Starts a merge, and cuts the holder's power at a random time before or after its answer.
void interrupt_merge(HolderCluster& cluster, Version base, const std::vector<Fragment>& listed) {
  std::vector<FragmentId> ids;
  std::ranges::transform(listed, std::back_inserter(ids), &Fragment::id);
  cluster.client->merge_list({kHolderNode, kTable}, {kGroup, base, true, encode_fragment_list(ids)},
                             [](const Result<HolderAnswer>& /*answer*/) {});
  cluster.world.run_for(cluster.world.get_random().draw_bits() % 4000 * 1us);
  cluster.holders.front().store->get_fragments().sync_changes({});
  cluster.world.run_for(cluster.world.get_random().draw_bits() % 2000 * 1us);
  cluster.restart_node(kHolderNode);
}

void run_random_rounds(uint64_t seed) {
  SCOPED_TRACE(seed);
  HolderCluster cluster(seed);
  const auto draw = [&](uint64_t count) { return cluster.world.get_random().draw_bits() % count; };
  cluster.settings.min_segment_bytes = cluster.settings.max_segment_bytes = 64 << 10;
  cluster.settings.large_body_bytes = 8 << 10;
  cluster.settings.index_batch_entries = 1 + draw(6);
  cluster.restart_node(kHolderNode);
  std::vector<Fragment> listed;
  std::vector<Fragment> deleted;
  uint64_t sequence = 0;
  for (int round = 0; round < 12; ++round) {
    std::erase_if(listed, [&](const Fragment& fragment) {
      return draw(4) == 0 && (deleted.push_back(fragment), true);
    });
    std::set<FragmentId> new_ids;
    for (uint64_t count = draw(9); count != 0; --count) {
      // Equal hashes are those of one key's versions, or of a partition.
      const uint64_t hash = std::array<uint64_t, 3>{0, UINT64_MAX, draw(UINT64_MAX)}.at(draw(3));
      listed.push_back(make_fragment(++sequence, 1 + draw(20'000), hash));
      new_ids.insert(listed.back().id);
      ASSERT_TRUE(draw(2) == 0 || cluster.store_fragment(listed.back()).ok());
    }
    const Version base = make_version(1, ++sequence);
    if (draw(2) == 0) interrupt_merge(cluster, base, listed);
    const HolderAnswer answer = *cluster.merge_list(base, listed);
    ASSERT_EQ(cluster.query_state()->state.missing_count(), answer.missing_fragments.size());
    for (const Fragment& fragment : listed) {
      const bool is_missing = std::ranges::binary_search(answer.missing_fragments, fragment.id);
      ASSERT_EQ(cluster.has_fragment(fragment), !is_missing);
      ASSERT_TRUE(!is_missing ||
                  (new_ids.contains(fragment.id) && cluster.store_fragment(fragment).ok()));
    }
    ASSERT_EQ(cluster.query_state()->state.missing_count(), 0);
    cluster.world.run_for(draw(3) * 1s);
    if (draw(3) == 0) cluster.restart_node(kHolderNode);
  }
  for (const Fragment& fragment : deleted) ASSERT_FALSE(cluster.has_fragment(fragment));
}

TEST(FragmentTable, MatchesItsListsThroughPowerLossesAndCompaction) {
  for (uint64_t seed = 1; seed <= 60; ++seed) run_random_rounds(seed);
}

TEST(FragmentTable, CountsAsLiveBytesButNotAsObjects) {
  HolderCluster cluster;
  cluster.store_and_list(make_version(1, 5), {make_fragment(1, 90'000), make_fragment(2, 400'000)});
  Store& store = *cluster.holders.front().store;
  EXPECT_NEAR(store.get_disk_report().live_bytes(), 490'000, 200);
  EXPECT_EQ(store.get_disk_report().object_count(), 0);
  EXPECT_EQ(cluster.get_report().fragment_bytes(), 490'000);
  EXPECT_EQ(cluster.get_report().ranges(0).stored_bytes(), 490'000);
  ASSERT_TRUE(cluster.merge_list(make_version(1, 6), {}).ok());
  EXPECT_EQ(store.get_disk_report().live_bytes(), 0);
}

TEST(FragmentTable, TheSmallestFragmentOfTheWidestCodeGoesToTheBodyDirectory) {
  HolderCluster cluster;
  cluster.has_body_directories = true;
  cluster.restart_node(kHolderNode);
  const Fragment fragment = make_fragment(1, (512 << 10) / kMaxDataFragmentCount);
  cluster.store_and_list(make_version(1, 5), {fragment});
  cluster.restart_node(kHolderNode);
  EXPECT_TRUE(cluster.has_fragment(fragment));
  sim::Host& host = *cluster.holders.front().host;
  EXPECT_EQ(host.get_body_disk().corrupt_occurrences(fragment.bytes.view().substr(0, 32)), 1);
}

TEST(FragmentTable, AnErasedFragmentLeavesTheFilesInTime) {
  HolderCluster cluster;
  cluster.settings.erase_time = 40s;
  cluster.restart_node(kHolderNode);
  const std::vector listed{make_fragment(1), make_fragment(2, 400'000)};
  const std::vector deleted{make_fragment(3), make_fragment(4, 400'000)};
  cluster.store_and_list(make_version(1, 5), {listed[0], listed[1], deleted[0], deleted[1]});
  ASSERT_TRUE(cluster.merge_list(make_version(1, 6), listed).ok());
  cluster.world.run_for(30s);
  for (const Fragment& fragment : listed) EXPECT_TRUE(cluster.has_fragment(fragment));
  sim::SimulatedDisk& disk = cluster.holders.front().host->get_disk();
  for (const Fragment& fragment : deleted) {
    EXPECT_EQ(disk.corrupt_occurrences(fragment.bytes.view().substr(0, 32)), 0);
  }
}

TEST(FragmentTable, DamageMakesAFragmentMissingAndNotifiesThePrimary) {
  for (const bool is_found_by_scrub : {false, true}) {
    HolderCluster cluster;
    const Fragment fragment = make_fragment(1, 90'000);
    cluster.store_and_list(make_version(1, 5), {fragment, make_fragment(2)});
    HolderCluster::Holder& holder = cluster.holders.front();
    ASSERT_EQ(holder.host->get_disk().corrupt_occurrences(fragment.bytes.view().substr(0, 32)), 1);
    if (is_found_by_scrub) verify_all_bodies(*holder.store, get_store_group(kTable));
    EXPECT_TRUE(is_found_by_scrub || !cluster.has_fragment(fragment));
    cluster.world.run_for(1s);
    EXPECT_EQ(cluster.notices, std::vector{kGroup});
    EXPECT_EQ(cluster.query_state()->state.missing_bytes(), 90'000);
    ASSERT_TRUE(cluster.store_fragment(fragment).ok());
    EXPECT_EQ(cluster.query_state()->state.missing_count(), 0);
    EXPECT_TRUE(cluster.has_fragment(fragment));
  }
}

TEST(FragmentTable, AHolderWhoseSegmentIsGoneIsNeverComplete) {
  HolderCluster cluster;
  const Fragment fragment = make_fragment(1, 400'000);
  cluster.store_and_list(make_version(1, 5), {fragment});
  sim::Host& host = *cluster.holders.front().host;
  host.cut_power();
  sim::DiskImage image = host.get_disk().get_image();
  ASSERT_NE(
      std::erase_if(image, [](const auto& file) { return file.first.starts_with("extents"); }), 0);
  host.get_disk().restore_image(image);
  cluster.restart_node(kHolderNode);
  for (int count = 0; count < 50; ++count) {
    const Result<HolderAnswer> answer = cluster.query_state();
    ASSERT_TRUE(!answer.ok() || answer->state.missing_count() == 1);
    cluster.world.run_for(100ms);
  }
  EXPECT_EQ(cluster.merge_list(make_version(1, 6), {fragment})->missing_fragments.size(), 1);
}

TEST(FragmentTable, AFullDiskRefusesFragmentsAndMergesLists) {
  HolderCluster cluster;
  cluster.settings.capacity_bytes = 24 << 20;
  cluster.settings.reserve_bytes = 1 << 20;
  cluster.restart_node(kHolderNode);
  Status status;
  for (uint64_t sequence = 1; status.ok(); ++sequence) {
    status = cluster.store_fragment(make_fragment(sequence, 400'000));
  }
  EXPECT_EQ(status.code(), StatusCode::kNoSpace);
  ASSERT_TRUE(cluster.merge_list(make_version(1, 999), {}).ok());
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.store_fragment(make_fragment(1000, 400'000)).ok());
}

TEST(FragmentTable, RefusesInvalidRequestsAndChangesNothing) {
  HolderCluster cluster;
  cluster.store_and_list(make_version(1, 5), {make_fragment(1)});
  cluster.split_group();
  const auto get_code = [](const auto& result) { return result.status().code(); };
  EXPECT_EQ(get_code(cluster.merge_list(make_version(2, 6), {make_fragment(2)}, true, GroupId{2})),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(
      get_code(cluster.merge_list(make_version(2, 6), {make_fragment(2, 0)}, true, GroupId{1})),
      StatusCode::kInvalidArgument);
  EXPECT_EQ(get_code(cluster.merge_list(make_version(2, 6), {}, true, GroupId{UINT32_MAX})),
            StatusCode::kConditionFailed);
  EXPECT_EQ(get_code(cluster.query_state(GroupId{77})), StatusCode::kConditionFailed);
  EXPECT_EQ(cluster.store_fragment(make_fragment(2), kHolderNode, {kCode, 9}).code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(cluster.store_fragment(make_fragment(2), kSpareNode).code(),
            StatusCode::kConditionFailed);
  proto::FragmentRequest request;
  set_fragment_table(*request.mutable_table(), kTable);
  set_version(*request.mutable_merge(), make_version(2, 6));
  request.mutable_merge()->set_group(1);
  request.mutable_merge()->set_is_agreed(true);
  request.mutable_merge()->set_list_checksum(compute_checksum({}));
  cluster.holders.front().server->on_request({.role = Role::kClient, .is_admin = true}, request,
                                             {});
  cluster.world.run_for(1s);
  EXPECT_TRUE(cluster.has_fragment(make_fragment(1)));
}

}  // namespace
}  // namespace picket::test
