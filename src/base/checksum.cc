#include "base/checksum.h"

#include <xxhash.h>
#ifdef __x86_64__
// Replaces XXH3_64bits() with the variant that selects the CPU's widest vector instructions.
#include <xxh_x86dispatch.h>
#endif

namespace picket {
namespace {

// The deleter of a Buffer's owner. A field in Buffer would enlarge every cached object.
struct StoredChecksum {
  void operator()(const void* /*bytes*/) { body = {}; }

  Buffer body;
  uint64_t checksum = 0;
};

}  // namespace

uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

Buffer attach_checksum(const Buffer& body) {
  return {std::shared_ptr<const void>(body.data(), StoredChecksum{body, get_checksum(body)}),
          body.view()};
}

uint64_t get_checksum(const Buffer& body) {
  const auto* stored = std::get_deleter<StoredChecksum>(body.owner());
  const bool is_stored =
      stored != nullptr && stored->body.data() == body.data() && stored->body.size() == body.size();
  return is_stored ? stored->checksum : compute_checksum(body.view());
}

}  // namespace picket
