#include "cli/stored_copy.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/version_state.h"
#include "cli/run_loop.h"
#include "config/status_error.h"
#include "store/index/index_rows.h"
#include "store/index/rocksdb_index.h"
#include "store/key_groups.h"
#include "store/startup/open_store.h"
#include "store/startup/state_file.h"
#include "store/version_entries.h"

namespace picket {
namespace {

// Opening a store would create one in any directory, and writes files that the node must own.
void check_data_directory(const std::string& path) {
  struct stat attributes{};
  if (stat((path + "/" + kIndexLockFileName).c_str(), &attributes) != 0) {
    throw_error(StatusCode::kNotFound, "{} is not a node's data directory: cannot access {} in it",
                path, kIndexLockFileName);
  }
  if (attributes.st_uid != geteuid()) {
    throw_error(StatusCode::kPermissionDenied,
                "{} belongs to user {}: run the command as that user, not as user {}", path,
                attributes.st_uid, geteuid());
  }
}

}  // namespace

StoredCopy::StoredCopy(const std::string& data_directory, const std::string& body_directory,
                       GroupLayout layout, AssembleBody assemble_body)
    : data_directory_(data_directory),
      layout_(layout),
      assemble_body_(std::move(assemble_body)),
      loop_(get_or_throw(EventLoop::create({}))) {
  check_data_directory(data_directory);
  store_settings_.runs_maintenance = false;
  disk_ = get_or_throw(FileDisk::open(*loop_, data_directory, disk_settings_));
  if (!body_directory.empty()) {
    if (access((body_directory + "/" + kBodyStateFileName).c_str(), F_OK) != 0) {
      throw_error(StatusCode::kNotFound, "{} is not a node's body_dir: cannot access {} in it",
                  body_directory, kBodyStateFileName);
    }
    store_settings_.waits_for_lost_bodies = true;
    body_disk_ = get_or_throw(FileDisk::open(*loop_, body_directory, disk_settings_));
  }
  store_ =
      get_or_throw(open_store(*loop_, *disk_, create_rocksdb_index(data_directory, store_settings_),
                              store_settings_, {body_disk_.get(), std::nullopt, "--body-dir"}));
  state_ = store_->start({.on_durable = [] {}, .on_missing_bodies_change = [](GroupId) {}});
}

std::vector<GroupId> StoredCopy::list_groups() const {
  std::vector<GroupId> groups;
  std::ranges::transform(state_.groups, std::back_inserter(groups), &RecoveredGroup::group);
  return groups;
}

void StoredCopy::select_group(GroupId group, uint32_t retained_number) {
  group_ = group;
  const std::vector<GroupId> aliases = list_aliases(group);
  const bool has_copy = retained_number != 0
                            ? retained_number <= aliases.size()
                            : std::ranges::count(state_.groups, group, &RecoveredGroup::group) != 0;
  if (!has_copy && state_.damaged) {
    throw_error(StatusCode::kUnavailable,
                "{} has lost its index or a part of its log: it may have held this copy of group "
                "{}, which cannot be read",
                data_directory_, to_number(group));
  }
  if (retained_number != 0) {
    if (!has_copy) {
      throw_error(StatusCode::kNotFound,
                  "--retained is {}, but the disk retains {} copies of group {}", retained_number,
                  aliases.size(), to_number(group));
    }
    group_ = aliases[aliases.size() - retained_number];
  } else if (!has_copy) {
    std::vector<uint32_t> relatives;
    for (const RecoveredGroup& other : state_.groups) {
      if (layout_.initial_count != 0 && layout_.overlaps(group, other.group))
        relatives.push_back(to_number(other.group));
    }
    throw_error(StatusCode::kNotFound, "{} holds no copy of group {}{}", data_directory_,
                to_number(group),
                relatives.empty()
                    ? ""
                    : fmt::format(". Because of splits, its keys are in the copies of groups {}",
                                  relatives));
  }
}

std::optional<Version> StoredCopy::get_last_version() const {
  const auto recovered = std::ranges::find(state_.groups, group_, &RecoveredGroup::group);
  if (recovered == state_.groups.end()) return std::nullopt;
  return recovered->log.empty() ? get_version(recovered->base)
                                : get_version(recovered->log.back().entry.object());
}

bool StoredCopy::is_rolled_back() const {
  const auto recovered = std::ranges::find(state_.groups, group_, &RecoveredGroup::group);
  return recovered != state_.groups.end() && recovered->rolled_back;
}

std::vector<GroupId> StoredCopy::list_aliases(GroupId group) const {
  std::vector<GroupId> aliases;
  for (const RetainedCopy& copy : state_.retained_copies) {
    if (copy.group == group) aliases.push_back(copy.alias);
  }
  return aliases;
}

template <class T>
T StoredCopy::call_store(const std::function<void(Store::Done<T>)>& start_call) {
  return get_or_throw(run_loop_until_done<T>(*loop_, start_call));
}

class StoredCopy::ChangeEditor final : public RowEditor {
 public:
  ChangeEditor(StoredCopy& copy, GroupId group, Changes& changes)
      : copy_(copy), group_(group), changes_(changes) {}

  const Row& get_row(std::string_view storage_key) override {
    const auto [entry, is_new] = changes_.rows.try_emplace(std::string(storage_key));
    if (!is_new) return entry->second;
    // A read would resolve a history key to the current row too.
    const auto page = copy_.call_store<RecordPage>([&](auto done) {
      copy_.store_->scan({.groups = {group_}, .prefix = entry->first, .limit = 1}, done);
    });
    if (!page.records.empty() && page.records.front().key() == storage_key) {
      entry->second = make_object_row(page.records.front(), {});
    }
    return entry->second;
  }

  void set_row(std::string_view storage_key, Row row) override {
    changes_.rows[std::string(storage_key)] = std::move(row);
  }

  void apply_entry(const RecoveredEntry& item) {
    if (is_version_change(item.entry)) change_version(item.entry, *this);
    for (const RowWrite& write : list_row_writes(item.entry)) {
      Row replaced = get_row(write.storage_key);
      set_row(write.storage_key, write.record ? Row(make_object_row(*write.record, {})) : Row());
      if (write.record) changes_.bodies[get_version(*write.record)] = item.body;
      derive_rows(write.derivation, write.storage_key, std::move(replaced), *this);
    }
  }

 private:
  StoredCopy& copy_;
  GroupId group_;
  Changes& changes_;
};

const StoredCopy::Changes& StoredCopy::replay_log(GroupId group) {
  const bool is_replayed = uncommitted_changes_.contains(group);
  Changes& changes = uncommitted_changes_[group];
  const auto recovered = std::ranges::find(state_.groups, group, &RecoveredGroup::group);
  if (is_replayed || recovered == state_.groups.end()) return changes;
  for (const RecoveredEntry& item : recovered->log) {
    if (item.entry.object().sequence() <= recovered->commit_sequence) {
      store_->apply(group, item.entry, {});
    } else if (is_key_in_group(layout_, group, item.entry.object().key())) {
      // S20e: any other entry is the sibling's.
      ChangeEditor(*this, group, changes).apply_entry(item);
    }
  }
  return changes;
}

bool StoredCopy::has_intact_index() {
  replay_log(group_);
  const SnapshotId snapshot = store_->open_snapshot(group_);
  const auto digest =
      call_store<GroupDigest>([&](auto done) { store_->compute_digest(snapshot, done); });
  store_->close_snapshot(snapshot);
  return digest.check.has_passed();
}

void StoredCopy::visit_records(const std::function<void(const proto::ObjectRecord&)>& visit) {
  const Changes& changes = replay_log(group_);
  ScanRequest request{.groups = {group_}, .limit = kMaxListLimit};
  for (bool has_more = true; has_more;) {
    const auto page = call_store<RecordPage>([&](auto done) { store_->scan(request, done); });
    for (const proto::ObjectRecord& record : page.records) {
      if (!changes.rows.contains(record.key())) visit(record);
      request.start_after = record.key();
    }
    has_more = page.truncated;
  }
  for (const auto& [key, row] : changes.rows) {
    if (row) visit(make_object_record(make_row_key(RowKind::kObject, 0, key), *row));
  }
}

std::optional<Buffer> StoredCopy::read_key(GroupId group, const std::string& key) {
  const Changes& changes = replay_log(group);
  if (const auto change = changes.rows.find(key); change != changes.rows.end() && change->second) {
    const auto body = changes.bodies.find(get_version(*change->second));
    if (body != changes.bodies.end()) return body->second;
  }
  const auto result =
      call_store<ReadResult>([&](auto done) { store_->read_once(group, key, done); });
  if (result.body || !result.record || !result.record->has_coding()) return result.body;
  return assemble_body_(*result.record);
}

std::optional<Buffer> StoredCopy::read_body(const proto::ObjectRecord& record) {
  if (record.size() == 0) return Buffer();
  // An uncommitted entry may have promoted it. The index then has it in the history.
  const bool has_moved = get_move_version(record) != Version() &&
                         !replay_log(group_).bodies.contains(get_version(record));
  return read_key(group_,
                  has_moved ? make_history_key(record.key(), get_version(record)) : record.key());
}

std::optional<Buffer> StoredCopy::find_body(GroupId group, const std::string& key) {
  std::vector<GroupId> copies;
  for (std::optional<GroupId> id = group; id; id = layout_.find_parent(*id)) {
    std::ranges::copy(list_aliases(*id), std::back_inserter(copies));
    if (std::ranges::count(state_.groups, *id, &RecoveredGroup::group) != 0) copies.push_back(*id);
  }
  for (const GroupId copy : copies) {
    if (std::optional<Buffer> body = read_key(copy, key)) return body;
  }
  return std::nullopt;
}

}  // namespace picket
