#include "store/index/rocksdb_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/table_properties.h>

#include <algorithm>
#include <cstdarg>

#include "base/thread_scheduling.h"
#include "store/index/index_rows.h"

namespace picket {
namespace {

constexpr int kUnlimitedCount = 1 << 20;
// How many level-0 files start a compaction, and how many while their mean size is small.
constexpr int kCompactionTrigger = 4;
constexpr int kSmallFileCompactionTrigger = 16;
constexpr uint64_t kSmallFileBytes = uint64_t{2} << 20;
// From this many deletions in level 0 on, one file is enough if they outnumber the remaining keys.
constexpr uint64_t kMinCompactedDeletionCount = 10'000;
// With early compaction, one deletion for this many remaining keys is enough.
constexpr uint64_t kEarlyCompactionDivisor = 16;

// RocksDB's own log file would grow without bound, and would be written under its mutex. Every
// failure reaches the store as a Status.
class SilentLogger final : public rocksdb::Logger {
 public:
  SilentLogger() : Logger(rocksdb::InfoLogLevel::HEADER_LEVEL) {}
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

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

// A row of a log archive holds up to 64 entries, so RocksDB underestimates what its deletion frees.
// A table with such deletions is compacted downwards until they have met their rows.
class ArchiveDeletionCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size*/) override {
    if (type == rocksdb::kEntryDelete && !key.empty() && RowKind{key[0]} == RowKind::kArchive) {
      ++deletion_count_;
    }
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override {
    return rocksdb::Status::OK();
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }
  [[nodiscard]] const char* Name() const override { return "ArchiveDeletionCollector"; }
  [[nodiscard]] bool NeedCompact() const override { return deletion_count_ != 0; }

 private:
  uint64_t deletion_count_ = 0;
};

class ArchiveDeletionCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new ArchiveDeletionCollector();
  }
  [[nodiscard]] const char* Name() const override { return "ArchiveDeletionCollectorFactory"; }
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

}  // namespace

rocksdb::Options make_rocksdb_options(rocksdb::Env& environment, uint64_t cache_bytes) {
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
  options.table_properties_collector_factories.push_back(
      std::make_shared<ArchiveDeletionCollectorFactory>());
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

std::shared_ptr<rocksdb::EventListener> create_progress_listener(BackgroundState& state) {
  return std::make_shared<ProgressListener>(state);
}

uint64_t get_table_bytes(rocksdb::DB& database) {
  uint64_t bytes = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &bytes);
  return bytes;
}

}  // namespace picket
