// The keys that nodes store. A storage key is one KeySpace byte, then:
//
//   kObject   bucket id (8 bytes, big-endian), the user's key
//   kUpload   bucket id, the user's key, upload id (16 bytes). It lives in the object's group.
//   kPart     bucket id, bytes of the client library's choice (chunks and the records that name
//             them). After kExplicitPlacementByte, the next 8 bytes are the placement hash.
//   kHistory  bucket id, the user's key, NUL, the inverted version (16 bytes): a noncurrent object
//             or a delete marker. It lives in the object's group.
//   kNullPointer  bucket id, the user's key. It has the version of the key's null history row.
//   kOutbox   subscription id, version (16 bytes), placement hash: one event (base/outbox_key.h)
//   kReclaim  placement hash (8 bytes) and version (16 bytes) of the record that was removed
//
// In a partitioned bucket, a key's partition is its prefix through the Nth '/'. Its placement hash
// is one of the partition's kShardsPerPartition, so a placement hash does not identify a key.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bucket_id.h"
#include "base/types.h"

namespace picket {

enum class KeySpace : char {
  kOutbox = 'e',
  kHistory = 'h',
  kNullPointer = 'n',
  kObject = 'o',
  kPart = 'p',
  kReclaim = 'r',
  kUpload = 'u',
};

inline constexpr size_t kStorageKeyPrefixBytes = 9;
inline constexpr size_t kUploadIdBytes = 16;
inline constexpr size_t kHistorySuffixBytes = 17;
inline constexpr char kExplicitPlacementByte = 1;
inline constexpr size_t kShardsPerPartition = 8;

std::string make_storage_key(KeySpace space, BucketId bucket, std::string_view name);
// Returns the key of the reclaim record for `version` of `storage_key`, which is in the same group.
std::string make_reclaim_key(std::string_view storage_key, Version version);

// In a request, a history key names a version whether it is current or not. With one of these two,
// it names the key's null version or its current object.
inline constexpr Version kNullVersionSelector{};
inline constexpr Version kCurrentVersionSelector{Epoch{UINT64_MAX}, UINT64_MAX};

std::string make_history_suffix(Version version);
// `storage_key` is a valid key in kObject or kHistory. The results are for the same user's key.
std::string make_history_key(std::string_view storage_key, Version version);
std::string make_null_pointer_key(std::string_view storage_key);
// Returns any key outside kHistory unchanged. Segments record a body under this key.
std::string make_current_key(std::string_view storage_key);

[[nodiscard]] inline bool is_history_key(std::string_view storage_key) {
  return storage_key.starts_with(to_number(KeySpace::kHistory)) &&
         storage_key.size() > kStorageKeyPrefixBytes + kHistorySuffixBytes;
}
// Requires is_history_key().
Version get_history_version(std::string_view storage_key);
// Returns the user's key in a valid key of kObject, kHistory, kNullPointer or kUpload.
std::string_view get_user_key(std::string_view storage_key);
// Returns the key of a group's age row (jobs/expiry/group_ages.h): a kPart key of bucket 0, which
// never exists. `placement_hash` must be in the group's range.
std::string make_age_key(uint64_t placement_hash, GroupId group);
bool is_age_key(std::string_view storage_key);

bool is_valid_storage_key(std::string_view storage_key);

// These require a valid key. Reclaim keys and outbox keys have no bucket.
KeySpace get_key_space(std::string_view storage_key);
BucketId get_bucket_id(std::string_view storage_key);
uint64_t get_placement_hash(std::string_view storage_key);
// The hash of a whole key of KeySpace::kObject. It is the same in a bucket that is created again.
uint64_t hash_object_key(std::string_view storage_key);

using ShardHashes = std::array<uint64_t, kShardsPerPartition>;
// Returns the placement hashes that the objects whose keys start with `prefix` can have, or nothing
// if `prefix` does not contain a whole partition.
std::optional<ShardHashes> find_shard_hashes(BucketId bucket, std::string_view prefix);

}  // namespace picket
