// Runs random calls, power losses and damage against a model. Each seed draws its own settings.
// Set PICKET_STORE_SEEDS to run more seeds, and PICKET_STORE_FIRST_SEED to start elsewhere.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <list>
#include <set>

#include "base/test_hooks.h"
#include "unit/store/group_model.h"

namespace picket::test {
namespace {

constexpr uint32_t kGroupCount = 3;

#define REQUIRE(condition) \
  ((condition) ? void() : throw std::runtime_error(fmt::format("{}: {}", __LINE__, #condition)))

template <class Message>
bool are_equal(const Message& left, const Message& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

struct PendingRead {
  std::string key;
  std::set<Version> allowed_versions;  // Version{} stands for an absent key.
};

struct Group {
  GroupId id{};
  GroupModel current;
  GroupModel durable;
  std::optional<GroupModel> installing;
  ObjectMap objects;  // Of the applied entries.
  uint64_t applied_sequence = 0;
  uint64_t highest_applied_sequence = 0;  // By any process.
  uint64_t trimmed_sequence = 0;
  std::map<uint64_t, StorePosition> positions;  // By sequence.
  std::set<Version> missing_versions;           // Their bodies must be missing.
  std::set<Version> uncertain_versions;         // Their bodies may be missing.
  std::list<PendingRead> reads;
};

class PropertyRun {
 public:
  PropertyRun(uint64_t seed, bool injects_damage, bool has_body_directory)
      : node_(seed), random_(seed ^ 0x5eed), injects_damage_(injects_damage) {
    StoreSettings& settings = node_.settings;
    settings.min_segment_bytes = random_.draw_choice({16, 32, 128}) << 10;
    settings.max_segment_bytes = settings.min_segment_bytes * random_.draw_choice({1, 4});
    settings.max_write_bytes = random_.draw_choice({1, 8192, 1 << 20});
    settings.max_concurrent_writes = random_.draw_integer(1, 4);
    settings.checkpoint_entries = random_.draw_choice({3, 40, 100'000});
    settings.index_batch_entries = random_.draw_choice({1, 4, 1024});
    settings.index_batch_delay = random_.draw_choice<Duration>({0ms, 2ms, 50ms});
    settings.cache_bytes = random_.draw_choice({0, 4000, 400'000});
    settings.page_bytes = random_.draw_choice({1, 500, 1 << 20});
    settings.probe_interval = random_.draw_choice<Duration>({10ms, 500ms});
    settings.max_space_amplification = 1.05;
    node_.disk.conditions.slow_probability = random_.draw_choice({0.0, 0.05});
    node_.disk.conditions.slow_latency = {1ms, 30ms};
    node_.background_latency = {10us, random_.draw_choice<Duration>({300us, 5ms, 50ms})};
    if (random_.draw_bool(0.3)) settings.capacity_bytes = 1 << 20;
    for (uint32_t id = 0; id < kGroupCount; ++id) groups_.push_back({GroupId{id}});
    settings.large_body_bytes = random_.draw_choice({2000, 6000, 1 << 20});
    settings.erase_time = random_.draw_choice<Duration>({200ms, 1000h, 1000h});
    node_.listener.allows_reordering = random_.draw_bool(0.7);
    if (has_body_directory) {
      node_.has_body_directory = true;
      settings.body_dir_min_bytes = random_.draw_choice({1, 2000});
      node_.body_disk.conditions = node_.disk.conditions;
    }
    node_.listener.on_durable = [this] {
      durable_position_ = node_.store->get_durable_position();
      retire_calls([this](const Call& call) {
        return call.position <= node_.store->get_durable_position(call.group);
      });
    };
    node_.restart();
  }

  void run_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      Group& group = groups_[random_.draw_index(kGroupCount)];
      const uint64_t choice = random_.draw_index(1000);
      if (choice < 10) {
        crash_and_recover();
      } else if (choice < 250) {
        node_.world.run_for(random_.draw_choice<Duration>({50us, 500us, 3ms, 40ms}));
      } else if (choice < 400) {
        start_read(group);
      } else if (!group.installing) {
        change_group(group, choice);
      }
      REQUIRE(node_.exit_error.empty());
      REQUIRE(!has_wrong_read_);
    }
    wait_for_calls();
    for (Group& group : groups_) check_group(group);
    // Any error in the accounting of live bytes would leave some.
    for (Group& group : groups_) remove_group(group);
    node_.wait_until([&] { return node_.get_metric("store_live_bytes") == 0; });
  }

 private:
  struct Call {
    StorePosition position = 0;
    GroupId group{};
    std::function<void(GroupModel&)> change;
  };

  void change_group(Group& group, uint64_t choice) {
    if (choice < 750) return append_entry(group);
    if (choice < 940) return apply_entries(group);
    if (choice < 965) return restore_body(group);
    if (choice < 973) return install_snapshot(group);
    if (choice < 976) return remove_group(group);
    if (choice < 984) return set_rolled_back(group, random_.draw_bool(0.3));
    if (choice < 992) {
      group.trimmed_sequence = std::max(group.trimmed_sequence, group.applied_sequence);
      return node_.store->trim_requests(group.id, group.applied_sequence);
    }
    wait_for_calls();
    check_group(group);
  }

  void record_call(Group& group, StorePosition position, std::function<void(GroupModel&)> change) {
    REQUIRE(calls_.empty() || position > calls_.back().position);
    change(group.current);
    calls_.push_back({position, group.id, std::move(change)});
  }

  void retire_calls(const std::function<bool(const Call&)>& is_durable) {
    std::erase_if(calls_, [&](const Call& call) {
      if (!is_durable(call)) return false;
      call.change(groups_[to_number(call.group)].durable);
      return true;
    });
  }

  // Each group recovers some prefix of its calls. This retires the longest that explains its log.
  void retire_recovered_calls(const Group& group, const RecoveredGroup& recovered) {
    GroupModel model = group.durable;
    StorePosition last_position = 0;
    const uint64_t last_sequence = recovered.base.sequence() + recovered.log.size();
    for (const Call& call : calls_) {
      if (call.group != group.id) continue;
      call.change(model);
      if (model.get_last_sequence() == last_sequence &&
          model.rolled_back == recovered.rolled_back &&
          std::ranges::all_of(recovered.log,
                              [&](const RecoveredEntry& entry) {
                                const uint64_t sequence = entry.entry.object().sequence();
                                return sequence > model.base.sequence &&
                                       are_equal(entry.entry, model.get_entry(sequence));
                              }) &&
          (recovered.base.sequence() <= model.base.sequence ||
           get_version(model.get_entry(recovered.base.sequence()).object()) ==
               get_version(recovered.base))) {
        last_position = call.position;
      }
    }
    retire_calls(
        [&](const Call& call) { return call.group == group.id && call.position <= last_position; });
  }

  void wait_for_calls() {
    node_.wait_until([&] {
      return calls_.empty() && restore_count_ == 0 &&
             std::ranges::none_of(groups_, [](const Group& group) {
               return group.installing || !group.reads.empty();
             });
    });
  }

  std::string draw_key(const Group& group) {
    return make_key(fmt::format("{}-{}", random_.draw_index(12), to_number(group.id)));
  }

  proto::LogEntry draw_entry(const Group& group, Version version) {
    const auto type = random_.draw_choice({proto::ENTRY_PUT, proto::ENTRY_PUT, proto::ENTRY_PUT,
                                           proto::ENTRY_PUT, proto::ENTRY_DELETE,
                                           proto::ENTRY_NO_OP, proto::ENTRY_CONDITION_FAILED});
    const bool picks_any_key = type == proto::ENTRY_DELETE && !group.objects.empty();
    const std::string key =
        picks_any_key ? random_.draw_element(group.objects).first : draw_key(group);
    const uint32_t max_size = random_.draw_choice({0, 30, 3000, 3000, 9000, 20'000});
    proto::LogEntry entry = make_entry(type, key, version, random_.draw_integer(0, max_size));
    if (type == proto::ENTRY_PUT && random_.draw_bool(0.1)) {
      entry.mutable_object()->set_needs_reclaim(true);
      entry.mutable_object()->set_attributes(fmt::format("manifest {}", version.sequence));
    }
    if (type == proto::ENTRY_PUT && random_.draw_bool(0.1)) entry.set_consumed_key(draw_key(group));
    if (entry.consumed_key() == key) entry.clear_consumed_key();
    return entry;
  }

  void append_entry(Group& group) {
    const uint64_t committed = std::max(group.current.commit_sequence, group.applied_sequence);
    uint64_t sequence = group.current.get_last_sequence() + 1;
    if (random_.draw_bool(0.1)) {
      sequence = random_.draw_integer(committed + 1, sequence);
      ++epoch_;
    }
    const proto::LogEntry entry = draw_entry(group, {Epoch{epoch_}, sequence});
    std::optional<Buffer> body = make_entry_body(entry);
    uint64_t commit =
        random_.draw_bool(0.7) ? committed : random_.draw_integer(committed, sequence);
    if (entry.object().size() != 0 &&
        (random_.draw_bool(0.1) || node_.store->get_available_bytes() < 100'000)) {
      body.reset();
      commit = sequence;
      group.missing_versions.insert(get_version(entry.object()));
    }
    if (node_.has_body_directory && body && random_.draw_bool(0.3)) {
      node_.store->write_body_ahead(*body, [] {});
    }
    const StorePosition position = node_.store->append(group.id, entry, body, commit);
    group.positions[sequence] = position;
    record_call(group, position, [=](GroupModel& model) { model.append_entry(entry, commit); });
  }

  void apply_entries(Group& group) {
    while (group.applied_sequence < group.current.get_last_sequence() && random_.draw_bool(0.8) &&
           group.positions[group.applied_sequence + 1] <=
               node_.store->get_durable_position(group.id)) {
      const proto::LogEntry entry = group.current.get_entry(++group.applied_sequence);
      group.highest_applied_sequence =
          std::max(group.highest_applied_sequence, group.applied_sequence);
      const bool has_body = !group.missing_versions.contains(get_version(entry.object()));
      node_.store->apply(group.id, entry,
                         has_body && random_.draw_bool(0.5) ? make_body(entry.object()) : Buffer());
      apply_to_objects(group.objects, entry);
      allow_versions(group, group.objects);
    }
  }

  static void allow_versions(Group& group, const ObjectMap& objects) {
    for (PendingRead& read : group.reads) {
      const auto found = objects.find(read.key);
      read.allowed_versions.insert(found == objects.end() ? Version{} : get_version(found->second));
    }
  }

  void start_read(Group& group) {
    const auto read = group.reads.insert(group.reads.end(), {draw_key(group)});
    allow_versions(group, group.objects);
    if (group.installing) allow_versions(group, group.installing->base_objects);
    node_.store->read(
        group.id, read->key, true, {}, [this, &group, read](Result<ReadResult> result) {
          // An exception must not unwind through the simulator's scheduler.
          has_wrong_read_ = has_wrong_read_ || !result.ok() || !is_allowed(group, *read, *result);
          group.reads.erase(read);
        });
  }

  [[nodiscard]] bool is_allowed(const Group& group, const PendingRead& read,
                                const ReadResult& result) const {
    if (!result.record) return read.allowed_versions.contains(Version{});
    const Version version = get_version(*result.record);
    if (!read.allowed_versions.contains(version)) return false;
    if (result.body) return result.body->view() == make_body(*result.record).view();
    return has_damage_ || has_lost_bodies_ || may_be_missing_.contains(version) ||
           group.missing_versions.contains(version);
  }

  void restore_body(Group& group) {
    if (group.objects.empty() || node_.store->get_available_bytes() < 200'000) return;
    const proto::ObjectRecord object = random_.draw_element(group.objects).second;
    if (object.size() == 0) return;
    const Version version = get_version(object);
    may_be_missing_.insert(version);
    if (group.missing_versions.erase(version) != 0) group.uncertain_versions.insert(version);
    ++restore_count_;
    node_.store->restore_body(group.id, object, make_body(object), [this, &group, version] {
      --restore_count_;
      group.uncertain_versions.erase(version);
    });
  }

  void set_rolled_back(Group& group, bool rolled_back) {
    record_call(group, node_.store->set_rolled_back(group.id, rolled_back),
                [=](GroupModel& model) { model.rolled_back = rolled_back; });
  }

  void remove_group(Group& group) {
    node_.store->remove_group(group.id);
    // The removal takes the position before that of the next call.
    record_call(group, node_.store->set_rolled_back(group.id, false) - 1,
                [](GroupModel& model) { model = {}; });
    group.objects.clear();
    group.applied_sequence = 0;
    // Whichever state a crash leaves, its requests are not checked.
    group.trimmed_sequence = UINT64_MAX;
    ++epoch_;
    allow_versions(group, group.objects);
  }

  void install_snapshot(Group& group) {
    GroupModel snapshot{.base_objects = group.objects,
                        .base = {Epoch{++epoch_}, group.current.get_last_sequence() + 5},
                        .rolled_back = group.current.rolled_back};
    snapshot.commit_sequence = snapshot.base.sequence;
    for (uint64_t offset = 0; offset < 4; ++offset) {
      const proto::LogEntry entry =
          draw_entry(group, {snapshot.base.epoch, snapshot.base.sequence - offset});
      apply_to_objects(snapshot.base_objects, entry);
      group.missing_versions.insert(get_version(entry.object()));
    }
    // These records of an abandoned transfer must not appear.
    node_.store->stage_records(
        group.id, {make_entry(proto::ENTRY_PUT, make_key("stray"), snapshot.base).object()}, [] {});
    node_.store->reset_staging(group.id);
    for (const auto& [key, object] : snapshot.base_objects) {
      node_.store->stage_records(group.id, {object}, [] {});
    }
    proto::LogBase base;
    set_version(base, snapshot.base);
    proto::RequestRecord request;
    request.set_client_id(9);
    set_version(request, snapshot.base);
    group.installing = snapshot;
    allow_versions(group, snapshot.base_objects);
    node_.store->install_snapshot(group.id, base, {request}, [&group] { finish_install(group); });
  }

  static void finish_install(Group& group) {
    group.current = group.durable = *std::exchange(group.installing, std::nullopt);
    group.objects = group.current.base_objects;
    group.applied_sequence = group.current.base.sequence;
    group.trimmed_sequence = 0;
  }

  // Returns whether it damaged anything. The state file first has time to name the last frame.
  bool inject_damage() {
    if (!injects_damage_ || random_.draw_bool(0.3)) return false;
    wait_for_calls();
    node_.write_checkpoint();
    for (int count = 0; count < 12; ++count) append_entry(groups_[random_.draw_index(kGroupCount)]);
    wait_for_calls();
    node_.world.run_for(700ms);
    node_.stop_process();
    if (node_.has_body_directory && random_.draw_bool(0.6)) {
      // The body directory is replaced by an earlier one, which is empty at first.
      sim::DiskImage present = node_.body_disk.get_image();
      node_.body_disk.restore_image(std::exchange(other_body_files_, std::move(present)));
      has_lost_bodies_ = true;
      return true;
    }
    const auto [name, file] = random_.draw_element(node_.disk.get_image());
    const uint64_t choice = random_.draw_index(10);
    if (choice == 0) node_.index_state = {};
    if (choice == 1) node_.index_state.is_corrupt = true;
    if (choice == 2) node_.disk.truncate_file(name, random_.draw_index(file.size + 1));
    if (choice > 2 && choice < 7) node_.disk.flip_random_bit();
    if (choice >= 7) node_.disk.corrupt_occurrences(draw_key(groups_[0]));
    has_damage_ = true;
    return true;
  }

  void crash_and_recover() {
    const bool is_damaged = inject_damage();
    const RecoveredState& state = node_.restart();
    REQUIRE(state.position >= durable_position_ || is_damaged);
    REQUIRE(!state.damaged || is_damaged);
    durable_position_ = state.position;
    const bool is_reordered = node_.listener.allows_reordering;
    retire_calls(
        [&](const Call& call) { return !is_reordered && call.position <= state.position; });
    restore_count_ = 0;
    ++epoch_;
    std::vector<Group*> damaged_groups;
    for (Group& group : groups_) {
      const auto found = std::ranges::find(state.groups, group.id, &RecoveredGroup::group);
      const RecoveredGroup recovered =
          found == state.groups.end() ? RecoveredGroup{.rolled_back = state.damaged} : *found;
      if (is_reordered) retire_recovered_calls(group, recovered);
      group.reads.clear();
      group.positions.clear();
      if (group.installing && group.installing->base == get_version(recovered.base)) {
        finish_install(group);
      }
      group.installing.reset();
      group.current = group.durable;
      if (is_damaged && recovered.rolled_back) {
        damaged_groups.push_back(&group);
      } else {
        check_recovered_group(group, recovered);
      }
    }
    calls_.clear();
    if (is_damaged) node_.wait_for_position(node_.store->write_boot_record({.cluster_id = 1}));
    for (Group* group : damaged_groups) remove_group(*group);
    if (is_damaged) wait_for_calls();
  }

  void check_recovered_group(Group& group, const RecoveredGroup& recovered) {
    GroupModel& model = group.current;
    uint64_t sequence = recovered.base.sequence();
    REQUIRE(recovered.rolled_back == model.rolled_back);
    REQUIRE(sequence >= model.base.sequence);
    REQUIRE(sequence + recovered.log.size() == model.get_last_sequence());
    // With a body directory, the log also records which entries were applied.
    if (node_.has_body_directory && recovered.commit_sequence <= group.highest_applied_sequence) {
      model.commit_sequence = group.durable.commit_sequence =
          std::max(model.commit_sequence, recovered.commit_sequence);
    }
    REQUIRE(recovered.commit_sequence == std::max(sequence, model.commit_sequence));
    group.applied_sequence = sequence;
    group.objects = model.compute_objects(sequence);
    std::set<uint64_t> request_sequences;
    for (const proto::RequestRecord& request : recovered.requests) {
      REQUIRE(request.sequence() <= sequence);
      REQUIRE(request_sequences.empty() || request.sequence() > *request_sequences.rbegin());
      request_sequences.insert(request.sequence());
    }
    for (uint64_t applied = sequence; applied > group.trimmed_sequence; --applied) {
      REQUIRE(request_sequences.contains(applied) ||
              (applied > model.base.sequence && model.get_entry(applied).client_id() == 0));
      if (applied == model.base.sequence) break;
    }
    for (const RecoveredEntry& entry : recovered.log) {
      REQUIRE(are_equal(entry.entry, model.get_entry(++sequence)));
      REQUIRE(sequence <= recovered.commit_sequence ||
              entry.body.view() == make_body(entry.entry.object()).view());
    }
  }

  void check_group(Group& group) {
    Store& store = *node_.store;
    const SnapshotId snapshot = store.open_snapshot(group.id);
    const ObjectMap expected = group.objects;
    apply_entries(group);
    check_records(expected, node_.read_pages([&](const std::string& start_after, auto done) {
      store.read_snapshot(snapshot, start_after, done);
    }));
    store.close_snapshot(snapshot);
    check_records(group.objects, node_.read_pages([&](const std::string& start_after, auto done) {
      store.scan({{group.id}, "", start_after, 5}, done);
    }));
    BucketTotals totals;
    for (const auto& [key, object] : group.objects) {
      if (get_key_space(key) == KeySpace::kObject) totals += {1, object.size()};
    }
    REQUIRE(node_.read_bucket_totals({group.id}, BucketId{1}) == totals);
    REQUIRE(node_.verify_bodies(group.id) == 0 || has_damage_);
    ObjectMap missing;
    for (const auto& [key, object] : group.objects) {
      const BodyRange range{random_.draw_index(100), random_.draw_index(3000)};
      const std::optional<Buffer> part = node_.read_range(group.id, key, range).body;
      REQUIRE(!part || part->view() == make_body(object).slice(range.offset, range.length).view());
      const ReadResult result = node_.read_object(group.id, key);
      REQUIRE(result.record && are_equal(*result.record, object));
      REQUIRE(!result.body || result.body->view() == make_body(object).view());
      if (!result.body) missing[key] = object;
      const Version version = get_version(object);
      const bool is_missing = object.size() != 0 && group.missing_versions.contains(version);
      REQUIRE(result.body.has_value() != is_missing || has_damage_ || has_lost_bodies_ ||
              group.uncertain_versions.contains(version));
    }
    // A body that a read has found again is no longer missing once the index has that.
    if (has_lost_bodies_) node_.write_checkpoint();
    node_.wait_until([&] { return store.is_missing_body_count_exact(group.id); });
    REQUIRE(store.get_missing_body_count(group.id) == missing.size());
    check_records(missing, node_.read_pages([&](const std::string& start_after, auto done) {
      store.list_missing_bodies(group.id, start_after, 3, done);
    }));
  }

  static void check_records(const ObjectMap& expected,
                            const std::vector<proto::ObjectRecord>& records) {
    REQUIRE(std::ranges::equal(expected, records, [](const auto& item, const auto& record) {
      return are_equal(item.second, record);
    }));
  }

  SimulatedStore node_;
  sim::Random random_;
  bool injects_damage_;
  bool has_damage_ = false;
  bool has_lost_bodies_ = false;  // The start has found them, so no scrub may.
  sim::DiskImage other_body_files_;
  bool has_wrong_read_ = false;
  std::deque<Group> groups_;
  std::list<Call> calls_;
  std::set<Version> may_be_missing_;  // A read may have begun before their bodies were restored.
  StorePosition durable_position_ = 0;
  uint64_t epoch_ = 1;
  int restore_count_ = 0;
};

uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Returns the first failure, or an empty string.
std::string run_seeds(bool injects_damage, bool has_body_directory = false) {
  spdlog::set_level(spdlog::level::off);
  const uint64_t first_seed = read_variable("PICKET_STORE_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + read_variable("PICKET_STORE_SEEDS", 150);
  for (uint64_t seed = first_seed; seed < end_seed; ++seed) {
    try {
      PropertyRun(seed, injects_damage, has_body_directory).run_steps(1500);
    } catch (const std::runtime_error& error) {
      return fmt::format("seed {}: {}", seed, error.what());
    }
  }
  return {};
}

TEST(StorePropertyTest, MatchesModelThroughPowerLosses) { EXPECT_EQ(run_seeds(false), ""); }

TEST(StorePropertyTest, NeverHidesDamage) { EXPECT_EQ(run_seeds(true), ""); }

TEST(StorePropertyTest, MatchesModelWithABodyDirectory) { EXPECT_EQ(run_seeds(false, true), ""); }

TEST(StorePropertyTest, NeverHidesTheDamageOfABodyDirectory) {
  EXPECT_EQ(run_seeds(true, true), "");
}

class WeakenedStoreTest : public testing::TestWithParam<const char*> {};

TEST_P(WeakenedStoreTest, FailsThePropertyTest) {
  const std::string rule = GetParam();
  test_hooks.weakened_rule = rule;
  const std::string failure =
      run_seeds(rule == "store_ignore_damage" || rule == "store_skip_body_checksum");
  test_hooks.weakened_rule.clear();
  EXPECT_NE(failure, "");
}

INSTANTIATE_TEST_SUITE_P(Rules, WeakenedStoreTest,
                         testing::Values("store_confirm_before_sync", "store_ignore_damage",
                                         "store_snapshot_keeps_absent_keys",
                                         "store_forget_requests", "store_skip_body_checksum",
                                         "store_release_before_checkpoint",
                                         "store_log_before_extent",
                                         "store_confirm_overtaken_entry"));

}  // namespace
}  // namespace picket::test
