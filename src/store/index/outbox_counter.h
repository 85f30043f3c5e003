// Maintains the index rows that total each subscription's outbox rows in each table. A start loads
// all of them, so a node finds its backlogs without a scan.
#pragma once

#include <map>
#include <ranges>
#include <string_view>
#include <utility>
#include <vector>

#include "store/index/index_rows.h"

namespace picket {

using OutboxTotalsMap = std::map<std::pair<TableId, SubscriptionId>, OutboxTotals>;

// Adds an object row to `totals`, or subtracts it modulo 2^64, if it is an outbox row.
void count_outbox_row(std::string_view row_key, const disk_format::ObjectRow& row, bool is_added,
                      OutboxTotalsMap& totals);

// Subtracts the stored totals of `table` from `totals`, modulo 2^64. Blocks.
Status subtract_outbox_totals(IndexReader& index, TableId table, OutboxTotalsMap& totals);

// Adds `deltas` to `totals`, and replaces each by its sum. Appends the rows that have changed.
void write_outbox_totals(OutboxTotalsMap& deltas, OutboxTotalsMap& totals,
                         std::vector<IndexChange>& changes);

// Adds to `deltas` whatever makes the totals of `table` zero.
void cancel_outbox_totals(TableId table, const OutboxTotalsMap& totals, OutboxTotalsMap& deltas);

inline auto get_table_outboxes(const OutboxTotalsMap& totals, TableId table) {
  return std::ranges::subrange(totals.lower_bound({table, {}}),
                               totals.lower_bound({table + 1, {}}));
}

}  // namespace picket
