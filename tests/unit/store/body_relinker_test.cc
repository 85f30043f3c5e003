// S33: a body directory that returns gets its bodies back, although repairs have moved their rows.
#include "store/fragment_store.h"
#include "unit/store/body_fixture.h"

namespace picket::test {
namespace {

using Entries = std::vector<proto::LogEntry>;

class BodyRelinkerTest : public BodyStoreTest {
 protected:
  BodyRelinkerTest() { settings.erase_time = 20s; }

  void restore_bodies(const Entries& entries) {
    for (const proto::LogEntry& entry : entries) {
      wait_for_call([&](auto done) {
        store->restore_body(kGroup, entry.object(), make_body(entry.object()), done);
      });
    }
  }

  // Repairs `entries` into `other_files`, and returns the files that the directory had before.
  sim::DiskImage repair_into(sim::DiskImage other_files, const Entries& entries) {
    world.run_for(1s);
    write_checkpoint();
    const sim::DiskImage original_files = body_disk.get_image();
    restart_with(std::move(other_files));
    restore_bodies(entries);
    world.run_for(settings.erase_time);
    write_checkpoint();
    EXPECT_EQ(store->get_missing_body_count(kGroup), 0);
    return original_files;
  }

  // Returns the count of missing bodies once every file has been due for erasure. It reads no body.
  uint64_t run_until_erasure() {
    store->set_orphan_release(proto::ORPHANS_ERASE);
    world.run_for(2 * settings.erase_time);
    return store->get_missing_body_count(kGroup);
  }

  // The older copy has the first file whole, so the index still knows it when the original returns.
  uint64_t return_after_older_copy(Entries& photos) {
    photos = put_photos(20, "old");
    world.run_for(1s);
    const sim::DiskImage old_files = body_disk.get_image();
    const Entries later = put_photos(30, "new");
    photos.insert(photos.end(), later.begin(), later.end());
    const sim::DiskImage original_files = repair_into(old_files, later);
    body_disk.conditions.seek_time = 500ms;
    EXPECT_GE(restart_with(original_files), later.size());
    store->set_orphan_release(proto::ORPHANS_REUSE_SPACE);
    world.run_for(120s);
    return run_until_erasure();
  }

  uint64_t return_with_damaged_body() {
    const Entries photos = put_photos(5);
    stop_process();
    EXPECT_EQ(body_disk.corrupt_occurrences(make_body(photos[2].object()).view().substr(0, 16)), 1);
    restart_with(body_disk.get_image());
    restart_with(repair_into({}, photos));
    return run_until_erasure();
  }

  void expect_bodies(const Entries& entries) {
    for (const proto::LogEntry& entry : entries) expect_body(entry);
  }
};

TEST_F(BodyRelinkerTest, ADirectoryReturnsAfterARepairIntoAnEmptyOne) {
  Entries photos = put_photos(40);
  const proto::LogEntry deleted = put_object(kGroup, "deleted", kPhotoBytes);
  const sim::DiskImage original_files = body_disk.get_image();
  delete_object("deleted");
  repair_into({}, photos);
  EXPECT_EQ(restart_with(original_files), 40);
  EXPECT_EQ(run_until_erasure(), 0);
  EXPECT_FALSE(is_on_body_disk(deleted));
  EXPECT_EQ(restart_with(body_disk.get_image()), 0);
  expect_bodies(photos);
}

TEST_F(BodyRelinkerTest, WithoutThePassItsBodiesStayMissing) {
  test_hooks.weakened_rule = "store_no_relink";
  restart_with(repair_into({}, put_photos(5)));
  EXPECT_EQ(run_until_erasure(), 5);
}

TEST_F(BodyRelinkerTest, ADirectoryReturnsAfterARepairIntoItsOlderCopy) {
  Entries photos;
  EXPECT_EQ(return_after_older_copy(photos), 0);
  expect_bodies(photos);
}

TEST_F(BodyRelinkerTest, WithoutTheProtectionASweepErasesItsBodies) {
  test_hooks.weakened_rule = "store_erase_unscanned_file";
  Entries photos;
  EXPECT_GT(return_after_older_copy(photos), 0);
}

// Both indexes have given the same ids to different files.
TEST_F(BodyRelinkerTest, ADataDirectoryReturnsAfterARepairBesideItsOlderCopy) {
  const Entries photos = put_photos(10);
  world.run_for(1s);
  write_checkpoint();
  const auto old_state = std::pair(disk.get_image(), index_state);
  repair_into({}, photos);
  const auto current_state = std::pair(disk.get_image(), index_state);
  const auto restore_data_directory = [this](const auto& state) {
    stop_process();
    disk.restore_image(state.first);
    index_state = state.second;
  };
  restore_data_directory(old_state);
  body_disk.wipe();
  restart();
  restore_bodies(photos);
  restore_data_directory(current_state);
  EXPECT_EQ(restart_with(body_disk.get_image()), 10);
  EXPECT_EQ(run_until_erasure(), 0);
  EXPECT_NE(test_hooks.coverage_counts["store_renamed_orphan"], 0);
  EXPECT_EQ(restart_with(body_disk.get_image()), 0);
  expect_bodies(photos);
}

TEST_F(BodyRelinkerTest, FindsEqualBodiesThatWereWrittenAheadOfTheirEntries) {
  const Buffer body = Buffer::from_string(std::string(kPhotoBytes, 'x'));
  Entries photos;
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    const std::string key = make_key(std::to_string(sequence));
    proto::LogEntry& entry =
        photos.emplace_back(make_entry(proto::ENTRY_PUT, key, {Epoch{1}, sequence}, kPhotoBytes));
    entry.mutable_object()->set_checksum(compute_checksum(body.view()));
    wait_for_call([&](auto done) { ASSERT_TRUE(store->write_body_ahead(body, done)); });
    wait_for_position(store->append(kGroup, entry, body, sequence - 1));
    store->apply(kGroup, entry, {});
  }
  write_checkpoint();
  const sim::DiskImage original_files = body_disk.get_image();
  restart_with({});
  for (const proto::LogEntry& entry : photos) {
    wait_for_call([&](auto done) { store->restore_body(kGroup, entry.object(), body, done); });
  }
  world.run_for(settings.erase_time);
  EXPECT_EQ(restart_with(original_files), 3);
  EXPECT_EQ(run_until_erasure(), 0);
  for (const proto::LogEntry& entry : photos) {
    EXPECT_EQ(read_object(kGroup, entry.object().key()).body.value().view(), body.view());
  }
}

TEST_F(BodyRelinkerTest, FindsTheBodyOfAnUnappliedEntry) {
  const proto::LogEntry photo = append_entry(kGroup, proto::ENTRY_PUT, "photo", kPhotoBytes);
  append_entry(kGroup, proto::ENTRY_NO_OP, "");
  stop_process();
  const sim::DiskImage original_files = body_disk.get_image();
  body_disk.wipe();
  restart();
  restore_bodies({photo});
  stop_process();
  body_disk.restore_image(original_files);
  restart();
  run_until_erasure();
  EXPECT_EQ(restart_with(body_disk.get_image()), 0);
  expect_body(photo);
}

TEST_F(BodyRelinkerTest, ADamagedBodyStaysMissing) { EXPECT_EQ(return_with_damaged_body(), 1); }

TEST_F(BodyRelinkerTest, WithoutTheVerificationADamagedBodyCounts) {
  test_hooks.weakened_rule = "store_relink_without_verification";
  EXPECT_EQ(return_with_damaged_body(), 0);
}

TEST_F(BodyRelinkerTest, AFileIsSearchedAgainAfterAReadError) {
  const Entries photos = put_photos(3);
  const sim::DiskImage original_files = repair_into({}, photos);
  restart_with(original_files);
  body_disk.conditions.read_failure_probability = 1;
  world.run_for(3s);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 3);
  body_disk.conditions.read_failure_probability = 0;
  EXPECT_EQ(run_until_erasure(), 0);
  expect_bodies(photos);
}

TEST_F(BodyRelinkerTest, APowerLossAtAnyOperationLosesNoBody) {
  const Entries photos = put_photos(16);
  const sim::DiskImage original_files = repair_into({}, photos);
  const auto repaired_state = std::pair(disk.get_image(), index_state);
  const auto count_operations = [this] {
    return disk.get_operation_count() + body_disk.get_operation_count();
  };
  for (uint64_t operation_count = 0, missing_count = 1; missing_count != 0; ++operation_count) {
    stop_process();
    disk.restore_image(repaired_state.first);
    index_state = repaired_state.second;
    body_disk.restore_image(original_files);
    const uint64_t end_count = count_operations() + operation_count;
    restart();
    wait_until([&] { return count_operations() > end_count; });
    missing_count = store->get_missing_body_count(kGroup);
    stop_process();
    restart_with(body_disk.get_image());
    ASSERT_EQ(run_until_erasure(), 0) << operation_count;
    expect_bodies(photos);
  }
}

// The rows arrive after the start, as with a snapshot, and no peer has their bodies.
TEST_F(BodyRelinkerTest, AStalledRefillTakesItsBodiesFromTheOrphans) {
  const Entries photos = put_photos(10);
  stop_process();
  disk.wipe();
  index_state = {};
  restart();
  world.run_for(2s);
  for (const proto::LogEntry& entry : photos) {
    wait_for_position(store->append(kGroup, entry, std::nullopt, entry.object().sequence()));
    store->apply(kGroup, entry, {});
  }
  world.run_for(1s);
  EXPECT_EQ(store->get_missing_body_count(kGroup), 10);
  EXPECT_EQ(run_until_erasure(), 0);
  expect_bodies(photos);
}

// An operator deletes the objects whose holders have all answered kNotFound.
TEST_F(BodyRelinkerTest, AFragmentIsNotFoundOnlyOnceTheOrphansHaveBeenSearched) {
  put_photos(1);
  stop_process();
  disk.wipe();
  index_state = {};
  restart();
  const FragmentTableId table{{2, 2}, 0};
  const FragmentId fragment{.version = {Epoch{1}, 1}, .checksum = 1, .size = kPhotoBytes};
  FragmentStore& fragments = store->get_fragments();
  wait_for_call([&](auto done) {
    fragments.merge_list(table, {.range = {0, UINT64_MAX}, .list = {fragment}, .adds_rows = true},
                         [done](const FragmentMergeResult&) { done(); });
  });
  const auto read_fragment = [&] {
    std::optional<StatusCode> code;
    fragments.read_fragment(table, fragment, {}, true, nullptr,
                            [&](const Result<Buffer>& bytes) { code = bytes.status().code(); });
    wait_until([&] { return code.has_value(); });
    return *code;
  };
  EXPECT_EQ(read_fragment(), StatusCode::kUnavailable);
  world.run_for(10s);
  EXPECT_EQ(read_fragment(), StatusCode::kNotFound);
}

// The data directory that wrote the other bodies of that file may return.
TEST_F(BodyRelinkerTest, AnAdoptedFileKeepsItsUnknownBodiesAcrossARestart) {
  const proto::LogEntry unknown = put_object(kOtherGroup, "unknown", kPhotoBytes);
  const proto::LogEntry photo = put_object(kGroup, "photo", kPhotoBytes);
  stop_process();
  disk.wipe();
  index_state = {};
  restart();
  wait_for_position(store->append(kGroup, photo, std::nullopt, 1));
  store->apply(kGroup, photo, {});
  world.run_for(settings.erase_time);
  EXPECT_EQ(restart_with(body_disk.get_image()), 0);
  world.run_for(2 * settings.erase_time);
  EXPECT_TRUE(is_on_body_disk(unknown));
  run_until_erasure();
  EXPECT_FALSE(is_on_body_disk(unknown));
  expect_body(photo);
}

}  // namespace
}  // namespace picket::test
