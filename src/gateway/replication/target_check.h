// Checks the destination's bucket with a multipart upload, which leaves no object.
#pragma once

#include "gateway/feed/destination_table.h"
#include "gateway/replication/remote_bucket.h"

namespace picket::gateway {

using DestinationFinder =
    std::function<Result<std::shared_ptr<Destination>>(const BucketSubscription&)>;

// Fails unless the key of `remote` may write, and no other replication of the cluster leads to that
// bucket. Two would delete or overwrite each other's copies. One store can have many URLs, so each
// other destination is asked whether it has the upload. Throws StatusError.
Task<> check_target(Runtime& runtime, const ClusterMap& map, const BucketSubscription& subscription,
                    RemoteBucket& remote, const DestinationFinder& find_destination);

}  // namespace picket::gateway
