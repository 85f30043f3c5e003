#include "store/fragments/fragment_tables.h"

namespace picket {

Status FragmentTables::load(std::vector<RecoveredGroup>& groups) {
  for (const RecoveredGroup& group : groups) {
    const std::optional<FragmentTableId> id = find_fragment_table(group.group);
    if (!id) continue;
    Result<std::map<GroupId, FragmentBase>> bases =
        read_bases(*context_.index, groups_.find_table(group.group));
    if (!bases.ok()) return bases.status();
    tables_[*id] = {group.rolled_back, std::move(*bases)};
  }
  std::erase_if(groups, [](const RecoveredGroup& group) { return is_fragment_group(group.group); });
  return {};
}

void FragmentTables::set_loss_listener(std::function<void(uint64_t)> on_loss) {
  groups_.set_loss_listener([on_loss = std::move(on_loss)](GroupId group, std::string_view key) {
    if (is_fragment_group(group)) on_loss(get_fragment_hash(key));
  });
}

TableId FragmentTables::open_table(FragmentTableId table) {
  tables_.try_emplace(table);
  return groups_.open_table(get_store_group(table));
}

void FragmentTables::set_rolled_back(FragmentTableId table, bool is_rolled_back) {
  tables_[table].is_rolled_back = is_rolled_back;
  disk_format::Record record;
  record.set_type(is_rolled_back ? disk_format::RECORD_SET_ROLLED_BACK
                                 : disk_format::RECORD_CLEAR_ROLLED_BACK);
  record.set_group(to_number(get_store_group(table)));
  sequencer_.append_record(std::move(record), {});
}

void FragmentTables::write_base(FragmentTableId table, GroupId group,
                                const std::optional<FragmentBase>& base) {
  ObjectOperation operation{.row_key = make_base_row_key(open_table(table), group)};
  if (base) {
    operation.row = make_base_row(*base);
    tables_[table].bases[group] = *base;
  } else {
    operation.type = ObjectOperation::Type::kRemove;
    tables_[table].bases.erase(group);
  }
  writer_.add_operation(std::move(operation));
}

void FragmentTables::write_fragment(FragmentTableId table, const FragmentId& fragment, Buffer bytes,
                                    std::optional<Version> mark, std::function<void()> done) {
  const proto::ObjectRecord record = make_fragment_record(fragment);
  disk_format::ObjectRow row = make_object_row(record, {});
  if (mark) set_mark(row, *mark);
  writer_.add_operation({.type = ObjectOperation::Type::kInsert,
                         .row_key = make_row_key(RowKind::kObject, open_table(table), record.key()),
                         .row = std::move(row)});
  sequencer_.append_body(SegmentLog::kRestore, to_number(get_store_group(table)), record,
                         std::move(bytes),
                         [this, done = std::move(done)] { writer_.wait_until_written(done); });
}

// The cache keeps no row of a fragment table, so a merge need not update it.
void FragmentTables::read_fragment(FragmentTableId table, const FragmentId& fragment,
                                   BodyRange range, bool is_background,
                                   BodyDelayCallback on_body_delay, Store::Done<Buffer> done) {
  const bool is_searching = context_.may_find_bodies(groups_.find_table(get_store_group(table)));
  auto on_read = [done = std::move(done), is_searching](Result<ReadResult> result) {
    if (!result.ok()) return done(result.status());
    std::optional<Buffer>& bytes = result->body;
    if (!bytes && is_searching) {
      return done(Status(StatusCode::kUnavailable, "the holder still searches its body_dir"));
    }
    if (!bytes) return done(Status(StatusCode::kNotFound, "the fragment is missing"));
    done(std::move(*bytes));
  };
  reader_.read_object(make_fragment_key(fragment),
                      {.group = get_store_group(table),
                       .include_body = true,
                       .done = std::move(on_read),
                       .caching = is_background ? Caching::kOff : Caching::kOn,
                       .range = range,
                       .on_body_delay = std::move(on_body_delay)});
}

void FragmentTables::merge_list(FragmentTableId table, FragmentMerge merge,
                                std::function<void(FragmentMergeResult)> done) {
  run_merge_step(std::make_shared<ListMerger>(open_table(table), std::move(merge)),
                 std::move(done));
}

void FragmentTables::run_merge_step(const std::shared_ptr<ListMerger>& merger,
                                    std::function<void(FragmentMergeResult)> done) {
  writer_.run_task(
      [this, merger, row_limit = context_.settings.index_batch_entries](IndexUpdater& updater) {
        return merger->run_step(*context_.index, updater, row_limit);
      },
      [this, merger, done = std::move(done)](const IndexUpdate& /*update*/) {
        merger->is_finished() ? done(merger->take_result()) : run_merge_step(merger, done);
      });
}

void FragmentTables::count_missing_fragments(FragmentTableId table, HashRange range,
                                             Store::Done<FragmentCounts> done) {
  const TableId id = groups_.find_table(get_store_group(table));
  if (writer_.get_totals(id).missing_count == 0) {
    return context_.runtime.defer([done = std::move(done)] { done(FragmentCounts{}); });
  }
  auto count_rows = [this, id, range]() -> Result<FragmentCounts> {
    FragmentCounts counts;
    const Status status = scan_rows<disk_format::ObjectRow>(
        *context_.index, make_fragment_range(RowKind::kMissing, id, range),
        [&](std::string_view /*row_key*/, const disk_format::ObjectRow& row) {
          if (find_mark(row)) {
            ++counts.marked_count;
            return true;
          }
          ++counts.count;
          counts.bytes += row.size();
          counts.absent_count += row.segment() == 0 ? 1 : 0;
          return true;
        },
        &IndexReader::scan_verified_range);
    if (!status.ok()) return status;
    return counts;
  };
  context_.run_index_job(kMaintenanceQueue, std::move(count_rows), std::move(done));
}

void FragmentTables::list_marked_fragments(FragmentTableId table, HashRange range,
                                           Store::Done<KeptList> done) {
  auto list_rows = [this, id = groups_.find_table(get_store_group(table)),
                    range]() -> Result<KeptList> {
    KeptList list;
    const Status status = scan_rows<disk_format::ObjectRow>(
        *context_.index, make_fragment_range(RowKind::kObject, id, range),
        [&](std::string_view row_key, const disk_format::ObjectRow& row) {
          if (const std::optional<Version> mark = find_mark(row); mark && !is_body_missing(row)) {
            list[*mark].push_back({get_fragment_hash(get_row_suffix(row_key)), get_version(row),
                                   row.checksum(), row.size()});
          }
          return true;
        },
        &IndexReader::scan_verified_range);
    if (!status.ok()) return status;
    return list;
  };
  context_.run_index_job(kMaintenanceQueue, std::move(list_rows), std::move(done));
}

}  // namespace picket
