// Measures what a backlog of outbox rows costs the index of one node while it drains.
//
// Usage: outbox_benchmark DIRECTORY ROW_COUNT cursor|first
//
// It fills 200 tables, and then trims them in pages. As on a node, only a third of them are
// scanned. With `first`, each scan starts at the subscription's first key instead of at a cursor.
#include <fmt/format.h>

#include <ctime>

#include "base/check.h"
#include "base/outbox_key.h"
#include "store/index/index_updater.h"
#include "store/index/rocksdb_index.h"
#include "store/read/page_reader.h"

namespace picket {
namespace {

constexpr TableId kTableCount = 200;
constexpr uint64_t kPageSize = 256;
constexpr SubscriptionId kSubscription{1};
constexpr int kReportCount = 10;

double read_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::string make_key(uint64_t sequence) {
  return make_outbox_key({kSubscription, {Epoch{1}, sequence}, hash_numbers<1>({sequence})});
}

class Benchmark {
 public:
  Benchmark(const std::string& directory, uint64_t row_count)
      : index_(create_rocksdb_index(directory, settings_)),
        page_count_(row_count / kTableCount / kPageSize) {
    PICKET_CHECK(index_->open().ok());
  }

  void fill_tables() {
    const double start_s = read_seconds(CLOCK_PROCESS_CPUTIME_ID);
    for (uint64_t page = 0; page < page_count_; ++page) {
      for (TableId table = 1; table <= kTableCount; ++table) {
        write_page(table, page, ObjectOperation::Type::kPut);
      }
    }
    PICKET_CHECK(index_->flush().ok());
    const auto row_count = static_cast<double>(page_count_ * kTableCount * kPageSize);
    fmt::print("filled {:.0f} rows: {:.1f} us of CPU and {:.0f} bytes on the disk for each\n",
               row_count, 1e6 * (read_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_s) / row_count,
               static_cast<double>(index_->get_disk_bytes()) / row_count);
  }

  void drain_tables(bool has_cursor) {
    fmt::print("drained  CPU us/row  mean scan ms  max scan ms  scan from the first key ms  MB\n");
    for (uint64_t report = 1, page = 0; report <= kReportCount; ++report) {
      const double start_s = read_seconds(CLOCK_PROCESS_CPUTIME_ID);
      const uint64_t first_page = page;
      double total_ms = 0;
      double max_ms = 0;
      for (; page < page_count_ * report / kReportCount; ++page) {
        for (TableId table = 1; table <= kTableCount; ++table) {
          if (table % kReplicaCount == 0) {
            const double time_ms = scan_page(table, page, has_cursor);
            total_ms += time_ms;
            max_ms = std::max(max_ms, time_ms);
          }
          write_page(table, page, ObjectOperation::Type::kRemove);
        }
      }
      const auto round_count = static_cast<double>(page - first_page);
      const double cpu_s = read_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_s;
      constexpr TableId kScannedCount = kTableCount / kReplicaCount;
      fmt::print("{:6}%  {:10.1f}  {:12.2f}  {:11.2f}  {:26.2f}  {}\n", 100 * report / kReportCount,
                 1e6 * cpu_s / round_count / kTableCount / kPageSize,
                 total_ms / round_count / kScannedCount, max_ms, scan_page(1, page, false),
                 index_->get_disk_bytes() / 1'000'000);
    }
  }

 private:
  void write_page(TableId table, uint64_t page, ObjectOperation::Type type) {
    std::vector<ObjectOperation> operations(kPageSize);
    uint64_t sequence = page * kPageSize;
    for (ObjectOperation& operation : operations) {
      operation.type = type;
      operation.row_key = make_row_key(RowKind::kObject, table, make_key(++sequence));
      if (type == ObjectOperation::Type::kRemove) continue;
      const uint64_t hash = hash_numbers<2>({table, sequence});
      proto::FeedEvent event;
      event.set_key(fmt::format("users/{}/photos/{:016x}.jpg", hash % 10'000'000, hash));
      event.set_etag(fmt::format("{:016x}{:016x}", hash * 3, hash * 5));
      event.set_time_us(static_cast<int64_t>(sequence));
      event.set_size(hash % 4'000'000);
      set_version(operation.row, {Epoch{1}, sequence});
      operation.row.set_checksum(compute_checksum({}));
      operation.row.set_attributes(event.SerializeAsString());
      operation.is_previous_row_known = true;
    }
    PICKET_CHECK(updater_.write_batch(operations, {}).ok());
    // A node's checkpoints follow its entries, of which 512 trims are one.
    unflushed_count_ += type == ObjectOperation::Type::kPut ? kPageSize : 1;
    if (unflushed_count_ < settings_.checkpoint_entries) return;
    unflushed_count_ = 0;
    PICKET_CHECK(index_->flush().ok());
  }

  // Returns the CPU time in milliseconds.
  double scan_page(TableId table, uint64_t page, bool has_cursor) {
    const double start_s = read_seconds(CLOCK_THREAD_CPUTIME_ID);
    const Result<RecordPage> result =
        read_page(*index_, RowKind::kObject, {table},
                  {.prefix = make_outbox_prefix(kSubscription),
                   .start_after = has_cursor ? make_key(page * kPageSize) : "",
                   .limit = kPageSize},
                  settings_.page_bytes);
    PICKET_CHECK(result.ok() && result->records.size() == (page < page_count_ ? kPageSize : 0));
    return 1e3 * (read_seconds(CLOCK_THREAD_CPUTIME_ID) - start_s);
  }

  StoreSettings settings_;
  std::unique_ptr<KeyValueIndex> index_;
  IndexUpdater updater_{*index_};
  uint64_t page_count_;
  uint64_t unflushed_count_ = 0;
};

}  // namespace
}  // namespace picket

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "Usage: outbox_benchmark DIRECTORY ROW_COUNT cursor|first\n");
    return EXIT_FAILURE;
  }
  picket::Benchmark benchmark(arguments[1], std::stoull(arguments[2]));
  benchmark.fill_tables();
  benchmark.drain_tables(std::string_view(arguments[3]) == "cursor");
  return 0;
}
