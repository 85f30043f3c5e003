#include "store/startup/stored_epochs.h"

#include "store/index/index_image.h"
#include "store/startup/state_file.h"

namespace picket {

void set_group_bit(std::string& bitmap, GroupId group) {
  char& byte = bitmap[to_number(group) / 8 % kGroupBitmapBytes];
  byte = static_cast<char>(byte | (1 << (to_number(group) % 8)));
}

bool StoredEpochs::may_hold_group(GroupId group) const {
  if (groups.contains(group) || group_bitmap.size() != kGroupBitmapBytes) return true;
  std::string bitmap = group_bitmap;
  set_group_bit(bitmap, group);
  return bitmap == group_bitmap;
}

StoredEpochs read_stored_epochs(Disk& disk, KeyValueIndex& index) {
  StoredEpochs epochs;
  RecoveryReader reader(disk, false);
  if (const auto state = read_state_file(reader); state.ok()) {
    epochs.group_bitmap = state->group_bitmap();
    epochs.checked_loss_epoch = Epoch{state->checked_loss_epoch()};
  }
  if (!index.open_read_only().ok()) return epochs;
  const Result<IndexImage> image = load_index_image(index);
  if (!image.ok() || !image->checkpoint) return epochs;
  epochs.boot_epoch = Epoch{image->checkpoint->boot().boot_id()};
  for (const auto& [id, group] : image->groups) epochs.groups[id] = Epoch{group.row.base().epoch()};
  return epochs;
}

}  // namespace picket
