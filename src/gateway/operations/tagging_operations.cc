// The calls on an object's tags.
#include "client/records/version_id.h"
#include "gateway/auth/authorization.h"
#include "gateway/operations/document_calls.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "gateway/protocol/tags.h"

namespace picket::gateway {
namespace {

// A tag can make a lifecycle rule destroy a noncurrent version, so tagging one needs purge. Returns
// the condition under which the sender may tag `target`.
Task<VersionCondition> authorize_tagging(Exchange& exchange, const ObjectTarget& target) {
  if (target.version_id.empty() || has_rights(exchange, kPurgeRight, target.bucket, target.key)) {
    co_return VersionCondition();
  }
  Completion<Result<ObjectInfo>> lookup;
  exchange.client.stat(target.bucket, target.key, lookup.get_callback());
  const Result<ObjectInfo> info = co_await lookup;
  if (info.status().code() != StatusCode::kNotFound) check_status(info.status());
  if (!info.ok() || (info->version_id != target.version_id &&
                     format_version_id(info->version) != target.version_id)) {
    refuse_version(exchange, target, kPurgeRight);
  }
  co_return VersionCondition{.change_version = info->change_version};
}

Task<> store_tags(Exchange& exchange, const Tags& tags) {
  const ObjectTarget target = ObjectTarget::from_request(exchange.request);
  require_version_support(exchange);
  for (int attempt = 0;; check_attempt_count(++attempt)) {
    const VersionCondition condition = co_await authorize_tagging(exchange, target);
    Completion<Result<WriteInfo>> write;
    exchange.client.set_tags(target.bucket, target.key, target.version_id, tags,
                             {condition, exchange.make_write_options().is_cancelled},
                             write.get_callback());
    const Result<WriteInfo> tagged = co_await write;
    if (tagged.status().code() == StatusCode::kConditionFailed) continue;
    if (tagged.status().code() == StatusCode::kNotFound && reads_history(exchange, target)) {
      co_await refuse_absent_target(exchange, target);
      continue;
    }
    check_status(tagged.status(), target.version_id.empty() ? kNoSuchKey : kNoSuchVersion);
    co_return report_read_version(exchange, tagged->version_id);
  }
}

}  // namespace

Task<> get_object_tagging(Exchange& exchange) {
  const ObjectInfo info = co_await require_object(exchange);
  report_read_version(exchange, info.version_id);
  exchange.set_xml_body(format_tagging(info.tags));
}

Task<> put_object_tagging(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxTaggingBytes);
  const Tags tags = parse_tagging(text, kMaxTagCount);
  co_await store_tags(exchange, tags);
}

Task<> delete_object_tagging(Exchange& exchange) {
  const Tags no_tags;
  co_await store_tags(exchange, no_tags);
  exchange.status = 204;
}

}  // namespace picket::gateway
