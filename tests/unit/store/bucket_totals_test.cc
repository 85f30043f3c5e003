// The totals of each bucket. The property test checks them through snapshots and power losses.
#include "store/index/bucket_counter.h"
#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

constexpr BucketId kBucket{1};
constexpr BucketId kOtherBucket{2};

class BucketTotalsTest : public StoreTest {
 protected:
  void put_record(const std::string& key, uint32_t size) {
    const proto::LogEntry entry = make_entry(proto::ENTRY_PUT, key, {Epoch{1}, ++sequence_}, size);
    wait_for_position(store->append(kOtherGroup, entry, make_entry_body(entry), sequence_));
    store->apply(kOtherGroup, entry, {});
  }

  void install_records(const std::vector<proto::ObjectRecord>& records, uint64_t sequence) {
    proto::LogBase base;
    set_version(base, {Epoch{2}, sequence});
    wait_for_call([&](auto done) { store->stage_records(kGroup, records, done); });
    wait_for_call([&](auto done) { store->install_snapshot(kGroup, base, {}, done); });
  }

  BucketTotals read_totals(BucketId bucket = kBucket) {
    return read_bucket_totals({kGroup, kOtherGroup}, bucket);
  }

  [[nodiscard]] size_t count_bucket_rows() const {
    return std::ranges::count_if(index_state.entries, [](const auto& entry) {
      return entry.first.front() == to_number(RowKind::kBucket);
    });
  }

 private:
  uint64_t sequence_ = 0;
};

TEST_F(BucketTotalsTest, FollowPutsReplacesAndDeletes) {
  EXPECT_EQ(read_totals(), BucketTotals{});
  put_object(kGroup, "a", 100);
  put_object(kGroup, "empty", 0);
  EXPECT_EQ(read_totals(), (BucketTotals{2, 100}));
  put_object(kGroup, "a", 100);
  EXPECT_EQ(read_totals(), (BucketTotals{2, 100}));
  put_object(kGroup, "a", 30);
  EXPECT_EQ(read_totals(), (BucketTotals{2, 30}));
  delete_object("a");
  delete_object("absent");
  EXPECT_EQ(read_totals(), (BucketTotals{1, 0}));
  delete_object("empty");
  write_checkpoint();
  EXPECT_EQ(count_bucket_rows(), 0);
}

TEST_F(BucketTotalsTest, SeparateBucketsAndGroupsAndCountChunksAsBytes) {
  put_object(kGroup, "a", 1);
  put_record(make_key("b"), 20);
  put_record(make_storage_key(KeySpace::kPart, kBucket, "chunk"), 300);
  put_record(make_storage_key(KeySpace::kObject, kOtherBucket, "a"), 4000);
  put_record("o", 5);
  EXPECT_EQ(read_totals(), (BucketTotals{2, 321}));
  EXPECT_EQ(read_totals(kOtherBucket), (BucketTotals{1, 4000}));
  EXPECT_EQ(read_bucket_totals({kGroup}, kBucket), (BucketTotals{1, 1}));
}

TEST_F(BucketTotalsTest, StayExactWithMoreBucketsThanTheCacheHolds) {
  constexpr uint64_t kBucketCount = BucketCounter::kMaxCachedRowCount + 3000;
  std::vector<proto::ObjectRecord> records;
  for (const char* name : {"a", "b"}) {
    for (uint64_t bucket = 1; bucket <= kBucketCount; ++bucket) {
      const std::string key = make_storage_key(KeySpace::kObject, BucketId{bucket}, name);
      records.push_back(make_entry(proto::ENTRY_PUT, key, {Epoch{2}, 1}, 7).object());
    }
    wait_for_call(
        [&](auto done) { store->stage_records(kGroup, std::exchange(records, {}), done); });
  }
  install_records({}, 1);
  EXPECT_EQ(read_totals(), (BucketTotals{2, 14}));
  EXPECT_EQ(read_totals(BucketId{kBucketCount}), (BucketTotals{2, 14}));
  install_records({make_entry(proto::ENTRY_PUT, make_key("c"), {Epoch{2}, 2}, 5).object()}, 2);
  EXPECT_EQ(read_totals(), (BucketTotals{1, 5}));
  world.run_for(5s);
  write_checkpoint();
  EXPECT_EQ(count_bucket_rows(), 1);
}

TEST_F(BucketTotalsTest, AnInterruptedRebuildIsRepeated) {
  put_object(kGroup, "a", 100);
  put_record(make_key("b"), 20);
  write_checkpoint();
  stop_process();
  // The rebuild has written wrong rows, because the previous release has changed the objects since.
  std::string& value = index_state.entries.at(make_row_key(RowKind::kCheckpoint, 0));
  disk_format::Checkpoint checkpoint;
  ASSERT_TRUE(checkpoint.ParseFromString(value));
  ASSERT_TRUE(checkpoint.has_bucket_rows());
  checkpoint.clear_has_bucket_rows();
  value = checkpoint.SerializeAsString();
  disk_format::BucketRow row;
  row.set_object_count(9);
  for (const BucketId bucket : {kBucket, kOtherBucket}) {
    index_state.entries[make_row_key(RowKind::kBucket, 1, to_number(bucket))] =
        row.SerializeAsString();
  }
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart();
    EXPECT_EQ(read_totals(), (BucketTotals{2, 120}));
    EXPECT_EQ(read_totals(kOtherBucket), BucketTotals{});
    if (restart_count == 1) write_checkpoint();
  }
  ASSERT_TRUE(
      checkpoint.ParseFromString(index_state.entries.at(make_row_key(RowKind::kCheckpoint, 0))));
  EXPECT_TRUE(checkpoint.has_bucket_rows());
}

}  // namespace
}  // namespace picket::test
