#include "store/index/bucket_counter.h"

namespace picket {
namespace {

std::string make_bucket_row_key(TableId table, BucketId bucket) {
  return make_row_key(RowKind::kBucket, table, to_number(bucket));
}

BucketTotals decode_totals(const disk_format::BucketRow& row) {
  return {row.object_count(), row.body_bytes(), row.history_count(), row.versioned_count()};
}

// Modulo 2^64.
BucketTotals negate_totals(const BucketTotals& totals) {
  return {0 - totals.object_count, 0 - totals.body_bytes, 0 - totals.history_count,
          0 - totals.versioned_count};
}

BucketTotals count_row(KeySpace space, const disk_format::ObjectRow* row) {
  if (row == nullptr) return {};
  const bool is_object = space == KeySpace::kObject;
  return {is_object, row->size(), space == KeySpace::kHistory,
          is_object && row->version_state().is_versioned()};
}

// Returns one element for each of `row_keys`; zero for an absent row.
Result<std::vector<BucketTotals>> read_bucket_rows(IndexReader& index,
                                                   const std::vector<std::string>& row_keys) {
  const std::vector<std::string_view> keys(row_keys.begin(), row_keys.end());
  const Result<IndexReader::Values> values = index.get_values(keys);
  if (!values.ok()) return values.status();
  std::vector<BucketTotals> totals;
  totals.reserve(keys.size());
  for (const std::optional<std::string>& value : *values) {
    disk_format::BucketRow row;
    const Status status = value ? parse_row(*value, row) : Status();
    if (!status.ok()) return status;
    totals.push_back(decode_totals(row));
  }
  return totals;
}

}  // namespace

void BucketCounter::count_change(std::string_view row_key, const disk_format::ObjectRow* before,
                                 const disk_format::ObjectRow* after) {
  const std::string_view key = get_row_suffix(row_key);
  if (!is_valid_storage_key(key) || get_key_space(key) == KeySpace::kReclaim) return;
  BucketTotals delta = count_row(get_key_space(key), after);
  delta += negate_totals(count_row(get_key_space(key), before));
  if (delta != BucketTotals{}) deltas_[{get_row_owner(row_key), get_bucket_id(key)}] += delta;
}

Status BucketCounter::subtract_stored_totals(TableId table) {
  return scan_rows<disk_format::BucketRow>(
      index_, make_row_range(RowKind::kBucket, table),
      [&](std::string_view row_key, const disk_format::BucketRow& row) {
        const auto bucket = static_cast<BucketId>(get_row_number(row_key));
        deltas_[{table, bucket}] += negate_totals(decode_totals(row));
        return true;
      });
}

void BucketCounter::add_deltas(const Deltas& deltas) {
  for (const auto& [key, delta] : deltas) deltas_[key] += delta;
}

Status BucketCounter::fill_cache() {
  if (cache_.size() > kMaxCachedRowCount) cache_.clear();
  std::vector<Key> keys;
  std::vector<std::string> row_keys;
  for (const auto& [key, delta] : deltas_) {
    if (cache_.contains(key)) continue;
    keys.push_back(key);
    row_keys.push_back(make_bucket_row_key(key.first, key.second));
  }
  if (keys.empty()) return {};
  const Result<std::vector<BucketTotals>> totals = read_bucket_rows(index_, row_keys);
  if (!totals.ok()) return totals.status();
  for (size_t index = 0; index < keys.size(); ++index) cache_[keys[index]] = (*totals)[index];
  return {};
}

Status BucketCounter::collect_changes(std::vector<IndexChange>& changes) {
  Status status = fill_cache();
  if (!status.ok()) return status;
  for (const auto& [key, delta] : std::exchange(deltas_, {})) {
    BucketTotals& totals = cache_[key];
    totals += delta;
    disk_format::BucketRow row;
    row.set_object_count(totals.object_count);
    row.set_body_bytes(totals.body_bytes);
    row.set_history_count(totals.history_count);
    row.set_versioned_count(totals.versioned_count);
    std::string row_key = make_bucket_row_key(key.first, key.second);
    changes.push_back(totals == BucketTotals{} ? make_removal(std::move(row_key))
                                               : make_put(std::move(row_key), row));
  }
  return {};
}

Result<BucketTotals> read_bucket_totals(IndexReader& index, std::span<const TableId> tables,
                                        BucketId bucket) {
  std::vector<std::string> row_keys;
  row_keys.reserve(tables.size());
  for (const TableId table : tables) row_keys.push_back(make_bucket_row_key(table, bucket));
  const Result<std::vector<BucketTotals>> rows = read_bucket_rows(index, row_keys);
  if (!rows.ok()) return rows.status();
  BucketTotals totals;
  for (const BucketTotals& row : *rows) totals += row;
  return totals;
}

Status rebuild_bucket_rows(KeyValueIndex& index, std::span<const TableId> tables) {
  // Rows of an interrupted rebuild are stale if the previous release has run since.
  std::vector<IndexChange> changes;
  const RowRange range = make_row_range(RowKind::kBucket);
  Status status =
      index.scan_range(range.begin, range.end, [&](std::string_view row_key, std::string_view) {
        changes.push_back(make_removal(std::string(row_key)));
        return true;
      });
  if (status.ok() && !changes.empty()) status = index.write(changes);
  if (!status.ok()) return status;
  BucketCounter counter(index);
  for (const TableId table : tables) {
    changes.clear();
    status = scan_rows<disk_format::ObjectRow>(
        index, make_row_range(RowKind::kObject, table),
        [&](std::string_view row_key, const disk_format::ObjectRow& row) {
          counter.count_change(row_key, nullptr, &row);
          return true;
        });
    if (status.ok()) status = counter.collect_changes(changes);
    if (status.ok()) status = index.write(changes);
    if (!status.ok()) return status;
  }
  return {};
}

}  // namespace picket
