// Reads the VersionState of an ObjectRecord or an ObjectRow.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace picket {

inline constexpr size_t kMaxEncodedTagBytes = size_t{16} << 10;

// The entry that last changed a row with `version` and `state`. Unlike the version of a key's
// current row, which a promotion lowers, this always increases.
template <class State>
Version get_change_version(Version version, const State& state) {
  return std::max({version, Version{Epoch{state.move_epoch()}, state.move_sequence()},
                   Version{Epoch{state.tag_epoch()}, state.tag_sequence()}});
}

template <class Row>
Version get_change_version(const Row& row) {
  return get_change_version(get_version(row), row.version_state());
}

template <class Row>
Version get_move_version(const Row& row) {
  return {Epoch{row.version_state().move_epoch()}, row.version_state().move_sequence()};
}

// The bytes of the row's variable fields, without its key.
template <class Row>
size_t get_metadata_bytes(const Row& row) {
  return row.attributes().size() + row.version_state().tags().size() +
         sizeof(uint64_t) * row.coding().fragment_checksums().size();
}

}  // namespace picket
