// Rebuilds a store's state from its index and from the log that follows it.
#pragma once

#include "store/startup/open_store.h"
#include "store/store_parts.h"

namespace picket {

// Blocks. Fails with kCorruption if the index cannot be used; then call it again, with new `parts`
// and with `resets_index`. Damage that it finds is durably recorded before it returns.
Result<RecoveredState> recover_store(StoreParts& parts, bool resets_index,
                                     const BodyDisk& body_disk);

}  // namespace picket
