#include "monitor/recovery/backup_file.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "raft/stored_log.h"

namespace picket {

Status load_backup(std::string_view bytes, MonitorState& state) {
  proto::MonitorBackup backup;
  if (!backup.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      backup.checksum() != compute_checksum(backup.state())) {
    return {StatusCode::kCorruption, "the backup is damaged, or is not a monitor backup"};
  }
  if (Status status = state.load_snapshot(backup.state()).status(); !status.ok()) return status;
  if (!state.get_map().groups.empty()) return {};
  return {StatusCode::kInvalidArgument,
          "the backup is of empty monitors: give an earlier one, or omit --backup"};
}

Result<std::string> make_backup(const MonitorState& state) {
  if (state.get_map().groups.empty()) {
    return Status(StatusCode::kUnavailable,
                  "the cluster has no groups yet, so a rebuild could not use its backup");
  }
  proto::MonitorBackup backup;
  proto::StateChange encoded = encode_state(state.get_map(), state.get_tables());
  encoded.clear_replies();
  backup.set_state(encoded.SerializeAsString());
  backup.set_checksum(compute_checksum(backup.state()));
  return backup.SerializeAsString();
}

Result<DirectoryBackup> make_backup(Disk& disk, bool force) {
  const Result<raft::StoredLog> log = raft::read_stored_log(disk);
  if (!log.ok()) return log.status();
  MonitorState state;
  if (!log->snapshot.view().empty()) {
    if (Status status = state.load_snapshot(log->snapshot.view()).status(); !status.ok()) {
      return status;
    }
  }
  state.apply_commands(log->commands);
  const uint64_t epoch = to_number(state.get_map().epoch);
  std::string warning;
  if (log->is_damaged) {
    warning =
        fmt::format("the backup's log is damaged, and lacks every change after epoch {}", epoch);
    if (!force) {
      return Status(StatusCode::kCorruption, warning + ": give a newer backup, or add --force");
    }
  } else if (log->omitted_entry_count != 0) {
    warning = fmt::format(
        "the backup ends at epoch {}: it omits {} later entries, which the other monitors may have "
        "replaced",
        epoch, log->omitted_entry_count);
  }
  if (state.get_map().groups.empty()) {
    return Status(StatusCode::kInvalidArgument,
                  "the directory of the backup holds no monitor's state, or one without groups");
  }
  return DirectoryBackup{*make_backup(state), std::move(warning)};
}

// A retry of the first page makes a new leader take another backup under the same `transfer_id`,
// and the client may still get the old leader's reply. Only the checksum shows that.
Result<std::string> download_backup(
    uint64_t transfer_id,
    const std::function<Result<proto::AdminResult>(const proto::AdminRequest&)>& run_command) {
  proto::AdminRequest request;
  request.mutable_get_backup()->set_transfer_id(transfer_id);
  std::string backup;
  for (uint64_t size_bytes = 1; backup.size() < size_bytes;) {
    request.mutable_get_backup()->set_offset(backup.size());
    const Result<proto::AdminResult> page = run_command(request);
    if (!page.ok()) return page.status();
    backup += page->backup();
    size_bytes = page->backup_size();
  }
  MonitorState state;
  const Status status = load_backup(backup, state);
  if (status.ok() || PICKET_WEAKENED("backup_without_check")) return backup;
  return Status(StatusCode::kNotFound, "cannot use the downloaded pages: " + status.message());
}

}  // namespace picket
