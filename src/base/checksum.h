// The one hash function for checksums and placement: XXH3-64. It is part of the disk format.
#pragma once

#include <cstdint>
#include <string_view>

#include "picket/buffer.h"

namespace picket {

uint64_t compute_checksum(std::string_view bytes);

// Hashes `body` on the calling thread. The result has the same bytes, and it and its copies store
// their checksum, so that an event loop can check a large body without reading it.
Buffer attach_checksum(const Buffer& body);
// Returns the checksum that `body` stores, and otherwise computes it. A proper slice stores none.
uint64_t get_checksum(const Buffer& body);

}  // namespace picket
