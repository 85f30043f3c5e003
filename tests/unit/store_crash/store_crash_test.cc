// Cuts the power at every write, sync, rename and removal of a store on the real disk and RocksDB.
// Set PICKET_CRASH_SEEDS to tear each point in more ways.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/test_hooks.h"
#include "crash/crash_recorder.h"
#include "unit/store/group_model.h"
#include "unit/store/real_store.h"

namespace picket::test {
namespace {

constexpr GroupId kGroup{1};
constexpr BootRecord kBoot{11, NodeId{2}, 1, BootId{8}};

void require(bool condition, const char* failure) {
  if (!condition) throw std::runtime_error(failure);
}

class StoreCrashTest : public testing::Test {
 protected:
  StoreCrashTest() {
    spdlog::set_level(spdlog::level::off);
    for (RealStore* node : {&source_, &image_}) {
      node->disk_settings.use_io_uring = false;
      node->settings.min_segment_bytes = node->settings.max_segment_bytes = 32 << 10;
      node->settings.large_body_bytes = 8000;
      node->settings.burst_garbage_bytes = 0;
      node->settings.index_batch_delay = 1ms;
    }
    std::filesystem::create_directory(source_.directory);
  }
  ~StoreCrashTest() override { test_hooks.weakened_rule.clear(); }

  void add_body_directory() {
    source_.has_body_directory = image_.has_body_directory = true;
    source_.settings.body_dir_min_bytes = image_.settings.body_dir_min_bytes = 2000;
  }

  // Few ticks pass, because each adds crash points. One of them finds bodies due for erasure.
  void run_erasure_workload() {
    add_body_directory();
    source_.settings.probe_interval = 1h;
    start_recording();
    append_entries(14);
    source_.settings.erase_time = 1ms;
    source_.settings.probe_interval = 50ms;
    const uint64_t nonzero_bytes = count_nonzero_body_bytes();
    apply_recovered_entries(source_, source_.restart());
    while (count_nonzero_body_bytes() > nonzero_bytes - 9000) source_.run_for(5ms);
    source_.settings.probe_interval = 1h;
    append_entries(2);
  }

  [[nodiscard]] uint64_t count_nonzero_body_bytes() const {
    uint64_t bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(source_.directory / "bodies")) {
      if (!entry.path().filename().string().starts_with("extents-")) continue;
      std::ifstream file(entry.path());
      bytes += std::count_if(std::istreambuf_iterator<char>(file), {},
                             [](char byte) { return byte != 0; });
    }
    return bytes;
  }

  void start_recording() {
    recorder_.emplace(source_.directory);
    source_.restart();
    confirm_position(source_.store->write_boot_record(kBoot));
    boot_point_ = recorder_->add_point();
  }

  void confirm_position(StorePosition position) {
    source_.wait_for_position(position);
    confirmations_[recorder_->add_point()] = {position, model_.get_last_sequence()};
  }

  // Most entries replace or delete an object, so segments are compacted and recycled.
  void append_entries(int count) {
    for (int index = 0; index < count; ++index) {
      const uint64_t sequence = model_.get_last_sequence() + 1;
      const proto::LogEntry entry =
          make_entry(random_.draw_bool(0.2) ? proto::ENTRY_DELETE : proto::ENTRY_PUT,
                     make_key(std::to_string(random_.draw_index(8))), {Epoch{1}, sequence},
                     random_.draw_choice({10, 3000, 9000}));
      model_.append_entry(entry, sequence);
      confirm_position(source_.store->append(kGroup, entry, make_entry_body(entry), sequence - 1));
      source_.store->apply(kGroup, entry, {});
    }
  }

  void write_checkpoint() {
    source_.run_loop([&](auto done) { source_.store->write_checkpoint(done); });
  }

  void reinstall_snapshot() {
    proto::LogBase base;
    set_version(base, {Epoch{1}, model_.get_last_sequence()});
    for (const auto& [key, object] : model_.compute_objects(base.sequence())) {
      source_.store->stage_records(kGroup, {object}, [] {});
    }
    source_.run_loop([&](auto done) { source_.store->install_snapshot(kGroup, base, {}, done); });
  }

  static uint64_t apply_recovered_entries(RealStore& node, const RecoveredState& state) {
    if (state.groups.empty()) return 0;
    const RecoveredGroup& group = state.groups.front();
    for (const RecoveredEntry& entry : group.log) node.store->apply(kGroup, entry.entry, {});
    return group.base.sequence() + group.log.size();
  }

  void run_short_workload() {
    start_recording();
    append_entries(3);
    write_checkpoint();
    append_entries(3);
    apply_recovered_entries(source_, source_.restart());
    append_entries(3);
    write_checkpoint();
  }

  void check_image(size_t point) {
    const Confirmation& confirmed = std::prev(confirmations_.upper_bound(point))->second;
    const RecoveredState state = image_.restart();
    const bool may_report_damage = starts_damaged_ && point < boot_point_;
    require(!state.damaged || may_report_damage, "the store reports damage");
    require(state.groups.empty() || !state.groups[0].rolled_back, "the group is rolled back");
    require(state.position >= confirmed.position, "the position is too low");
    require(point < boot_point_ || state.boot.boot_id == kBoot.boot_id, "the boot record is lost");
    const uint64_t sequence = apply_recovered_entries(image_, state);
    require(sequence >= confirmed.sequence, "a confirmed entry is lost");
    const ObjectMap expected = model_.compute_objects(sequence);
    const auto page = image_.wait_for_result<RecordPage>(
        [&](auto done) { image_.store->scan({{kGroup}, "", "", 100}, done); });
    require(page.records.size() == expected.size(), "the object count differs");
    require(image_.store->get_missing_body_count(kGroup) == 0, "a body is missing");
    for (const auto& [key, object] : expected) {
      const ReadResult result = image_.read_object(kGroup, key);
      require(result.body && result.body->view() == make_body(object).view(), "a body differs");
    }
  }

  // Returns the first failure, or an empty string.
  std::string check_all_points(uint64_t seed_count) {
    source_.close();
    const size_t point_count = recorder_->stop_recording();
    if (const char* text = std::getenv("PICKET_CRASH_SEEDS")) seed_count = std::stoull(text);
    std::vector survivals(seed_count, Survival::kRandomParts);
    survivals.insert(survivals.end(), {Survival::kNothing, Survival::kEverything});
    for (size_t seed = 0; seed < survivals.size(); ++seed) {
      for (size_t point = 0; point < point_count; ++point) {
        image_.close();
        recorder_->restore_image(point, survivals[seed], seed, image_.directory);
        try {
          check_image(point);
        } catch (const std::runtime_error& error) {
          return fmt::format("{} after a power loss before {} (point {}, seed {})", error.what(),
                             recorder_->describe_point(point), point, seed);
        }
      }
    }
    RecordProperty("crash_points", static_cast<int>(point_count));
    return {};
  }

  RealStore source_;
  bool starts_damaged_ = false;

 private:
  struct Confirmation {
    StorePosition position = 0;
    uint64_t sequence = 0;
  };

  RealStore image_;
  std::optional<CrashRecorder> recorder_;
  sim::Random random_{1};
  GroupModel model_;
  std::map<size_t, Confirmation> confirmations_{{0, {}}};  // By crash point.
  size_t boot_point_ = 0;
};

TEST_F(StoreCrashTest, CreationAndRestartLoseNothing) {
  run_short_workload();
  EXPECT_EQ(check_all_points(3), "");
}

// The 16th flush starts a compaction of the index.
TEST_F(StoreCrashTest, CheckpointsSnapshotsAndCompactionsLoseNothing) {
  start_recording();
  for (int round = 0; round < 18; ++round) {
    append_entries(4);
    round % 6 == 5 ? reinstall_snapshot() : write_checkpoint();
  }
  EXPECT_EQ(check_all_points(1), "");
}

TEST_F(StoreCrashTest, ReplacementOfADamagedIndexLosesNothingNew) {
  source_.restart();
  source_.wait_for_position(source_.store->set_rolled_back(kGroup, false));
  write_checkpoint();
  source_.close();
  std::filesystem::remove(source_.directory / "index" / "CURRENT");
  starts_damaged_ = true;
  run_short_workload();
  EXPECT_EQ(check_all_points(1), "");
}

TEST_F(StoreCrashTest, ABodyDirectoryLosesNothing) {
  add_body_directory();
  run_short_workload();
  EXPECT_EQ(check_all_points(1), "");
}

TEST_F(StoreCrashTest, ErasureInPlaceLosesNothing) {
  run_erasure_workload();
  EXPECT_EQ(check_all_points(1), "");
}

class WeakenedStoreCrashTest : public StoreCrashTest,
                               public testing::WithParamInterface<const char*> {};

TEST_P(WeakenedStoreCrashTest, LosesData) {
  test_hooks.weakened_rule = GetParam();
  run_short_workload();
  EXPECT_NE(check_all_points(40), "");
}

INSTANTIATE_TEST_SUITE_P(Rules, WeakenedStoreCrashTest,
                         testing::Values("store_read_torn_manifest",
                                         "store_name_unsynced_manifest"));

}  // namespace
}  // namespace picket::test
