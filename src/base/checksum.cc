#include "base/checksum.h"

#include <xxhash.h>

namespace picket {

uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace picket
