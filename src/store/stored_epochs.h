// What the index's last checkpoint says about the replicas on a disk.
#pragma once

#include <map>

#include "base/types.h"
#include "store/key_value_index.h"

namespace picket {

struct StoredEpochs {
  std::map<GroupId, Epoch> groups;  // Of each one's last applied entry.
  Epoch boot_epoch{};               // Any other replica on the disk was created later.
};

// Blocks. `index` is not yet open. The result is empty if it cannot be read.
StoredEpochs read_stored_epochs(KeyValueIndex& index);

}  // namespace picket
