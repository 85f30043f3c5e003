// Checks the destination's bucket with a multipart upload, which leaves no object.
#pragma once

#include "gateway/feed/destination_table.h"
#include "gateway/replication/remote_bucket.h"
#include "proto/replication.pb.h"

namespace picket::gateway {

using DestinationFinder =
    std::function<Result<std::shared_ptr<Destination>>(const BucketSubscription&)>;

// Throws StatusError.
Task<proto::ReplicationState> fetch_replication_state(ClientCore& client, SubscriptionId id);

// Fails unless the key of `remote` may write, and no other replication of the cluster leads to that
// bucket. Two would delete or overwrite each other's copies. One store can have many URLs, so each
// other destination is asked whether it has the upload. Throws StatusError.
Task<> check_target(Runtime& runtime, ClientCore& client, const BucketSubscription& subscription,
                    RemoteBucket& remote, const DestinationFinder& find_destination);

}  // namespace picket::gateway
