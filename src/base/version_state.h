// Reads the VersionState of an ObjectRecord or an ObjectRow.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace picket {

inline constexpr size_t kMaxEncodedTagBytes = size_t{16} << 10;

template <class Row>
Version get_move_version(const Row& row) {
  return {Epoch{row.version_state().move_epoch()}, row.version_state().move_sequence()};
}

template <class Row>
Version get_tag_version(const Row& row) {
  return {Epoch{row.version_state().tag_epoch()}, row.version_state().tag_sequence()};
}

// The entry that last changed the row. Unlike the version of a key's current row, which a promotion
// lowers, this always increases.
template <class Row>
Version get_change_version(const Row& row) {
  return std::max({get_version(row), get_move_version(row), get_tag_version(row)});
}

// The bytes of the row's variable fields, without its key.
template <class Row>
size_t get_metadata_bytes(const Row& row) {
  return row.attributes().size() + row.version_state().tags().size();
}

}  // namespace picket
