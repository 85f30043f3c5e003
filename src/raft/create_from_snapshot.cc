// Creates a data directory offline, for rebuilding monitors whose majority is lost.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "raft/frame.h"
#include "raft/log_recovery.h"
#include "raft/replicated_log.h"

namespace picket {
namespace {

Status check_directory_is_unused(Disk& disk) {
  const Result<raft::RecoveredLog> recovered = raft::recover_log(disk);
  if (!recovered.ok()) {
    return recovered.status();
  }
  if (recovered->state.log.get_last_index() != 0 || recovered->directory.is_damaged) {
    return {StatusCode::kNotEmpty, "the data directory has a monitor's log: move it away first"};
  }
  return {};
}

}  // namespace

void ReplicatedLog::create_from_snapshot(Disk& disk, std::string_view snapshot,
                                         const std::vector<uint32_t>& monitor_ids,
                                         Disk::Done done) {
  proto::RaftRecord record;
  record.set_position(1);
  record.set_term(1);
  record.set_has_voted(true);
  record.set_trust(proto::RAFT_TRUST_EMPTY);  // Its first election must be unanimous.
  record.set_commit_index(1);
  record.set_previous_index(1);
  record.mutable_snapshot()->assign(snapshot);
  proto::RaftSnapshotHeader& header = *record.mutable_snapshot_header();
  header.set_index(1);
  header.set_term(1);
  // Directories created from different snapshots get different cluster ids, and so never mix.
  *header.mutable_configuration() = raft::make_configuration(
      compute_checksum(snapshot) | 1U, raft::MonitorIds(monitor_ids.begin(), monitor_ids.end()));
  if (!raft::is_valid_configuration(header.configuration())) {
    done({StatusCode::kInvalidArgument,
          fmt::format("monitor_ids must hold at least one id, each at most {}", kMaxMonitorId)});
    return;
  }
  if (const Status status = check_directory_is_unused(disk); !status.ok()) {
    done(status);
    return;
  }
  std::ranges::fill(disk.get_marker(), '\0');
  disk.replace_file(
      raft::kCheckpointFileName,
      Buffer::from_string(raft::encode_frame({raft::kNoLogId, record.SerializeAsString()})),
      std::move(done));
}

}  // namespace picket
