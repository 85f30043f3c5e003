// Reads a body from its segment, and verifies it.
#pragma once

#include <functional>

#include "store/group_table.h"

namespace picket {

// Reads bytes of `segment` on whichever device holds it. In a body directory, a read without
// `caching` is background work.
void read_segment(StoreContext& context, const Segment& segment, uint64_t offset, uint64_t length,
                  Caching caching, std::function<void(Result<Buffer>)> done);

// A failure may be transient, even that of a checksum. `done` may run at once. A body that is large
// or marked as unreadable bypasses the page cache, whatever `caching` says.
void read_stored_body(StoreContext& context, const SegmentPool& pool, const BodyReference& body,
                      Caching caching, std::function<void(Result<Buffer>)> done,
                      const ReadTicketPointer& ticket = nullptr);

// Reads only the blocks of an extent that hold `length` bytes at `offset` of its body. In a body
// directory it reads on from the header to them, which needs no second seek. After any
// failure, `done` gets nothing, and read_stored_body() has to decide. It may run at once.
void read_extent_range(StoreContext& context, const SegmentPool& pool, const BodyReference& body,
                       uint64_t offset, uint64_t length, const ReadTicketPointer& ticket,
                       std::function<void(std::optional<Buffer>)> done);

}  // namespace picket
