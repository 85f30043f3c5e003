// The keys that nodes store. A storage key is one KeySpace byte, then:
//
//   kObject   bucket id (8 bytes, big-endian), the user's key
//   kUpload   bucket id, the user's key, upload id (16 bytes). It lives in the object's group.
//   kPart     bucket id, bytes of the client library's choice (chunks and the records that name
//             them). After kExplicitPlacementByte, the next 8 bytes are the placement hash.
//   kReclaim  placement hash (8 bytes) and version (16 bytes) of the record that was removed
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace picket {

enum class KeySpace : char { kObject = 'o', kUpload = 'u', kPart = 'p', kReclaim = 'r' };

inline constexpr size_t kStorageKeyPrefixBytes = 9;
inline constexpr size_t kUploadIdBytes = 16;
inline constexpr char kExplicitPlacementByte = 1;

// Returns an id whose serial number is `step` above that of `previous`, or nothing if that needs
// more than its 5 bytes. The last 3 bytes are a hash of `name`, and placement ignores the rest. A
// key of a bucket that is created again thus stays in its group, where its versions keep
// increasing.
std::optional<BucketId> make_bucket_id(std::string_view name, BucketId previous, uint64_t step = 1);

std::string make_storage_key(KeySpace space, BucketId bucket, std::string_view name);
// Returns the key of the reclaim record for `version` of `storage_key`, which is in the same group.
std::string make_reclaim_key(std::string_view storage_key, Version version);

bool is_valid_storage_key(std::string_view storage_key);

// These require a valid key. A reclaim key has no bucket.
KeySpace get_key_space(std::string_view storage_key);
BucketId get_bucket_id(std::string_view storage_key);
uint64_t get_placement_hash(std::string_view storage_key);

}  // namespace picket
