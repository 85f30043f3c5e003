#include "store/index/index_check.h"

#include "base/removal_trace.h"
#include "base/test_hooks.h"

namespace picket {
namespace {

Result<TableTotals> read_table_totals(IndexReader& reader, TableId table) {
  const std::string row_key = make_row_key(RowKind::kTable, table);
  const std::string_view key = row_key;
  const Result<IndexReader::Values> values = reader.get_values({&key, 1});
  if (!values.ok()) return values.status();
  const std::optional<std::string>& value = values->front();
  if (!value) return TableTotals{};
  disk_format::TableRow row;
  const Status status = parse_row(*value, row);
  if (!status.ok()) return status;
  return decode_table_totals(row);
}

CheckedScan compare_totals(TableId table, const TableTotals& stored, IndexChecksum scanned) {
  if (PICKET_WEAKENED("trust_every_scan")) return {{scanned, scanned}};
  CheckedScan scan{
      {scanned, {stored.object_count, stored.has_hash_sum ? stored.hash_sum : scanned.hash_sum}}};
  if (!stored.has_hash_sum && scan.check.has_passed()) {
    scan.correction = {
        .table = table, .hash_sum_delta = scanned.hash_sum - stored.hash_sum, .is_first_sum = true};
  }
  return scan;
}

}  // namespace

Result<CheckedScan> check_scan(IndexReader& reader, TableId table, IndexChecksum scanned) {
  const Result<TableTotals> stored = read_table_totals(reader, table);
  if (!stored.ok()) return stored.status();
  return compare_totals(table, *stored, scanned);
}

Result<CheckedScan> digest_table(IndexReader& reader, TableId table) {
  IndexChecksum scanned;
  uint64_t missing_count = 0;
  uint64_t trace_count = 0;
  BucketCounter buckets(reader);
  OutboxTotalsMap outboxes;
  Status status = scan_rows<disk_format::ObjectRow>(
      reader, make_row_range(RowKind::kObject, table),
      [&](std::string_view row_key, const disk_format::ObjectRow& row) {
        scanned.add_row(get_row_suffix(row_key), row);
        missing_count += is_body_missing(row) ? 1 : 0;
        trace_count += is_trace_key(get_row_suffix(row_key)) ? 1 : 0;
        buckets.count_change(row_key, nullptr, &row);
        count_outbox_row(row_key, row, true, outboxes);
        return true;
      });
  if (!status.ok()) return status;
  const Result<TableTotals> stored = read_table_totals(reader, table);
  if (!stored.ok()) return stored.status();
  CheckedScan result = compare_totals(table, *stored, scanned);
  result.trace_count = trace_count;
  if (result.check.has_passed()) return result;
  status = buckets.subtract_stored_totals(table);
  if (status.ok()) status = subtract_outbox_totals(reader, table, outboxes);
  if (!status.ok()) return status;
  result.correction = {table,
                       scanned.row_count - stored->object_count,
                       missing_count - stored->missing_count,
                       scanned.hash_sum - stored->hash_sum,
                       buckets.take_deltas(),
                       /*is_first_sum=*/false,
                       std::move(outboxes),
                       trace_count - stored->trace_count};
  return result;
}

}  // namespace picket
