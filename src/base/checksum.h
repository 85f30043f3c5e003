// The one hash function for checksums and placement: XXH3-64. It is part of the disk format.
#pragma once

#include <cstdint>
#include <string_view>

namespace picket {

uint64_t compute_checksum(std::string_view bytes);

}  // namespace picket
