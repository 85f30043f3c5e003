// The store with its production disk and index, and a data directory of each format version.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <set>
#include <thread>

#include "store/segments/segment_format.h"
#include "unit/store/real_store.h"

namespace picket::test {
namespace {

constexpr GroupId kGroup{4};
constexpr uint64_t kAppliedCount = 30;
constexpr uint64_t kEntryCount = 34;
constexpr uint64_t kMissingSequence = 7;

proto::LogEntry make_numbered_entry(uint64_t sequence) {
  return make_entry(proto::ENTRY_PUT, make_key(fmt::format("object-{:02}", sequence)),
                    {Epoch{3}, sequence}, static_cast<uint32_t>(sequence * 5));
}

class RocksDbStoreTest : public testing::Test, protected RealStore {
 protected:
  RocksDbStoreTest() { settings.large_body_bytes = 130; }

  // Two entries are unapplied at the checkpoint, and two more follow it.
  void write_sample() {
    restart();
    store->write_boot_record({11, NodeId{2}, 1, BootId{8}});
    for (uint64_t sequence = 1; sequence <= kEntryCount; ++sequence) {
      const proto::LogEntry entry = make_numbered_entry(sequence);
      const auto body = sequence == kMissingSequence ? std::nullopt : make_entry_body(entry);
      wait_for_position(store->append(kGroup, entry, body, std::min(sequence, kAppliedCount)));
      if (sequence <= kAppliedCount) store->apply(kGroup, entry, {});
      if (sequence == kAppliedCount + 2)
        run_loop([&](auto done) { store->write_checkpoint(done); });
    }
    close();
  }

  void expect_sample() {
    const RecoveredState state = restart();
    EXPECT_FALSE(state.damaged);
    EXPECT_EQ(state.boot.boot_id, BootId{8});
    EXPECT_EQ(state.position, kEntryCount + 1);
    const RecoveredGroup& group = state.groups.at(0);
    EXPECT_FALSE(group.rolled_back);
    EXPECT_EQ(group.base.sequence(), kAppliedCount);
    EXPECT_EQ(group.requests.size(), kAppliedCount);
    EXPECT_EQ(store->get_missing_body_count(kGroup), 1);
    for (const RecoveredEntry& entry : group.log) store->apply(kGroup, entry.entry, {});
    for (uint64_t sequence = 1; sequence <= kEntryCount; ++sequence) {
      const proto::ObjectRecord object = make_numbered_entry(sequence).object();
      const ReadResult result = read_object(kGroup, object.key());
      EXPECT_EQ(result.record.value().SerializeAsString(), object.SerializeAsString());
      EXPECT_EQ(result.body.value_or(Buffer()).view(),
                sequence == kMissingSequence ? "" : make_body(object).view());
    }
    const auto totals = wait_for_result<BucketTotals>(
        [&](auto done) { store->read_bucket_totals({kGroup}, BucketId{1}, done); });
    EXPECT_EQ(totals, (BucketTotals{kEntryCount, 5 * kEntryCount * (kEntryCount + 1) / 2}));
  }

  [[nodiscard]] std::filesystem::path find_index_file(std::string_view name_part) const {
    for (const auto& file : std::filesystem::directory_iterator(directory / "index")) {
      if (file.path().filename().string().find(name_part) != std::string::npos) return file;
    }
    throw std::runtime_error(fmt::format("the index has no {} file", name_part));
  }

  [[nodiscard]] std::set<std::string> read_tables(const std::string& index_name) const {
    std::set<std::string> tables;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory / index_name, error)) {
      std::ifstream file(entry.path());
      if (entry.path().extension() != ".sst") continue;
      tables.emplace(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
    }
    return tables;
  }

  void expect_lost_index(const std::string& damaged_index_name = "index.damaged") {
    const std::set<std::string> tables = read_tables("index");
    const RecoveredState state = restart();
    EXPECT_TRUE(read_tables(damaged_index_name) == tables);
    EXPECT_TRUE(state.damaged);
    EXPECT_TRUE(state.groups.empty());
    EXPECT_EQ(state.boot.cluster_id, 11);
    wait_for_position(store->write_boot_record(state.boot));
    EXPECT_FALSE(restart().damaged);
  }
};

TEST_F(RocksDbStoreTest, IndexShrinksAfterMostRowsAreRemoved) {
  std::filesystem::create_directory(directory);
  const auto index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  const uint64_t max_bytes = index->get_disk_bytes() + 100'000;
  for (const auto type : {IndexChange::Type::kPut, IndexChange::Type::kRemove}) {
    std::vector<IndexChange> changes;
    while (changes.size() < 20'000) changes.push_back({type, fmt::format("o{}", changes.size())});
    ASSERT_TRUE(index->write(changes).ok());
    ASSERT_TRUE(index->flush().ok());
  }
  for (int count = 0; count < 6000 && index->get_disk_bytes() > max_bytes; ++count) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_LE(index->get_disk_bytes(), max_bytes);
}

TEST_F(RocksDbStoreTest, IndexShrinksAfterAFewLargeArchiveRowsAreRemoved) {
  std::filesystem::create_directory(directory);
  const auto index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  std::vector<IndexChange> changes;
  while (changes.size() < 20'000) {
    changes.push_back({IndexChange::Type::kPut, fmt::format("o{}", changes.size())});
  }
  ASSERT_TRUE(index->write(changes).ok());
  ASSERT_TRUE(index->flush().ok());
  const uint64_t max_bytes = index->get_disk_bytes() + 1'000'000;
  for (const auto type : {IndexChange::Type::kPut, IndexChange::Type::kRemove}) {
    changes.clear();
    while (changes.size() < 20) {
      changes.push_back({type, fmt::format("a{}", changes.size()), std::string(400'000, 'e')});
    }
    ASSERT_TRUE(index->write(changes).ok());
    ASSERT_TRUE(index->flush().ok());
  }
  for (int count = 0; count < 6000 && index->get_disk_bytes() > max_bytes; ++count) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_LE(index->get_disk_bytes(), max_bytes);
}

TEST_F(RocksDbStoreTest, LookupOfManyKeysReturnsEachValueInOrder) {
  constexpr size_t kKeyCount = 10'000;
  std::filesystem::create_directory(directory);
  const auto index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  std::vector<IndexChange> changes;
  std::vector<std::string> keys;
  IndexReader::Values expected_values;
  for (size_t number = kKeyCount; number > 0; --number) {
    keys.push_back(fmt::format("o{}", number));
    expected_values.emplace_back();
    if (number % 3 == 0) continue;
    expected_values.back() = fmt::format("value {}", number);
    changes.push_back({IndexChange::Type::kPut, keys.back(), *expected_values.back()});
  }
  ASSERT_TRUE(index->write(changes).ok());
  ASSERT_TRUE(index->flush().ok());
  std::vector<std::string_view> key_views(keys.begin(), keys.end());
  EXPECT_EQ(*index->get_values(key_views), expected_values);
  key_views.push_back(keys.front());
  expected_values.push_back(expected_values.front());
  EXPECT_EQ(*index->get_values(key_views), expected_values);
  ASSERT_TRUE(index->open_read_only().ok());
  EXPECT_EQ(*index->get_values(key_views), expected_values);
}

// A node destroys its loop, with the completions that it has not delivered, after its store.
TEST_F(RocksDbStoreTest, SnapshotOutlivesItsIndex) {
  std::filesystem::create_directory(directory);
  for (const bool is_read_only : {false, true}) {
    auto index = create_rocksdb_index(directory, settings);
    ASSERT_TRUE((is_read_only ? index->open_read_only() : index->open()).ok());
    if (!is_read_only) {
      const IndexChange change{IndexChange::Type::kPut, "okey", "value"};
      ASSERT_TRUE(index->write({&change, 1}).ok());
      ASSERT_TRUE(index->flush().ok());
    }
    const std::shared_ptr<IndexReader> snapshot = index->create_snapshot();
    index.reset();
    const std::string_view key = "okey";
    EXPECT_EQ(*snapshot->get_values({&key, 1}), IndexReader::Values{"value"});
  }
}

// With PICKET_STORE_FIXTURE set, it also archives the directory as a fixture for a new version.
TEST_F(RocksDbStoreTest, RecoversFromCheckpointAndLog) {
  write_sample();
  if (const char* archive = std::getenv("PICKET_STORE_FIXTURE")) {
    const std::string command = fmt::format(
        "tar --owner=0 --group=0 --numeric-owner --exclude=ballast -czf '{}' -C '{}' data", archive,
        directory.parent_path().string());
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(bugprone-command-processor)
  }
  expect_sample();
}

class FormatVersionTest : public RocksDbStoreTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(FormatVersionTest, OpensTheDirectoryAndContinuesIt) {
  const std::string command =
      fmt::format("tar -xzf '{}/format-{}.tar.gz' -C '{}'", PICKET_FIXTURE_DIRECTORY, GetParam(),
                  directory.parent_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(bugprone-command-processor)
  expect_sample();
  const proto::LogEntry entry = make_numbered_entry(kEntryCount + 1);
  wait_for_position(store->append(kGroup, entry, make_entry_body(entry), 0));
  run_loop([&](auto done) { store->write_checkpoint(done); });
  EXPECT_EQ(restart().groups.at(0).log.at(0).body.view(), make_body(entry.object()).view());
  EXPECT_TRUE(read_object(kGroup, make_numbered_entry(1).object().key()).body);
}

INSTANTIATE_TEST_SUITE_P(Versions, FormatVersionTest, testing::Range(1U, kStoreFormatVersion + 1));

TEST_F(RocksDbStoreTest, SnapshotIgnoresLaterEntries) {
  write_sample();
  const RecoveredState state = restart();
  const SnapshotId snapshot = store->open_snapshot(kGroup);
  for (const RecoveredEntry& entry : state.groups.at(0).log) store->apply(kGroup, entry.entry, {});
  EXPECT_EQ(wait_for_result<RecordPage>([&](auto done) {
              store->scan({{kGroup}, make_key("object-3"), make_key("object-30"), 100}, done);
            }).records.size(),
            4);
  EXPECT_EQ(wait_for_result<RecordPage>([&](auto done) {
              store->read_snapshot(snapshot, "", done);
            }).records.size(),
            kAppliedCount);
  store->close_snapshot(snapshot);
}

TEST_F(RocksDbStoreTest, RemovedIndexIsReportedAsDamage) {
  write_sample();
  std::filesystem::remove_all(directory / "index");
  expect_lost_index();
}

TEST_F(RocksDbStoreTest, TornAppendToTheManifestIsNoDamage) {
  write_sample();
  std::ofstream(find_index_file("MANIFEST"), std::ios::app)
      << std::string("\1\2\3\4\x10\0\1torn", 11) << std::string(12, '\0');
  expect_sample();
}

TEST_F(RocksDbStoreTest, ASecondDamagedIndexDoesNotReplaceTheFirst) {
  write_sample();
  const std::set<std::string> first_tables = read_tables("index");
  for (const char* name : {"index.damaged", "index.damaged-2"}) {
    close();
    std::filesystem::remove(directory / "index" / "CURRENT");
    expect_lost_index(name);
  }
  EXPECT_TRUE(read_tables("index.damaged") == first_tables);
}

class DamagedIndexFileTest : public RocksDbStoreTest,
                             public testing::WithParamInterface<const char*> {};

TEST_P(DamagedIndexFileTest, RemovalIsReportedAsDamage) {
  write_sample();
  std::filesystem::remove(find_index_file(GetParam()));
  expect_lost_index();
}

TEST_P(DamagedIndexFileTest, TruncationIsReportedAsDamage) {
  write_sample();
  const std::filesystem::path path = find_index_file(GetParam());
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  expect_lost_index();
}

TEST_P(DamagedIndexFileTest, OverwrittenBytesAreReportedAsDamage) {
  write_sample();
  std::fstream(find_index_file(GetParam())).seekp(10) << "????";
  expect_lost_index();
}

INSTANTIATE_TEST_SUITE_P(Files, DamagedIndexFileTest,
                         testing::Values(".sst", "MANIFEST", "CURRENT"));

TEST_F(RocksDbStoreTest, SpaceIsNotShortWhileAWriteExtendsTheJournal) {
  std::filesystem::create_directories(directory);
  const auto index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  std::atomic<bool> was_short = false;
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && !was_short) was_short = index->is_space_short();
  });
  for (int count = 0; count < 8; ++count) {
    const IndexChange change{.key = std::to_string(count), .value = std::string(2 << 20, 'x')};
    ASSERT_TRUE(index->write({&change, 1}).ok());
  }
  EXPECT_FALSE(was_short);
}

TEST_F(RocksDbStoreTest, AFewSmallFlushesStartNoCompaction) {
  constexpr int kFlushCount = 12;
  std::filesystem::create_directories(directory);
  const auto index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  for (int count = 0; count < kFlushCount; ++count) {
    const IndexChange change{.key = "key", .value = std::to_string(count)};
    ASSERT_TRUE(index->write({&change, 1}).ok());
    ASSERT_TRUE(index->flush().ok());
  }
  EXPECT_EQ(std::ranges::count(std::filesystem::directory_iterator(directory / "index"), ".sst",
                               [](const auto& entry) { return entry.path().extension(); }),
            kFlushCount);
}

TEST_F(RocksDbStoreTest, BatchAboveTheMemoryLimitIsFlushed) {
  settings.max_unflushed_index_bytes = 1 << 20;
  std::filesystem::create_directories(directory);
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  for (const char* key : {"a", "b", "c"}) {
    const IndexChange change{.key = key, .value = std::string(2 << 20, 'v')};
    EXPECT_TRUE(index->write({&change, 1}).ok()) << key;
  }
}

}  // namespace
}  // namespace picket::test
