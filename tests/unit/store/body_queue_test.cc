// What requests cost on a hard disk that is a store's body directory, and who waits for it.
#include "unit/store/body_fixture.h"

namespace picket::test {
namespace {

constexpr uint32_t kLargePhotoBytes = 3 << 20;

class BodyQueueTest : public BodyStoreTest {
 protected:
  BodyQueueTest() {
    settings.max_segment_bytes = StoreSettings().max_segment_bytes;
    body_disk.conditions.seek_time = 8ms;
    put_object(kGroup, "first", kPhotoBytes);  // It creates the file.
    world.run_for(1s);
  }

  uint64_t count_operations(const std::function<void()>& action) {
    const uint64_t count = body_disk.get_operation_count();
    action();
    return body_disk.get_operation_count() - count;
  }

  Duration measure_time(const std::function<void()>& action) {
    const Duration start_time = world.get_time();
    action();
    return world.get_time() - start_time;
  }

  // Returns the time of a client's read that arrives behind 20 reads of background work.
  Duration read_behind_background_work() {
    const std::vector<proto::LogEntry> photos = put_photos(21);
    for (size_t index = 1; index < photos.size(); ++index) {
      store->read_once(kGroup, photos[index].object().key(), [](const auto&) {});
    }
    world.run_for(2ms);
    return measure_time([&] { expect_body(photos[0]); });
  }

  // Returns the time that an entry takes after its body's early write.
  Duration append_after_early_write() {
    const auto entry = make_entry(proto::ENTRY_PUT, make_key("a"), {Epoch{1}, 1}, kLargePhotoBytes);
    const Buffer body = make_body(entry.object());
    bool is_written = false;
    if (store->write_body_ahead(body, [&] { is_written = true; })) {
      wait_until([&] { return is_written; });
    }
    return measure_time([&] { wait_for_position(store->append(kOtherGroup, entry, body, 0)); });
  }
};

TEST_F(BodyQueueTest, APutAGetAndARangeEachCostOneOperation) {
  proto::LogEntry photo;
  EXPECT_EQ(count_operations([&] { photo = put_object(kGroup, "photo", kLargePhotoBytes); }), 1);
  EXPECT_EQ(count_operations([&] { expect_body(photo); }), 1);
  for (const uint64_t offset : {0U, 1'000'000U, kLargePhotoBytes - 1000}) {
    EXPECT_EQ(count_operations([&] {
                EXPECT_EQ(read_range(kGroup, photo.object().key(), {offset, 70'000}).body->view(),
                          make_body(photo.object()).slice(offset, 70'000).view());
              }),
              1);
  }
  EXPECT_EQ(count_operations([&] { expect_body(put_object(kGroup, "thumbnail", 16'000)); }), 0);
}

TEST_F(BodyQueueTest, AClientWaitsForOneBackgroundRequest) {
  EXPECT_LT(read_behind_background_work(), 18ms);
}

TEST_F(BodyQueueTest, WithoutPrioritiesAClientWaitsForAll) {
  test_hooks.weakened_rule = "body_queue_without_priority";
  EXPECT_GT(read_behind_background_work(), 160ms);
}

TEST_F(BodyQueueTest, BackgroundWorkGetsATwelfthOfABusyDisk) {
  const std::vector<proto::LogEntry> photos = put_photos(8);
  std::array<int, 2> counts{};
  const std::function<void(size_t)> read_again = [&](size_t index) {
    const bool is_background = index >= 4;
    const auto done = [&, index, is_background](const auto&) {
      ++counts.at(is_background ? 1 : 0);
      read_again(index);
    };
    const std::string& key = photos[index].object().key();
    is_background ? store->read_once(kGroup, key, done) : store->read(kGroup, key, true, {}, done);
  };
  for (size_t index = 0; index < photos.size(); ++index) read_again(index);
  world.run_for(10s);
  stop_process();
  EXPECT_NEAR(1.0 * counts[1] / (counts[0] + counts[1]), 1.0 / 12, 0.01);
}

TEST_F(BodyQueueTest, QueuedReadsOfTheSameBytesShareAnOperation) {
  const proto::LogEntry photo = put_object(kGroup, "photo", kLargePhotoBytes);
  int pending_count = 20;
  const auto check_body = [&](const Result<ReadResult>& result) {
    EXPECT_EQ(result->body->view(), make_body(photo.object()).view());
    --pending_count;
  };
  EXPECT_EQ(count_operations([&] {
              for (int count = 0; count < 20; ++count) {
                store->read(kGroup, photo.object().key(), true, {}, check_body);
              }
              wait_until([&] { return pending_count == 0; });
            }),
            1);
}

TEST_F(BodyQueueTest, ADroppedReadCostsNoOperationAndLeavesItsBodyReadable) {
  const proto::LogEntry photo = put_object(kGroup, "photo", kLargePhotoBytes);
  const auto drop_read = [](const auto&, Duration, const ReadTicketPointer& ticket) {
    ticket->is_dropped = true;
  };
  for (const BodyRange range : {BodyRange{}, BodyRange{5, 1000}}) {
    std::optional<StatusCode> code;
    EXPECT_EQ(count_operations([&] {
                store->read_range(kGroup, photo.object().key(), range, {}, drop_read,
                                  [&](const auto& result) { code = result.status().code(); });
                wait_until([&] { return code.has_value(); });
              }),
              0);
    EXPECT_EQ(code, StatusCode::kOverloaded);
  }
  world.run_for(2s);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 0);
  expect_body(photo);
}

TEST_F(BodyQueueTest, RestoredBodiesShareWrites) {
  int pending_count = 100;
  const uint64_t count = count_operations([&] {
    for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
      const auto entry = make_entry(proto::ENTRY_PUT, make_key("a"), {Epoch{1}, sequence}, 87'000);
      store->restore_body(kOtherGroup, entry.object(), make_body(entry.object()),
                          [&] { --pending_count; });
    }
    wait_until([&] { return pending_count == 0; });
  });
  EXPECT_LE(count, 4);
}

TEST_F(BodyQueueTest, AnEntryDoesNotWaitForABodyThatWasWrittenAhead) {
  EXPECT_EQ(count_operations([&] { EXPECT_LT(append_after_early_write(), 2ms); }), 1);
}

TEST_F(BodyQueueTest, WithoutTheEarlyWriteAnEntryWaitsForTheDisk) {
  test_hooks.weakened_rule = "store_no_early_write";
  EXPECT_GT(append_after_early_write(), 23ms);
}

TEST_F(BodyQueueTest, AHungDiskTakesABoundedAmountOfEarlyWrites) {
  body_disk.set_hung(true);
  const uint64_t written_bytes = body_disk.get_written_bytes();
  int finished_count = 0;
  for (int count = 0; count < 30; ++count) {
    store->write_body_ahead(Buffer::from_string(std::string(4 << 20, 'x')),
                            [&] { ++finished_count; });
  }
  world.run_for(6s);
  EXPECT_EQ(finished_count, 0);
  EXPECT_GE(store->get_disk_report().sync_max_us(), 5'000'000);
  body_disk.set_hung(false);
  wait_until([&] { return finished_count == 30; });
  EXPECT_LT(body_disk.get_written_bytes() - written_bytes, 65 << 20);
}

TEST_F(BodyQueueTest, TheReportShowsTheDeviceAndNotItsQueue) {
  std::vector<proto::LogEntry> photos;
  while (photos.size() < 20) {
    photos.push_back(put_object(kGroup, std::to_string(photos.size()), kLargePhotoBytes));
  }
  world.run_for(21s);  // The samples of the writes expire.
  for (const Duration seek_time : {8ms, 200ms}) {
    body_disk.conditions.seek_time = seek_time;
    int pending_count = 20;
    for (const proto::LogEntry& photo : photos) {
      store->read(kGroup, photo.object().key(), true, {}, [&](const auto&) { --pending_count; });
    }
    wait_until([&] { return pending_count == 0; });
    const proto::DiskReport report = store->get_disk_report();
    EXPECT_NEAR(report.body().median_us(), seek_time / 1us, 16'000);
    EXPECT_NEAR(report.body().max_us(), seek_time / 1us, 16'000);
    EXPECT_LT(report.read_max_us(), 1000);
  }
}

}  // namespace
}  // namespace picket::test
