// Reads a body from its segment, and decides whether a failure means that the body is lost.
//
// A body that is dropped might be the last copy, and an error such as EMFILE can hit every replica
// at once. So an I/O error counts as damage only if it repeats while another block of the same file
// is readable.
#pragma once

#include <functional>

#include "store/group_table.h"

namespace picket {

// Fails with kCorruption if the location does not hold the body. `done` may run at once.
void read_stored_body(StoreContext& context, const SegmentPool& pool, const BodyReference& body,
                      std::function<void(Result<Buffer>)> done, Caching caching = Caching::kOn);

}  // namespace picket
