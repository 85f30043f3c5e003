// Rebuilds a store's state from its index and from the log that follows it.
#pragma once

#include "store/store_parts.h"

namespace picket {

// Blocks. Fails with kCorruption if the index cannot be used; then call it again, with new `parts`
// and with `resets_index`. Damage that it finds is durably recorded before it returns.
// `node` is as in BodyDisk.
Result<RecoveredState> recover_store(StoreParts& parts, bool resets_index,
                                     std::optional<NodeId> node);

}  // namespace picket
