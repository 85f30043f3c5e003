#include "store/index/rocksdb_index.h"

#include <rocksdb/db.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <filesystem>
#include <future>

#include "base/log.h"
#include "base/numbers.h"
#include "store/index/index_journal.h"
#include "store/index/rocksdb_files.h"
#include "store/index/rocksdb_options.h"
#include "store/index/rocksdb_reader.h"
#include "store/index/rocksdb_status.h"
#include "store/index/rocksdb_tables.h"

namespace picket {
namespace {

// Above this many unflushed bytes, a write waits for a flush that makes progress.
constexpr uint64_t kWriteStallBytes = 3 * kMemtableBytes;
// Of max_unflushed_index_bytes. Without checkpoints, deletes stop before they reach that limit.
constexpr uint64_t kJournalMemoryDivisor = 3;
// The journal's space beyond the unflushed changes, for the deletes on a full file system.
constexpr uint64_t kMinJournalHeadroomBytes = uint64_t{3} << 19;
constexpr uint64_t kMaxJournalHeadroomBytes = uint64_t{32} << 20;
// Each write stores its number here, which shows whether the journal continues the database.
constexpr std::string_view kWriteNumberKey = "write-number";

// The value is empty for a removal.
using ChangeVisitor = std::function<void(std::string_view, std::optional<std::string_view>)>;

Status visit_changes(const rocksdb::WriteBatch& batch, ChangeVisitor visit) {
  struct Handler final : rocksdb::WriteBatch::Handler {
    void Put(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
      visit(key.ToStringView(), value.ToStringView());
    }
    void Delete(const rocksdb::Slice& key) override { visit(key.ToStringView(), std::nullopt); }
    ChangeVisitor visit;
  } handler;
  handler.visit = std::move(visit);
  return convert_status(batch.Iterate(&handler));
}

Status add_to_overlay(const rocksdb::WriteBatch& batch, IndexOverlay& overlay) {
  return visit_changes(batch, [&](std::string_view key, std::optional<std::string_view> value) {
    overlay[std::string(key)] = value;
  });
}

// No call waits for space. While RocksDB does, flush() writes the unflushed changes to the journal.
// If RocksDB cannot even open for writing, they are an overlay on a read-only database.
class RocksDbIndex final : public KeyValueIndex {
 public:
  RocksDbIndex(const std::filesystem::path& directory, const StoreSettings& settings)
      : path_(directory / "index"),
        cache_bytes_(settings.index_cache_bytes),
        max_unflushed_bytes_(settings.max_unflushed_index_bytes),
        journal_(path_) {}
  RocksDbIndex(const RocksDbIndex&) = delete;
  RocksDbIndex& operator=(const RocksDbIndex&) = delete;
  ~RocksDbIndex() override {
    progress_.update_state([](auto& state) { state.is_closing = true; });
  }

  Status open() override {
    Status status = database_ ? Status() : open_read_only();
    if (!status.ok() || !overlay_) return status;
    status = journal_.truncate_unreadable_files();
    if (!status.ok()) return status;
    // The space that releases before 0.4.0 reserved for the index goes to the journal.
    std::error_code error;
    std::filesystem::remove(path_ / "ballast", error);
    reserve_journal_space();
    return open_for_writing();
  }

  Status open_read_only() override {
    close_database();
    std::error_code error;
    if (!std::filesystem::exists(path_ / "CURRENT", error) && !error) {
      // RocksDB would create a new index, and delete the tables.
      if (!has_tables()) return create_database();
      return {StatusCode::kCorruption, (path_ / "CURRENT").string() + " does not exist"};
    }
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(
        make_rocksdb_options(*environment_, cache_bytes_), path_, &database);
    if (status.ok()) database_ = share_database(database);
    if (!status.ok()) return convert_status(status);
    background_state_->table_bytes = get_table_bytes(*database_);
    return load_journal();
  }

  [[nodiscard]] Status get_journal_error() override { return journal_.get_read_error(); }

  Status reset() override {
    close_database();
    journal_.remove_files();  // The new index may need their space.
    std::error_code error;
    if (has_tables()) {
      std::string damaged_path = path_.string() + ".damaged";
      for (int number = 2; std::filesystem::exists(damaged_path, error); ++number) {
        damaged_path = fmt::format("{}.damaged-{}", path_.string(), number);
      }
      log(LogLevel::kError, "moving the damaged index to {}", damaged_path);
      std::filesystem::rename(path_, damaged_path, error);
    } else {
      std::filesystem::remove_all(path_, error);
    }
    if (!error) return open();
    return {StatusCode::kIoError, "cannot replace " + path_.string() + ": " + error.message()};
  }

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    if (keys.empty()) return Values();
    return create_reader(/*is_snapshot=*/keys.size() > kMaxKeysPerLookup)->get_values(keys);
  }

  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return create_reader(false)->scan_range(begin, end, visit);
  }

  Status scan_verified_range(std::string_view begin, std::string_view end,
                             const Visitor& visit) override {
    return create_reader(false, /*verifies_scans=*/true)->scan_range(begin, end, visit);
  }

  Status write(std::span<const IndexChange> changes) override {
    const auto batch = std::make_shared<rocksdb::WriteBatch>();
    for (const IndexChange& change : changes) {
      const rocksdb::Status status = change.type == IndexChange::Type::kPut
                                         ? batch->Put(change.key, change.value)
                                         : batch->Delete(change.key);
      if (!status.ok()) return convert_status(status);
    }
    const std::scoped_lock lock(write_mutex_);
    Status status = poll_progress();
    if (status.ok()) status = limit_unflushed_bytes();
    if (!status.ok()) return status;
    std::string number;
    append_number(number, ++write_number_);
    status = convert_status(batch->Put(kWriteNumberKey, number));
    if (status.ok())
      status = overlay_ ? write_to_overlay(*batch) : write_to_database(*database_, batch);
    reserve_journal_space();
    return status.ok() ? update_journal_fill() : status;
  }

  Status flush() override {
    std::unique_lock lock(write_mutex_);
    const uint64_t target_number = write_number_;
    Status status = poll_progress();
    while (status.ok() && !unflushed_writes_.empty() && flushed_number_ < target_number) {
      status = request_flush();
      if (!status.ok()) return status;
      const uint64_t sequence = requested_sequence_;
      lock.unlock();
      const bool is_flushed = wait_for_flush(sequence);
      lock.lock();
      status = poll_progress();
      if (!is_flushed) break;
    }
    if (!status.ok()) return status;
    if (flushed_number_ < target_number) return write_journal(lock);
    if (unflushed_bytes_ == 0) journal_.release_space(get_journal_target());
    reserve_journal_space();
    return update_journal_fill();
  }

  Result<VerifiedIndexFile> verify_next_file(const std::string& previous_name) override {
    std::unique_lock lock(read_mutex_);
    const std::shared_ptr<rocksdb::DB> database = database_;
    lock.unlock();
    Result<LiveFiles> files = list_live_files(*database);
    if (!files.ok()) return files.status();
    const auto next =
        previous_name.empty() ? files->names.begin() : files->names.upper_bound(previous_name);
    if (next == files->names.end()) return VerifiedIndexFile{};
    VerifiedIndexFile file{*next};
    const std::filesystem::path path = path_ / file.name;
    environment_->GetFileSize(path, &file.size_bytes).PermitUncheckedError();
    const Status status = path.extension() == ".sst" ? verify_table(*environment_, path)
                                                     : verify_manifest(path, files->manifest_bytes);
    if (status.ok()) return file;
    // RocksDB may have deleted the file meanwhile.
    files = list_live_files(*database);
    if (files.ok() && !files->names.contains(file.name)) return file;
    // A read-only `database` still lists the files that its writable successor has deleted.
    const std::scoped_lock write_lock(write_mutex_);
    if ((opened_database_.valid() || database != database_) &&
        environment_->FileExists(path).IsNotFound()) {
      return file;
    }
    return status;
  }

  std::shared_ptr<IndexReader> create_snapshot() override { return create_reader(true); }
  std::shared_ptr<IndexReader> create_verified_snapshot() override {
    return create_reader(true, /*verifies_scans=*/true);
  }

  [[nodiscard]] uint64_t get_disk_bytes() const override {
    return background_state_->table_bytes + journal_.get_file_bytes();
  }

  [[nodiscard]] bool is_space_short() const override {
    const uint64_t bytes = journal_.get_reserved_bytes();
    return has_failed_reservation_ && bytes != 0 &&
           bytes + (get_journal_headroom() / 4) < get_journal_target();
  }

  [[nodiscard]] double get_journal_fill() const override { return journal_fill_; }

  void set_early_compaction(bool is_enabled) override {
    background_state_->compacts_early = is_enabled;
  }

  [[nodiscard]] bool may_shrink_by_flush() const override { return unflushed_bytes_ != 0; }

 private:
  struct UnflushedWrite {
    uint64_t number = 0;
    uint64_t last_sequence = 0;  // RocksDB's sequence number.
    std::shared_ptr<const rocksdb::WriteBatch> batch;
  };

  // Of the writes after `base_number`, up to `last_number`.
  struct CountedWrites {
    uint64_t base_number = 0;
    uint64_t last_number = 0;
    JournalSize size;
  };

  // Also true if the directory cannot be listed.
  [[nodiscard]] bool has_tables() const {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      if (entry->path().extension() == ".sst") return true;
    }
    return error && error != std::errc::no_such_file_or_directory;
  }

  // A snapshot may be the last owner, and RocksDB uses its environment and listener until it
  // closes.
  std::shared_ptr<rocksdb::DB> share_database(rocksdb::DB* database) const {
    return {database, [state = background_state_, environment = environment_](rocksdb::DB* owned) {
              delete owned;
            }};
  }

  void close_database() {
    progress_.update_state([](auto& state) { state.is_closing = true; });
    opened_database_ = {};
    database_.reset();
    overlay_.reset();
    unflushed_writes_.clear();
    journal_size_ = {};
    journal_fill_ = 0;
    unflushed_bytes_ = write_number_ = flushed_number_ = requested_sequence_ = 0;
    progress_.update_state([](auto& state) { state = {}; });
    environment_ =
        rocksdb::NewCompositeEnv(create_waiting_file_system(create_index_file_system(), progress_));
  }

  Status create_database() {
    journal_.remove_files();
    background_state_->table_bytes = 0;
    overlay_ = std::make_shared<IndexOverlay>();
    Status status = open_for_writing();
    if (!status.ok()) return status;
    if (!database_) return {StatusCode::kNoSpace, "no space is left to create " + path_.string()};
    reserve_journal_space();
    return status;
  }

  Status load_journal() {
    const Result<Values> values = get_values({&kWriteNumberKey, 1});
    if (!values.ok()) return values.status();
    const std::string number = values->front().value_or("");
    flushed_number_ = number.size() == sizeof(uint64_t) ? read_number(number) : 0;
    Result<JournalContent> content = journal_.read_content();
    if (!content.ok()) return content.status();
    // Later writes are numbered beyond the content, so one that is ignored now stays so.
    write_number_ = std::max(flushed_number_, content->last_write_number);
    if (flushed_number_ < content->base_write_number || flushed_number_ == write_number_) {
      content->changes.clear();
    } else if (Status status = resolve_removed_keys(*this, *content); !status.ok()) {
      return status;
    }
    replace_overlay(std::move(content->changes));
    return {};
  }

  Status open_for_writing() {
    rocksdb::Options options = make_rocksdb_options(*environment_, cache_bytes_);
    options.listeners.push_back(create_progress_listener(*background_state_));
    progress_.update_state([](auto& state) { state.is_opening = true; });
    opened_database_ =
        std::async(std::launch::async, [this, options]() -> Result<std::shared_ptr<rocksdb::DB>> {
          rocksdb::DB* database = nullptr;
          const rocksdb::Status status = rocksdb::DB::Open(options, path_, &database);
          progress_.update_state([](auto& state) { state.is_opening = false; });
          if (!status.ok()) return convert_status(status);
          return share_database(database);
        });
    progress_.wait_unless_stalled([](const auto& state) { return !state.is_opening; });
    return poll_progress();
  }

  // Takes note of what the background threads have finished.
  Status poll_progress() {
    const RocksDbProgress::State state = progress_.get_state();
    if (!state.error.ok()) return convert_status(state.error);
    while (!unflushed_writes_.empty() &&
           unflushed_writes_.front().last_sequence <= state.flushed_sequence) {
      flushed_number_ = unflushed_writes_.front().number;
      unflushed_bytes_ -= unflushed_writes_.front().batch->GetDataSize();
      unflushed_writes_.pop_front();
    }
    if (!opened_database_.valid() || state.is_opening) return {};
    Result<std::shared_ptr<rocksdb::DB>> database = opened_database_.get();
    return database.ok() ? adopt_database(std::move(*database)) : database.status();
  }

  // Replaces the read-only database and its overlay.
  Status adopt_database(std::shared_ptr<rocksdb::DB> database) {
    const auto batch = std::make_shared<rocksdb::WriteBatch>();
    for (const auto& [key, value] : *overlay_) {
      const rocksdb::Status status = value ? batch->Put(key, *value) : batch->Delete(key);
      if (!status.ok()) return convert_status(status);
    }
    unflushed_bytes_ = 0;
    Status status = overlay_->empty() ? Status() : write_to_database(*database, batch);
    if (!status.ok()) return status;
    const std::scoped_lock lock(read_mutex_);
    database_.swap(database);
    overlay_.reset();
    return status;
  }

  std::shared_ptr<IndexReader> create_reader(bool is_snapshot, bool verifies_scans = false) {
    std::unique_lock lock(read_mutex_);
    auto [database, overlay] = std::pair(database_, overlay_);
    lock.unlock();
    auto reader =
        create_rocksdb_reader(std::move(database), is_snapshot && !overlay, verifies_scans);
    if (!overlay) return reader;
    return create_overlay_reader(std::move(reader), std::move(overlay));
  }

  Status limit_unflushed_bytes() {
    // The first flush may have been requested before the write that exceeded the limit.
    for (uint64_t limit = std::min(kWriteStallBytes, max_unflushed_bytes_);
         !overlay_ && unflushed_bytes_ > limit; limit = max_unflushed_bytes_) {
      if (Status status = request_flush(); !status.ok()) return status;
      const bool is_flushed = wait_for_flush(requested_sequence_);
      if (Status status = poll_progress(); !status.ok()) return status;
      if (!is_flushed) break;
    }
    if (unflushed_bytes_ <= max_unflushed_bytes_) return {};
    return {StatusCode::kNoSpace,
            fmt::format("{} has no space for {} bytes of changes, and memory may hold only {}",
                        path_.string(), unflushed_bytes_.load(), max_unflushed_bytes_)};
  }

  Status write_to_database(rocksdb::DB& database,
                           const std::shared_ptr<rocksdb::WriteBatch>& batch) {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    const rocksdb::Status status = database.Write(options, batch.get());
    if (!status.ok()) return convert_status(status);
    unflushed_writes_.push_back({write_number_, database.GetLatestSequenceNumber(), batch});
    unflushed_bytes_ += batch->GetDataSize();
    return {};
  }

  Status write_to_overlay(const rocksdb::WriteBatch& batch) {
    IndexOverlay overlay = *overlay_;  // Readers share the current one.
    Status status = add_to_overlay(batch, overlay);
    if (status.ok()) replace_overlay(std::move(overlay));
    return status;
  }

  void replace_overlay(IndexOverlay changes) {
    unflushed_bytes_ = 0;
    for (const auto& [key, value] : changes) {
      unflushed_bytes_ += key.size() + (value ? value->size() : 0);
    }
    auto overlay = std::make_shared<const IndexOverlay>(std::move(changes));
    const std::scoped_lock lock(read_mutex_);
    overlay_.swap(overlay);
  }

  // Does nothing while the previous request is unfinished, because each one adds a memtable.
  Status request_flush() {
    if (progress_.get_state().flushed_sequence < requested_sequence_) return {};
    requested_sequence_ = unflushed_writes_.back().last_sequence;
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;
    return convert_status(database_->Flush(options));
  }

  // Returns false if RocksDB has failed or waits for space.
  bool wait_for_flush(uint64_t sequence) {
    const auto is_flushed = [=](const auto& state) { return state.flushed_sequence >= sequence; };
    return is_flushed(progress_.wait_unless_stalled(is_flushed));
  }

  // Releases `lock`, which holds write_mutex_.
  Status write_journal(std::unique_lock<std::mutex>& lock) {
    if (unflushed_bytes_ > max_unflushed_bytes_ / kJournalMemoryDivisor) {
      return {StatusCode::kNoSpace, fmt::format("{} has no space for {} bytes of changes",
                                                path_.string(), unflushed_bytes_.load())};
    }
    JournalContent content{flushed_number_, write_number_, overlay_ ? *overlay_ : IndexOverlay()};
    const std::deque<UnflushedWrite> writes = unflushed_writes_;
    lock.unlock();
    for (const UnflushedWrite& unflushed : writes) {
      Status status = add_to_overlay(*unflushed.batch, content.changes);
      if (!status.ok()) return status;
    }
    return journal_.write_content(content);
  }

  // The eighth covers the longer encoding of a row in the journal.
  // The target rises before this call, so only a failure shows that the file system is full.
  void reserve_journal_space() {
    const uint64_t target_bytes = get_journal_target();
    journal_.reserve_space(target_bytes);
    has_failed_reservation_ = journal_.get_reserved_bytes() < target_bytes;
  }

  Status update_journal_fill() {
    if (!is_space_short() || overlay_ || journal_size_.base_number != flushed_number_) {
      journal_size_ = {.base_number = flushed_number_};
    }
    if (!is_space_short()) {
      journal_fill_ = 0;
      return {};
    }
    const auto add_change = std::bind_front(&JournalSize::add_change, &journal_size_.size);
    if (overlay_) {
      for (const auto& [key, value] : *overlay_) add_change(key, value);
    }
    for (auto unflushed = std::ranges::upper_bound(unflushed_writes_, journal_size_.last_number, {},
                                                   &UnflushedWrite::number);
         unflushed != unflushed_writes_.end(); ++unflushed) {
      if (Status status = visit_changes(*unflushed->batch, add_change); !status.ok()) return status;
      journal_size_.last_number = unflushed->number;
    }
    const auto divide = [](uint64_t bytes, uint64_t limit) {
      return static_cast<double>(bytes) / static_cast<double>(limit);
    };
    journal_fill_ =
        std::max(divide(journal_size_.size.get_bytes(), journal_.get_reserved_bytes()),
                 divide(unflushed_bytes_, max_unflushed_bytes_ / kJournalMemoryDivisor));
    return {};
  }

  [[nodiscard]] uint64_t get_journal_target() const {
    return unflushed_bytes_ + (unflushed_bytes_ / 8) + get_journal_headroom();
  }

  [[nodiscard]] uint64_t get_journal_headroom() const {
    return std::clamp(background_state_->table_bytes / 4, kMinJournalHeadroomBytes,
                      kMaxJournalHeadroomBytes);
  }

  std::filesystem::path path_;
  uint64_t cache_bytes_;
  uint64_t max_unflushed_bytes_;
  IndexJournal journal_;
  std::shared_ptr<BackgroundState> background_state_ = std::make_shared<BackgroundState>();
  RocksDbProgress& progress_ = background_state_->progress;
  std::atomic<bool> has_failed_reservation_ = false;
  std::shared_ptr<rocksdb::Env> environment_;

  // A change of database_ or overlay_ holds both mutexes.
  std::mutex read_mutex_;
  std::shared_ptr<rocksdb::DB> database_;
  std::shared_ptr<const IndexOverlay> overlay_;  // Null once database_ is writable.

  std::mutex write_mutex_;
  std::future<Result<std::shared_ptr<rocksdb::DB>>> opened_database_;
  std::deque<UnflushedWrite> unflushed_writes_;
  std::atomic<uint64_t> unflushed_bytes_ = 0;  // Of unflushed_writes_ or overlay_.
  CountedWrites journal_size_;                 // Empty unless is_space_short().
  std::atomic<double> journal_fill_ = 0;
  uint64_t write_number_ = 0;
  uint64_t flushed_number_ = 0;  // The last write that RocksDB's files hold.
  uint64_t requested_sequence_ = 0;
};

}  // namespace

std::unique_ptr<KeyValueIndex> create_rocksdb_index(const std::string& data_directory,
                                                    const StoreSettings& settings) {
  return std::make_unique<RocksDbIndex>(data_directory, settings);
}

}  // namespace picket
