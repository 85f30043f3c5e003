#include "raft/stored_log.h"

#include <algorithm>
#include <utility>

#include "raft/log_recovery.h"

namespace picket::raft {

std::optional<std::string> assemble_command(const proto::RaftEntry& entry,
                                            std::string& partial_command) {
  partial_command += entry.command();
  if (entry.is_continued()) {
    return std::nullopt;
  }
  // A term starts with a no-op, which discards the fragments of an incomplete command.
  std::string command = std::exchange(partial_command, {});
  return entry.has_command() ? std::optional(std::move(command)) : std::nullopt;
}

std::vector<std::string> list_commands(const EntryLog& entries, uint64_t after_index,
                                       uint64_t last_index) {
  std::vector<std::string> commands;
  std::string partial_command;
  for (uint64_t index = after_index + 1; index <= last_index; ++index) {
    if (auto command = assemble_command(entries.get_entry(index), partial_command)) {
      commands.push_back(*std::move(command));
    }
  }
  return commands;
}

Result<StoredLog> read_stored_log(Disk& disk) {
  const Result<RecoveredLog> recovered = recover_log(disk);
  if (!recovered.ok()) return recovered.status();
  const EntryLog& entries = recovered->state.log;
  const uint64_t commit_index = std::min(recovered->state.commit_index, entries.get_last_index());
  const bool is_sole_member = entries.get_members_since(commit_index).size() == 1;
  const Snapshot& snapshot = entries.get_snapshot();
  const uint64_t last_index = is_sole_member ? entries.get_last_index() : commit_index;
  return StoredLog{snapshot.data, list_commands(entries, snapshot.header.index(), last_index),
                   entries.get_last_index() - last_index, recovered->directory.is_damaged};
}

}  // namespace picket::raft
