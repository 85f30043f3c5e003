#include "base/storage_key.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/numbers.h"
#include "base/outbox_key.h"

namespace picket {
namespace {

constexpr size_t kReclaimKeyBytes = kStorageKeyPrefixBytes + 16;

// Returns `storage_key` through the last '/' of its partition, or nothing if it has none.
std::optional<std::string_view> find_partition(std::string_view storage_key) {
  const uint32_t depth = get_partition_depth(get_bucket_id(storage_key));
  if (depth == 0) return std::nullopt;
  size_t end = kStorageKeyPrefixBytes;
  for (uint32_t index = 0; index < depth; ++index, ++end) {
    end = storage_key.find('/', end);
    if (end == std::string_view::npos) return std::nullopt;
  }
  return storage_key.substr(0, end);
}

// The shards are evenly spaced, so they lie in different groups if there are enough.
uint64_t get_shard_hash(std::string_view partition, uint64_t shard) {
  constexpr uint64_t kShardDistance = UINT64_MAX / kShardsPerPartition + 1;
  return hash_object_key(partition) + shard * kShardDistance;
}

}  // namespace

std::string make_storage_key(KeySpace space, BucketId bucket, std::string_view name) {
  std::string key;
  key.reserve(kStorageKeyPrefixBytes + name.size());
  key.push_back(to_number(space));
  append_number(key, to_number(bucket));
  key.append(name);
  return key;
}

std::string make_reclaim_key(std::string_view storage_key, Version version) {
  std::string key(1, to_number(KeySpace::kReclaim));
  append_number(key, get_placement_hash(storage_key));
  append_number(key, to_number(version.epoch));
  append_number(key, version.sequence);
  return key;
}

std::string make_history_suffix(Version version) {
  std::string suffix(1, '\0');
  append_number(suffix, ~to_number(version.epoch));
  append_number(suffix, ~version.sequence);
  return suffix;
}

std::string make_history_key(std::string_view storage_key, Version version) {
  std::string key = make_current_key(storage_key);
  key.front() = to_number(KeySpace::kHistory);
  return key + make_history_suffix(version);
}

std::string make_null_pointer_key(std::string_view storage_key) {
  return make_storage_key(KeySpace::kNullPointer, get_bucket_id(storage_key),
                          get_user_key(storage_key));
}

std::string make_current_key(std::string_view storage_key) {
  if (!is_history_key(storage_key)) return std::string(storage_key);
  return make_storage_key(KeySpace::kObject, get_bucket_id(storage_key), get_user_key(storage_key));
}

Version get_history_version(std::string_view storage_key) {
  const std::string_view bytes = storage_key.substr(storage_key.size() - 2 * sizeof(uint64_t));
  return {Epoch{~read_number(bytes)}, ~read_number(bytes.substr(sizeof(uint64_t)))};
}

std::string_view get_user_key(std::string_view storage_key) {
  if (get_key_space(storage_key) == KeySpace::kUpload) storage_key.remove_suffix(kUploadIdBytes);
  if (is_history_key(storage_key)) storage_key.remove_suffix(kHistorySuffixBytes);
  return storage_key.substr(kStorageKeyPrefixBytes);
}

std::string make_age_key(uint64_t placement_hash, GroupId group) {
  std::string key = make_storage_key(KeySpace::kPart, BucketId{}, {&kExplicitPlacementByte, 1});
  append_number(key, placement_hash);
  append_number(key, to_number(group));
  return key;
}

bool is_age_key(std::string_view storage_key) {
  return get_key_space(storage_key) == KeySpace::kPart && get_bucket_id(storage_key) == BucketId{};
}

bool is_valid_storage_key(std::string_view storage_key) {
  if (storage_key.size() <= kStorageKeyPrefixBytes || storage_key.size() > kMaxStorageKeyBytes) {
    return false;
  }
  switch (get_key_space(storage_key)) {
    case KeySpace::kObject:
    case KeySpace::kNullPointer:
      return storage_key.size() <= kStorageKeyPrefixBytes + kMaxKeyBytes;
    case KeySpace::kHistory:
      return is_history_key(storage_key) && get_user_key(storage_key).size() <= kMaxKeyBytes &&
             storage_key[storage_key.size() - kHistorySuffixBytes] == '\0';
    case KeySpace::kPart:
      return true;
    case KeySpace::kUpload:
      return storage_key.size() > kStorageKeyPrefixBytes + kUploadIdBytes;
    case KeySpace::kReclaim:
      return storage_key.size() == kReclaimKeyBytes;
    case KeySpace::kOutbox:
      return is_outbox_key(storage_key);
  }
  return false;
}

KeySpace get_key_space(std::string_view storage_key) { return KeySpace{storage_key.front()}; }

BucketId get_bucket_id(std::string_view storage_key) {
  return BucketId{read_number(storage_key.substr(1))};
}

uint64_t get_placement_hash(std::string_view storage_key) {
  const KeySpace space = get_key_space(storage_key);
  if (space == KeySpace::kReclaim) return read_number(storage_key.substr(1));
  if (space == KeySpace::kOutbox) return parse_outbox_key(storage_key).placement_hash;
  if (space == KeySpace::kPart && storage_key.size() > kStorageKeyPrefixBytes + sizeof(uint64_t) &&
      storage_key[kStorageKeyPrefixBytes] == kExplicitPlacementByte) {
    return read_number(storage_key.substr(kStorageKeyPrefixBytes + 1));
  }
  if (space == KeySpace::kUpload) storage_key.remove_suffix(kUploadIdBytes);
  if (space == KeySpace::kHistory) storage_key.remove_suffix(kHistorySuffixBytes);
  const uint64_t hash = hash_object_key(storage_key);
  const auto partition = space == KeySpace::kPart ? std::nullopt : find_partition(storage_key);
  return partition ? get_shard_hash(*partition, hash % kShardsPerPartition) : hash;
}

uint64_t hash_object_key(std::string_view storage_key) {
  return compute_checksum(storage_key.substr(kStorageKeyPrefixBytes - kBucketNameHashBytes));
}

std::optional<ShardHashes> find_shard_hashes(BucketId bucket, std::string_view prefix) {
  const std::string storage_key = make_storage_key(KeySpace::kObject, bucket, prefix);
  const std::optional<std::string_view> partition = find_partition(storage_key);
  if (!partition) return std::nullopt;
  ShardHashes hashes{};
  for (size_t shard = 0; shard < kShardsPerPartition; ++shard) {
    hashes[shard] = get_shard_hash(*partition, shard);
  }
  return hashes;
}

}  // namespace picket
