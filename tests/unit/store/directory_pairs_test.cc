// S30 and S32: starts a store on each pair of the states that its two directories pass through.
//
// Each directory is empty, old, as the first start with the other one finds it, torn by a power
// loss at any operation of that start, or current. The state file of body_dir may be damaged too.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "unit/store/simulated_store.h"

namespace picket::test {
namespace {

using testing::HasSubstr;

constexpr uint32_t kBodyBytes = 9000;
constexpr NodeId kNode{3};
constexpr GroupId kFirstGroup{1};

// What precedes the first start of the two directories together.
enum class Origin : uint8_t {
  kNewNode,
  kMove,
  kMoveAfterCrash,
  kMoveWithoutCheckpoint,
  kMoveAfterIndexLoss,
  kMoveOfDeadFiles,
  kNewBodyDevice,
  kNewDataDevice,
  kIndexLoss,
};

constexpr bool is_move(Origin origin) {
  return origin >= Origin::kMove && origin <= Origin::kMoveOfDeadFiles;
}

// When a body that body_dir lacks must count as missing.
enum class Detection : uint8_t { kAtStart, kByScrub };

struct DirectoryState {
  std::string label;
  sim::DiskImage data_files;
  MemoryIndexState index;
  sim::DiskImage body_files;
  GroupId group{};
  std::map<std::string, proto::LogEntry> objects;  // The acknowledged puts of `group`, by key.
  bool has_body_token = false;                     // Both directories have it.
};

using FileBlock = std::pair<std::string, size_t>;  // A file's name, and a block's index.

// Returns each block at which a copy of `body` starts.
std::set<FileBlock> find_body(const sim::DiskImage& files, const Buffer& body) {
  std::set<FileBlock> blocks;
  for (const auto& [name, file] : files) {
    for (size_t index = 0; index < file.blocks.size(); ++index) {
      if (file.blocks[index].view().starts_with(body.view().substr(0, 16))) {
        blocks.emplace(name, index);
      }
    }
  }
  return blocks;
}

// Returns whether `files` have `body` wherever the state's own body files have it.
bool has_same_copies(const DirectoryState& state, const sim::DiskImage& files, const Buffer& body) {
  const std::set<FileBlock> own_blocks = find_body(state.body_files, body);
  return !own_blocks.empty() && std::ranges::includes(find_body(files, body), own_blocks);
}

// Records the states of one node's directories.
class NodeHistory : public SimulatedStore {
 public:
  explicit NodeHistory(uint64_t seed = 1) : SimulatedStore(seed) {
    node = kNode;
    settings.large_body_bytes = settings.body_dir_min_bytes = kBodyBytes;
    settings.cache_bytes = settings.reserve_bytes = 0;
    settings.erase_time = 8s;
  }

  // Returns the state that `origin` leaves.
  DirectoryState run_origin(Origin origin) {
    has_body_directory = !is_move(origin);
    states.push_back(save_state("empty"));
    if (origin == Origin::kNewNode) return states.back();
    boot_store();
    put_objects("old", 6);
    if (origin != Origin::kMoveWithoutCheckpoint) write_checkpoint();
    states.push_back(save_state("old"));
    put_objects("new", 6);
    if (origin == Origin::kMoveOfDeadFiles) delete_objects(objects_.size());
    if (origin != Origin::kMoveAfterCrash && origin != Origin::kMoveWithoutCheckpoint) {
      write_checkpoint();
    }
    stop_process();
    if (origin == Origin::kNewBodyDevice || origin == Origin::kNewDataDevice) {
      states.push_back(save_state("replaced"));
      (origin == Origin::kNewBodyDevice ? body_disk : disk).wipe();
    }
    if (origin == Origin::kNewDataDevice || origin == Origin::kIndexLoss ||
        origin == Origin::kMoveAfterIndexLoss) {
      index_state = {.is_corrupt = origin != Origin::kNewDataDevice};
      group_ = GroupId{2};
      sequence_ = 0;
      objects_.clear();
    }
    if (origin == Origin::kMoveAfterIndexLoss) boot_store();
    stop_process();
    return states.emplace_back(save_state("before the first start"));
  }

  // Adds the states after a power loss at each operation of the first start and put, and later.
  void run_first_start(const DirectoryState& origin) {
    const uint64_t origin_sequence = sequence_;
    bool is_complete = false;
    for (uint64_t operation_count = 0; !is_complete; ++operation_count) {
      restore_state(origin, origin.body_files);
      const uint64_t end_count = count_operations() + operation_count;
      restart();
      apply_recovered_entries();
      sequence_ = recovered.groups.empty() ? 0 : get_last_sequence(origin_sequence);
      store->write_boot_record({7, kNode, 1, BootId{6}});
      const proto::LogEntry entry = make_next_entry(proto::ENTRY_PUT, make_key("first"));
      const StorePosition position = append_entry(entry);
      is_complete = !world.run_until([&] { return count_operations() > end_count; }, 400ms);
      if (store->get_durable_position() >= position) objects_[entry.object().key()] = entry;
      if (is_complete) {
        store->apply(group_, entry, {});
      } else {
        stop_process();
        states.push_back(save_state(fmt::format("torn at operation {}", operation_count)));
      }
    }
    put_objects("later", 6);
    delete_objects(1);
    world.run_for(settings.erase_time);
    write_checkpoint();
    stop_process();
    states.push_back(save_state("current"));
    states.back().has_body_token = true;
  }

  void restore_state(const DirectoryState& state, const sim::DiskImage& body_files) {
    stop_process();
    has_body_directory = true;
    disk.restore_image(state.data_files);
    index_state = state.index;
    body_disk.restore_image(body_files);
    objects_ = state.objects;
  }

  void apply_recovered_entries() {
    for (const RecoveredGroup& group : recovered.groups) {
      for (const RecoveredEntry& entry : group.log) store->apply(group.group, entry.entry, {});
    }
  }

  std::vector<DirectoryState> states;
  std::map<std::string, Buffer> live_bodies;  // Of the keys that no state has deleted.
  std::string key_prefix;

 private:
  void boot_store() {
    restart();
    wait_for_position(store->write_boot_record({7, kNode, 1, BootId{5}}));
  }

  // A group that has lost the body of its last entry ends before `sequence`.
  [[nodiscard]] uint64_t get_last_sequence(uint64_t sequence) const {
    const auto group = std::ranges::find(recovered.groups, group_, &RecoveredGroup::group);
    return group == recovered.groups.end() ? sequence : group->base.sequence() + group->log.size();
  }

  [[nodiscard]] uint64_t count_operations() const {
    return disk.get_operation_count() + body_disk.get_operation_count();
  }

  proto::LogEntry make_next_entry(proto::EntryType type, const std::string& key) {
    proto::LogEntry entry = make_entry(type, key, {Epoch{1}, ++sequence_}, kBodyBytes);
    if (type == proto::ENTRY_PUT) live_bodies[key] = make_body(entry.object());
    return entry;
  }

  StorePosition append_entry(const proto::LogEntry& entry) {
    return store->append(group_, entry, make_entry_body(entry), sequence_ - 1);
  }

  proto::LogEntry commit_entry(proto::EntryType type, const std::string& key) {
    proto::LogEntry entry = make_next_entry(type, key);
    wait_for_position(append_entry(entry));
    store->apply(group_, entry, {});
    return entry;
  }

  void put_objects(const std::string& name, int count) {
    for (int index = 0; index < count; ++index) {
      const std::string key = make_key(fmt::format("{}{}{}", key_prefix, name, index));
      objects_[key] = commit_entry(proto::ENTRY_PUT, key);
    }
  }

  void delete_objects(size_t count) {
    for (; count != 0; --count) {
      const std::string key = objects_.extract(std::prev(objects_.end())).key();
      commit_entry(proto::ENTRY_DELETE, key);
      live_bodies.erase(key);
    }
  }

  // The files of a single directory are divided as by a move.
  DirectoryState save_state(std::string label) {
    DirectoryState state{std::move(label),      {},     index_state,
                         body_disk.get_image(), group_, objects_};
    for (const auto& [name, file] : disk.get_image()) {
      (name.starts_with("extents-") ? state.body_files : state.data_files)[name] = file;
    }
    return state;
  }

  GroupId group_ = kFirstGroup;
  uint64_t sequence_ = 0;
  std::map<std::string, proto::LogEntry> objects_;
};

class DirectoryPairs : public testing::TestWithParam<Origin>, protected NodeHistory {
 protected:
  ~DirectoryPairs() override { test_hooks.weakened_rule.clear(); }

  // Returns the first violation of the pair, or an empty string.
  std::string check_pair(const DirectoryState& data, const sim::DiskImage& body_files,
                         Detection detection) {
    restore_state(data, body_files);
    for (const std::string_view start : {"first", "second"}) {
      const Status status = try_open();
      if (!status.ok()) return fmt::format("the {} start fails: {}", start, status.message());
      apply_recovered_entries();
      const std::string violation = check_objects(data, body_files, detection);
      if (!violation.empty()) return fmt::format("after the {} start, {}", start, violation);
      world.run_for(settings.erase_time);
      if (!exit_error.empty()) return exit_error;
    }
    return find_erased_body(body_files, data.body_files);
  }

  // The monitors have released nothing, so each live body of `files` must still be in body_dir.
  // The exception is a copy that compaction has replaced with one in `own_files`.
  std::string find_erased_body(const sim::DiskImage& files, const sim::DiskImage& own_files = {}) {
    for (const auto& [key, body] : live_bodies) {
      const std::set<FileBlock> blocks = find_body(files, body);
      if (!blocks.empty() && std::ranges::includes(blocks, find_body(own_files, body)) &&
          find_body(body_disk.get_image(), body).empty()) {
        return "the body of " + key.substr(kStorageKeyPrefixBytes) + " is erased";
      }
    }
    return "";
  }

  // Each object has its version. Its body is readable if `body_files` have it, or else missing.
  std::string check_objects(const DirectoryState& data, const sim::DiskImage& body_files,
                            Detection detection = Detection::kAtStart) {
    if (data.objects.empty()) return "";
    const auto group = std::ranges::find(recovered.groups, data.group, &RecoveredGroup::group);
    if (group == recovered.groups.end()) return "the group is absent";
    if (detection == Detection::kByScrub) {
      verify_bodies(data.group);
      write_checkpoint();
    }
    wait_until([&] { return store->is_missing_body_count_exact(data.group); });
    const uint64_t missing_count = store->get_missing_body_count(data.group);
    uint64_t unreadable_count = 0;
    for (const auto& [key, entry] : data.objects) {
      const std::string name = key.substr(kStorageKeyPrefixBytes);
      const Buffer body = make_body(entry.object());
      const bool is_stored = has_same_copies(data, body_files, body);
      const ReadResult result = read_object(data.group, key);
      if (!result.record && group->rolled_back && !is_stored) continue;
      if (!result.record || get_version(*result.record) != get_version(entry.object())) {
        return name + " has another version";
      }
      if (result.body && result.body->view() != body.view()) return name + " has another body";
      if (!result.body && is_stored) return name + " is unreadable";
      unreadable_count += result.body ? 0 : 1;
    }
    if (unreadable_count <= missing_count) return "";
    return fmt::format("{} bodies are unreadable, and {} count as missing", unreadable_count,
                       missing_count);
  }

  // Returns one line for each pair with a violation.
  std::string check_pairs() {
    run_first_start(run_origin(GetParam()));
    std::string violations;
    for (const DirectoryState& bodies : states) {
      std::map<std::string, sim::DiskImage> variants{{"intact", bodies.body_files}};
      (variants["absent"] = bodies.body_files).erase("body-state");
      (variants["empty"] = bodies.body_files)["body-state"] = {};
      (variants["zeroed"] = bodies.body_files)["body-state"] = {.size = 2 * kDiskBlockBytes};
      for (const auto& [variant, body_files] : variants) {
        for (const DirectoryState& data : states) {
          // Of files that pass for having stayed in place, only the last bodies are read.
          const bool lacks_evidence = is_move(GetParam()) && !data.has_body_token &&
                                      bodies.has_body_token && variant != "intact" &&
                                      variant != "absent";
          const std::string violation = check_pair(
              data, body_files, lacks_evidence ? Detection::kByScrub : Detection::kAtStart);
          if (violation.empty()) continue;
          violations += fmt::format("data_dir {}, body_dir {}, body-state {}: {}\n", data.label,
                                    bodies.label, variant, violation);
        }
      }
    }
    return violations;
  }
};

TEST_P(DirectoryPairs, EachPairStartsAndLosesNoBody) {
  const std::string violations = check_pairs();
  EXPECT_GT(states.size(), 8);
  EXPECT_TRUE(violations.empty()) << violations;
}

INSTANTIATE_TEST_SUITE_P(Origins, DirectoryPairs,
                         testing::Values(Origin::kNewNode, Origin::kMove, Origin::kMoveAfterCrash,
                                         Origin::kMoveWithoutCheckpoint,
                                         Origin::kMoveAfterIndexLoss, Origin::kMoveOfDeadFiles,
                                         Origin::kNewBodyDevice, Origin::kNewDataDevice,
                                         Origin::kIndexLoss));

class MovedFiles : public DirectoryPairs {};
class IndexedFiles : public DirectoryPairs {};

TEST_P(MovedFiles, AreSweptOnceTheMonitorsReleaseThem) {
  const sim::DiskImage files = run_origin(GetParam()).body_files;
  restore_state(states.at(1), files);
  ASSERT_EQ(states.at(1).label, "old");
  restart();
  store->set_orphan_release(proto::ORPHANS_REUSE_SPACE);
  world.run_for(settings.erase_time);
  EXPECT_EQ(find_erased_body(files), "the body of new0 is erased");
}

// The log has the end of a file that no checkpoint knows.
TEST_F(IndexedFiles, LoseLaterBodiesIfTheirEndIsTrusted) {
  test_hooks.weakened_rule = "store_trust_moved_file_end";
  const sim::DiskImage files = run_origin(Origin::kMoveAfterCrash).body_files;
  EXPECT_EQ(check_pair(states.at(1), files, Detection::kAtStart), "the body of new0 is erased");
}

TEST_P(MovedFiles, AnOlderCopyCountsAsCompleteIfItsContentIsTrusted) {
  const DirectoryState state = run_origin(GetParam());
  const sim::DiskImage& old_files = states.at(1).body_files;
  EXPECT_EQ(check_pair(state, old_files, Detection::kAtStart), "");
  test_hooks.weakened_rule = "store_trust_moved_files";
  EXPECT_THAT(check_pair(state, old_files, Detection::kAtStart), HasSubstr("count as missing"));
}

TEST_F(IndexedFiles, GapAnywhereInACopyCountsAsMissingAtTheStart) {
  const DirectoryState state = run_origin(Origin::kMove);
  const auto check_gaps = [&] {
    std::string violations;
    for (const Buffer& body : live_bodies | std::views::values) {
      sim::DiskImage files = state.body_files;
      for (const auto& [name, index] : find_body(files, body)) files.at(name).blocks.at(index) = {};
      violations += check_pair(state, files, Detection::kAtStart);
    }
    return violations;
  };
  EXPECT_EQ(check_gaps(), "");
  test_hooks.weakened_rule = "store_trust_copied_files";
  EXPECT_THAT(check_gaps(), HasSubstr("count as missing"));
}

INSTANTIATE_TEST_SUITE_P(Origins, MovedFiles,
                         testing::Values(Origin::kMoveAfterCrash, Origin::kMoveWithoutCheckpoint));

// The pairs that need an operator.
class WrongMoves : public DirectoryPairs {};

TEST_P(WrongMoves, AnotherNodesFilesAreRefusedAndUnchanged) {
  const DirectoryState state = run_origin(GetParam());
  NodeHistory other_node(2);
  other_node.key_prefix = "other";
  const sim::DiskImage other_files = other_node.run_origin(GetParam()).body_files;
  restore_state(state, other_files);
  const uint64_t operation_count = body_disk.get_operation_count();
  EXPECT_THAT(try_open().message(), HasSubstr("data_dir knows none of its files"));
  EXPECT_EQ(body_disk.get_operation_count(), operation_count);
  body_disk.restore_image(state.body_files);
  restart();
  apply_recovered_entries();
  EXPECT_EQ(check_objects(state, state.body_files), "");
}

TEST(ReplicaFiles, AreRefusedByTheirSaltsAlthoughTheirBodiesMatchTheLog) {
  for (const Origin origin : {Origin::kMoveAfterCrash, Origin::kMoveWithoutCheckpoint}) {
    NodeHistory own_node(1);
    own_node.restore_state(own_node.run_origin(origin),
                           NodeHistory(2).run_origin(origin).body_files);
    EXPECT_THAT(own_node.try_open().message(), HasSubstr("data_dir knows none of its files"));
  }
}

// As after a restore into a directory that was not empty.
TEST_P(WrongMoves, AnotherNodesFilesBesideTheRightOnesAreKept) {
  const DirectoryState state = run_origin(GetParam());
  NodeHistory other_node(2);
  other_node.key_prefix = "other";
  sim::DiskImage files = other_node.run_origin(GetParam()).body_files;
  live_bodies.merge(other_node.live_bodies);
  files.insert(state.body_files.begin(), state.body_files.end());
  restore_state(state, files);
  restart();
  apply_recovered_entries();
  // Only a row's salt selects among the files with one id.
  EXPECT_EQ(check_objects(state, GetParam() == Origin::kMove ? files : sim::DiskImage()), "");
  world.run_for(settings.erase_time);
  EXPECT_EQ(find_erased_body(files), "");
}

TEST_P(WrongMoves, AnInterruptedMoveIsRefusedUntilItIsFinished) {
  const DirectoryState state = run_origin(GetParam());
  DirectoryState interrupted = state;
  for (const auto& [name, file] : state.body_files) {
    interrupted.data_files[name] = file;
    for (const uint64_t copied_bytes : {uint64_t{0}, file.size / 2, file.size}) {
      restore_state(interrupted, state.body_files);
      body_disk.truncate_file(name, copied_bytes);
      EXPECT_THAT(try_open().message(), HasSubstr("move every extents-* file to body_dir"));
      stop_process();
      sim::move_extent_files(disk, body_disk);
      restart();
      apply_recovered_entries();
      EXPECT_EQ(check_objects(state, state.body_files), "");
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Origins, WrongMoves,
                         testing::Values(Origin::kMove, Origin::kMoveAfterCrash,
                                         Origin::kMoveWithoutCheckpoint));

}  // namespace
}  // namespace picket::test
