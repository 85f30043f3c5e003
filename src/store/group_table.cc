#include "store/group_table.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/key_groups.h"
#include "store/outbox_rows.h"
#include "store/version_entries.h"

namespace picket {
namespace {

// A row is trimmed as a whole, and a group always keeps its last one.
constexpr int kMaxRequestsPerRow = 64;

uint64_t get_live_bytes(const disk_format::EntryRow& row) {
  return picket::get_live_bytes(row.entry().object().key().size(), row.entry().object().size());
}

template <class Request>
void add_request(disk_format::RequestRow& row, const Request& request, Version version,
                 bool condition_failed, const std::optional<proto::VersionResult>& version_result) {
  if (PICKET_WEAKENED("store_forget_requests")) return;
  row.add_client_ids(request.client_id());
  row.add_request_sequences(request.request_sequence());
  row.add_epochs(to_number(version.epoch));
  row.add_sequences(version.sequence);
  row.add_conditions_failed(condition_failed);
  row.add_origin_bounds_ns(request.origin_bound_ns());
  if (!version_result || PICKET_WEAKENED("store_forget_version_result")) return;
  while (row.version_results_size() + 1 < row.sequences_size()) row.add_version_results();
  *row.add_version_results() = *version_result;
}

}  // namespace

void GroupTable::load(const disk_format::Checkpoint& checkpoint,
                      std::map<GroupId, GroupImage>& groups) {
  checkpoint_ = checkpoint;
  checkpoint_.set_format_version(kStoreFormatVersion);
  for (const disk_format::RetainedTable& retained : checkpoint_.retained_tables()) {
    register_retained_table(retained);
  }
  for (auto& [id, image] : groups) {
    Group& group = groups_[id];
    group.id = id;
    group.row = image.row;
    group.request_rows = std::move(image.request_rows);
    register_table(group);
    for (disk_format::EntryRow& row : image.entries) add_entry(group, std::move(row), true);
  }
}

void GroupTable::record_damage(const LogDamage& damage) {
  are_all_groups_damaged_ = are_all_groups_damaged_ || damage.affects_all_groups;
  for (const uint32_t id : damage.groups) get_group(GroupId{id}).is_damaged = true;
}

void GroupTable::truncate_damaged_log(GroupId id, uint64_t sequence) {
  Group& group = get_group(id);
  truncate_log(group, sequence);
  group.is_damaged = true;
}

bool GroupTable::finish_replay() {
  erase_overlapping_groups();
  const bool is_reported = !PICKET_WEAKENED("store_ignore_damage");
  const bool are_all_damaged = std::exchange(are_all_groups_damaged_, false);
  uint64_t damaged_count = 0;
  for (auto& [id, group] : groups_) {
    if (!std::exchange(group.is_damaged, false) && !are_all_damaged) continue;
    ++damaged_count;
    if (is_reported) group.row.set_rolled_back(true);
    mark_dirty(group);
  }
  if (are_all_damaged && is_reported) checkpoint_.set_damaged(true);
  if (damaged_count != 0) {
    log(LogLevel::kError, "synced data is damaged: {} of {} groups are marked as rolled back",
        damaged_count, groups_.size());
  }
  return are_all_damaged || damaged_count != 0;
}

std::vector<RecoveredGroup> GroupTable::describe_groups() const {
  std::vector<RecoveredGroup> descriptions;
  for (const auto& [id, group] : groups_) {
    RecoveredGroup& description = descriptions.emplace_back();
    description.group = id;
    description.base = group.row.base();
    description.commit_sequence = group.row.commit_sequence();
    description.rolled_back = group.row.rolled_back();
    description.needs_snapshot = group.row.needs_snapshot();
    description.has_failed_check = group.row.has_failed_check();
    for (const UnappliedEntry& entry : group.entries)
      description.log.push_back({entry.row.entry()});
  }
  return descriptions;
}

GroupTable::Group& GroupTable::get_group(GroupId id) {
  const auto [item, is_new] = groups_.try_emplace(id);
  Group& group = item->second;
  if (is_new) {
    group.id = id;
    group.row.set_table(allocate_table());
    group.row.set_rolled_back(checkpoint_.damaged());
    register_table(group);
    mark_dirty(group);
  }
  return group;
}

void GroupTable::register_table(const Group& group) {
  table_groups_[group.row.table()] = group.id;
  directory_.reset();
  group_tables_[group.id] = group.row.table();
  if (group.row.has_archive_start()) archive_starts_[group.id] = group.row.archive_start();
}

void GroupTable::register_retained_table(const disk_format::RetainedTable& retained) {
  table_groups_[retained.table()] = GroupId{retained.group()};
  directory_.reset();
  group_tables_[get_alias(retained)] = retained.table();
}

std::shared_ptr<const TableDirectory> GroupTable::get_directory() {
  if (directory_ != nullptr) return directory_;
  TableDirectory directory{table_groups_};
  for (const auto& [table, group] : table_groups_) directory.group_tables[group].push_back(table);
  return directory_ = std::make_shared<const TableDirectory>(std::move(directory));
}

void GroupTable::mark_dirty(Group& group) {
  if (!std::exchange(group.is_dirty, true)) dirty_groups_.push_back(group.id);
  writer_.schedule_batch();
}

void GroupTable::set_failed_check(GroupId id, bool has_failed_check) {
  if (find_table(id) == 0 || get_group(id).row.has_failed_check() == has_failed_check) return;
  Group& group = get_group(id);
  group.row.set_has_failed_check(has_failed_check);
  mark_dirty(group);
  // The log has no record of this.
  writer_.request_checkpoint({});
}

TableId GroupTable::allocate_table() {
  checkpoint_.set_last_table(checkpoint_.last_table() + 1);
  return checkpoint_.last_table();
}

TableId GroupTable::find_table(GroupId id) const {
  const auto found = group_tables_.find(id);
  return found == group_tables_.end() || removal_counts_.contains(id) ? 0 : found->second;
}

bool GroupTable::replay_frame(LocatedFrame& located) {
  bool is_valid = true;
  auto location = located.locations.begin();
  for (disk_format::Record& record : *located.frame.mutable_records()) {
    if (!replay_record(record, *location++)) {
      get_group(GroupId{record.group()}).is_damaged = true;
      is_valid = false;
    }
  }
  return is_valid;
}

bool GroupTable::replay_record(disk_format::Record& record, BodyLocation location) {
  const GroupId id{record.group()};
  switch (record.type()) {
    case disk_format::RECORD_ENTRY:
      return replay_entry(get_group(id), record, location);
    case disk_format::RECORD_BODY:
      if (location.segment != 0) {
        update_body(id, ObjectOperation::Type::kSetBody, record.entry().object(), location, {});
      }
      return true;
    case disk_format::RECORD_BOOT:
      set_boot(record.boot());
      checkpoint_.set_damaged(false);
      return true;
    case disk_format::RECORD_SET_ROLLED_BACK:
    case disk_format::RECORD_CLEAR_ROLLED_BACK:
    case disk_format::RECORD_SET_NEEDS_SNAPSHOT:
      replay_flag(get_group(id), record.type());
      return true;
    case disk_format::RECORD_REMOVE_GROUP:
      replay_removal(id);
      return true;
    case disk_format::RECORD_SNAPSHOT_INSTALLED:
      // Only a replay into a new index finds that the snapshot is not there.
      return get_group(id).entries.empty() &&
             get_version(get_group(id).row.base()) == get_version(record.entry().object());
    case disk_format::RECORD_COMMIT:
      replay_commit(id, get_version(record.entry().object()));
      return true;
    case disk_format::RECORD_STOP_GROUP:
      return true;
    default:
      return false;
  }
}

bool GroupTable::replay_entry(Group& group, disk_format::Record& record, BodyLocation location) {
  const proto::ObjectRecord& object = record.entry().object();
  const uint64_t sequence = object.sequence();
  const uint64_t base_sequence = group.row.base().sequence();
  if (sequence <= group.row.commit_sequence() ||
      sequence - base_sequence - 1 > group.entries.size()) {
    return false;
  }
  if (group.is_damaged || are_all_groups_damaged_) {
    // A lost record may have replaced the predecessor. One of the same epoch is still the right
    // one, because a primary gives each sequence to one entry only.
    const size_t index = sequence - base_sequence - 1;
    const uint64_t previous_epoch = index == 0
                                        ? group.row.base().epoch()
                                        : group.entries[index - 1].row.entry().object().epoch();
    if (sequence != 1 && previous_epoch != object.epoch()) return false;
  }
  truncate_log(group, sequence);
  group.row.set_commit_sequence(
      std::clamp(record.commit_sequence(), group.row.commit_sequence(), sequence));
  disk_format::EntryRow row;
  row.set_allocated_entry(record.release_entry());
  set_location(row, location);
  add_entry(group, std::move(row), false);
  return true;
}

void GroupTable::replay_flag(Group& group, disk_format::RecordType type) {
  if (type == disk_format::RECORD_SET_NEEDS_SNAPSHOT) group.row.set_needs_snapshot(true);
  group.row.set_rolled_back(type != disk_format::RECORD_CLEAR_ROLLED_BACK ||
                            group.row.needs_snapshot());
  mark_dirty(group);
}

void GroupTable::replay_removal(GroupId id) {
  if (const auto count = removal_counts_.find(id);
      count != removal_counts_.end() && --count->second == 0) {
    removal_counts_.erase(count);
  }
  erase_group(id);
}

void GroupTable::erase_group(GroupId id) {
  const auto found = groups_.find(id);
  if (found == groups_.end()) return;
  clear_group(found->second);
  writer_.add_change(make_removal(make_row_key(RowKind::kGroup, to_number(id))));
  groups_.erase(found);
}

void GroupTable::add_entry(Group& group, disk_format::EntryRow row, bool has_row) {
  pool_.pin_body(get_location(row), get_live_bytes(row));
  group.entries.push_back({std::move(row), has_row, has_row});
}

void GroupTable::release_entry(const Group& group, const UnappliedEntry& entry) {
  pool_.unpin_body(get_location(entry.row), get_live_bytes(entry.row));
  if (!entry.has_row) return;
  writer_.add_change(make_removal(
      make_row_key(RowKind::kEntry, to_number(group.id), entry.row.entry().object().sequence())));
}

void GroupTable::truncate_log(Group& group, uint64_t sequence) {
  while (!group.entries.empty() &&
         group.entries.back().row.entry().object().sequence() >= sequence) {
    release_entry(group, group.entries.back());
    group.entries.pop_back();
  }
  mark_dirty(group);
}

void GroupTable::clear_group(Group& group, TableId successor) {
  truncate_log(group, 0);
  clear_archive(group);
  group.new_requests.Clear();
  for (const RequestRowInfo& row : std::exchange(group.request_rows, {})) {
    writer_.add_change(
        make_removal(make_row_key(RowKind::kRequests, to_number(group.id), row.number)));
  }
  table_groups_.erase(group.row.table());
  directory_.reset();
  group_tables_.erase(group.id);
  if (group.row.table() != 0) writer_.drop_table(group.row.table(), successor);
  ++table_change_count_;
}

bool GroupTable::apply_entry(GroupId id, const proto::LogEntry& entry, const Buffer& body) {
  const proto::ObjectRecord& object = entry.object();
  const auto found = groups_.find(id);
  if (found == groups_.end() || found->second.entries.empty()) return false;
  Group& group = found->second;
  const UnappliedEntry& stored = group.entries.front();
  if (!is_same_body(stored.row.entry().object(), object) ||
      stored.row.entry().object().key() != object.key()) {
    return false;
  }
  for (const RowWrite& write : list_row_writes(entry)) {
    if (is_key_in_group(get_layout(), id, write.storage_key) ||
        PICKET_WEAKENED("split_applies_sibling_keys")) {
      write_row(group.row.table(), write, stored.row, body);
    }
  }
  if (is_version_change(entry) && is_key_in_group(get_layout(), id, object.key())) {
    change_version(group.row.table(), entry);
  }
  if (entry.has_coding_change()) change_codings(group, entry);
  if (entry.has_feed()) write_outbox_rows(group, entry);
  if (entry.client_id() != 0) {
    add_request(group.new_requests, entry, get_version(object),
                entry.type() == proto::ENTRY_CONDITION_FAILED, make_version_result(entry));
    if (group.new_requests.sequences_size() == kMaxRequestsPerRow) write_requests(group);
  }
  if (group.row.has_archive_start()) archive_entry(group, group.row.base().epoch(), entry);
  set_version(*group.row.mutable_base(), get_version(object));
  group.row.mutable_base()->set_map_epoch(entry.map_epoch());
  group.row.mutable_base()->set_modified_time_us(entry.modified_time_us());
  group.row.set_commit_sequence(std::max(group.row.commit_sequence(), object.sequence()));
  release_entry(group, stored);
  group.entries.pop_front();
  mark_dirty(group);
  return true;
}

void GroupTable::write_row(TableId table, const RowWrite& write,
                           const disk_format::EntryRow& stored, const Buffer& body) {
  const bool is_put = write.record != nullptr;
  ObjectOperation operation{
      .type = is_put ? ObjectOperation::Type::kPut : ObjectOperation::Type::kRemove,
      .row_key = make_row_key(RowKind::kObject, table, write.storage_key),
      .row =
          is_put ? make_object_row(*write.record, get_location(stored)) : disk_format::ObjectRow(),
      .derivation = write.derivation};
  operation.row.set_is_unreadable(stored.is_unreadable() && operation.row.segment() != 0);
  CacheEntry& cached = cache_.pin_entry(operation.row_key);
  operation.pinned_entry = &cached;
  operation.is_previous_row_known = cached.state != CacheEntry::State::kLoading &&
                                    !is_derived_key(write.storage_key) &&
                                    !writer_.is_body_changing(operation.row_key);
  if (cached.state == CacheEntry::State::kPresent) operation.previous_row = std::move(cached.row);
  cache_.set_row(cached, is_put ? &operation.row : nullptr);
  if (operation.row.segment() != 0 && body.size() == operation.row.size()) {
    cache_.set_body(cached, body);
  }
  writer_.add_operation(std::move(operation));
}

void GroupTable::change_version(TableId table, const proto::LogEntry& entry) {
  ObjectOperation operation{.type = ObjectOperation::Type::kChangeVersion,
                            .row_key = make_row_key(RowKind::kObject, table, entry.object().key()),
                            .derivation = {.entry = std::make_shared<proto::LogEntry>(entry)}};
  if (changes_current_row(entry)) {
    operation.pinned_entry = &cache_.pin_entry(operation.row_key);
    cache_.begin_change(*operation.pinned_entry);
  }
  writer_.add_operation(std::move(operation));
}

void GroupTable::change_codings(const Group& group, const proto::LogEntry& entry) {
  const auto shared_entry = std::make_shared<const proto::LogEntry>(entry);
  for (const proto::CodingChange::Row& row : shared_entry->coding_change().rows()) {
    if (!is_key_in_group(get_layout(), group.id, row.key())) continue;
    ObjectOperation operation{
        .type = ObjectOperation::Type::kChangeCoding,
        .row_key = make_row_key(RowKind::kObject, group.row.table(), row.key()),
        .derivation = {.entry = shared_entry},
        .coding_row = &row};
    operation.pinned_entry = &cache_.pin_entry(operation.row_key);
    cache_.begin_change(*operation.pinned_entry);
    writer_.add_operation(std::move(operation));
  }
  // E8: recovery replays body records before it applies entries, and a coded row takes no body.
  if (entry.coding_change().old_state() == proto::CODING_CODED &&
      !PICKET_WEAKENED("convert_back_without_checkpoint")) {
    writer_.recount_after_checkpoint(group.row.table());
  }
}

void GroupTable::write_outbox_rows(const Group& group, const proto::LogEntry& entry) {
  for (OutboxWrite& write : list_outbox_writes(entry)) {
    const std::string key = make_outbox_key(write.key);
    if (!is_key_in_group(get_layout(), group.id, key)) continue;
    ObjectOperation operation{.row_key = make_row_key(RowKind::kObject, group.row.table(), key)};
    if (write.event) {
      set_version(operation.row, write.version);
      operation.row.set_checksum(compute_checksum({}));
      operation.row.set_attributes(*std::move(write.event));
      operation.is_previous_row_known = !write.key.is_gap();
    } else {
      operation.type = ObjectOperation::Type::kRemove;
      if (!PICKET_WEAKENED("feed_trims_newer_gap")) operation.removed_version = write.version;
    }
    writer_.add_operation(std::move(operation));
  }
}

void GroupTable::drop_body(const BodyReference& body, std::function<void(bool)> done) {
  const bool has_file = pool_.find_readable(body.location, body.object.size()) != nullptr ||
                        pool_.is_in_body_directory(body.location.segment);
  update_body(body.group,
              has_file ? ObjectOperation::Type::kMarkUnreadable : ObjectOperation::Type::kDropBody,
              body.object, body.location,
              [this, group = body.group, key = body.object.key(),
               done = std::move(done)](bool has_changed_row) {
                if (has_changed_row) {
                  PICKET_COVER("store_dropped_damaged_body");
                  log(LogLevel::kWarning, "a body of group {} is damaged, and is now missing",
                      to_number(group));
                  // The log has no record of this.
                  writer_.request_checkpoint({});
                  if (on_loss_) on_loss_(group, key);
                }
                done(has_changed_row);
              });
}

void GroupTable::mark_body_readable(const BodyReference& body) {
  if (!body.is_unreadable) return;
  update_body(
      body.group, ObjectOperation::Type::kMarkReadable, body.object, body.location,
      // A body directory may have millions of these, and a crash only repeats the read.
      [this, is_rare = !pool_.is_in_body_directory(body.location.segment)](bool has_changed_row) {
        if (has_changed_row && is_rare) writer_.request_checkpoint({});
      });
}

void GroupTable::update_body(GroupId id, ObjectOperation::Type type,
                             const proto::ObjectRecord& object, BodyLocation location,
                             std::function<void(bool)> done) {
  const auto update_table = [&](TableId table, std::function<void(bool)> table_done) {
    writer_.add_operation(
        {.type = type,
         .row_key = make_row_key(RowKind::kObject, table, make_current_key(object.key())),
         .row = make_object_row(object, location),
         .done = std::move(table_done)});
  };
  const std::vector<GroupId> ids = list_body_groups(get_layout(), id, object.key());
  for (const disk_format::RetainedTable& retained : checkpoint_.retained_tables()) {
    if (std::ranges::count(ids, GroupId{retained.group()}) != 0 || get_alias(retained) == id)
      update_table(retained.table(), {});
  }
  // Of several groups, the last one has the key in its range.
  TableId last_table = 0;
  for (const GroupId group_id : ids) {
    const auto found = groups_.find(group_id);
    if (found == groups_.end()) continue;
    Group& group = found->second;
    update_entry_body(group, type, object, location);
    if (group.retaining_table != 0) update_table(group.retaining_table, {});
    if (group.installing_table != 0) {
      PICKET_COVER("store_moved_body_during_install");
      update_table(group.installing_table, {});
    }
    if (last_table != 0) update_table(last_table, {});
    last_table = group.row.table();
  }
  if (last_table != 0) return update_table(last_table, std::move(done));
  if (done) writer_.wait_until_written([done = std::move(done)] { done(false); });
}

void GroupTable::update_entry_body(Group& group, ObjectOperation::Type type,
                                   const proto::ObjectRecord& object, BodyLocation location) {
  const uint64_t index = object.sequence() - group.row.base().sequence() - 1;
  if (index >= group.entries.size()) return;
  UnappliedEntry& entry = group.entries[index];
  const BodyLocation old_location = get_location(entry.row);
  if (is_same_body(entry.row.entry().object(), object) &&
      (type == ObjectOperation::Type::kSetBody ||
       (type == ObjectOperation::Type::kDropBody && old_location == location))) {
    PICKET_COVER("store_moved_unapplied_body");
    set_location(entry.row, type == ObjectOperation::Type::kSetBody ? location : BodyLocation{});
    entry.row.clear_is_unreadable();
    pool_.pin_body(get_location(entry.row), get_live_bytes(entry.row));
    pool_.unpin_body(old_location, get_live_bytes(entry.row));
    entry.is_row_current = false;
    mark_dirty(group);
  }
}

void GroupTable::trim_requests(GroupId id, uint64_t sequence) {
  if (find_table(id) == 0) return;
  std::deque<RequestRowInfo>& rows = get_group(id).request_rows;
  for (; !rows.empty() && rows.front().last_sequence <= sequence; rows.pop_front()) {
    writer_.add_change(
        make_removal(make_row_key(RowKind::kRequests, to_number(id), rows.front().number)));
  }
}

void GroupTable::write_requests(Group& group) {
  if (group.new_requests.sequences().empty()) return;
  const uint64_t number = group.request_rows.empty() ? 1 : group.request_rows.back().number + 1;
  group.request_rows.push_back({number, std::ranges::max(group.new_requests.sequences())});
  writer_.add_change(
      make_put(make_row_key(RowKind::kRequests, to_number(group.id), number), group.new_requests));
  group.new_requests.Clear();
}

InstallTables GroupTable::begin_install(GroupId id, TableId table) {
  Group& group = get_group(id);
  group.installing_table = table;
  if (group.row.needs_snapshot() && !PICKET_WEAKENED("store_erase_wrong_index")) {
    group.retaining_table = allocate_table();
  }
  ++install_count_;
  ++table_change_count_;
  return {group.row.table(), group.retaining_table};
}

void GroupTable::finish_install(GroupId id, TableId table, const proto::LogBase& base,
                                const std::vector<proto::RequestRecord>& requests) {
  Group& group = get_group(id);
  clear_group(group, table);
  if (const TableId retained_table = std::exchange(group.retaining_table, 0)) {
    disk_format::RetainedTable& retained = *checkpoint_.add_retained_tables();
    retained.set_table(retained_table);
    retained.set_group(to_number(id));
    register_retained_table(retained);
  }
  --install_count_;
  group.installing_table = 0;
  group.row.set_table(table);
  group.row.set_needs_snapshot(false);
  group.row.set_has_failed_check(false);
  *group.row.mutable_base() = base;
  group.row.set_commit_sequence(base.sequence());
  register_table(group);
  add_requests(group, requests);
}

void GroupTable::add_requests(Group& group, const std::vector<proto::RequestRecord>& requests) {
  for (const proto::RequestRecord& request : requests) {
    add_request(
        group.new_requests, request, get_version(request), request.condition_failed(),
        request.has_version_result() ? std::optional(request.version_result()) : std::nullopt);
    if (group.new_requests.sequences_size() == kMaxRequestsPerRow) write_requests(group);
  }
}

void GroupTable::age_retained_tables(uint64_t elapsed_ms, uint64_t max_age_ms) {
  auto& tables = *checkpoint_.mutable_retained_tables();
  for (auto retained = tables.begin(); retained != tables.end();) {
    retained->set_age_ms(retained->age_ms() + elapsed_ms);
    if (writer_.get_totals(retained->table()).object_count != 0 &&
        retained->age_ms() <= max_age_ms) {
      ++retained;
      continue;
    }
    table_groups_.erase(retained->table());
    directory_.reset();
    group_tables_.erase(get_alias(*retained));
    writer_.drop_table(retained->table());
    ++table_change_count_;
    retained = tables.erase(retained);
  }
}

bool GroupTable::retains_rows(GroupId id) const {
  return !list_ancestor_tables(id).empty() ||
         std::ranges::count(checkpoint_.retained_tables(), to_number(id),
                            &disk_format::RetainedTable::group) != 0;
}

uint64_t GroupTable::count_retained_objects() const {
  uint64_t count = 0;
  for (const disk_format::RetainedTable& retained : checkpoint_.retained_tables()) {
    count += writer_.get_totals(retained.table()).count_without_traces();
  }
  return count;
}

void GroupTable::collect_changes(const disk_format::LogTail& tail,
                                 std::vector<IndexChange>& changes) {
  for (const GroupId id : std::exchange(dirty_groups_, {})) {
    const auto found = groups_.find(id);
    if (found == groups_.end() || !std::exchange(found->second.is_dirty, false)) continue;
    Group& group = found->second;
    write_requests(group);
    write_archive_row(group);
    changes.push_back(make_put(make_row_key(RowKind::kGroup, to_number(id)), group.row));
    for (UnappliedEntry& entry : group.entries) {
      if (std::exchange(entry.is_row_current, true)) continue;
      entry.has_row = true;
      changes.push_back(make_put(
          make_row_key(RowKind::kEntry, to_number(id), entry.row.entry().object().sequence()),
          entry.row));
    }
  }
  *checkpoint_.mutable_tail() = tail;
  changes.push_back(make_put(make_row_key(RowKind::kCheckpoint, 0), checkpoint_));
}

void GroupTable::visit_unapplied_puts(
    const std::function<void(GroupId, const proto::ObjectRecord&, BodyLocation)>& visit) const {
  for (const auto& [id, group] : groups_) {
    for (const UnappliedEntry& entry : group.entries) {
      if (entry.row.entry().type() != proto::ENTRY_PUT) continue;
      visit(id, entry.row.entry().object(), get_location(entry.row));
    }
  }
}

}  // namespace picket
