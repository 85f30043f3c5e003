// The file of `picket monitor backup`: the monitors' state, with a checksum.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/disk.h"
#include "monitor/monitor_state.h"

namespace picket {

Result<std::string> make_backup(const MonitorState& state);

struct DirectoryBackup {
  std::string bytes;
  std::string warning;  // Empty if `bytes` has every change of the directory.
};

// From the directory of a monitor that is not running. A damaged one needs `force`.
Result<DirectoryBackup> make_backup(Disk& disk, bool force);

// `state` must be empty.
Status load_backup(std::string_view bytes, MonitorState& state);

// Returns a backup that load_backup() accepts. Fails with kNotFound if the leader changed during
// the transfer, which must then be repeated with another `transfer_id`.
Result<std::string> download_backup(
    uint64_t transfer_id,
    const std::function<Result<proto::AdminResult>(const proto::AdminRequest&)>& run_command);

}  // namespace picket
