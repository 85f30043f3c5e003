// The commands in a log's entries.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/disk.h"
#include "raft/entry_log.h"

namespace picket::raft {

// Returns the command that `entry` completes. `partial_command` holds its earlier fragments.
std::optional<std::string> assemble_command(const proto::RaftEntry& entry,
                                            std::string& partial_command);

// Returns those of the entries in (after_index, last_index].
std::vector<std::string> list_commands(const EntryLog& entries, uint64_t after_index,
                                       uint64_t last_index);

struct StoredLog {
  Buffer snapshot;  // Empty if the log has none.
  std::vector<std::string> commands;
  uint64_t omitted_entry_count = 0;  // Intact, but not known to be committed.
  bool is_damaged = false;
};

// Reads the directory of a monitor that is not running. It omits the commands that other members
// may have replaced, and those after any damage.
Result<StoredLog> read_stored_log(Disk& disk);

}  // namespace picket::raft
