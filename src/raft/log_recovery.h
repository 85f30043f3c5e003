// Reads a monitor's data directory at start-up, and decides how far to trust it (S16).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/disk.h"
#include "raft/raft_core.h"

namespace picket::raft {

inline constexpr const char* kCheckpointFileName = "raft-checkpoint";
inline constexpr const char* kReserveFileName = "raft-reserve";
// A checkpoint needs two new inodes, and the reserve file holds only one.
inline constexpr const char* kSpareInodeFileName = "raft-spare-inode";
// A checkpoint with this log id has no log file.
inline constexpr uint64_t kNoLogId = 0;

std::string make_log_file_name(uint64_t log_id);

// The state of the files, as opposed to that of the protocol.
struct DirectoryState {
  uint64_t position = 0;
  uint64_t boot = 0;
  std::vector<std::string> log_file_names;
  uint64_t reserve_bytes = 0;  // 0 if there is no reserve file.
  bool has_spare_inode = false;
  bool is_damaged = false;
  Buffer checkpoint;  // Kept only if the directory is damaged.
};

struct RecoveredLog {
  DurableState state;
  DirectoryState directory;
};

// Fails only for an I/O error or an unknown format version. Damage shortens the log and marks it
// as rolled back. So do a few unreadable blocks if `may_skip_blocks`. Otherwise they fail with
// kUnavailable.
Result<RecoveredLog> recover_log(Disk& disk, bool may_skip_blocks = false);

}  // namespace picket::raft
