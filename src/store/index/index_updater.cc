#include "store/index/index_updater.h"

#include <algorithm>

#include "base/outbox_key.h"
#include "base/removal_trace.h"

namespace picket {
namespace {

void adjust_total(uint64_t& total, uint64_t amount, bool is_added) {
  total = is_added ? total + amount : total - std::min(total, amount);
}

std::string make_missing_key(std::string row_key) {
  row_key.front() = to_number(RowKind::kMissing);
  return row_key;
}

// `row` is for the body of `operation`. Returns whether it has changed.
bool update_body(ObjectOperation& operation, disk_format::ObjectRow& row) {
  using Type = ObjectOperation::Type;
  const BodyLocation location = get_location(operation.row);
  const bool is_unreadable = operation.type == Type::kMarkUnreadable;
  if ((operation.type == Type::kSetBody && !is_coded(row)) ||
      (get_location(row) == location &&
       (operation.type == Type::kDropBody || row.is_unreadable() != is_unreadable))) {
    set_location(row, operation.type == Type::kDropBody ? BodyLocation{} : location);
    row.set_is_unreadable(is_unreadable);
    operation.has_changed_row = true;
  }
  operation.is_unreadable = row.is_unreadable();
  operation.final_location = get_location(row);
  return operation.has_changed_row;
}

}  // namespace

Result<IndexUpdate> IndexUpdater::write_batch(std::span<ObjectOperation> operations,
                                              std::vector<IndexChange> changes) {
  RowChanges rows;
  std::vector<RowChange*> targets;
  targets.reserve(operations.size());
  for (const ObjectOperation& operation : operations) {
    const auto [item, is_first] = rows.try_emplace(operation.row_key);
    if (is_first && operation.is_previous_row_known) {
      item->second = {operation.previous_row, operation.previous_row, false, true};
    }
    targets.push_back(&item->second);
  }
  Status status = fetch_rows(rows);
  for (size_t index = 0; index < operations.size() && status.ok(); ++index) {
    status = execute_operation(operations[index], *targets[index], rows);
  }
  if (status.ok()) status = repeat_changes(rows);
  if (!status.ok()) return status;
  return write_rows(rows, std::move(changes), {});
}

Status IndexUpdater::fetch_rows(RowChanges& rows) {
  std::vector<std::string_view> keys;
  std::vector<RowChange*> changes;
  for (auto& [row_key, change] : rows) {
    if (change.is_known) continue;
    keys.push_back(row_key);
    changes.push_back(&change);
  }
  const Result<IndexReader::Values> values = index_.get_values(keys);
  if (!values.ok()) return values.status();
  auto value = values->begin();
  for (RowChange* change : changes) {
    if (const std::optional<std::string>& bytes = *value++) {
      Status status = parse_row(*bytes, change->before.emplace());
      if (!status.ok()) return status;
      change->after = change->before;
    }
  }
  return {};
}

// After a failed lookup, every further row reads as absent, and the batch must not be written.
class IndexUpdater::Editor final : public RowEditor {
 public:
  Editor(IndexUpdater& updater, TableId table, RowChanges& rows)
      : updater_(updater), table_(table), rows_(rows) {}

  const Row& get_row(std::string_view storage_key) override { return fetch_row(storage_key).after; }

  void set_row(std::string_view storage_key, Row row) override {
    RowChange& change = fetch_row(storage_key);
    change.after = std::move(row);
    change.is_changed = true;
  }

  // V5: returns the row for the body of `row`, whether current or not, or null.
  RowChange* find_body(std::string_view storage_key, const disk_format::ObjectRow& row) {
    const auto find_row = [&](std::string_view key) {
      RowChange& change = fetch_row(key);
      return change.after && is_same_body(*change.after, row) ? &change : nullptr;
    };
    if (RowChange* const match = find_row(storage_key)) return match;
    const std::optional<std::string> other_key = make_other_body_key(storage_key, get_version(row));
    return other_key ? find_row(*other_key) : nullptr;
  }

  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  RowChange& fetch_row(std::string_view storage_key) {
    std::string row_key = make_row_key(RowKind::kObject, table_, storage_key);
    if (const auto found = rows_.find(row_key); found != rows_.end()) return found->second;
    RowChanges fetched;
    fetched.try_emplace(std::move(row_key));
    if (status_.ok()) status_ = updater_.fetch_rows(fetched);
    return rows_.insert(fetched.extract(fetched.begin())).position->second;
  }

  IndexUpdater& updater_;
  TableId table_;
  RowChanges& rows_;
  Status status_;
};

Status IndexUpdater::execute_operation(ObjectOperation& operation, RowChange& change,
                                       RowChanges& rows) {
  using Type = ObjectOperation::Type;
  if (operation.removed_version && change.after &&
      get_version(*change.after) != *operation.removed_version) {
    return {};
  }
  Editor editor(*this, get_row_owner(operation.row_key), rows);
  const std::string_view key = get_row_suffix(operation.row_key);
  if (operation.type == Type::kPut || operation.type == Type::kRemove) {
    Row replaced = std::exchange(change.after,
                                 operation.type == Type::kPut ? Row(operation.row) : std::nullopt);
    change.is_changed = true;
    derive_rows(operation.derivation, key, std::move(replaced), editor);
  } else if (operation.type == Type::kInsert) {
    if (!change.after || change.after->segment() == 0) {
      change.after = operation.row;
    } else if (change.after->attributes().empty() || operation.row.attributes().empty()) {
      return {};
    } else {
      // E5: the row's own mark may protect it for a shorter time.
      change.after->set_attributes(operation.row.attributes());
    }
    change.is_changed = true;
  } else if (operation.type == Type::kChangeVersion) {
    change_version(*operation.derivation.entry, editor);
  } else if (operation.type == Type::kChangeCoding) {
    change_coding(operation.derivation.entry->coding_change(), *operation.coding_row, editor);
  } else if (RowChange* const match = editor.find_body(key, operation.row)) {
    match->is_changed |= update_body(operation, *match->after);
  }
  return editor.get_status();
}

Result<IndexUpdate> IndexUpdater::read_rows(const TableStep& step, RowChanges& rows) {
  IndexUpdate update;
  Status status = scan_rows<disk_format::ObjectRow>(
      index_, make_row_range(RowKind::kObject, step.key_table, step.start_after),
      [&](std::string_view row_key, const disk_format::ObjectRow& row) {
        const std::string_view key = get_row_suffix(row_key);
        if (step.key_table == step.table) {
          rows.emplace_hint(rows.end(), row_key, RowChange{.before = row, .is_known = true});
        } else {
          for (std::string& candidate : list_body_row_keys(step.table, key, get_version(row))) {
            rows.try_emplace(std::move(candidate));
          }
        }
        if (rows.size() >= step.row_limit) update.next_start_after = key;
        return !update.next_start_after;
      });
  if (status.ok()) status = fetch_rows(rows);
  if (!status.ok()) return status;
  std::erase_if(rows, [](const auto& item) { return !item.second.before; });
  update.read_row_count = rows.size();
  return update;
}

Result<IndexUpdate> IndexUpdater::link_bodies(const TableStep& source, TableId target,
                                              TableId retained, bool copies_absent_rows) {
  RowChanges source_rows;
  Result<IndexUpdate> update = read_rows(source, source_rows);
  if (!update.ok()) return update;
  RowChanges rows;
  for (const auto& [row_key, change] : source_rows) {
    rows.try_emplace(rows.end(), make_row_key(RowKind::kObject, target, get_row_suffix(row_key)));
  }
  Status status = fetch_rows(rows);
  if (!status.ok()) return status;
  RowChanges retained_rows;
  Editor editor(*this, target, rows);
  for (const auto& [row_key, source_row] : source_rows) {
    const std::string_view key = get_row_suffix(row_key);
    const disk_format::ObjectRow& held = source_row.before.value();
    RowChange* const match = editor.find_body(key, held);
    if (!editor.get_row(key) && copies_absent_rows) {
      editor.set_row(key, held);
    } else if (match == nullptr) {
      if (retained == 0 || is_outbox_key(key)) continue;
      retained_rows[make_row_key(RowKind::kObject, retained, key)] = {.after = held,
                                                                      .is_changed = true};
    } else if (is_body_missing(*match->after) && held.segment() != 0) {
      set_location(*match->after, get_location(held));
      match->after->set_is_unreadable(held.is_unreadable());
      match->is_changed = true;
    }
  }
  if (!editor.get_status().ok()) return editor.get_status();
  // An earlier pass may have retained them.
  status = fetch_rows(retained_rows);
  if (!status.ok()) return status;
  rows.merge(retained_rows);
  return write_rows(rows, {}, std::move(*update));
}

Result<IndexUpdate> IndexUpdater::remove_rows(const TableStep& step) {
  RowChanges rows;
  Result<IndexUpdate> update = read_rows(step, rows);
  if (!update.ok()) return update;
  for (auto& [row_key, change] : rows) {
    change.after.reset();
    change.is_changed = true;
  }
  if (Status status = repeat_changes(rows); !status.ok()) return status;
  return write_rows(rows, {}, std::move(*update));
}

Result<IndexUpdate> IndexUpdater::correct_totals(const TotalsCorrection& correction) {
  const auto found = totals_.tables.find(correction.table);
  if (correction.is_first_sum && (found == totals_.tables.end() || found->second.has_hash_sum)) {
    return IndexUpdate{};
  }
  TableTotals& totals = totals_.tables[correction.table];
  totals = {totals.object_count + correction.object_count_delta,
            totals.missing_count + correction.missing_count_delta,
            totals.hash_sum + correction.hash_sum_delta, /*has_hash_sum=*/true,
            totals.trace_count + correction.trace_count_delta};
  buckets_.add_deltas(correction.bucket_deltas);
  return write_rows({}, {},
                    {.changed_totals = {.tables = {{correction.table, totals}},
                                        .outboxes = correction.outbox_deltas}});
}

void IndexUpdater::count_row(std::string_view row_key, const Row& row, bool is_added,
                             IndexTotals& changed) {
  if (!row) return;
  const TableId table = get_row_owner(row_key);
  TableTotals& totals = totals_.tables[table];
  adjust_total(totals.object_count, 1, is_added);
  adjust_total(totals.trace_count, is_trace_key(get_row_suffix(row_key)) ? 1 : 0, is_added);
  adjust_total(totals.missing_count, is_body_missing(*row) ? 1 : 0, is_added);
  const uint64_t hash = hash_row(get_row_suffix(row_key), *row);
  totals.hash_sum += is_added ? hash : 0 - hash;
  changed.tables[table] = totals;
  count_outbox_row(row_key, *row, is_added, changed.outboxes);
  if (row->segment() == 0) return;
  uint64_t& bytes = totals_.segment_bytes[row->segment()];
  adjust_total(bytes, get_live_bytes(row_key, *row), is_added);
  changed.segment_bytes[row->segment()] = bytes;
}

Result<IndexUpdate> IndexUpdater::write_rows(const RowChanges& rows,
                                             std::vector<IndexChange> changes, IndexUpdate update) {
  changes.reserve(changes.size() + rows.size());
  for (const auto& [row_key, change] : rows) {
    if (!change.is_changed || (!change.before && !change.after)) continue;
    count_row(row_key, change.before, false, update.changed_totals);
    count_row(row_key, change.after, true, update.changed_totals);
    buckets_.count_change(row_key, change.before ? &*change.before : nullptr,
                          change.after ? &*change.after : nullptr);
    changes.push_back(change.after ? make_put(row_key, *change.after) : make_removal(row_key));
    if (change.after && is_body_missing(*change.after)) {
      changes.push_back(make_put(make_missing_key(row_key), *change.after));
    } else if (change.before && is_body_missing(*change.before)) {
      changes.push_back(make_removal(make_missing_key(row_key)));
    }
  }
  for (const auto& [table, totals] : update.changed_totals.tables) {
    disk_format::TableRow row;
    row.set_object_count(totals.object_count);
    row.set_trace_count(totals.trace_count);
    row.set_missing_count(totals.missing_count);
    row.set_hash_sum(totals.hash_sum);
    row.set_has_hash_sum(totals.has_hash_sum);
    const std::string row_key = make_row_key(RowKind::kTable, table);
    changes.push_back(totals.object_count == 0 ? make_removal(row_key) : make_put(row_key, row));
    if (totals.object_count != 0) continue;
    totals_.tables.erase(table);
    cancel_outbox_totals(table, totals_.outboxes, update.changed_totals.outboxes);
  }
  write_outbox_totals(update.changed_totals.outboxes, totals_.outboxes, changes);
  for (const auto& [segment, bytes] : update.changed_totals.segment_bytes) {
    disk_format::SegmentRow row;
    row.set_live_bytes(bytes);
    const std::string row_key = make_row_key(RowKind::kSegment, segment);
    changes.push_back(bytes == 0 ? make_removal(row_key) : make_put(row_key, row));
    if (bytes == 0) totals_.segment_bytes.erase(segment);
  }
  Status status = buckets_.collect_changes(changes);
  image_checksum_.collect_changes(changes);
  if (status.ok()) status = index_.write(changes);
  if (!status.ok()) return status;
  return update;
}

}  // namespace picket
