// The calls that get, put and delete the documents that configure a bucket.
//
// A document must not give its author a right that it lacks: a policy needs the rights to publish
// and to get its objects, and a lifecycle rule the right to delete or abort what it expires.
#include "gateway/auth/authorization.h"
#include "gateway/configuration/bucket_configuration.h"
#include "gateway/operations/operations.h"
#include "gateway/transfer/payload.h"

namespace picket::gateway {
namespace {

Task<BucketId> resolve_bucket(Exchange& exchange) {
  Completion<Result<BucketInfo>> lookup;
  exchange.client.stat_bucket(exchange.request.bucket, lookup.get_callback());
  const Result<BucketInfo> info = co_await lookup;
  check_status(info.status(), kNoSuchBucket);
  const std::optional<BucketId> id = find_bucket_id(exchange.client, exchange.request.bucket);
  if (!id) throw_s3_error(kNoSuchBucket, "bucket {:?} was deleted", exchange.request.bucket);
  co_return *id;
}

Task<std::string> load_text(Exchange& exchange, proto::DocumentKind kind,
                            const ErrorKind& not_found) {
  const BucketId id = co_await resolve_bucket(exchange);
  const DocumentPointer document = co_await exchange.services.configuration.get_document(id, kind);
  if (document->text.empty()) throw_s3_error(not_found, "the bucket has no such configuration");
  co_return document->text;
}

Task<std::string> receive_text(Exchange& exchange, size_t max_bytes) {
  const ExpectedDigests expected = ExpectedDigests::from_request(exchange.request);
  std::string text = co_await read_document(exchange, expected, max_bytes);
  co_return text;
}

Task<> store_text(Exchange& exchange, proto::DocumentKind kind, const std::string& text) {
  const BucketId id = co_await resolve_bucket(exchange);
  const BucketConfiguration::Write write{
      {id, kind}, text, exchange.access_key->get_id(), exchange.make_write_options()};
  co_await exchange.services.configuration.write_document(write);
}

Task<> delete_text(Exchange& exchange, proto::DocumentKind kind) {
  const std::string no_text;
  co_await store_text(exchange, kind, no_text);
  exchange.status = 204;
}

}  // namespace

Task<> get_bucket_cors(Exchange& exchange) {
  std::string text = co_await load_text(exchange, proto::DOCUMENT_CORS, kNoSuchCors);
  exchange.set_xml_body(std::move(text));
}

Task<> put_bucket_cors(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxCorsBytes);
  const std::string normalized_text = format_cors_rules(parse_cors_rules(text));
  co_await store_text(exchange, proto::DOCUMENT_CORS, normalized_text);
}

Task<> delete_bucket_cors(Exchange& exchange) {
  return delete_text(exchange, proto::DOCUMENT_CORS);
}

Task<> get_bucket_policy(Exchange& exchange) {
  std::string text = co_await load_text(exchange, proto::DOCUMENT_POLICY, kNoSuchPolicy);
  exchange.set_body("application/json", std::move(text));
}

Task<> put_bucket_policy(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxPolicyBytes);
  const BucketPolicy policy = parse_bucket_policy(text);
  for (const BucketPolicy::Resource& resource : policy.resources) {
    if (resource.bucket != exchange.request.bucket) {
      throw_s3_error(kMalformedPolicy, "a Resource names the bucket {:?}, and not {:?}",
                     resource.bucket, exchange.request.bucket);
    }
    require_rights(exchange, kPublishRight, resource.bucket, resource.key);
    require_rights(exchange, kGetRight, resource.bucket, resource.key);
  }
  co_await store_text(exchange, proto::DOCUMENT_POLICY, text);
  exchange.status = 204;
}

Task<> delete_bucket_policy(Exchange& exchange) {
  return delete_text(exchange, proto::DOCUMENT_POLICY);
}

Task<> get_bucket_lifecycle(Exchange& exchange) {
  std::string text = co_await load_text(exchange, proto::DOCUMENT_LIFECYCLE, kNoSuchLifecycle);
  exchange.set_xml_body(std::move(text));
}

Task<> put_bucket_lifecycle(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxLifecycleBytes);
  const LifecycleRules rules = parse_lifecycle_rules(text);
  const std::string& bucket = exchange.request.bucket;
  for (const LifecycleRule& rule : rules) {
    if (rule.ages.object_days) require_rights(exchange, kDeleteRight, bucket, rule.prefix);
    if (rule.ages.upload_days) require_rights(exchange, kPutRight, bucket, rule.prefix);
  }
  const std::string normalized_text = format_lifecycle_rules(rules);
  co_await store_text(exchange, proto::DOCUMENT_LIFECYCLE, normalized_text);
}

Task<> delete_bucket_lifecycle(Exchange& exchange) {
  return delete_text(exchange, proto::DOCUMENT_LIFECYCLE);
}

}  // namespace picket::gateway
