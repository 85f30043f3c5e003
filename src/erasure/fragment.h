// How fragments are named and listed, in messages and on a holder's disk.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/erasure_code.h"
#include "base/types.h"
#include "picket/buffer.h"

namespace picket {

namespace proto {
class ObjectRecord;
}

// All fragments of a body have this size. The first `code.data_count` are its consecutive slices,
// with zeros beyond its end.
inline uint32_t get_fragment_size(ErasureCode code, uint32_t body_size) {
  return static_cast<uint32_t>((uint64_t{body_size} + code.data_count - 1) / code.data_count);
}

// One fragment within its table. It does not name its object's key.
struct FragmentId {
  uint64_t placement_hash = 0;
  Version version;        // The object's.
  uint64_t checksum = 0;  // The fragment's.
  uint32_t size = 0;      // The fragment's.

  auto operator<=>(const FragmentId&) const = default;
};

// E5: the kept fragments of one range, by their marks.
using KeptList = std::map<Version, std::vector<FragmentId>>;

// Both require a record with a Coding. The first returns an invalid code unless that is well
// formed.
ErasureCode get_erasure_code(const proto::ObjectRecord& record);
FragmentId get_fragment_id(const proto::ObjectRecord& record, uint32_t index);

inline constexpr size_t kEncodedFragmentIdBytes = 36;

// `fragments` may have any order, and the result is sorted. It stores its checksum. For a large
// group, call it through run_codec_job().
Buffer encode_fragment_list(std::vector<FragmentId> fragments);
// Returns nothing unless `list` is sorted, and has no partial element.
std::optional<std::vector<FragmentId>> decode_fragment_list(std::string_view list);

}  // namespace picket
