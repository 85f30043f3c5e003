#include "monitor/recovery/backup_transfers.h"

#include <fmt/format.h>

#include "monitor/recovery/backup_file.h"
#include "monitor_client/command_kind.h"

namespace picket {
namespace {

constexpr size_t kMaxTransferCount = 4;
constexpr Duration kIdleTimeout = std::chrono::seconds(60);

Status make_unknown_transfer_error() {
  return {StatusCode::kNotFound,
          "the monitor leader has changed, or has dropped the transfer of the backup"};
}

}  // namespace

Result<std::string*> BackupTransfers::open_transfer(const proto::BackupPage& page) {
  if (!transfers_.contains(page.transfer_id())) {
    if (page.offset() != 0) return make_unknown_transfer_error();
    if (transfers_.size() == kMaxTransferCount) {
      transfers_.erase(std::ranges::min_element(
          transfers_, {}, [](const auto& entry) { return entry.second.access_time; }));
    }
  }
  Transfer& transfer = transfers_[page.transfer_id()];
  transfer.access_time = view_.get_time();
  if (page.offset() <= transfer.bytes.size()) return &transfer.bytes;
  return Status(StatusCode::kInvalidArgument, fmt::format("offset {} exceeds the backup's {} bytes",
                                                          page.offset(), transfer.bytes.size()));
}

CommandResult BackupTransfers::read_page(const proto::BackupPage& page, const MonitorState& state) {
  const Result<std::string*> transfer = open_transfer(page);
  if (!transfer.ok()) return transfer.status();
  std::string& bytes = **transfer;
  if (bytes.empty()) {
    Result<std::string> backup = make_backup(state);
    if (!backup.ok()) return backup.status();
    bytes = *std::move(backup);
  }
  proto::AdminResult result;
  result.set_backup_size(bytes.size());
  result.set_backup(page.transfer_id() == 0 ? std::exchange(bytes, {})
                                            : bytes.substr(page.offset(), kBackupPageBytes));
  return result;
}

CommandResult BackupTransfers::write_page(const proto::BackupPage& page) {
  if (page.transfer_id() == 0 || page.offset() + page.data().size() > kMaxBackupBytes) {
    return Status(
        StatusCode::kInvalidArgument,
        fmt::format("an upload needs a transfer_id, and may have {} bytes", kMaxBackupBytes));
  }
  const Result<std::string*> transfer = open_transfer(page);
  if (!transfer.ok()) return transfer.status();
  // A lower offset is that of a retransmission.
  if (page.offset() == (*transfer)->size()) **transfer += page.data();
  return proto::AdminResult();
}

Result<std::string> BackupTransfers::take_upload(uint64_t transfer_id) {
  auto entry = transfers_.extract(transfer_id);
  if (entry.empty()) return make_unknown_transfer_error();
  return std::move(entry.mapped().bytes);
}

void BackupTransfers::expire_transfers() {
  std::erase_if(transfers_, [this](const auto& entry) {
    return view_.get_time() - entry.second.access_time > kIdleTimeout;
  });
}

}  // namespace picket
