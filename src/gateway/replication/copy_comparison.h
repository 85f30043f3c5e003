// Finds whether the destination already has an object, without sending its bytes.
//
// An ETag of the source proves nothing, because the native API stores any. So the source's bytes
// are read, and compared with a digest that the destination has computed.
#pragma once

#include "gateway/replication/remote_bucket.h"
#include "gateway/replication/source_object.h"

namespace picket::gateway {

enum class CopyState : uint8_t { kDifferent, kHasOtherTags, kEqual };

struct CopyComparison {
  CopyState state = CopyState::kDifferent;
  std::optional<Duration> copy_age;
  bool has_expiry = false;  // A lifecycle rule of the destination applies to the copy.
};

// A copy that is absent, or that cannot be compared, is different. Throws StatusError.
Task<CopyComparison> compare_copy(SourceObject& source, RemoteBucket& remote);
// For another store. Fails unless the copy has `etag` and the size of `info`, and returns whether
// it also has the metadata.
Task<bool> read_back_copy(const ObjectInfo& info, const std::string& etag, RemoteBucket& remote);
// Fails unless the copy in another store has the tags of `info`.
Task<> require_tags(const ObjectInfo& info, RemoteBucket& remote);

}  // namespace picket::gateway
