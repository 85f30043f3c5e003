// Inverted bytes in the files of a real RocksDB index. Each read is right, or fails (S21).
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/test_hooks.h"
#include "store/index/index_check.h"
#include "store/index/index_image.h"
#include "store/read/page_reader.h"
#include "unit/store/real_store.h"

namespace picket::test {
namespace {

namespace fs = std::filesystem;

constexpr GroupId kGroup{4};
constexpr uint64_t kObjectCount = 120;

void invert_byte(const fs::path& path, uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(~byte));
}

// Runs `action` on the index with RocksDB's own interface. Tables then have a few small blocks.
rocksdb::Status use_database(const fs::path& path,
                             const std::function<rocksdb::Status(rocksdb::DB&)>& action) {
  rocksdb::Options options;
  options.compression = rocksdb::kNoCompression;
  options.target_file_size_base = 4096;
  options.level_compaction_dynamic_level_bytes = true;
  options.disable_auto_compactions = true;
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
  table.checksum = rocksdb::kXXH3;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, path, &database);
  return status.ok() ? action(*std::unique_ptr<rocksdb::DB>(database)) : status;
}

rocksdb::Status compact_all(rocksdb::DB& database) {
  rocksdb::CompactRangeOptions options;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  return database.CompactRange(options, nullptr, nullptr);
}

Status verify_files(KeyValueIndex& index) {
  Result<VerifiedIndexFile> file = index.verify_next_file("");
  while (file.ok() && !file->name.empty()) file = index.verify_next_file(file->name);
  return file.status();
}

// The index has several tables in its last level, and a newer one in level 0.
class IndexCorruptionTest : public testing::Test, protected RealStore {
 protected:
  IndexCorruptionTest() {
    restart();
    for (uint64_t index = 0; index < kObjectCount; ++index) put_object(index);
    flush_and_close();
    EXPECT_TRUE(use_database(directory / "index", compact_all).ok());
    restart();
    for (uint64_t index = 0; index < kObjectCount; index += 40) put_object(index);
    flush_and_close();
    for (const char* name : {"journal-0", "journal-1"}) fs::remove(directory / "index" / name);
    fs::copy(directory / "index", image_path_);
  }
  ~IndexCorruptionTest() override { test_hooks.weakened_rule.clear(); }

  void put_object(uint64_t index) {
    const std::string key = make_key(fmt::format("{:03}{:x<150}", index, ""));
    proto::LogEntry entry = make_entry(proto::ENTRY_PUT, key, {Epoch{1}, ++sequence_}, 10);
    entry.set_client_id(0);
    wait_for_position(store->append(kGroup, entry, make_entry_body(entry), sequence_));
    store->apply(kGroup, entry, {});
    expected_records_[key] = entry.object().SerializeAsString();
  }

  void flush_and_close() {
    run_loop([&](auto done) { store->write_checkpoint(done); });
    close();
  }

  // In the order of their keys, if they are of one level.
  [[nodiscard]] std::vector<fs::path> list_tables() const {
    std::set<fs::path> tables;
    for (const auto& file : fs::directory_iterator(directory / "index")) {
      if (file.path().extension() == ".sst") tables.insert(file.path());
    }
    return {tables.begin(), tables.end()};
  }

  // Whether a listing, a snapshot and a point lookup of each key are all right or all refused. It
  // opens the index as a node does before it trusts it.
  testing::AssertionResult is_right_or_refused(bool& is_refused) {
    const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
    is_refused = true;
    if (!index->open_read_only().ok()) return testing::AssertionSuccess();
    const Result<IndexImage> image = load_index_image(*index);
    if (!image.ok()) return testing::AssertionSuccess();
    // The state file shows that an index is older than the last checkpoint.
    if (!image->checkpoint || image->checkpoint->tail().position() < sequence_) {
      return testing::AssertionSuccess();
    }
    if (!image->groups.contains(kGroup)) return testing::AssertionFailure() << "no group row";
    const TableId table = image->groups.at(kGroup).row.table();
    const Result<RecordPage> page = read_page(*index, RowKind::kObject, {table}, {}, UINT64_MAX);
    if (page.ok()) {
      std::map<std::string, std::string> records;
      for (const auto& record : page->records) records[record.key()] = record.SerializeAsString();
      if (records != expected_records_) {
        return testing::AssertionFailure() << "a listing has " << records.size() << " records";
      }
    }
    const Result<CheckedScan> digest = digest_table(*index->create_snapshot(), table);
    if (digest.ok() &&
        (!digest->check.has_passed() || digest->check.scanned.row_count != kObjectCount)) {
      return testing::AssertionFailure() << "a scan fails its check";
    }
    for (const auto& [key, record] : expected_records_) {
      const std::string row_key = make_row_key(RowKind::kObject, table, key);
      const Result<IndexReader::Values> values = index->get_values({{std::string_view(row_key)}});
      disk_format::ObjectRow row;
      if (values.ok() && (!values->front() || !row.ParseFromString(*values->front()) ||
                          make_object_record(row_key, row).SerializeAsString() != record)) {
        return testing::AssertionFailure() << "a lookup is wrong";
      }
    }
    is_refused = !page.ok();
    return testing::AssertionSuccess();
  }

  fs::path image_path_ = directory.parent_path() / "image";
  std::map<std::string, std::string> expected_records_;
  uint64_t sequence_ = 0;
};

// Every byte of CURRENT and of each table's footer and metaindex. Elsewhere the stride is below the
// size of the smallest block, and below that of a record of the MANIFEST.
TEST_F(IndexCorruptionTest, NoInvertedByteGivesAWrongAnswer) {
  constexpr uint64_t kStride = 13;
  constexpr uint64_t kTailBytes = 150;
  ASSERT_GE(list_tables().size(), 4);
  size_t refused_count = 0;
  size_t harmless_count = 0;
  for (const auto& file : fs::directory_iterator(image_path_)) {
    const fs::path path = directory / "index" / file.path().filename();
    if (path.filename().string().starts_with("LOG")) continue;
    const uint64_t size = file.file_size();
    for (uint64_t offset = 0; offset < size; offset += offset + kTailBytes < size ? kStride : 1) {
      invert_byte(path, offset);
      bool is_refused = false;
      ASSERT_TRUE(is_right_or_refused(is_refused)) << path << " at offset " << offset;
      ++(is_refused ? refused_count : harmless_count);
      invert_byte(path, offset);
    }
  }
  EXPECT_GT(refused_count, 1000);
  EXPECT_GT(harmless_count, 0);
}

TEST_F(IndexCorruptionTest, VerificationOfAnOpenIndexFindsWhatAStartWouldRefuse) {
  constexpr uint64_t kStride = 97;
  constexpr uint64_t kFooterBytes = 53;
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open_read_only().ok());
  size_t refused_count = 0;
  for (const auto& file : fs::directory_iterator(directory / "index")) {
    const uint64_t size = file.file_size();
    for (uint64_t offset = 0; offset < size; ++offset) {
      if (offset % (offset + kFooterBytes < size ? kStride : 3) != 0) continue;
      invert_byte(file, offset);
      bool is_refused = false;
      ASSERT_TRUE(is_right_or_refused(is_refused));
      const StatusCode code = verify_files(*index).code();
      ASSERT_TRUE(!is_refused || code == StatusCode::kCorruption) << file << " at " << offset;
      refused_count += is_refused ? 1 : 0;
      invert_byte(file, offset);
    }
  }
  EXPECT_GT(refused_count, 100);
  EXPECT_TRUE(verify_files(*index).ok());
}

TEST_F(IndexCorruptionTest, VerificationPassesDuringFlushesAndCompactions) {
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  const std::jthread verifier([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_EQ(verify_files(*index).message(), "");
  });
  for (int count = 0; count < 50; ++count) {
    const IndexChange change{.key = "key", .value = std::to_string(count)};
    ASSERT_TRUE(index->write({&change, 1}).ok());
    ASSERT_TRUE(index->flush().ok());
  }
}

TEST_F(IndexCorruptionTest, MissingTableIsCorruptionOnlyAtAStart) {
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open_read_only().ok());
  fs::remove(list_tables().front());
  EXPECT_EQ(verify_files(*index).code(), StatusCode::kIoError);
  EXPECT_EQ(index->open_read_only().code(), StatusCode::kCorruption);
}

TEST_F(IndexCorruptionTest, UnreadableJournalOfAnOutdatedIndexOnlyFailsTheStart) {
  restart();
  for (uint64_t index = 0; index < kObjectCount; ++index) put_object(index);
  flush_and_close();
  for (const auto& file : fs::directory_iterator(directory)) {
    if (file.path().filename().string().starts_with("segment-")) fs::remove(file);
  }
  fs::remove_all(directory / "index");
  fs::copy(image_path_, directory / "index");
  fs::create_directory(directory / "index/journal-0");  // read() fails with EISDIR.
  EXPECT_THAT([&] { restart(); }, testing::ThrowsMessage<std::runtime_error>(
                                      testing::ContainsRegex("cannot read .*journal-0")));
  EXPECT_FALSE(fs::exists(directory / "index.damaged"));
}

// RocksDB's note on its pull request 11782 names both.
TEST_F(IndexCorruptionTest, CorruptFirstBlockOfALaterTableFailsScansAndCompactions) {
  invert_byte(list_tables().at(1), 100);
  bool is_refused = false;
  EXPECT_TRUE(is_right_or_refused(is_refused));
  EXPECT_TRUE(is_refused);
  EXPECT_TRUE(use_database(directory / "index", compact_all).IsCorruption());
  EXPECT_TRUE(is_right_or_refused(is_refused));
}

// Without the workaround, the table's checksum still shows that the scan is short.
TEST_F(IndexCorruptionTest, ChecksumCatchesTheShortScanOfRocksDb) {
  test_hooks.weakened_rule = "store_scan_range_deletions";
  invert_byte(list_tables().at(1), 100);
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open_read_only().ok());
  const Result<CheckedScan> digest = digest_table(*index, 1);
  constexpr int kVersion = (ROCKSDB_MAJOR * 100) + ROCKSDB_MINOR;
  if (kVersion >= 707 && kVersion < 805) {
    ASSERT_TRUE(digest.ok()) << "the scan is not short";
  }
  EXPECT_TRUE(!digest.ok() || !digest->check.has_passed());
}

// Without the workaround, the last level ends early. Level 0 continues, so a page can also have a
// gap.
TEST_F(IndexCorruptionTest, ListingWithAShortScanIsCompleteOrFails) {
  test_hooks.weakened_rule = "store_scan_range_deletions";
  invert_byte(list_tables().at(1), 100);
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open_read_only().ok());
  for (uint32_t limit = 1; limit <= kObjectCount; ++limit) {
    const Result<RecordPage> page =
        read_page(*index, RowKind::kObject, {1}, {.limit = limit}, UINT64_MAX);
    ASSERT_TRUE(page.ok() || limit > 1) << "the first table is intact";
    if (!page.ok()) continue;
    ASSERT_EQ(page->records.size(), limit);
    ASSERT_EQ(page->records.back().key(), std::next(expected_records_.begin(), limit - 1)->first);
    ASSERT_EQ(page->truncated, limit < kObjectCount);
  }
}

// Tombstones and old versions lie in the memtable and in several tables.
TEST_F(IndexCorruptionTest, VerifiedScanOfAnIntactIndexSucceeds) {
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open().ok());
  sim::Random random(1);
  const auto draw_key = [&] { return fmt::format("x{}", random.draw_index(60)); };
  for (int step = 1; step <= 5000; ++step) {
    const auto type = step % 2 == 0 ? IndexChange::Type::kPut : IndexChange::Type::kRemove;
    ASSERT_TRUE(index->write({{IndexChange{type, draw_key(), "value"}}}).ok());
    ASSERT_TRUE(step % 1000 != 0 || index->flush().ok());
    const std::string begin = draw_key();
    const Status status = index->scan_verified_range(begin, draw_key(), [&](auto, auto) {
      EXPECT_TRUE(index->write({{IndexChange{type, draw_key(), "concurrent"}}}).ok());
      return random.draw_index(10) != 0;
    });
    ASSERT_TRUE(status.ok()) << status.message();
  }
}

TEST_F(IndexCorruptionTest, RepeatedKeysOfOneLookupGetTheSameValue) {
  const std::unique_ptr<KeyValueIndex> index = create_rocksdb_index(directory, settings);
  ASSERT_TRUE(index->open_read_only().ok());
  const std::string first = make_row_key(RowKind::kObject, 1, expected_records_.begin()->first);
  const std::string last = make_row_key(RowKind::kObject, 1, expected_records_.rbegin()->first);
  const std::vector<std::string_view> keys{last, "absent", first, last, "absent", last};
  const IndexReader::Values values = *index->get_values(keys);
  ASSERT_TRUE(values[0] && values[2]);
  for (size_t position = 0; position < keys.size(); ++position) {
    EXPECT_EQ(values[position], index->get_values({&keys[position], 1})->front());
  }
}

// The whole store starts from each file with its middle byte inverted.
TEST_F(IndexCorruptionTest, StoreServesEveryObjectOrReportsDamage) {
  const fs::path data_image = directory.parent_path() / "data-image";
  fs::copy(directory, data_image, fs::copy_options::recursive);
  for (const auto& file : fs::directory_iterator(image_path_)) {
    if (file.file_size() == 0) continue;
    SCOPED_TRACE(file.path().filename());
    close();
    fs::remove_all(directory);
    fs::copy(data_image, directory, fs::copy_options::recursive);
    invert_byte(directory / "index" / file.path().filename(), file.file_size() / 2);
    if (restart().damaged) continue;
    std::optional<Result<RecordPage>> page;
    try {
      run_loop([&](auto done) {
        store->scan({.groups = {kGroup}}, [&, done](Result<RecordPage> result) {
          if (page.emplace(std::move(result)).ok()) done();
        });
      });
      EXPECT_EQ(page.value()->records.size(), kObjectCount);
    } catch (const std::runtime_error& error) {
      EXPECT_NE(std::string(error.what()).find("the index is corrupt"), std::string::npos);
      store.reset();
      EXPECT_TRUE(restart().damaged);
    }
  }
}

}  // namespace
}  // namespace picket::test
