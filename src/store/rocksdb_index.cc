#include "store/rocksdb_index.h"

#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdarg>
#include <filesystem>
#include <thread>

#include "base/log.h"
#include "base/test_hooks.h"
#include "base/thread_scheduling.h"
#include "store/rocksdb_files.h"

namespace picket {
namespace {

constexpr uint64_t kMemtableBytes = uint64_t{32} << 20;
constexpr uint64_t kMinBallastBytes = uint64_t{4} << 20;
// Only opening may take this part of the ballast, a step at a time.
constexpr uint64_t kOpenBallastBytes = uint64_t{1} << 20;
constexpr uint64_t kBallastStepBytes = uint64_t{128} << 10;
constexpr std::chrono::milliseconds kRetryDelay{200};
constexpr int kMaxRetryCount = 300;
// How many level-0 files start a compaction, and how many while their mean size is small.
constexpr int kCompactionTrigger = 4;
constexpr int kSmallFileCompactionTrigger = 16;
constexpr uint64_t kSmallFileBytes = uint64_t{2} << 20;

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  StatusCode code = StatusCode::kIoError;
  if (status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound()) {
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

// RocksDB's own recovery from a full disk waits until a whole memtable fits, and makes Resume()
// fail meanwhile. The store frees space only after a flush, so both would wait forever.
class ManualRecovery final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* is_automatic) override {
    *is_automatic = false;
  }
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

rocksdb::Options make_options(uint64_t cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  // Filters and block indexes stay in memory, outside the cache, so a lookup reads one block.
  table.block_cache = rocksdb::NewLRUCache(cache_bytes, 2);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
  table.optimize_filters_for_memory = true;
  table.checksum = rocksdb::kXXH3;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.env = &get_index_environment();
  options.create_if_missing = true;
  options.db_host_id.clear();
  options.listeners.push_back(std::make_shared<ManualRecovery>());
  options.listeners.push_back(std::make_shared<BatchScheduling>());
  options.info_log = std::make_shared<SilentLogger>();
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = kMemtableBytes;
  options.arena_block_size = size_t{256} << 10;
  options.max_write_buffer_number = 3;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_whole_key_filtering = true;
  options.allow_concurrent_memtable_write = false;
  // A batch is sorted within each kind of row, so an insertion continues from the previous one.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(1));
  // Each snapshot install flushes a small file, and recovery installs hundreds.
  options.level0_file_num_compaction_trigger = kCompactionTrigger;
  options.level0_slowdown_writes_trigger = 48;
  options.level0_stop_writes_trigger = 64;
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

class RocksDbReader final : public IndexReader {
 public:
  RocksDbReader(rocksdb::DB& database, const rocksdb::Snapshot* snapshot)
      : database_(database), snapshot_(snapshot) {}

  Result<Values> get_values(std::span<const std::string_view> keys) override {
    // Before version 9.0, MultiGet may return a wrong result for a key that is repeated.
    std::vector<std::string_view> distinct_keys(keys.begin(), keys.end());
    std::ranges::sort(distinct_keys);
    distinct_keys.erase(std::ranges::unique(distinct_keys).begin(), distinct_keys.end());
    const std::vector<rocksdb::Slice> slices(distinct_keys.begin(), distinct_keys.end());
    std::vector<rocksdb::PinnableSlice> found(slices.size());
    std::vector<rocksdb::Status> statuses(slices.size());
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    database_.MultiGet(options, database_.DefaultColumnFamily(), slices.size(), slices.data(),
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
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    options.iterate_upper_bound = &upper_bound;
    // The index has no range deletions. While it looks for them, RocksDB 7.7 to 8.5 ends a level
    // with an OK status if the first block of its next table is unreadable (pull request 11782).
    options.ignore_range_deletions = !PICKET_WEAKENED("store_scan_range_deletions");
    const std::unique_ptr<rocksdb::Iterator> rows(database_.NewIterator(options));
    for (rows->Seek(begin); rows->Valid(); rows->Next()) {
      if (!visit(rows->key().ToStringView(), rows->value().ToStringView())) break;
    }
    return convert_status(rows->status());
  }

 private:
  rocksdb::DB& database_;
  const rocksdb::Snapshot* snapshot_;
};

class RocksDbIndex final : public KeyValueIndex {
 public:
  RocksDbIndex(const std::filesystem::path& directory, uint64_t cache_bytes)
      : path_(directory / "index"), ballast_path_(path_ / "ballast"), cache_bytes_(cache_bytes) {}

  Status open() override {
    database_.reset();
    rocksdb::DB* database = nullptr;
    rocksdb::Status status = rocksdb::DB::Open(make_options(cache_bytes_), path_, &database);
    while (status.IsNoSpace() && shrink_ballast(kBallastStepBytes, 0)) {
      status = rocksdb::DB::Open(make_options(cache_bytes_), path_, &database);
    }
    database_.reset(database);
    if (status.ok()) update_disk_usage();
    return convert_status(status);
  }

  Status open_read_only() override {
    std::error_code error;
    if (!std::filesystem::exists(path_ / "CURRENT", error) && !error) {
      // RocksDB would create a new index, and delete the tables.
      if (!has_tables()) return open();
      return {StatusCode::kCorruption, (path_ / "CURRENT").string() + " does not exist"};
    }
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status =
        rocksdb::DB::OpenForReadOnly(make_options(cache_bytes_), path_, &database);
    database_.reset(database);
    return convert_status(status);
  }

  Status reset() override {
    database_.reset();
    shrink_ballast(UINT64_MAX, 0);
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
    return RocksDbReader(*database_, nullptr).get_values(keys);
  }

  Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return RocksDbReader(*database_, nullptr).scan_range(begin, end, visit);
  }

  Status write(std::span<const IndexChange> changes) override {
    rocksdb::WriteBatch batch;
    for (const IndexChange& change : changes) {
      const rocksdb::Status status = change.type == IndexChange::Type::kPut
                                         ? batch.Put(change.key, change.value)
                                         : batch.Delete(change.key);
      if (!status.ok()) return convert_status(status);
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return retry_without_space([&] { return database_->Write(options, &batch); });
  }

  Status flush() override {
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    Status status = retry_without_space([&] { return database_->Flush(options); });
    if (!status.ok()) return status;
    update_disk_usage();
    update_compaction_trigger();
    return status;
  }

  std::shared_ptr<IndexReader> create_snapshot() override {
    const rocksdb::Snapshot* snapshot = database_->GetSnapshot();
    return std::shared_ptr<RocksDbReader>(
        new RocksDbReader(*database_, snapshot),
        [database = database_, snapshot](const RocksDbReader* reader) {
          delete reader;
          database->ReleaseSnapshot(snapshot);
        });
  }

  [[nodiscard]] uint64_t get_disk_bytes() const override { return disk_bytes_; }

 private:
  // Also true if the directory cannot be listed.
  [[nodiscard]] bool has_tables() const {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      if (entry->path().extension() == ".sst") return true;
    }
    return error && error != std::errc::no_such_file_or_directory;
  }

  // After a flush or a compaction found the disk full, RocksDB refuses writes until it is resumed.
  template <class Operation>
  Status retry_without_space(Operation operation) {
    rocksdb::Status status = operation();
    for (int count = 0; status.IsNoSpace() && count < kMaxRetryCount; ++count) {
      if (!shrink_ballast(kBallastStepBytes << std::min(count, 10), kOpenBallastBytes)) {
        std::this_thread::sleep_for(kRetryDelay);
      }
      database_->Resume().PermitUncheckedError();
      status = operation();
    }
    return convert_status(status);
  }

  // A compaction of level 0 rewrites the whole next level, however little it adds, and each
  // snapshot install flushes a small file (journal/recovery-rate.md).
  void update_compaction_trigger() {
    rocksdb::ColumnFamilyMetaData metadata;
    database_->GetColumnFamilyMetaData(&metadata);
    const rocksdb::LevelMetaData& level = metadata.levels.front();
    const int trigger = level.size < level.files.size() * kSmallFileBytes
                            ? kSmallFileCompactionTrigger
                            : kCompactionTrigger;
    if (level.files.empty() ||
        database_->GetOptions().level0_file_num_compaction_trigger == trigger) {
      return;
    }
    // After a failure, the previous trigger still works.
    database_->SetOptions({{"level0_file_num_compaction_trigger", std::to_string(trigger)}})
        .PermitUncheckedError();
  }

  // Returns whether it freed any space.
  bool shrink_ballast(uint64_t bytes, uint64_t min_size) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(ballast_path_, error);
    if (error || size <= min_size) return false;
    std::filesystem::resize_file(ballast_path_, size - std::min(bytes, size - min_size), error);
    return !error;
  }

  // The ballast file holds space that the index takes when another program has filled the file
  // system, so that it still opens and flushes, and the store can release segments.
  void update_disk_usage() {
    uint64_t table_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
    const uint64_t ballast_bytes = std::clamp(table_bytes, kMinBallastBytes, 2 * kMemtableBytes);
    disk_bytes_ = table_bytes + ballast_bytes;
    std::error_code error;
    const uint64_t available_bytes = std::filesystem::space(path_, error).available;
    if (error) return;
    const int descriptor = ::open(ballast_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    if (descriptor < 0) return;
    // Without the ballast, the index works as long as the file system has space.
    const auto size = static_cast<uint64_t>(::lseek(descriptor, 0, SEEK_END));
    const uint64_t new_size = std::min(ballast_bytes, size + (available_bytes * 3 / 4));
    static_cast<void>(::fallocate(descriptor, 0, 0, static_cast<off_t>(new_size)));
    ::close(descriptor);
  }

  std::filesystem::path path_;
  std::filesystem::path ballast_path_;
  uint64_t cache_bytes_;
  std::shared_ptr<rocksdb::DB> database_;
  std::atomic<uint64_t> disk_bytes_ = 0;
};

}  // namespace

std::unique_ptr<KeyValueIndex> create_rocksdb_index(const std::string& data_directory,
                                                    const StoreSettings& settings) {
  return std::make_unique<RocksDbIndex>(data_directory, settings.index_cache_bytes);
}

}  // namespace picket
