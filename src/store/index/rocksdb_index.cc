#include "store/index/rocksdb_index.h"

#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <atomic>
#include <cstdarg>
#include <deque>
#include <filesystem>
#include <future>
#include <set>

#include "base/checksum.h"
#include "base/log.h"
#include "base/numbers.h"
#include "base/test_hooks.h"
#include "base/thread_scheduling.h"
#include "store/index/index_journal.h"
#include "store/index/rocksdb_files.h"
#include "store/index/rocksdb_progress.h"

namespace picket {
namespace {

constexpr uint64_t kMemtableBytes = uint64_t{32} << 20;
// Limits of the unflushed changes. Above the first, a write waits for a flush that makes progress.
// Above the second, it fails.
constexpr uint64_t kWriteStallBytes = 3 * kMemtableBytes;
constexpr uint64_t kMaxUnflushedBytes = uint64_t{512} << 20;
// The journal's space beyond the unflushed changes, for the deletes on a full file system.
constexpr uint64_t kMinJournalHeadroomBytes = uint64_t{3} << 19;
constexpr uint64_t kMaxJournalHeadroomBytes = uint64_t{32} << 20;
// Each write stores its number here, which shows whether the journal continues the database.
constexpr std::string_view kWriteNumberKey = "write-number";
constexpr int kUnlimitedCount = 1 << 20;
// How many level-0 files start a compaction, and how many while their mean size is small.
constexpr int kCompactionTrigger = 4;
constexpr int kSmallFileCompactionTrigger = 16;
constexpr uint64_t kSmallFileBytes = uint64_t{2} << 20;
// From this many deletions in level 0 on, one file is enough if they outnumber the remaining keys.
constexpr uint64_t kMinCompactedDeletionCount = 10'000;
// With early compaction, one deletion for this many remaining keys is enough.
constexpr uint64_t kEarlyCompactionDivisor = 16;

// DBImpl::CheckConsistency() reports every failed stat() of a table as corruption.
bool is_failed_stat(const rocksdb::Status& status) {
  const std::string message = status.ToString();
  return message.find("Can't access") != std::string::npos &&
         message.find(rocksdb::Status::PathNotFound().ToString()) == std::string::npos;
}

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  StatusCode code = StatusCode::kIoError;
  if ((status.IsCorruption() && !is_failed_stat(status)) || status.IsPathNotFound() ||
      status.IsNotFound()) {
    code = StatusCode::kCorruption;
  } else if (status.IsNoSpace()) {
    code = StatusCode::kNoSpace;
  }
  return {code, "RocksDB: " + status.ToString()};
}

// RocksDB's own log file would grow without bound, and would be written under its mutex. Every
// failure reaches the store as a Status.
class SilentLogger final : public rocksdb::Logger {
 public:
  SilentLogger() : Logger(rocksdb::InfoLogLevel::HEADER_LEVEL) {}
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

uint64_t get_table_bytes(rocksdb::DB& database) {
  uint64_t bytes = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &bytes);
  return bytes;
}

// A compaction of level 0 rewrites the whole next level, however little it adds, and each
// snapshot install flushes a small file (journal/recovery-rate.md).
void update_compaction_trigger(rocksdb::DB& database, bool compacts_early) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  const rocksdb::LevelMetaData& level = metadata.levels.front();
  int trigger = level.size < level.files.size() * kSmallFileBytes ? kSmallFileCompactionTrigger
                                                                  : kCompactionTrigger;
  // The store reserves a multiple of the tables' size, so dead rows could keep it full.
  uint64_t deletion_count = 0;
  for (const rocksdb::SstFileMetaData& file : level.files) deletion_count += file.num_deletions;
  uint64_t key_count = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kEstimateNumKeys, &key_count);
  if (deletion_count >= std::max(key_count, kMinCompactedDeletionCount)) trigger = 1;
  if (compacts_early && deletion_count > key_count / kEarlyCompactionDivisor) trigger = 1;
  if (level.files.empty() || database.GetOptions().level0_file_num_compaction_trigger == trigger) {
    return;
  }
  // After a failure, the previous trigger still works.
  database.SetOptions({{"level0_file_num_compaction_trigger", std::to_string(trigger)}})
      .PermitUncheckedError();
}

// What RocksDB's listener and file system write to.
struct BackgroundState {
  RocksDbProgress progress;
  std::atomic<uint64_t> table_bytes = 0;
  std::atomic<bool> compacts_early = false;
};

class ProgressListener final : public rocksdb::EventListener {
 public:
  explicit ProgressListener(BackgroundState& state)
      : progress_(state.progress),
        table_bytes_(state.table_bytes),
        compacts_early_(state.compacts_early) {}

  // The table and its record in the MANIFEST are synced by now.
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& job) override {
    table_bytes_ = get_table_bytes(*database);
    // This writes to the MANIFEST, so it needs a thread that may wait for space.
    update_compaction_trigger(*database, compacts_early_);
    progress_.update_state([&](auto& state) {
      state.flushed_sequence = std::max(state.flushed_sequence, job.largest_seqno);
    });
  }

  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& /*job*/) override {
    table_bytes_ = get_table_bytes(*database);
  }

  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/,
                         rocksdb::Status* error) override {
    // Only a sync can report a full disk here, and a failed sync must not be repeated.
    progress_.update_state([error](auto& state) {
      if (!state.error.ok()) return;
      state.error = error->IsNoSpace() ? rocksdb::Status::IOError(error->ToString()) : *error;
    });
  }

  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* is_automatic) override {
    *is_automatic = false;
  }

 private:
  RocksDbProgress& progress_;
  std::atomic<uint64_t>& table_bytes_;
  const std::atomic<bool>& compacts_early_;
};

// RocksDB calls these on the background thread that does the work.
class BatchScheduling final : public rocksdb::EventListener {
 public:
  void OnFlushBegin(rocksdb::DB* /*database*/, const rocksdb::FlushJobInfo& /*job*/) override {
    mark_batch_thread();
  }
  void OnCompactionBegin(rocksdb::DB* /*database*/,
                         const rocksdb::CompactionJobInfo& /*job*/) override {
    mark_batch_thread();
  }
};

rocksdb::Options make_options(rocksdb::Env& environment, uint64_t cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  // Filters and block indexes stay in memory, outside the cache, so a lookup reads one block.
  table.block_cache = rocksdb::NewLRUCache(cache_bytes, 2);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
  table.optimize_filters_for_memory = true;
  table.checksum = rocksdb::kXXH3;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.env = &environment;
  options.create_if_missing = true;
  options.db_host_id.clear();
  options.listeners.push_back(std::make_shared<BatchScheduling>());
  options.info_log = std::make_shared<SilentLogger>();
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = kMemtableBytes;
  options.arena_block_size = size_t{256} << 10;
  // RocksDB's write stalls would last while a flush or a compaction waits for space.
  options.max_write_buffer_number = kUnlimitedCount;
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = kUnlimitedCount;
  options.soft_pending_compaction_bytes_limit = options.hard_pending_compaction_bytes_limit = 0;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_whole_key_filtering = true;
  options.allow_concurrent_memtable_write = false;
  // A batch is sorted within each kind of row, so an insertion continues from the previous one.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(1));
  // Each snapshot install flushes a small file, and recovery installs hundreds.
  options.level0_file_num_compaction_trigger = kCompactionTrigger;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = 4 * kMemtableBytes;
  options.target_file_size_base = kMemtableBytes;
  // Small, steady writes keep a flush or a compaction from delaying the log's syncs.
  options.bytes_per_sync = uint64_t{512} << 10;
  options.allow_fallocate = false;
  options.max_manifest_file_size = uint64_t{4} << 20;
  // This allows one flush at a time. Before version 8.7, a failed flush can corrupt a parallel one.
  options.max_background_jobs = 2;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  // The segment log has whatever is not flushed.
  options.avoid_flush_during_shutdown = true;
  options.avoid_unnecessary_blocking_io = true;
  return options;
}

struct LiveFiles {
  // The MANIFEST and the tables. The order is descending, so that new tables extend no iteration.
  std::set<std::string, std::greater<>> names;
  uint64_t manifest_bytes = 0;
};

Result<LiveFiles> list_live_files(rocksdb::DB& database) {
  LiveFiles files;
  std::vector<std::string> paths;
  const rocksdb::Status status =
      database.GetLiveFiles(paths, &files.manifest_bytes, /*flush_memtable=*/false);
  if (!status.ok()) return convert_status(status);
  for (const std::string& path : paths) {
    const std::string name = std::filesystem::path(path).filename();
    if (name.starts_with("MANIFEST-") || name.ends_with(".sst")) files.names.insert(name);
  }
  return files;
}

// DB::VerifyChecksum() would use the footer and the block index that the database has in memory.
Status verify_table(rocksdb::Env& environment, const std::filesystem::path& path) {
  Status evicted = evict_cached_pages(path);
  if (!evicted.ok()) return evicted;
  const rocksdb::Status status =
      rocksdb::VerifySstFileChecksum(make_options(environment, 0), {}, path);
  // That function takes a failed stat() for a size of 0.
  const bool is_inaccessible =
      status.IsPathNotFound() || status.ToString().find("too short (0 bytes)") != std::string::npos;
  return convert_status(is_inaccessible ? rocksdb::Status::IOError(status.ToString()) : status);
}

// Iterates back from where a forward scan stopped. A level that ended early in that scan is reached
// from its other end. `key_hash_sum` covers the keys that the forward scan visited.
Status verify_scan(rocksdb::Iterator& rows, uint64_t key_hash_sum) {
  if (rows.Valid()) {
    rows.SeekForPrev(rows.key().ToString());
  } else {
    rows.SeekToLast();
  }
  for (; rows.Valid(); rows.Prev()) key_hash_sum -= compute_checksum(rows.key().ToStringView());
  if (!rows.status().ok() || key_hash_sum == 0) return convert_status(rows.status());
  // The files may be intact, and kCorruption would discard them.
  return {StatusCode::kIoError, "RocksDB: a forward and a reverse scan returned different keys"};
}

class RocksDbReader final : public IndexReader {
 public:
  RocksDbReader(std::shared_ptr<rocksdb::DB> database, bool is_snapshot, bool verifies_scans)
      : database_(std::move(database)),
        snapshot_(database_.get(), is_snapshot ? database_->GetSnapshot() : nullptr),
        verifies_scans_(verifies_scans) {}

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    // Before version 9.0, MultiGet may return a wrong result for a key that is repeated.
    std::vector<std::string_view> distinct_keys(keys.begin(), keys.end());
    std::ranges::sort(distinct_keys);
    distinct_keys.erase(std::ranges::unique(distinct_keys).begin(), distinct_keys.end());
    const std::vector<rocksdb::Slice> slices(distinct_keys.begin(), distinct_keys.end());
    std::vector<rocksdb::PinnableSlice> found(slices.size());
    std::vector<rocksdb::Status> statuses(slices.size());
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_.snapshot();
    database_->MultiGet(options, database_->DefaultColumnFamily(), slices.size(), slices.data(),
                        found.data(), statuses.data(), /*sorted_input=*/true);
    Values values;
    values.reserve(keys.size());
    for (const std::string_view key : keys) {
      const size_t index = std::ranges::lower_bound(distinct_keys, key) - distinct_keys.begin();
      std::optional<std::string>& value = values.emplace_back();
      if (statuses[index].IsNotFound()) continue;
      if (!statuses[index].ok()) return convert_status(statuses[index]);
      value.emplace(found[index].data(), found[index].size());
    }
    return values;
  }

  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    if (begin >= end) return {};
    const rocksdb::Slice lower_bound(begin);
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_.snapshot();
    if (verifies_scans_) options.iterate_lower_bound = &lower_bound;
    options.iterate_upper_bound = &upper_bound;
    // The index has no range deletions. While it looks for them, RocksDB 7.7 to 8.5 ends a level
    // with an OK status if the first block of its next table is unreadable (pull request 11782).
    options.ignore_range_deletions = !PICKET_WEAKENED("store_scan_range_deletions");
    const std::unique_ptr<rocksdb::Iterator> rows(database_->NewIterator(options));
    uint64_t key_hash_sum = 0;
    for (rows->Seek(begin); rows->Valid(); rows->Next()) {
      if (verifies_scans_) key_hash_sum += compute_checksum(rows->key().ToStringView());
      if (!visit(rows->key().ToStringView(), rows->value().ToStringView())) break;
    }
    if (verifies_scans_ && rows->status().ok()) return verify_scan(*rows, key_hash_sum);
    return convert_status(rows->status());
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
  rocksdb::ManagedSnapshot snapshot_;
  bool verifies_scans_;
};

Status add_to_overlay(const rocksdb::WriteBatch& batch, IndexOverlay& overlay) {
  struct Handler final : rocksdb::WriteBatch::Handler {
    void Put(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
      (*target)[key.ToString()] = value.ToString();
    }
    void Delete(const rocksdb::Slice& key) override { (*target)[key.ToString()] = std::nullopt; }
    IndexOverlay* target = nullptr;
  } handler;
  handler.target = &overlay;
  return convert_status(batch.Iterate(&handler));
}

// No call waits for space. While RocksDB does, flush() writes the unflushed changes to the journal.
// If RocksDB cannot even open for writing, they are an overlay on a read-only database.
class RocksDbIndex final : public KeyValueIndex {
 public:
  RocksDbIndex(const std::filesystem::path& directory, uint64_t cache_bytes)
      : path_(directory / "index"), cache_bytes_(cache_bytes), journal_(path_) {}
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
    const rocksdb::Status status =
        rocksdb::DB::OpenForReadOnly(make_options(*environment_, cache_bytes_), path_, &database);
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
    return create_reader(false)->get_values(keys);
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
    return status;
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
    return status;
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
    rocksdb::Options options = make_options(*environment_, cache_bytes_);
    options.listeners.push_back(std::make_shared<ProgressListener>(*background_state_));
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
    auto reader = std::make_shared<RocksDbReader>(std::move(database), is_snapshot && !overlay,
                                                  verifies_scans);
    if (!overlay) return reader;
    return create_overlay_reader(std::move(reader), std::move(overlay));
  }

  Status limit_unflushed_bytes() {
    if (unflushed_bytes_ > kMaxUnflushedBytes) {
      return {StatusCode::kNoSpace,
              fmt::format("{} has no space for {} bytes of changes, and memory may hold only {}",
                          path_.string(), unflushed_bytes_.load(), kMaxUnflushedBytes)};
    }
    if (overlay_ || unflushed_bytes_ <= kWriteStallBytes) return {};
    Status status = request_flush();
    if (status.ok()) wait_for_flush(requested_sequence_);
    return status;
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
    // Without checkpoints, deletes wait before they reach kMaxUnflushedBytes.
    if (unflushed_bytes_ > kMaxUnflushedBytes / 3) {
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

  [[nodiscard]] uint64_t get_journal_target() const {
    return unflushed_bytes_ + (unflushed_bytes_ / 8) + get_journal_headroom();
  }

  [[nodiscard]] uint64_t get_journal_headroom() const {
    return std::clamp(background_state_->table_bytes / 4, kMinJournalHeadroomBytes,
                      kMaxJournalHeadroomBytes);
  }

  std::filesystem::path path_;
  uint64_t cache_bytes_;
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
  uint64_t write_number_ = 0;
  uint64_t flushed_number_ = 0;  // The last write that RocksDB's files hold.
  uint64_t requested_sequence_ = 0;
};

}  // namespace

std::unique_ptr<KeyValueIndex> create_rocksdb_index(const std::string& data_directory,
                                                    const StoreSettings& settings) {
  return std::make_unique<RocksDbIndex>(data_directory, settings.index_cache_bytes);
}

}  // namespace picket
