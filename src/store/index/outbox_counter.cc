#include "store/index/outbox_counter.h"

#include "base/outbox_key.h"

namespace picket {
namespace {

constexpr uint64_t kRowOverheadBytes = 24;  // The version, the checksum and the framing.

void add_totals(OutboxTotals& totals, OutboxTotals amount, bool is_added) {
  totals.row_count += is_added ? amount.row_count : 0 - amount.row_count;
  totals.size_bytes += is_added ? amount.size_bytes : 0 - amount.size_bytes;
  totals.gap_count += is_added ? amount.gap_count : 0 - amount.gap_count;
}

}  // namespace

void count_outbox_row(std::string_view row_key, const disk_format::ObjectRow& row, bool is_added,
                      OutboxTotalsMap& totals) {
  const std::string_view key = get_row_suffix(row_key);
  if (!is_outbox_key(key)) return;
  add_totals(totals[{get_row_owner(row_key), get_subscription_id(key)}],
             {1, row_key.size() + row.attributes().size() + kRowOverheadBytes,
              parse_outbox_key(key).is_gap()},
             is_added);
}

Status subtract_outbox_totals(IndexReader& index, TableId table, OutboxTotalsMap& totals) {
  return scan_rows<disk_format::OutboxRow>(
      index, make_row_range(RowKind::kOutbox, table),
      [&](std::string_view row_key, const disk_format::OutboxRow& row) {
        add_totals(totals[{table, SubscriptionId{get_row_number(row_key)}}],
                   {row.row_count(), row.size_bytes(), row.gap_count()}, false);
        return true;
      });
}

void write_outbox_totals(OutboxTotalsMap& deltas, OutboxTotalsMap& totals,
                         std::vector<IndexChange>& changes) {
  std::erase_if(deltas, [](const auto& item) { return item.second == OutboxTotals{}; });
  for (auto& [key, delta] : deltas) {
    OutboxTotals& sum = totals[key];
    add_totals(sum, delta, true);
    // Totals that were too low (S21) must not wrap around.
    const bool is_empty =
        static_cast<int64_t>(sum.row_count) <= 0 || static_cast<int64_t>(sum.size_bytes) <= 0;
    delta = is_empty ? OutboxTotals{} : sum;
    disk_format::OutboxRow row;
    row.set_row_count(sum.row_count);
    row.set_size_bytes(sum.size_bytes);
    row.set_gap_count(sum.gap_count);
    std::string row_key = make_row_key(RowKind::kOutbox, key.first, to_number(key.second));
    changes.push_back(is_empty ? make_removal(std::move(row_key))
                               : make_put(std::move(row_key), row));
    if (is_empty) totals.erase(key);
  }
}

void cancel_outbox_totals(TableId table, const OutboxTotalsMap& totals, OutboxTotalsMap& deltas) {
  for (const auto& [key, stored] : get_table_outboxes(totals, table)) {
    add_totals(deltas[key] = {}, stored, false);
  }
}

}  // namespace picket
