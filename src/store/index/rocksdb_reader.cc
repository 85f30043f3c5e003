#include "store/index/rocksdb_reader.h"

#include <rocksdb/snapshot.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "store/index/rocksdb_status.h"

namespace picket {
namespace {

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
    Values distinct_values;
    distinct_values.reserve(distinct_keys.size());
    for (std::span rest(distinct_keys); !rest.empty();) {
      const size_t count = std::min(rest.size(), kMaxKeysPerLookup);
      const Status status = append_values(rest.first(count), distinct_values);
      if (!status.ok()) return status;
      rest = rest.subspan(count);
    }
    const bool has_repeated_key = distinct_keys.size() != keys.size();
    Values values;
    values.reserve(keys.size());
    for (const std::string_view key : keys) {
      const size_t index = std::ranges::lower_bound(distinct_keys, key) - distinct_keys.begin();
      std::optional<std::string>& value = distinct_values[index];
      has_repeated_key ? values.push_back(value) : values.push_back(std::move(value));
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
  // `keys` are sorted and distinct.
  Status append_values(std::span<const std::string_view> keys, Values& values) {
    const std::vector<rocksdb::Slice> slices(keys.begin(), keys.end());
    std::vector<rocksdb::PinnableSlice> found(slices.size());
    std::vector<rocksdb::Status> statuses(slices.size());
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_.snapshot();
    database_->MultiGet(options, database_->DefaultColumnFamily(), slices.size(), slices.data(),
                        found.data(), statuses.data(), /*sorted_input=*/true);
    for (size_t index = 0; index < keys.size(); ++index) {
      std::optional<std::string>& value = values.emplace_back();
      if (statuses[index].IsNotFound()) continue;
      if (!statuses[index].ok()) return convert_status(statuses[index]);
      value.emplace(found[index].data(), found[index].size());
    }
    return {};
  }

  std::shared_ptr<rocksdb::DB> database_;
  rocksdb::ManagedSnapshot snapshot_;
  bool verifies_scans_;
};

}  // namespace

std::shared_ptr<IndexReader> create_rocksdb_reader(std::shared_ptr<rocksdb::DB> database,
                                                   bool is_snapshot, bool verifies_scans) {
  return std::make_shared<RocksDbReader>(std::move(database), is_snapshot, verifies_scans);
}

}  // namespace picket
