// The checksum of a table, and the rows that a rebuilt replica retains (S21).

#include <ranges>
#include <set>

#include "base/test_hooks.h"
#include "store/index/index_rows.h"
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

class IndexCheckTest : public StoreTest {
 protected:
  ~IndexCheckTest() override { test_hooks.weakened_rule.clear(); }

  std::vector<proto::LogEntry> put_objects(int count) {
    std::vector<proto::LogEntry> entries;
    entries.reserve(count);
    for (int index = 0; index < count; ++index) {
      entries.push_back(put_object(kGroup, "key" + std::to_string(index)));
    }
    write_checkpoint();
    return entries;
  }

  auto find_row(RowKind kind, std::string_view key_suffix = "") {
    return std::ranges::find_if(index_state.entries, [&](const auto& row) {
      return row.first.starts_with(to_number(kind)) && row.first.ends_with(key_suffix);
    });
  }

  void remove_hash_sum() {
    disk_format::TableRow row;
    ASSERT_TRUE(row.ParseFromString(find_row(RowKind::kTable)->second));
    row.clear_hash_sum();
    row.clear_has_hash_sum();
    find_row(RowKind::kTable)->second = row.SerializeAsString();
  }

  void alter_attributes(std::string_view name) {
    disk_format::ObjectRow row;
    ASSERT_TRUE(row.ParseFromString(find_row(RowKind::kObject, name)->second));
    row.set_attributes("altered");
    find_row(RowKind::kObject, name)->second = row.SerializeAsString();
  }

  IndexCheck check_snapshot(SnapshotId snapshot) {
    return wait_for_result<GroupDigest>([&](auto done) { store->compute_digest(snapshot, done); })
        .check;
  }

  IndexCheck check_index() {
    const SnapshotId snapshot = store->open_snapshot(kGroup);
    const IndexCheck check = check_snapshot(snapshot);
    store->close_snapshot(snapshot);
    return check;
  }

  // Reads each page twice, as after a lost message.
  IndexCheck check_pages() {
    const SnapshotId snapshot = store->open_snapshot(kGroup);
    RecordPage page;
    while (!page.check) {
      const std::string start_after = page.records.empty() ? "" : page.records.back().key();
      for (int count = 0; count < 2; ++count) {
        page = wait_for_result<RecordPage>(
            [&](auto done) { store->read_snapshot(snapshot, start_after, done); });
      }
    }
    store->close_snapshot(snapshot);
    return *page.check;
  }

  void rebuild_with_first(const std::vector<proto::LogEntry>& entries) {
    rebuild_index({entries.front().object()}, entries.back());
  }

  // Replaces a wrong index with a snapshot of `records`.
  void rebuild_index(const std::vector<proto::ObjectRecord>& records,
                     const proto::LogEntry& last_entry) {
    wait_for_position(store->set_needs_snapshot(kGroup));
    wait_for_call([&](auto done) { store->stage_records(kGroup, records, done); });
    proto::LogBase base;
    set_version(base, get_version(last_entry.object()));
    wait_for_call([&](auto done) { store->install_snapshot(kGroup, base, {}, done); });
  }

  bool is_body_on_disk(const proto::LogEntry& entry) {
    const Buffer body = make_body(entry.object());
    return std::ranges::any_of(sim::DiskImage(disk.get_image()), [&](const auto& item) {
      const Result<Buffer> bytes = disk.read_blocking(item.first, 0, item.second.size);
      return bytes->view().find(body.view()) != std::string_view::npos;
    });
  }
};

TEST(IndexChecksum, EveryFieldButTheLocationChangesTheHash) {
  using Row = disk_format::ObjectRow;
  const std::vector<std::function<void(Row&)>> changes{
      [](Row& row) { row.set_epoch(1); },        [](Row& row) { row.set_sequence(1); },
      [](Row& row) { row.set_size(1); },         [](Row& row) { row.set_checksum(1); },
      [](Row& row) { row.set_attributes("a"); }, [](Row& row) { row.set_needs_reclaim(true); }};
  std::set<uint64_t> hashes{hash_row("key", Row()), hash_row("other", Row())};
  for (const auto& change : changes) {
    Row row;
    change(row);
    hashes.insert(hash_row("key", row));
    set_location(row, {3, 4096});
    hashes.insert(hash_row("key", row));
  }
  EXPECT_EQ(hashes.size(), changes.size() + 2);
}

TEST_F(IndexCheckTest, BothKindsOfScanNoticeAnEarlyEnd) {
  settings.page_bytes = 150;
  put_objects(10);
  put_object(kGroup, "key1");
  delete_object("key2");
  for (const IndexCheck& check : {check_index(), check_pages()}) {
    EXPECT_TRUE(check.has_passed());
    EXPECT_EQ(check.scanned.row_count, 9);
  }
  index_state.unscannable_key = find_row(RowKind::kObject, "key7")->first;
  for (const IndexCheck& check : {check_index(), check_pages()}) {
    EXPECT_EQ(check.scanned.row_count, 6);
    EXPECT_EQ(check.stored.row_count, 9);
  }
}

TEST_F(IndexCheckTest, TableWithoutASumGetsItFromTheFirstScanThatMatchesItsCount) {
  put_objects(10);
  remove_hash_sum();
  restart();
  index_state.unscannable_key = find_row(RowKind::kObject, "key7")->first;
  EXPECT_FALSE(check_index().has_passed());
  index_state.unscannable_key.clear();

  // Two scans overlap with each other and with writes.
  put_object(kGroup, "key1");
  const std::array snapshots{store->open_snapshot(kGroup), store->open_snapshot(kGroup)};
  delete_object("key2");
  for (const SnapshotId snapshot : snapshots) {
    EXPECT_TRUE(check_snapshot(snapshot).has_passed());
    store->close_snapshot(snapshot);
  }
  write_checkpoint();
  restart();
  EXPECT_TRUE(check_pages().has_passed());
  alter_attributes("key3");
  restart();
  EXPECT_FALSE(check_index().has_passed());
}

TEST_F(IndexCheckTest, AcceptedScanReplacesTheChecksumAndTheUsageOnce) {
  put_objects(10);
  index_state.entries.erase(find_row(RowKind::kObject, "key3"));
  restart();
  const SnapshotId earlier_snapshot = store->open_snapshot(kGroup);
  ASSERT_FALSE(check_index().has_passed());
  put_object(kGroup, "later");
  store->accept_scan(kGroup);
  ASSERT_FALSE(check_snapshot(earlier_snapshot).has_passed());
  store->close_snapshot(earlier_snapshot);
  store->accept_scan(kGroup);
  write_checkpoint();
  restart();
  EXPECT_TRUE(check_index().has_passed());
  EXPECT_EQ(read_bucket_totals({kGroup}, BucketId{1}), (BucketTotals{10, 30'000}));
}

TEST_F(IndexCheckTest, RebuildKeepsTheBodiesThatAShortScanOmits) {
  settings.index_batch_entries = 3;
  const std::vector<proto::LogEntry> entries = put_objects(10);
  const uint64_t live_bytes = get_metric("store_live_bytes");
  index_state.unscannable_key = find_row(RowKind::kObject, "key5")->first;
  index_state.shortens_every_scan = true;
  std::vector<proto::ObjectRecord> records;
  records.reserve(entries.size());
  for (const proto::LogEntry& entry : entries) records.push_back(entry.object());
  // One row on each side of the scan's end has another version in the snapshot.
  for (const size_t index : {2, 7}) records[index].set_epoch(2);
  rebuild_index(records, entries.back());
  world.run_for(5s);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 2);
  expect_body(entries[9]);
  EXPECT_EQ(get_metric("store_retained_objects"), 2);
  EXPECT_EQ(get_metric("store_live_bytes"), live_bytes);
}

// The parameter removes the group after its rebuild.
class RetainedTableTest : public IndexCheckTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(RemovesGroup, RetainedTableTest, testing::Bool());

TEST_P(RetainedTableTest, NothingExpiresWithoutMaintenance) {
  rebuild_with_first(put_objects(10));
  if (GetParam()) store->remove_group(kGroup);
  world.run_for(60s);
  settings.erase_time = 100s;
  settings.runs_maintenance = false;
  restart();
  world.run_for(settings.erase_time);
  EXPECT_EQ(get_metric("store_retained_objects"), 9);
}

TEST_P(RetainedTableTest, BodiesSurviveCompactionAndRestartsUntilTheyExpire) {
  settings.erase_time = 800s;
  restart();
  std::vector<proto::LogEntry> entries;
  for (int index = 0; index < 10; ++index) {
    entries.push_back(put_object(kGroup, "key" + std::to_string(index)));
    for (int count = 0; count < 10; ++count) put_object(kOtherGroup, "garbage");
  }
  rebuild_with_first(entries);
  EXPECT_FALSE(read_object(kGroup, entries[1].object().key()).record);
  if (GetParam()) store->remove_group(kGroup);
  for (int count = 0; count < 3; ++count) {
    world.run_for(60s);
    EXPECT_LT(get_metric("store_segment_bytes"), 5 * settings.max_segment_bytes + 100'000);
    restart();
  }
  EXPECT_EQ(get_metric("store_retained_objects"), 9);
  EXPECT_EQ(get_metric("store_objects"), GetParam() ? 1 : 2);
  for (const proto::LogEntry& entry : entries | std::views::drop(1)) {
    EXPECT_TRUE(is_body_on_disk(entry));
    const ReadResult result =
        read_object(recovered.retained_copies.at(0).alias, entry.object().key());
    EXPECT_EQ(result.body.value().view(), make_body(entry.object()).view());
  }

  world.run_for(settings.erase_time - 180s);
  EXPECT_EQ(get_metric("store_retained_objects"), 0);
  for (const proto::LogEntry& entry : entries | std::views::drop(1)) {
    EXPECT_FALSE(is_body_on_disk(entry));
  }
}

TEST_F(IndexCheckTest, ShortScanAtTheStartIsReportedAsDamage) {
  put_objects(40);
  stop_process();
  const MemoryIndexState intact_index = index_state;
  const sim::DiskImage image = disk.get_image();
  for (const RowKind kind : {RowKind::kSegment, RowKind::kRequests, RowKind::kTable}) {
    stop_process();
    disk.restore_image(image);
    index_state = intact_index;
    index_state.unscannable_key = find_row(kind)->first;
    index_state.shortens_every_scan = true;
    EXPECT_TRUE(restart().damaged) << to_number(kind);
  }
}

// One scan is always in progress, so one of them sees the switch of the table.
TEST_F(IndexCheckTest, ScanDuringAnInstallReturnsOneWholeTable) {
  const std::vector<proto::LogEntry> entries = put_objects(10);
  size_t record_count = entries.size();
  std::function<void()> start_scan = [&] {
    store->scan({.groups = {kGroup}}, [&](const Result<RecordPage>& page) {
      record_count = page->records.size();
      if (record_count == entries.size()) start_scan();
    });
  };
  start_scan();
  rebuild_with_first(entries);
  wait_until([&] { return record_count != entries.size(); });
  EXPECT_EQ(record_count, 1);
}

TEST_F(IndexCheckTest, BodyThatAShortScanAndTheSnapshotLackIsErased) {
  settings.erase_time = 100s;
  const std::vector<proto::LogEntry> entries = put_objects(10);
  index_state.unscannable_key = find_row(RowKind::kObject, "key5")->first;
  index_state.shortens_every_scan = true;
  rebuild_with_first(entries);
  world.run_for(2 * settings.erase_time);
  ASSERT_FALSE(read_object(kGroup, entries[7].object().key()).record);
  EXPECT_FALSE(is_body_on_disk(entries[7]));
  expect_body(entries[0]);
}

TEST_F(IndexCheckTest, WrongWallClockRemovesNoRetainedObject) {
  rebuild_with_first(put_objects(10));
  for (const Duration offset : {-8760h, 8760h}) {
    host.wall_clock_offset = offset;
    world.run_for(10s);
    EXPECT_EQ(get_metric("store_retained_objects"), 9);
  }
}

TEST_F(IndexCheckTest, WeakenedRebuildRetainsNothing) {
  test_hooks.weakened_rule = "store_erase_wrong_index";
  rebuild_with_first(put_objects(10));
  EXPECT_EQ(get_metric("store_retained_objects"), 0);
}

}  // namespace
}  // namespace picket::test
