#include "store/index/memory_index.h"

#include <utility>
#include <vector>

#include "base/test_hooks.h"

namespace picket {
namespace {

using Entries = MemoryIndexState::Entries;

constexpr double kShortJournalFill = 0.25;

Status check_integrity(const MemoryIndexState& state) {
  return state.is_corrupt ? Status(StatusCode::kCorruption, "the memory index is corrupt")
                          : Status();
}

void apply_changes(std::span<const IndexChange> changes, Entries& entries) {
  for (const IndexChange& change : changes) {
    switch (change.type) {
      case IndexChange::Type::kPut:
        entries.insert_or_assign(change.key, change.value);
        break;
      case IndexChange::Type::kRemove:
        entries.erase(change.key);
        break;
    }
  }
}

class MemoryReader final : public IndexReader {
 public:
  MemoryReader(const MemoryIndexState& state, std::shared_ptr<const Entries> entries,
               bool is_snapshot = false)
      : state_(state), entries_(std::move(entries)), is_snapshot_(is_snapshot) {}

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    if (state_.is_corrupt) return check_integrity(state_);
    Values values(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      const auto found = entries_->find(keys[index]);
      if (found != entries_->end()) values[index] = found->second;
    }
    return values;
  }

  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    if (state_.is_corrupt) return check_integrity(state_);
    for (auto entry = entries_->lower_bound(begin); entry != entries_->end(); ++entry) {
      if ((is_snapshot_ || state_.shortens_every_scan) && entry->first == state_.unscannable_key) {
        PICKET_COVER("memory_index_scan_shortened");
        break;
      }
      if (entry->first >= end || !visit(entry->first, entry->second)) break;
    }
    return {};
  }

 private:
  const MemoryIndexState& state_;
  std::shared_ptr<const Entries> entries_;
  bool is_snapshot_;
};

class MemoryIndex final : public KeyValueIndex {
 public:
  explicit MemoryIndex(MemoryIndexState& state) : state_(state) {}

  Status open() override {
    entries_ = std::make_shared<Entries>(state_.entries);
    journal_size_ = state_.journal_size;
    return check_integrity(state_);
  }

  Status reset() override {
    state_ = {};
    unflushed_changes_.clear();
    return open();
  }

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    return MemoryReader(state_, entries_).get_values(keys);
  }

  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return MemoryReader(state_, entries_).scan_range(begin, end, visit);
  }

  Status write(std::span<const IndexChange> changes) override {
    // Snapshots share the entries until the next write.
    if (entries_.use_count() > 1) entries_ = std::make_shared<Entries>(*entries_);
    apply_changes(changes, *entries_);
    unflushed_changes_.insert(unflushed_changes_.end(), changes.begin(), changes.end());
    if (state_.journal_capacity_bytes == 0) {
      journal_size_ = {};
      return {};
    }
    for (const IndexChange& change : changes) {
      const bool is_put = change.type == IndexChange::Type::kPut;
      journal_size_.add_change(
          change.key, is_put ? std::optional<std::string_view>(change.value) : std::nullopt);
    }
    return {};
  }

  Status flush() override {
    if (state_.is_journal_full || get_journal_fill() > 1) {
      return {StatusCode::kNoSpace, "the journal is full"};
    }
    state_.journal_size = journal_size_;
    apply_changes(unflushed_changes_, state_.entries);
    unflushed_changes_.clear();
    return {};
  }

  std::shared_ptr<IndexReader> create_snapshot() override {
    return std::make_shared<MemoryReader>(state_, entries_, true);
  }

  std::shared_ptr<IndexReader> create_verified_snapshot() override {
    return std::make_shared<MemoryReader>(state_, entries_);
  }

  [[nodiscard]] uint64_t get_disk_bytes() const override { return state_.disk_bytes; }
  [[nodiscard]] bool is_space_short() const override {
    return state_.is_space_short || get_journal_fill() > kShortJournalFill;
  }

  [[nodiscard]] double get_journal_fill() const override {
    if (state_.journal_capacity_bytes == 0) return 0;
    return static_cast<double>(journal_size_.get_bytes()) /
           static_cast<double>(state_.journal_capacity_bytes);
  }

 private:
  MemoryIndexState& state_;
  std::shared_ptr<Entries> entries_;
  std::vector<IndexChange> unflushed_changes_;
  JournalSize journal_size_;
};

}  // namespace

std::unique_ptr<KeyValueIndex> create_memory_index(MemoryIndexState& durable_state) {
  return std::make_unique<MemoryIndex>(durable_state);
}

}  // namespace picket
