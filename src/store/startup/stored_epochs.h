// What the index's last checkpoint and the state file say about the replicas on a disk.
#pragma once

#include <map>
#include <string>

#include "base/disk.h"
#include "base/types.h"
#include "store/index/key_value_index.h"

namespace picket {

inline constexpr size_t kGroupBitmapBytes = 512;

// `bitmap` has kGroupBitmapBytes.
void set_group_bit(std::string& bitmap, GroupId group);

struct StoredEpochs {
  std::map<GroupId, Epoch> groups;  // Of each one's last applied entry.
  Epoch boot_epoch{};               // Any other replica on the disk was created later.
  std::string group_bitmap;         // The state file's. Empty if unknown.
  Epoch checked_loss_epoch{};       // The disk holds no entry of a loss up to this epoch.

  [[nodiscard]] bool may_hold_group(GroupId group) const;
};

// Blocks. `index` is not yet open. What cannot be read stays empty.
StoredEpochs read_stored_epochs(Disk& disk, KeyValueIndex& index);

}  // namespace picket
