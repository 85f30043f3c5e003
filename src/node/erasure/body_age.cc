#include "node/erasure/body_age.h"

#include <boost/endian/conversion.hpp>

#include "base/storage_key.h"
#include "proto/attributes.pb.h"

namespace picket {

// A chunk's key continues with its upload id: a zero byte, then 48 bits of milliseconds.
std::optional<int64_t> find_write_time_us(const proto::ObjectRecord& record) {
  const std::string& key = record.key();
  if (!is_valid_storage_key(key)) return std::nullopt;
  const KeySpace space = get_key_space(key);
  if (space == KeySpace::kObject || space == KeySpace::kHistory) {
    proto::Attributes attributes;
    return attributes.ParseFromString(record.attributes()) ? attributes.modified_time_us() : 0;
  }
  if (space != KeySpace::kPart || key.size() < kStorageKeyPrefixBytes + kUploadIdBytes ||
      key[kStorageKeyPrefixBytes] != '\0') {
    return std::nullopt;
  }
  const auto* time_ms = reinterpret_cast<const unsigned char*>(&key[kStorageKeyPrefixBytes + 1]);
  return static_cast<int64_t>(boost::endian::load_big_u48(time_ms)) * 1000;
}

}  // namespace picket
