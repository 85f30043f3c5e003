// V3: set_versioning() puts one empty record for its bucket, so that a rebuild of the monitors
// finds that state on the nodes even if the bucket has had no write since. Like an age row, it is
// in bucket 0, and full disks admit it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/numbers.h"
#include "base/storage_key.h"

namespace picket {

inline std::string make_versioning_record_prefix() {
  return make_storage_key(KeySpace::kPart, BucketId{}, "v");
}

inline std::string make_versioning_record_key(BucketId bucket) {
  std::string key = make_versioning_record_prefix();
  append_number(key, to_number(bucket));
  return key;
}

// Returns the bucket, or nothing for any other key.
inline std::optional<BucketId> parse_versioning_record_key(std::string_view key) {
  const std::string prefix = make_versioning_record_prefix();
  if (!key.starts_with(prefix) || key.size() != prefix.size() + sizeof(BucketId))
    return std::nullopt;
  return BucketId{read_number(key.substr(prefix.size()))};
}

}  // namespace picket
