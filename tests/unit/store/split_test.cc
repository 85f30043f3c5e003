// The store's part of a local split (S20c to S20h).
#include <gmock/gmock.h>

#include "store/index/index_rows.h"
#include "unit/store/split_fixture.h"

namespace picket::test {
namespace {

using testing::ElementsAre;

const std::vector<GroupId> kChildren{kLower, kUpper};

void fill_file_system(SplitStore& node) {
  node.disk.conditions.capacity_bytes = node.disk.get_used_bytes();
}

void restart_with_index(SplitStore& node, const MemoryIndexState& index) {
  node.stop_process();
  node.index_state = index;
  node.restart();
}

void restart_with_wrong_hash_sum(SplitStore& node, bool has_hash_sum) {
  node.write_checkpoint();
  node.stop_process();
  for (auto& [row_key, value] : node.index_state.entries) {
    disk_format::TableRow row;
    if (RowKind{row_key.front()} != RowKind::kTable || !row.ParseFromString(value)) continue;
    row.set_hash_sum(row.hash_sum() + 1);
    row.set_has_hash_sum(has_hash_sum);
    value = row.SerializeAsString();
  }
  node.restart();
}

// Scans then end before a row in the middle of the parent's table.
void shorten_scans(SplitStore& node) {
  node.write_checkpoint();
  const std::string key = std::next(node.objects.begin(), 20)->first;
  for (const auto& [row_key, value] : node.index_state.entries) {
    if (RowKind{row_key.front()} == RowKind::kObject && row_key.ends_with(key)) {
      node.index_state.unscannable_key = row_key;
    }
  }
  node.index_state.shortens_every_scan = true;
}

// Half of each segment is dead. Returns the first segment's name.
std::string write_sparse_segments(SplitStore& node) {
  node.settings.max_space_amplification = 10;
  const std::string replaced_key = node.make_new_key(kParent);
  for (int index = 0; index < 200; ++index) {
    node.put_object(kParent, node.make_new_key(kParent));
    node.put_object(kParent, replaced_key);
  }
  node.write_checkpoint();
  return node.disk.get_image().begin()->first;
}

TEST(Split, DividesRowsAndTotalsAndMovesNoBody) {
  SplitStore node;
  node.put_objects(kParent, 100);
  node.put_objects(GroupId{2}, 10);
  const uint64_t written_bytes = node.get_metric("store_written_bytes_total");
  const SplitResult result = node.split_group(kParent);
  EXPECT_FALSE(result.lacks_rows || result.has_failed_check);
  EXPECT_EQ(node.get_metric("store_written_bytes_total"), written_bytes + kDiskBlockBytes);
  EXPECT_GT(node.scan_group(kLower).size(), 30);
  EXPECT_GT(node.scan_group(kUpper).size(), 30);
  node.check_children();
  node.check_live_bytes();
  EXPECT_THAT(node.recover_groups(), ElementsAre(GroupId{2}, kLower, kUpper));
  EXPECT_EQ(node.recovered.initial_group_count, kLayout.initial_count);
  node.check_children();
  node.check_group(GroupId{2});
  node.check_live_bytes();
}

TEST(Split, GroupWithoutStoredStateHasEmptyChildren) {
  SplitStore node;
  EXPECT_TRUE(node.prepare_split(kParent).has_passed());
  node.split_group(kParent);
  node.put_objects(kUpper, 3);
  EXPECT_EQ(node.recover_groups(), kChildren);
  node.check_children();
}

TEST(Split, MissingBodiesStayMissingUntilTheyAreRestored) {
  SplitStore node;
  const std::string key = node.make_new_key(kUpper);
  const proto::LogEntry entry = make_entry(proto::ENTRY_PUT, key, {Epoch{1}, 1}, 100);
  node.wait_for_position(node.store->append(kParent, entry, std::nullopt, 1));
  node.store->apply(kParent, entry, {});
  node.objects[key] = entry.object();
  node.split_group(kParent);
  EXPECT_EQ(node.store->get_missing_body_count(kLower), 0);
  EXPECT_EQ(node.store->get_missing_body_count(kUpper), 1);
  // The fetch began before the split.
  node.wait_for_call([&](auto done) {
    node.store->restore_body(kParent, entry.object(), make_body(entry.object()), done);
  });
  node.check_children();
  node.restart();
  node.check_children();
}

TEST(Split, ChildrenInheritTheLogAndSkipTheKeysOfTheirSibling) {
  expect_need_for_rule("split_applies_sibling_keys", [](SplitStore& node) {
    node.put_objects(kParent, 10);
    for (const GroupId child : kChildren) {
      const std::string key = node.make_new_key(child);
      node.objects[key] = node.append_entry(kParent, proto::ENTRY_PUT, key, 500).object();
    }
    node.require(node.split_group(kParent).log_versions.size() == 2, "two entries are unapplied");
    node.recover_groups();
    for (const RecoveredGroup& child : node.recovered.groups) {
      node.require(child.base.sequence() == 10 && child.commit_sequence == 11 &&
                       child.log.size() == 2 && child.log.back().body.size() == 500,
                   "each child has the whole log");
    }
    node.check_children();
    node.check_live_bytes();
  });
}

TEST(Split, ChildrenInheritTheRequestIds) {
  expect_need_for_rule("split_forgets_requests", [](SplitStore& node) {
    node.put_objects(kParent, 1);
    proto::RequestRecord request;
    request.set_client_id(7);
    set_version(request, {Epoch{1}, 1});
    node.split_group(kParent, {request});
    for (const RecoveredGroup& child : node.restart().groups) {
      node.require(child.requests.size() == 1 && child.requests[0].client_id() == 7,
                   "each child has the request");
    }
  });
}

TEST(Split, ChildrenInheritTheFlags) {
  expect_need_for_rule("split_forgets_rollback", [](SplitStore& node) {
    node.put_objects(kParent, 1);
    node.store->set_needs_snapshot(kParent);
    node.split_group(kParent);
    for (const RecoveredGroup& child : node.restart().groups) {
      node.require(child.rolled_back && child.needs_snapshot, "each child has both flags");
    }
  });
}

TEST(Split, ArchiveContinuesThroughTwoSplitsAndIsThenRemoved) {
  SplitStore node;
  node.put_objects(kParent, 5);
  node.store->start_archive(kParent, {Epoch{1}, 5}, {});
  node.put_objects(kParent, 70);
  node.split_group(kParent);
  node.put_objects(kUpper, 5);
  node.split_group(kUpper);
  const auto [grandchild, sibling] = kLayout.get_children(kUpper);
  node.put_objects(grandchild, 5);
  node.store->stop_archive(kLower);
  node.store->stop_archive(sibling);
  node.world.run_for(5s);
  node.write_checkpoint();
  node.recover_groups();
  node.world.run_for(5s);

  EXPECT_EQ(node.store->find_archive_start(grandchild), 5);
  EXPECT_EQ(node.store->find_archive_start(sibling), std::nullopt);
  for (uint64_t sequence = 5; sequence < 85;) {
    const auto page = node.wait_for_result<ArchivePage>(
        [&](auto done) { node.store->read_archive(grandchild, sequence, done); });
    ASSERT_FALSE(page.entries.empty()) << sequence;
    for (const auto& entry : page.entries) ASSERT_EQ(entry.object().sequence(), ++sequence);
  }
  node.store->stop_archive(grandchild);
  node.world.run_for(5s);
  node.write_checkpoint();
  for (const auto& [row_key, value] : node.index_state.entries) {
    ASSERT_NE(RowKind{row_key.front()}, RowKind::kArchive);
  }
}

TEST(Split, WaitsForEntriesThatAreNotYetDurable) {
  expect_need_for_rule("split_before_log_sync", [](SplitStore& node) {
    node.put_objects(kParent, 10);
    node.disk.conditions.write_latency = {1s, 1s};
    const auto entry = make_entry(proto::ENTRY_PUT, node.make_new_key(kParent), {Epoch{1}, 11}, 9);
    node.store->append(kParent, entry, make_entry_body(entry), 10);
    node.objects[entry.object().key()] = entry.object();
    node.split_group(kParent);
    node.world.run_for(5s);
    node.recover_groups();
    node.check_children();
  });
}

TEST(Split, WaitsForAnInstall) {
  expect_need_for_rule("split_during_install", [](SplitStore& node) {
    node.put_objects(kParent, 100);
    node.prepare_split(kParent);
    node.objects.erase(node.objects.begin());
    node.start_install(kParent, [] {});
    node.split_group(kParent);
    node.check_children();
    node.check_live_bytes();
    node.require(node.recover_groups() == kChildren, "only the children exist");
    node.require(!node.recovered.groups[0].rolled_back, "no damage is found");
  });
}

TEST(Split, DiscardsStagedRecords) {
  SplitStore node;
  node.put_objects(kParent, 20);
  const auto staged = make_entry(proto::ENTRY_PUT, node.make_new_key(kParent), {Epoch{1}, 99}, 9);
  node.wait_for_call(
      [&](auto done) { node.store->stage_records(kParent, {staged.object()}, done); });
  node.split_group(kParent);
  node.check_children();
  node.world.run_for(5s);
  node.write_checkpoint();
  for (const auto& [row_key, value] : node.index_state.entries) {
    ASSERT_FALSE(row_key.ends_with(staged.object().key()));
  }
}

TEST(Split, FullDiskDiscardsTheEntriesThatWaitForSpace) {
  for (const uint64_t large_body_bytes : {uint64_t{1} << 30, uint64_t{100'000}}) {
    SplitStore node;
    node.settings.large_body_bytes = large_body_bytes;
    node.put_objects(kParent, 20);
    node.world.run_for(1s);
    fill_file_system(node);
    const std::string key = node.make_new_key(kParent);
    const auto put = make_entry(proto::ENTRY_PUT, key, {Epoch{1}, 21}, 500'000);
    const StorePosition position = node.store->append(kParent, put, make_entry_body(put), 20);
    node.store->append(kParent, make_entry(proto::ENTRY_DELETE, key, {Epoch{1}, 22}), {}, 20);
    node.world.run_for(2s);
    ASSERT_LT(node.store->get_durable_position(kParent), position);

    EXPECT_TRUE(node.split_group(kParent).log_versions.empty());
    for (const auto& record : node.scan_group(kLower)) node.delete_object(kLower, record.key());
    EXPECT_EQ(node.recover_groups(), kChildren);
    EXPECT_FALSE(node.recovered.groups[0].rolled_back);
    node.check_children();
  }
}

TEST(Split, LeavesTheLastSpaceOfTheIndexToDeletes) {
  SplitStore node;
  node.put_objects(kParent, 20);
  node.put_objects(GroupId{2}, 1);
  node.index_state.is_space_short = true;
  node.start_split(kParent);
  node.delete_object(GroupId{2}, node.scan_group(GroupId{2}).at(0).key());
  node.world.run_for(60s);
  EXPECT_FALSE(node.split_result);
  node.index_state.is_space_short = false;
  node.wait_until([&] { return node.split_result.has_value(); });
  node.check_children();
}

TEST(Split, ChildrenStartOnlyAfterACheckpoint) {
  expect_need_for_rule("split_without_checkpoint", [](SplitStore& node) {
    node.put_objects(kParent, 10);
    node.write_checkpoint();
    node.split_group(kParent);
    node.put_objects(kLower, 1);
    node.require(node.recover_groups() == kChildren, "the children exist");
    node.check_children();
  });
}

TEST(Split, CopyInAdvanceFollowsEveryChange) {
  expect_need_for_rule("split_copy_misses_changes", [](SplitStore& node) {
    node.put_objects(kParent, 100);
    node.require(node.prepare_split(kParent).has_passed(), "the copy passes its check");
    node.put_objects(kParent, 5);
    node.put_object(kParent, node.objects.begin()->first, 77);
    node.delete_object(kParent, node.objects.rbegin()->first);
    node.split_group(kParent);
    node.check_children();
    node.check_live_bytes();
  });
}

TEST(Split, CopyInAdvanceIsDiscardedByACancelACrashAndARemoval) {
  SplitStore node;
  node.put_objects(kParent, 50);
  node.prepare_split(kParent);
  node.store->cancel_split(kParent);
  node.check_live_bytes();
  node.prepare_split(kParent);
  EXPECT_THAT(node.recover_groups(), ElementsAre(kParent));
  node.check_live_bytes();
  node.prepare_split(kParent);
  node.store->remove_group(kParent);
  node.objects.clear();
  node.split_group(kParent);
  node.check_children();
  node.check_live_bytes();
}

// Compaction would find no row for those bodies, and give their segments up.
TEST(Split, CopyInAdvanceKeepsNoBodyOfAReplacedTable) {
  SplitStore node;
  node.put_objects(kParent, 50);
  node.prepare_split(kParent);
  node.install_snapshot(kParent);
  node.check_live_bytes();
}

TEST(Split, CopyInAdvanceReportsAShortScan) {
  SplitStore node;
  node.put_objects(kParent, 50);
  shorten_scans(node);
  const IndexCheck check = node.prepare_split(kParent);
  EXPECT_EQ(check.scanned.row_count, 20);
  EXPECT_EQ(check.stored.row_count, 50);
}

TEST(Split, ShortScanRollsTheChildrenBack) {
  expect_need_for_rule("split_without_check", [](SplitStore& node) {
    node.put_objects(kParent, 50);
    shorten_scans(node);
    node.require(node.split_group(kParent).lacks_rows, "the copy lacks rows");
    for (const RecoveredGroup& child : node.restart().groups) {
      node.require(child.rolled_back && child.needs_snapshot, "each child needs a snapshot");
    }
    const RetainedCopy copy = node.recovered.retained_copies.at(0);
    node.require(copy.group == kParent, "the parent's table is retained");
    for (const auto& [key, record] : node.objects) {
      node.require(node.read_object(copy.alias, key).body.has_value(), "it has every body");
    }
  });
}

TEST(Split, RebuildAfterAShortScanFindsTheBodiesOfOmittedRows) {
  expect_need_for_rule("split_loses_omitted_bodies", [](SplitStore& node) {
    const std::string first_segment = write_sparse_segments(node);
    shorten_scans(node);
    node.split_group(kParent);
    node.index_state.unscannable_key.clear();
    node.settings.max_space_amplification = 1.05;
    node.settings.erase_time = 400s;
    node.wait_until([&] { return !node.disk.get_image().contains(first_segment); });
    for (const GroupId child : kChildren) node.install_snapshot(child);
    node.check_children();
    node.wait_until([&] { return node.get_metric("store_retained_objects") == 0; });
    node.check_children();
    node.check_live_bytes();
  });
}

TEST(Split, WrongHashSumFailsTheChecksOfBothChildren) {
  SplitStore node;
  node.put_objects(kParent, 10);
  restart_with_wrong_hash_sum(node, true);
  const SplitResult result = node.split_group(kParent);
  EXPECT_TRUE(result.has_failed_check && !result.lacks_rows);
  for (const RecoveredGroup& child : node.restart().groups) {
    EXPECT_TRUE(child.has_failed_check && !child.rolled_back);
  }
  node.check_children();
}

TEST(Split, TableOfAReleaseWithoutHashSumsPassesByItsCount) {
  SplitStore node;
  node.put_objects(kParent, 10);
  restart_with_wrong_hash_sum(node, false);
  EXPECT_FALSE(node.split_group(kParent).has_failed_check);
  node.check_children();
}

TEST(Split, CompactionFindsBodiesThatWereStoredUnderAnAncestor) {
  expect_need_for_rule("split_finds_body_by_id", [](SplitStore& node) {
    const std::string first_segment = write_sparse_segments(node);
    node.split_group(kParent);
    node.split_group(kUpper);
    node.restart();  // Empties the cache, so that compaction reads the frames.
    const uint64_t scan_count = test_hooks.coverage_counts["store_compaction_scanned_index"];
    node.settings.max_space_amplification = 1.05;
    node.wait_until([&] { return !node.disk.get_image().contains(first_segment); });
    node.world.run_for(60s);
    node.require(test_hooks.coverage_counts["store_compaction_scanned_index"] == scan_count,
                 "no pass overlooks a body");
    for (const GroupId group : node.recover_groups()) node.check_group(group);
    node.check_live_bytes();
  });
}

TEST(Split, VerifierContinuesInTheChildren) {
  SplitStore node;
  node.put_objects(kParent, 60);
  node.write_checkpoint();
  const auto verifier =
      node.store->create_body_verifier({.groups = {kParent}, .min_round_size = 7});
  EXPECT_EQ(node.run_verifier(*verifier, 5), 0);
  node.split_group(kParent);
  uint64_t damaged_count = 0;
  for (const auto& [key, record] : node.objects) {
    if (record.sequence() > 50) {
      damaged_count += node.disk.corrupt_occurrences(make_body(record).view());
    }
  }
  ASSERT_EQ(damaged_count, 10);
  EXPECT_EQ(node.run_verifier(*verifier), 10);
}

TEST(Split, IndexFromBeforeTheSplitRollsTheParentBack) {
  expect_need_for_rule("split_ignores_overlap", [](SplitStore& node) {
    node.put_objects(kParent, 20);
    node.write_checkpoint();
    const MemoryIndexState old_index = node.index_state;
    const auto old_objects = node.objects;
    node.split_group(kParent);
    node.put_objects(kLower, 2);
    restart_with_index(node, old_index);
    node.objects = old_objects;
    for (int start = 0; start < 2; ++start) {
      node.require(node.recover_groups() == std::vector{kParent}, "only the parent exists");
      node.require(node.recovered.groups[0].rolled_back, "it is rolled back");
      node.check_group(kParent);
    }
    node.split_group(kParent);
    for (const RecoveredGroup& child : node.restart().groups) {
      node.require(child.rolled_back, "each child is rolled back");
    }
    node.check_children();
    node.check_live_bytes();
  });
}

// The old index does not know the initial group count, and its originals of the bodies are gone.
TEST(Split, IndexFromBeforeTheSplitFindsBodiesThatMovedInTheChildren) {
  SplitStore node;
  const std::string first_segment = write_sparse_segments(node);
  const MemoryIndexState old_index = node.index_state;
  node.split_group(kParent);
  node.settings.max_space_amplification = 1.3;
  for (int index = 0; index < 300; ++index) {
    node.put_object(GroupId{2}, node.make_new_key(GroupId{2}), 3900);
    node.world.run_for(10ms);
  }
  node.write_checkpoint();
  node.world.run_for(1s);
  ASSERT_FALSE(node.disk.get_image().contains(first_segment));
  restart_with_index(node, old_index);
  ASSERT_THAT(node.recover_groups(), ElementsAre(kParent, GroupId{2}));
  // The children have stored no entry, so nothing is lost.
  EXPECT_FALSE(node.recovered.groups[0].rolled_back);
  node.check_group(kParent);
}

TEST(Split, DamagedFrameOfTheParentMattersOnlyToAnIndexThatNeedsIt) {
  for (const bool has_old_index : {false, true}) {
    SplitStore node;
    node.put_objects(kParent, 5);
    node.write_checkpoint();
    const MemoryIndexState old_index = node.index_state;
    const std::string key = node.make_new_key(kParent);
    node.put_object(kParent, key);
    node.split_group(kParent);
    node.put_objects(kUpper, 2);
    node.world.run_for(1s);
    node.stop_process();
    ASSERT_EQ(node.disk.corrupt_occurrences(key), 1);
    if (has_old_index) {
      restart_with_index(node, old_index);
      EXPECT_TRUE(node.recovered.damaged && node.recovered.groups.empty());
      continue;
    }
    ASSERT_EQ(node.recover_groups(), kChildren);
    EXPECT_FALSE(node.recovered.groups[0].rolled_back || node.recovered.groups[1].rolled_back);
    node.check_children();
  }
}

// Without the state file, nothing shows that the index is old.
TEST(Split, DamagedFrameOfAChildRollsBackTheParentOfAnOldIndex) {
  expect_need_for_rule("split_ignores_overlap", [](SplitStore& node) {
    node.put_objects(kParent, 5);
    node.write_checkpoint();
    const MemoryIndexState old_index = node.index_state;
    node.split_group(kParent);
    const std::string key = node.make_new_key(kLower);
    node.put_object(kLower, key);
    node.put_objects(GroupId{2}, 2);
    node.stop_process();
    node.require(node.disk.corrupt_occurrences(key) == 1, "one frame has the key");
    node.disk.truncate_file("store-state", 0);
    restart_with_index(node, old_index);
    const std::vector<RecoveredGroup>& groups = node.recovered.groups;
    node.require(groups.size() == 2 && groups[0].group == kParent && groups[0].rolled_back &&
                     !groups[1].rolled_back,
                 "the parent alone is rolled back");
  });
}

}  // namespace
}  // namespace picket::test
