// Power losses and random work during local splits (S20d).
#include "unit/store/split_fixture.h"

namespace picket::test {
namespace {

// Makes writes durable without a checkpoint, as RocksDB does when its memory is full.
class FlushingIndex final : public KeyValueIndex {
 public:
  // `should_flush` is called after each write.
  FlushingIndex(MemoryIndexState& state, std::function<bool()> should_flush)
      : index_(create_memory_index(state)), should_flush_(std::move(should_flush)) {}

  Status write(std::span<const IndexChange> changes) override {
    const Status status = index_->write(changes);
    return status.ok() && should_flush_() ? index_->flush() : status;
  }
  Result<Values> get_values(std::span<const std::string_view> keys) override {
    return index_->get_values(keys);
  }
  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return index_->scan_range(begin, end, visit);
  }
  Status open() override { return index_->open(); }
  Status reset() override { return index_->reset(); }
  Status flush() override { return index_->flush(); }
  std::shared_ptr<IndexReader> create_snapshot() override { return index_->create_snapshot(); }
  [[nodiscard]] uint64_t get_disk_bytes() const override { return index_->get_disk_bytes(); }

 private:
  std::unique_ptr<KeyValueIndex> index_;
  std::function<bool()> should_flush_;
};

void use_flushing_index(SplitStore& node, const std::function<bool()>& should_flush) {
  node.create_index = [&node, should_flush] {
    return std::make_unique<FlushingIndex>(node.index_state, should_flush);
  };
  node.recover_groups();
}

TEST(SplitCrash, PowerLossAfterEachIndexWriteLeavesTheParentOrBothChildren) {
  std::map<size_t, int> outcome_counts;
  for (int write_limit = 1; write_limit <= 40; ++write_limit) {
    SCOPED_TRACE(write_limit);
    int write_count = 0;
    SplitStore node;
    use_flushing_index(node, [&] { return ++write_count != 0; });
    node.put_objects(kParent, 60);
    const std::string key = node.make_new_key(kParent);
    node.objects[key] = node.append_entry(kParent, proto::ENTRY_PUT, key, 500).object();
    write_count = 0;
    node.start_split(kParent);
    std::ignore = node.world.run_until([&] { return write_count >= write_limit; }, 1s);

    const std::vector<GroupId> groups = node.recover_groups();
    ++outcome_counts[groups.size()];
    if (groups == std::vector{kParent}) {
      ASSERT_FALSE(node.split_result);
      node.check_group(kParent);
      node.split_group(kParent);
    } else {
      ASSERT_EQ(groups, (std::vector{kLower, kUpper}));
    }
    for (const RecoveredGroup& group : node.recovered.groups) ASSERT_FALSE(group.rolled_back);
    node.check_children();
    node.check_live_bytes();
  }
  EXPECT_GT(outcome_counts[1], 10);
  EXPECT_GT(outcome_counts[2], 10);
}

// Writes, compacts, prepares, splits and loses power at random.
class RandomSplits {
 public:
  explicit RandomSplits(uint64_t seed) : node_(seed), random_(seed) {
    node_.settings.max_space_amplification = 1.05;
    node_.settings.cache_bytes = draw_index(2) * 1'000'000;
    node_.settings.large_body_bytes = draw_index(2) == 0 ? 2000 : 1'000'000;
    node_.background_latency = {10us, draw_index(2) == 0 ? 300us : 5000us};
    use_flushing_index(node_, [this] { return draw_index(20) == 0; });
    node_.put_objects(kParent, 40);
  }

  void run_steps(int count) {
    for (int step = 0; step < count; ++step) {
      finish_split();
      const GroupId group = groups_.at(draw_index(groups_.size()));
      const size_t choice = draw_index(200);
      if (choice == 0) {
        cut_power();
      } else if (choice < 10) {
        node_.world.run_for(100ms);
      } else if (group != splitting_group_) {
        change_group(group, choice);
      }
    }
    node_.wait_until([&] { return !splitting_group_ || node_.split_result; });
    cut_power();
    node_.check_live_bytes();
  }

 private:
  size_t draw_index(size_t count) { return random_.draw_bits() % count; }

  void change_group(GroupId group, size_t choice) {
    if (choice < 13 && !splitting_group_ && groups_.size() < 6) {
      // An entry that both children inherit.
      inherited_entry_ =
          node_.append_entry(group, proto::ENTRY_PUT, node_.make_new_key(group), 2500);
      node_.objects[inherited_entry_.object().key()] = inherited_entry_.object();
      node_.start_split(splitting_group_.emplace(group));
      return;
    }
    if (choice < 14) return node_.install_snapshot(group);
    if (choice < 16) return node_.store->cancel_split(group);
    if (choice < 30) return static_cast<void>(node_.store->prepare_split(group));
    std::string key = node_.make_new_key(group);
    const auto existing = node_.objects.lower_bound(key);
    if (choice >= 80 && existing != node_.objects.end() &&
        node_.is_in_group(group, existing->first)) {
      key = existing->first;
    }
    choice >= 170 ? node_.delete_object(group, key)
                  : node_.put_object(group, key, 1 + draw_index(4000));
  }

  void finish_split() {
    if (!splitting_group_ || !node_.split_result) return;
    node_.require(!node_.split_result->has_failed_check, "the copy passes its check");
    std::erase(groups_, *splitting_group_);
    for (const GroupId child : kLayout.get_children(*std::exchange(splitting_group_, {}))) {
      groups_.push_back(child);
      node_.store->apply(child, inherited_entry_, {});
      node_.check_group(child);
    }
  }

  void cut_power() {
    splitting_group_.reset();
    groups_ = node_.recover_groups();
    uint64_t object_count = 0;
    for (const RecoveredGroup& group : node_.recovered.groups) {
      node_.require(!group.rolled_back, "no group is rolled back");
    }
    for (const GroupId group : groups_) {
      node_.check_group(group);
      object_count += node_.scan_group(group).size();
    }
    node_.require(object_count == node_.objects.size(), "each object is in one group");
  }

  SplitStore node_;
  sim::Random random_;
  std::vector<GroupId> groups_{kParent};
  std::optional<GroupId> splitting_group_;
  proto::LogEntry inherited_entry_;
};

// PICKET_SPLIT_SEEDS sets the number of seeds.
TEST(SplitCrash, RandomWorkLosesNothing) {
  const char* seeds = std::getenv("PICKET_SPLIT_SEEDS");
  const uint64_t compaction_count = test_hooks.coverage_counts["store_compacted_segment"];
  for (uint64_t seed = 1; seed <= (seeds == nullptr ? 60 : std::stoull(seeds)); ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_THROW(RandomSplits(seed).run_steps(800));
  }
  EXPECT_GT(test_hooks.coverage_counts["store_compacted_segment"], compaction_count + 60);
}

}  // namespace
}  // namespace picket::test
