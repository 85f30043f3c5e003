// The work of a lookup among a key's versions, in RocksDB.
#include "store/read/version_finder.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rocksdb/env.h>
#include <rocksdb/perf_context.h>

#include "store/index/rocksdb_reader.h"

namespace picket::test {
namespace {

constexpr TableId kTable = 1;
constexpr uint64_t kRemovedCount = 1000;

// The key has had versions 1 to 1,002, and all after 2 have been removed.
class RemovedVersions : public testing::Test {
 protected:
  void SetUp() override {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.env = environment_.get();
    rocksdb::DB* database = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, "/index", &database).ok());
    database_.reset(database);
    for (uint64_t sequence = 3; sequence < 3 + kRemovedCount; ++sequence) {
      const std::string row_key = make_row_key(RowKind::kObject, kTable, make_key(sequence));
      ASSERT_TRUE(database_->Delete({}, row_key).ok());
    }
    put_row(make_key(1), 1, /*is_marker=*/false);
  }

  [[nodiscard]] std::string make_key(uint64_t sequence) const {
    return make_history_key(current_key_, {Epoch{1}, sequence});
  }

  void put_row(const std::string& key, uint64_t sequence, bool is_marker) {
    disk_format::ObjectRow row;
    set_version(row, {Epoch{1}, sequence});
    row.mutable_version_state()->set_is_versioned(true);
    row.mutable_version_state()->set_is_delete_marker(is_marker);
    const IndexChange change = make_put(make_row_key(RowKind::kObject, kTable, key), row);
    ASSERT_TRUE(database_->Put({}, change.key, change.value).ok());
  }

  // Looks up version 2, and returns the number of tombstones that RocksDB has passed.
  uint64_t count_skipped_tombstones() {
    rocksdb::SetPerfLevel(rocksdb::kEnableCount);
    rocksdb::get_perf_context()->Reset();
    const auto reader = create_rocksdb_reader(database_, true, true);
    const auto position = find_version_position(*reader, kTable, make_key(2), 0);
    EXPECT_TRUE(position->value().is_newest);
    EXPECT_EQ(position->value().previous_object, (Version{Epoch{1}, 1}));
    return rocksdb::get_perf_context()->internal_delete_skipped_count;
  }

  const std::string current_key_ = make_storage_key(KeySpace::kObject, BucketId{1}, "a");
  std::unique_ptr<rocksdb::Env> environment_{rocksdb::NewMemEnv(rocksdb::Env::Default())};
  std::shared_ptr<rocksdb::DB> database_;
};

TEST_F(RemovedVersions, DoNotSlowTheLookupOfACurrentObject) {
  put_row(current_key_, 2, /*is_marker=*/false);
  EXPECT_EQ(count_skipped_tombstones(), 0);
}

using KnownIssueRemovedVersions = RemovedVersions;

TEST_F(KnownIssueRemovedVersions, DoNotSlowTheLookupOfANewestMarker) {
  put_row(make_key(2), 2, /*is_marker=*/true);
  const uint64_t tombstone_count = count_skipped_tombstones();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(tombstone_count, kRemovedCount), "tombstone_count");
}

}  // namespace
}  // namespace picket::test
