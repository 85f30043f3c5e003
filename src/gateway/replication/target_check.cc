#include "gateway/replication/target_check.h"

#include "base/test_hooks.h"
#include "config/status_error.h"
#include "gateway/operations/replica_requests.h"
#include "proto/admin.pb.h"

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
    if ((response.status != 400 && response.status != 404) ||
        !find_response_text(response, "Code")) {
      remote.require_success(request, response);
    }
    co_return response.is_success();
  } catch (const StatusError&) {
    co_return std::nullopt;
  }
}

}  // namespace

Task<proto::ReplicationState> fetch_replication_state(ClientCore& client, SubscriptionId id) {
  proto::AdminRequest request;
  request.set_get_replication(to_number(id));
  Completion<Result<proto::AdminResult>> query;
  client.run_command(request, query.get_callback());
  Result<proto::AdminResult> result = co_await query;
  co_return get_or_throw(std::move(result)).replication();
}

Task<> check_target(Runtime& runtime, ClientCore& client, const BucketSubscription& subscription,
                    RemoteBucket& remote, const DestinationFinder& find_destination) {
  const std::string key = kReplicationCheckKey;
  const FieldList no_headers;
  const std::string upload_id = co_await remote.create_upload(key, no_headers);
  const std::map<SubscriptionId, BucketSubscription> subscriptions =
      list_subscriptions(client.get_map());
  std::string conflict;
  for (const auto& entry : subscriptions) {
    const BucketSubscription& other = entry.second;
    if (other.id == subscription.id || !other.is_replication() ||
        other.remote_bucket != subscription.remote_bucket) {
      continue;
    }
    const std::optional<bool> is_same =
        co_await has_upload(runtime, other, find_destination, upload_id);
    if (is_same && !*is_same) continue;
    if (!is_same && other.bucket_id == subscription.bucket_id) {
      // A bucket can get a new second site while its old one is down, if their ids differ.
      const proto::ReplicationState state = co_await fetch_replication_state(client, other.id);
      if (state.remote_cluster_id() != remote.get_cluster_id()) continue;
    }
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
