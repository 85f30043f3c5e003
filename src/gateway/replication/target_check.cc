#include "gateway/replication/target_check.h"

#include "base/test_hooks.h"
#include "config/status_error.h"
#include "gateway/operations/replica_requests.h"

namespace picket::gateway {
namespace {

constexpr Duration kLookupTimeout = std::chrono::seconds(10);

// Returns nothing if the destination gives no definite answer.
Task<std::optional<bool>> has_upload(Runtime& runtime, const BucketSubscription& subscription,
                                     const DestinationFinder& find_destination,
                                     const std::string& upload_id) {
  try {
    const std::shared_ptr<Destination> destination = get_or_throw(find_destination(subscription));
    RemoteBucket remote(runtime, *destination->http, destination->signer,
                        subscription.remote_bucket);
    HttpRequest request = remote.make_request("GET", kReplicationCheckKey);
    request.head.query.add_field("uploadId", upload_id);
    request.deadline = runtime.get_time() + kLookupTimeout;
    const HttpResponse response = co_await remote.send_request(request);
    if (response.status != 400 && response.status != 404) remote.require_success(request, response);
    co_return response.is_success();
  } catch (const StatusError&) {
    co_return std::nullopt;
  }
}

}  // namespace

Task<> check_target(Runtime& runtime, const ClusterMap& map, const BucketSubscription& subscription,
                    RemoteBucket& remote, const DestinationFinder& find_destination) {
  const std::string key = kReplicationCheckKey;
  const FieldList no_headers;
  const std::string upload_id = co_await remote.create_upload(key, no_headers);
  const std::map<SubscriptionId, BucketSubscription> subscriptions = list_subscriptions(map);
  std::string conflict;
  for (const auto& entry : subscriptions) {
    const BucketSubscription& other = entry.second;
    if (other.id == subscription.id || !other.is_replication() ||
        other.remote_bucket != subscription.remote_bucket) {
      continue;
    }
    const std::optional<bool> is_same =
        co_await has_upload(runtime, other, find_destination, upload_id);
    // A bucket must be able to get a new second site while its old one is down.
    if (!is_same.value_or(other.bucket_id != subscription.bucket_id)) continue;
    conflict = fmt::format(
        "bucket {:?} is already replicated to {:?}, which {}", other.bucket_name, other.name,
        is_same ? "is the same bucket" : "does not answer, and may be the same bucket");
    break;
  }
  co_await remote.abort_upload(key, upload_id);
  if (!conflict.empty() && !PICKET_WEAKENED("replica_target_shared")) {
    throw StatusError({StatusCode::kAlreadyExists, conflict});
  }
}

}  // namespace picket::gateway
