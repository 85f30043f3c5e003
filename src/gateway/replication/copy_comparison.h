// Finds whether the destination already has an object, without sending its bytes.
//
// An ETag of the source proves nothing, because the native API stores any. So the source's bytes
// are read, and compared with a digest that the destination has computed.
#pragma once

#include "gateway/replication/remote_bucket.h"
#include "gateway/replication/source_object.h"

namespace picket::gateway {

enum class CopyState : uint8_t { kDifferent, kHasOtherTags, kEqual };

// A copy that is absent, or that cannot be compared, is different. Throws StatusError.
Task<CopyState> compare_copy(SourceObject& source, RemoteBucket& remote);
// Fails unless the copy has the size and the metadata of `info`.
Task<> require_attributes(const ObjectInfo& info, RemoteBucket& remote);
// Fails unless the copy in another store has the tags of `info`.
Task<> require_tags(const ObjectInfo& info, RemoteBucket& remote);

}  // namespace picket::gateway
