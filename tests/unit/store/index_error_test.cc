// I/O errors of the index, which may be transient.
#include <gmock/gmock.h>

#include "unit/store/store_fixture.h"

namespace picket::test {
namespace {

// Each lookup of objects fails with kIoError, and decrements `failure_count`, until that is 0.
class FailingIndex final : public KeyValueIndex {
 public:
  FailingIndex(MemoryIndexState& state, int& failure_count)
      : index_(create_memory_index(state)), failure_count_(failure_count) {}

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    if (failure_count_ == 0 || keys.empty() || !keys[0].starts_with('o'))
      return index_->get_values(keys);
    --failure_count_;
    return Status(StatusCode::kIoError, "injected EIO: Input/output error");
  }
  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return index_->scan_range(begin, end, visit);
  }
  Result<VerifiedIndexFile> verify_next_file(const std::string& /*previous_name*/) override {
    if (failure_count_ == 0) return VerifiedIndexFile{};
    return Status(StatusCode::kIoError, "Input/output error");
  }
  Status open() override { return index_->open(); }
  Status reset() override { return index_->reset(); }
  // RocksDB may flush after any write.
  Status write(std::span<const IndexChange> changes) override {
    const Status status = index_->write(changes);
    return status.ok() ? flush() : status;
  }
  Status flush() override { return index_->flush(); }
  std::shared_ptr<IndexReader> create_snapshot() override { return index_->create_snapshot(); }
  [[nodiscard]] uint64_t get_disk_bytes() const override { return index_->get_disk_bytes(); }

 private:
  std::unique_ptr<KeyValueIndex> index_;
  int& failure_count_;
};

class IndexErrorTest : public StoreTest {
 protected:
  IndexErrorTest() {
    create_index = [this] { return std::make_unique<FailingIndex>(index_state, failure_count_); };
    restart();
  }

  // Fails one lookup each second.
  void fail_lookups(int count) {
    for (int index = 0; index < count && exit_error.empty(); ++index) {
      failure_count_ = 1;
      store->read(kGroup, make_key("absent"), true, {},
                  [](const auto& result) { EXPECT_FALSE(result.ok()); });
      world.run_for(1s);
    }
  }

  int failure_count_ = 0;
};

TEST_F(IndexErrorTest, OnlyRecurringErrorsStopTheNodeAndTheIndexIsKept) {
  const proto::LogEntry entry = put_object(kGroup, "a");
  write_checkpoint();
  fail_lookups(3);
  world.run_for(11min);
  fail_lookups(3);
  EXPECT_EQ(exit_error, "");
  fail_lookups(5);
  EXPECT_THAT(exit_error, testing::HasSubstr("cannot read its index: injected EIO"));
  EXPECT_FALSE(restart().damaged);
  expect_body(entry);
}

TEST_F(IndexErrorTest, StartAfterAFailedBatchFindsTheUnreadableFile) {
  put_object(kGroup, "a");
  write_checkpoint();
  settings.verifies_index_after_error = true;
  failure_count_ = 1000;
  put_object(kGroup, "b");
  world.run_for(5s);
  ASSERT_THAT(exit_error, testing::HasSubstr("cannot write its index"));
  EXPECT_EQ(try_open().code(), StatusCode::kUnavailable);
  settings.replaces_unreadable_index = true;
  EXPECT_TRUE(restart().damaged);
}

TEST_F(IndexErrorTest, StartMayBeRepeatedAfterAFailedLookupOfItsReplay) {
  const proto::LogEntry entry = put_object(kGroup, "a");
  write_checkpoint();
  wait_for_call([&](auto done) {
    const MemoryIndexState flushed_state = index_state;
    store->restore_body(kGroup, entry.object(), make_body(entry.object()), [=, this] {
      index_state = flushed_state;
      done();
    });
  });
  failure_count_ = 1;
  EXPECT_EQ(try_open().code(), StatusCode::kUnavailable);
  EXPECT_FALSE(restart().damaged);
}

TEST_F(IndexErrorTest, BatchBehindAFailedBatchIsNotWritten) {
  background_latency = {100us, 100us};  // Both batches run before the first one reports.
  restart();
  const proto::LogEntry entry = put_object(kGroup, "a");
  failure_count_ = 1;
  // Each call submits a batch.
  store->open_snapshot(kGroup);
  store->open_snapshot(kGroup);
  world.run_for(1s);
  EXPECT_THAT(exit_error, testing::HasSubstr("cannot write its index"));
  restart();
  apply_recovered_entries();
  expect_body(entry);
}

}  // namespace
}  // namespace picket::test
