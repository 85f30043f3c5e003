// V9: the trace rows, which record that versions have been destroyed.
//
// The placement hash is divided into *slots*, the ranges of the smallest groups that splits can
// make. So a slot's row is always in the group of its keys. All buckets share the rows, so their
// number is bounded, none is ever deleted, and none reveals a key.
//
// A row has no body. In its VersionState, change_time_us is the latest time at which a destroyed
// object may have been current, and the move version is the last entry that removed a key's newest
// version and promoted no object.
#pragma once

#include <string>
#include <string_view>

#include "base/group_layout.h"
#include "base/numbers.h"
#include "base/storage_key.h"

namespace picket {

// Returns the first placement hash of the slot of `storage_key`.
inline uint64_t find_trace_slot(GroupLayout layout, std::string_view storage_key) {
  unsigned depth = 0;
  while (layout.count_groups_at(depth) < kMaxGroupCount) ++depth;
  return layout.get_range(layout.find_group_at(depth, get_placement_hash(storage_key))).first;
}

inline std::string make_trace_key(uint64_t slot) {
  std::string key = make_storage_key(KeySpace::kPart, BucketId{}, {&kExplicitPlacementByte, 1});
  append_number(key, slot);
  return key;
}

// An age row's key is longer, and a versioning record's has another first byte.
inline bool is_trace_key(std::string_view storage_key) {
  return storage_key.size() == kStorageKeyPrefixBytes + 1 + sizeof(uint64_t) &&
         is_age_key(storage_key) && storage_key[kStorageKeyPrefixBytes] == kExplicitPlacementByte;
}

}  // namespace picket
