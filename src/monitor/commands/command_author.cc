#include "monitor/commands/command_author.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

Status check_webhook_prefixes(const ClusterMap& map, const proto::AdminRequest& request) {
  const auto bucket = map.bucket_ids.find(request.change_subscriptions().bucket());
  if (bucket == map.bucket_ids.end()) return {};
  for (const Subscription& subscription : map.buckets.at(bucket->second).subscriptions) {
    if (subscription.is_replication() ||
        std::ranges::count(request.authorized_prefixes(), subscription.prefix) > 0 ||
        PICKET_WEAKENED("change_unauthorized_webhook")) {
      continue;
    }
    return {StatusCode::kConditionFailed, "another change of the webhooks came first"};
  }
  return {};
}

}  // namespace

Status check_command_author(const Draft& draft, const proto::AdminRequest& request) {
  if (request.author_key_id().empty()) return {};
  const auto& keys = draft.get_tables().access_keys;
  const auto key = keys.find(request.author_key_id());
  if ((key == keys.end() || key->second.is_suspended()) &&
      !PICKET_WEAKENED("command_of_revoked_key")) {
    return {StatusCode::kPermissionDenied, "the request's access key is revoked or suspended"};
  }
  return request.has_change_subscriptions() ? check_webhook_prefixes(draft.get_map(), request)
                                            : Status();
}

}  // namespace picket
