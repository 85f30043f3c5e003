// The backups that clients are downloading or uploading in pages. They exist only in the leader's
// memory, so a client starts over after a change of leader.
#pragma once

#include <map>
#include <string>

#include "monitor/commands/admin_commands.h"

namespace picket {

class BackupTransfers {
 public:
  explicit BackupTransfers(const ClusterView& view) : view_(view) {}

  // The page at offset 0 takes a backup of `state`, and later pages are of the same backup.
  CommandResult read_page(const proto::BackupPage& page, const MonitorState& state);
  CommandResult write_page(const proto::BackupPage& page);
  Result<std::string> take_upload(uint64_t transfer_id);
  void expire_transfers();

 private:
  struct Transfer {
    std::string bytes;
    TimePoint access_time;
  };

  // Returns the bytes of the transfer of `page`. Offset 0 creates it.
  Result<std::string*> open_transfer(const proto::BackupPage& page);

  const ClusterView& view_;
  std::map<uint64_t, Transfer> transfers_;
};

}  // namespace picket
