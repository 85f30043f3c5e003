#include "cli/stored_copy.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include "config/status_error.h"
#include "store/index/rocksdb_index.h"
#include "store/key_groups.h"
#include "store/startup/open_store.h"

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

StoredCopy::StoredCopy(const std::string& data_directory, GroupLayout layout, GroupId group,
                       uint32_t retained_number)
    : layout_(layout), group_(group), loop_(get_or_throw(EventLoop::create({}))) {
  check_data_directory(data_directory);
  store_settings_.runs_maintenance = false;
  disk_ = get_or_throw(FileDisk::open(*loop_, data_directory, disk_settings_));
  store_ = get_or_throw(open_store(
      *loop_, *disk_, create_rocksdb_index(data_directory, store_settings_), store_settings_));
  state_ = store_->start({.on_durable = [] {}, .on_missing_bodies_change = [](GroupId) {}});
  const std::vector<GroupId> aliases = list_aliases(group);
  const bool has_copy = retained_number != 0
                            ? retained_number <= aliases.size()
                            : std::ranges::count(state_.groups, group, &RecoveredGroup::group) != 0;
  if (!has_copy && state_.damaged) {
    throw_error(StatusCode::kUnavailable,
                "{} has lost its index or a part of its log: it may have held this copy of group "
                "{}, which cannot be read",
                data_directory, to_number(group));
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
      if (layout.initial_count != 0 && layout.overlaps(group, other.group))
        relatives.push_back(to_number(other.group));
    }
    throw_error(StatusCode::kNotFound, "{} holds no copy of group {}{}", data_directory,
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

const StoredCopy::Changes& StoredCopy::replay_log(GroupId group) {
  const bool is_replayed = uncommitted_changes_.contains(group);
  Changes& changes = uncommitted_changes_[group];
  const auto recovered = std::ranges::find(state_.groups, group, &RecoveredGroup::group);
  if (is_replayed || recovered == state_.groups.end()) return changes;
  for (const RecoveredEntry& item : recovered->log) {
    const proto::LogEntry& entry = item.entry;
    if (entry.object().sequence() <= recovered->commit_sequence) {
      store_->apply(group, entry, {});
    } else if (!is_key_in_group(layout_, group, entry.object().key())) {
      continue;  // S20e: it is the sibling's.
    } else if (entry.type() == proto::ENTRY_PUT) {
      changes[entry.object().key()] = item;
    } else if (entry.type() == proto::ENTRY_DELETE) {
      changes[entry.object().key()].reset();
    }
  }
  return changes;
}

template <class T>
T StoredCopy::call_store(const std::function<void(Store::Done<T>)>& start_call) {
  std::optional<Result<T>> outcome;
  loop_->defer([&] {
    start_call([&](Result<T> result) {
      outcome = std::move(result);
      loop_->stop("");
    });
  });
  throw_if_failed(loop_->run());
  if (!outcome) throw_error(StatusCode::kUnavailable, "the store stopped before it answered");
  return get_or_throw(*std::move(outcome));
}

void StoredCopy::visit_records(const std::function<void(const proto::ObjectRecord&)>& visit) {
  const Changes& changes = replay_log(group_);
  ScanRequest request{.groups = {group_}, .limit = kMaxListLimit};
  for (bool has_more = true; has_more;) {
    const auto page = call_store<RecordPage>([&](auto done) { store_->scan(request, done); });
    for (const proto::ObjectRecord& record : page.records) {
      if (!changes.contains(record.key())) visit(record);
      request.start_after = record.key();
    }
    has_more = page.truncated;
  }
  for (const auto& [key, put] : changes) {
    if (put) visit(put->entry.object());
  }
}

std::optional<Buffer> StoredCopy::read_key(GroupId group, const std::string& key) {
  const Changes& changes = replay_log(group);
  const auto change = changes.find(key);
  if (change != changes.end() && change->second) return change->second->body;
  return call_store<ReadResult>([&](auto done) { store_->read_once(group, key, done); }).body;
}

std::optional<Buffer> StoredCopy::read_body(const proto::ObjectRecord& record) {
  return record.size() == 0 ? Buffer() : read_key(group_, record.key());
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
