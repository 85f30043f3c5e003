// The file of `picket monitor backup`: the monitors' state, with a checksum.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/disk.h"
#include "monitor/monitor_state.h"

namespace picket {

Result<std::string> make_backup(const MonitorState& state);
// From the directory of a monitor that is not running.
Result<std::string> make_backup(Disk& disk);
// `state` must be empty.
Status load_backup(std::string_view bytes, MonitorState& state);

// Returns a backup that load_backup() accepts. Fails with kNotFound if the leader changed during
// the transfer, which must then be repeated with another `transfer_id`.
Result<std::string> download_backup(
    uint64_t transfer_id,
    const std::function<Result<proto::AdminResult>(const proto::AdminRequest&)>& run_command);

}  // namespace picket
