// A record is written only after its predecessor is durable. An invalid record with a valid one
// behind it is therefore damage, and one with nothing behind it may be a torn write. The marker
// tells the two apart for the last record, if the host has not rebooted. An unreadable block is
// always damage, because it may hold the last record.
#include "raft/log_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/recovery_reader.h"
#include "base/test_hooks.h"
#include "raft/frame.h"

namespace picket::raft {
namespace {

constexpr std::string_view kLogFilePrefix = "raft-log-";

template <class Message>
bool parse_payload(const Frame& frame, Message& message) {
  return std::in_range<int>(frame.payload.size()) &&
         message.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()));
}

// Changes nothing if `record` does not continue the recovered state.
bool apply_record(const proto::RaftRecord& record, RecoveredLog& recovered) {
  DurableState& state = recovered.state;
  const uint64_t previous_index = record.previous_index();
  if (record.position() >= kCounterLimit || record.term() >= kCounterLimit ||
      record.term() < state.term || previous_index < state.commit_index ||
      previous_index > state.log.get_last_index() || record.commit_index() < state.commit_index ||
      record.commit_index() > previous_index + record.entries().size() ||
      !proto::RaftTrust_IsValid(record.trust()) || record.trust() == proto::RAFT_TRUST_VERIFIED ||
      !are_valid_entries(record.entries(), state.log.get_term(previous_index), record.term())) {
    return false;
  }
  state.term = record.term();
  state.has_voted = record.has_voted();
  state.trust = record.trust();
  state.commit_index = record.commit_index();
  state.verifications.merge_positions(record.verifications(), record.term());
  state.stop_token = record.has_stop_token() ? std::optional(record.stop_token()) : std::nullopt;
  state.held_tokens.clear();
  for (const proto::RaftStopToken& token : record.held_tokens()) {
    state.held_tokens[token.monitor()] = token;
  }
  state.log.truncate_after(previous_index);
  for (const proto::RaftEntry& entry : record.entries()) {
    state.log.append(entry);
  }
  recovered.directory.position = record.position();
  recovered.directory.boot = record.boot();
  return true;
}

bool apply_checkpoint(const Frame& frame, RecoveredLog& recovered) {
  proto::RaftRecord record;
  if (!parse_payload(frame, record)) {
    return false;
  }
  const proto::RaftSnapshotHeader& header = record.snapshot_header();
  if (header.index() != 0) {
    if (!is_valid_snapshot_header(header, record.term())) {
      return false;
    }
    recovered.state.commit_index = header.index();
    recovered.state.log.install_snapshot(
        {header, Buffer::from_string(std::move(*record.mutable_snapshot()))});
  }
  if (!apply_record(record, recovered)) {
    recovered.state = {};
    return false;
  }
  return true;
}

// Returns false if the file is damaged.
bool replay_log_file(std::string_view bytes, uint64_t log_id, RecoveredLog& recovered) {
  bool has_gap = false;
  for (uint64_t offset = 0; offset < bytes.size();) {
    const Result<Frame> frame = decode_frame(bytes.substr(offset));
    // The log id is random, so no command inside a torn record can pass for a frame.
    if (!frame.ok() || frame->log_id != log_id) {
      has_gap = true;
      offset += kDiskBlockBytes;
      continue;
    }
    proto::RaftRecord record;
    if (has_gap || !parse_payload(*frame, record) ||
        record.position() != recovered.directory.position + 1 || !apply_record(record, recovered)) {
      return false;
    }
    offset += round_up_to_block(kFrameHeaderBytes + frame->payload.size());
  }
  return true;
}

// Returns the id of the checkpoint's log file, or kNoLogId.
Result<uint64_t> read_checkpoint(RecoveryReader& reader, const FileInfo& file,
                                 RecoveredLog& recovered) {
  const Result<Buffer> bytes = reader.read_range(file.name, 0, file.size);
  if (!bytes.ok()) {
    return bytes.status();
  }
  const Result<Frame> frame = decode_frame(bytes->view());
  if (!frame.ok() && frame.status().code() != StatusCode::kCorruption) {
    return frame.status();
  }
  recovered.directory.checkpoint = *bytes;
  if (frame.ok() && apply_checkpoint(*frame, recovered)) {
    return frame->log_id;
  }
  recovered.directory.is_damaged = true;
  return kNoLogId;
}

Status read_files(RecoveryReader& reader, const std::vector<FileInfo>& files,
                  RecoveredLog& recovered) {
  DirectoryState& directory = recovered.directory;
  const auto checkpoint = std::ranges::find(files, kCheckpointFileName, &FileInfo::name);
  const bool has_checkpoint = checkpoint != files.end();
  const Result<uint64_t> log_id =
      has_checkpoint ? read_checkpoint(reader, *checkpoint, recovered) : kNoLogId;
  if (!log_id.ok()) {
    return log_id.status();
  }
  bool is_log_file_missing = *log_id != kNoLogId;
  for (const FileInfo& file : files) {
    if (file.name == kReserveFileName) {
      directory.reserve_bytes = file.size;
    }
    directory.has_spare_inode = directory.has_spare_inode || file.name == kSpareInodeFileName;
    if (!file.name.starts_with(kLogFilePrefix)) {
      continue;
    }
    directory.log_file_names.push_back(file.name);
    if (has_checkpoint && file.name != make_log_file_name(*log_id)) {
      continue;  // An interrupted checkpoint left it behind.
    }
    const Result<Buffer> bytes = reader.read_range(file.name, 0, file.size);
    if (!bytes.ok()) {
      return bytes.status();
    }
    is_log_file_missing = false;
    // No record is written before the first checkpoint.
    const bool is_intact = has_checkpoint
                               ? replay_log_file(bytes->view(), *log_id, recovered)
                               : bytes->view().find_first_not_of('\0') == std::string_view::npos;
    directory.is_damaged = directory.is_damaged || !is_intact;
  }
  directory.is_damaged =
      directory.is_damaged || is_log_file_missing || reader.get_skipped_count() != 0;
  return {};
}

proto::RaftTrust determine_trust(const RecoveredLog& recovered, std::span<const char> memory) {
  const DirectoryState& directory = recovered.directory;
  if (directory.is_damaged) {
    PICKET_COVER("raft_damaged_log");
    return proto::RAFT_TRUST_ROLLED_BACK;
  }
  const Result<Frame> frame = decode_frame({memory.data(), memory.size()});
  proto::RaftMarker marker;
  if (directory.position == 0 || !frame.ok() || !parse_payload(*frame, marker) ||
      !proto::RaftTrust_IsValid(marker.trust())) {
    return recovered.state.trust;
  }
  if ((directory.boot == marker.boot() || directory.boot == marker.disk_boot()) &&
      directory.position >= marker.position()) {
    return marker.trust();
  }
  PICKET_COVER("raft_disk_behind_marker");
  return recovered.state.trust == proto::RAFT_TRUST_EMPTY ? proto::RAFT_TRUST_EMPTY
                                                          : proto::RAFT_TRUST_ROLLED_BACK;
}

}  // namespace

std::string make_log_file_name(uint64_t log_id) {
  return fmt::format("{}{:016x}", kLogFilePrefix, log_id);
}

Result<RecoveredLog> recover_log(Disk& disk, bool may_skip_blocks) {
  const Result<std::vector<FileInfo>> files = disk.list_files();
  if (!files.ok()) {
    return files.status();
  }
  RecoveredLog recovered;
  RecoveryReader reader(disk, may_skip_blocks);
  if (const Status status = read_files(reader, *files, recovered); !status.ok()) {
    return status;
  }
  recovered.state.trust = determine_trust(recovered, disk.get_marker());
  if (!recovered.directory.is_damaged) {
    recovered.directory.checkpoint = {};
  }
  return recovered;
}

}  // namespace picket::raft
