#include "store/stored_epochs.h"

#include "store/index_image.h"

namespace picket {

StoredEpochs read_stored_epochs(KeyValueIndex& index) {
  if (!index.open_read_only().ok()) return {};
  const Result<IndexImage> image = load_index_image(index);
  if (!image.ok() || !image->checkpoint) return {};
  StoredEpochs epochs{.boot_epoch = Epoch{image->checkpoint->boot().boot_id()}};
  for (const auto& [id, group] : image->groups) epochs.groups[id] = Epoch{group.row.base().epoch()};
  return epochs;
}

}  // namespace picket
