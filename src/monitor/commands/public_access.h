// Enforces a bucket's public-access block on its policy. The result is a flag of the policy, so a
// gateway needs only one document for a decision, and one that knows no blocks obeys them too.
#pragma once

#include "monitor/draft.h"

namespace picket {

// Fails with kPermissionDenied if `document` is a policy that the bucket's block forbids.
Status check_public_access(const MonitorTables& tables, const proto::BucketDocument& document);

// Returns the bucket's block, which may be empty, as one that a rebuild may have outdated. It
// forbids every public policy until it is put again or deleted.
proto::BucketDocument make_suspended_block(const MonitorTables& tables, BucketId bucket,
                                           Epoch epoch);
// Stores that for each bucket. Returns a clause for the rebuild's message.
std::string close_buckets(const ClusterMap& map, Epoch epoch, MonitorTables& tables);

// Call it in the draft that changes a document of `bucket`. It sets `is_blocked` of the policy.
void apply_public_access_block(Draft& draft, BucketId bucket);

}  // namespace picket
