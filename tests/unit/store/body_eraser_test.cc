// S31: dead bodies leave a body directory in place, and no others do.
#include "store/index/index_rows.h"
#include "unit/store/body_fixture.h"

namespace picket::test {
namespace {

class BodyEraserTest : public BodyStoreTest {
 protected:
  BodyEraserTest() { settings.erase_time = 40s; }

  // Returns whether the body of an entry that waits for its commit survives a sweep.
  bool keeps_unapplied_body() {
    put_photos(5);
    delete_object("1");
    const proto::LogEntry waiting = append_entry(kGroup, proto::ENTRY_PUT, "waiting", kPhotoBytes);
    wait_until([&] { return get_metric("store_erased_in_place_bytes_total") != 0; });
    return is_on_body_disk(waiting);
  }

  // Returns whether the bodies survive whose rows a scan omits.
  bool keeps_unscanned_bodies() {
    const std::vector<proto::LogEntry> photos = put_photos(5);
    delete_object("0");
    write_checkpoint();
    index_state.unscannable_key = make_row_key(RowKind::kObject, 1, photos[3].object().key());
    world.run_for(settings.erase_time);
    return is_on_body_disk(photos[3]) && is_on_body_disk(photos[4]);
  }

  // Cuts the power at the first hole. Returns whether every recovered row has its body.
  bool survives_power_loss_at_first_hole() {
    put_photos(5);
    delete_object("0");
    write_checkpoint();
    const uint64_t checkpoint_count = get_metric("store_checkpoints_total");
    settings.erase_time = 1000h;
    world.run_for(1s);
    // Only the index has this change, so a start without it finds the row again.
    store->apply(kGroup, append_entry(kGroup, proto::ENTRY_DELETE, "1"), {});
    EXPECT_EQ(get_metric("store_checkpoints_total"), checkpoint_count);
    body_disk.conditions.capacity_bytes = body_disk.get_used_bytes();
    wait_until([&] { return get_metric("store_erased_in_place_bytes_total") != 0; });
    restart();
    return verify_bodies(kGroup) == 0;
  }
};

TEST_F(BodyEraserTest, ErasesFewDeletedBodiesInTimeWithoutReadingOrCopying) {
  const std::vector<proto::LogEntry> photos = put_photos(200);
  const uint64_t written_bytes = body_disk.get_written_bytes();
  int extent_read_count = 0;
  body_disk.on_read = [&](const std::string& name, uint64_t) {
    extent_read_count += name.starts_with("extents-") ? 1 : 0;
  };
  for (const size_t index : {size_t{199}, size_t{3}, size_t{100}}) {
    delete_object(std::to_string(index));
    world.run_for(settings.erase_time);
    EXPECT_FALSE(is_on_body_disk(photos[index])) << index;
  }
  EXPECT_EQ(extent_read_count, 0);
  EXPECT_LT(body_disk.get_written_bytes() - written_bytes, kPhotoBytes);
  EXPECT_EQ(restart_with(body_disk.get_image()), 0);
  EXPECT_EQ(verify_bodies(kGroup), 0);
  // No file is swept again.
  world.run_for(settings.erase_time);
  const uint64_t later_written_bytes = body_disk.get_written_bytes();
  world.run_for(3 * settings.erase_time);
  EXPECT_EQ(body_disk.get_written_bytes(), later_written_bytes);
}

TEST_F(BodyEraserTest, AQuarterOfAFullDeviceReturns) {
  settings.erase_time = 1000h;
  body_disk.conditions.capacity_bytes = 32 << 20;
  world.run_for(1s);
  const int count = fill_store(kPhotoBytes);
  EXPECT_GT(count, (32 << 20) * 0.85 / kPhotoBytes);
  for (int index = 0; index < count; index += 4) delete_object(std::to_string(index));
  world.run_for(15s);
  EXPECT_GT(store->get_available_bytes(), uint64_t{kPhotoBytes} * count / 4 * 3 / 4);
  EXPECT_EQ(verify_bodies(kGroup), 0);
}

TEST_F(BodyEraserTest, MovesTheLastBodiesOutOfSparseFiles) {
  const std::vector<proto::LogEntry> photos = put_photos(130);
  for (int index = 0; index < 130; ++index) {
    if (index % 13 != 0) delete_object(std::to_string(index));
  }
  world.run_for(settings.erase_time);
  EXPECT_LE(body_disk.get_image().size(), 3);
  EXPECT_EQ(restart_with(body_disk.get_image()), 0);
  for (size_t index = 0; index < photos.size(); index += 13) expect_body(photos[index]);
}

TEST_F(BodyEraserTest, KeepsTheBodiesOfRetainedRowsAndOfASplitsCopy) {
  settings.erase_time = 1000h;
  const std::vector<proto::LogEntry> photos = put_photos(6);
  delete_object("0");
  wait_for_position(store->set_needs_snapshot(kGroup));
  store->stage_records(kGroup, {photos[1].object(), photos[2].object()}, [] {});
  proto::LogBase base;
  set_version(base, {Epoch{1}, 20});
  wait_for_call([&](auto done) { store->install_snapshot(kGroup, base, {}, done); });
  wait_for_position(store->write_boot_record({7, NodeId{3}, 1, BootId{5}}, {}, 2, 0));
  wait_until([&] { return store->prepare_split(kGroup).has_value(); });
  body_disk.conditions.capacity_bytes = body_disk.get_used_bytes();
  world.run_for(1s);
  // While the copy counts some bodies twice, the file shows no garbage. Its age selects it.
  settings.erase_time = 4s;
  wait_until([&] { return !is_on_body_disk(photos[0]); });
  for (size_t index = 1; index < photos.size(); ++index) {
    EXPECT_TRUE(is_on_body_disk(photos[index])) << index;
  }
}

TEST_F(BodyEraserTest, AReadInFlightGetsItsBody) {
  const std::vector<proto::LogEntry> photos = put_photos(5);
  world.run_for(1s);
  body_disk.set_hung(true);
  std::optional<ReadResult> result;
  store->read_once(kGroup, photos[1].object().key(), [&](auto read) { result = *read; });
  world.run_for(1s);
  delete_object("1");
  world.run_for(settings.erase_time);
  body_disk.set_hung(false);
  wait_until([&] { return !is_on_body_disk(photos[1]); });
  ASSERT_TRUE(result && result->body);
  EXPECT_EQ(result->body->view(), make_body(photos[1].object()).view());
}

TEST_F(BodyEraserTest, ErasesABodyThatNoEntryHasTaken) {
  const proto::LogEntry kept = put_object(kGroup, "kept", kPhotoBytes);
  const auto refused = make_entry(proto::ENTRY_PUT, make_key("refused"), {}, kPhotoBytes);
  wait_for_call([&](auto done) { store->write_body_ahead(make_body(refused.object()), done); });
  ASSERT_TRUE(is_on_body_disk(refused));
  world.run_for(settings.erase_time);
  EXPECT_FALSE(is_on_body_disk(refused));
  expect_body(kept);
}

TEST_F(BodyEraserTest, KeepsTheBodyOfAnUnappliedEntry) { EXPECT_TRUE(keeps_unapplied_body()); }

TEST_F(BodyEraserTest, KeepsTheBodiesThatAScanOmits) { EXPECT_TRUE(keeps_unscanned_bodies()); }

TEST_F(BodyEraserTest, NoRecoveredRowNamesAHole) {
  EXPECT_TRUE(survives_power_loss_at_first_hole());
}

TEST_F(BodyEraserTest, WithoutTheEntriesASweepErasesABody) {
  test_hooks.weakened_rule = "store_erase_unapplied_body";
  EXPECT_FALSE(keeps_unapplied_body());
}

TEST_F(BodyEraserTest, WithoutTheSumASweepErasesABody) {
  test_hooks.weakened_rule = "store_erase_unscanned_body";
  EXPECT_FALSE(keeps_unscanned_bodies());
}

TEST_F(BodyEraserTest, WithoutTheCheckpointARecoveredRowNamesAHole) {
  test_hooks.weakened_rule = "store_erase_before_checkpoint";
  EXPECT_FALSE(survives_power_loss_at_first_hole());
}

}  // namespace
}  // namespace picket::test
