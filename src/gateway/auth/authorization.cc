#include "gateway/auth/authorization.h"

#include <algorithm>

#include "gateway/configuration/bucket_configuration.h"

namespace picket::gateway {
namespace {

[[noreturn]] void refuse_read(const Exchange& exchange, std::string_view bucket,
                              std::string_view key) {
  throw_s3_error(kAccessDenied, "{} may not get {:?} in bucket {:?}, or it does not exist",
                 exchange.access_key ? "access key " + exchange.access_key->get_id()
                                     : "a request that is not signed",
                 key, bucket);
}

}  // namespace

bool has_rights(const Exchange& exchange, Rights rights, std::string_view bucket,
                std::string_view key) {
  return exchange.access_key && exchange.access_key->has_rights(rights, bucket, key);
}

void require_rights(const Exchange& exchange, Rights rights, std::string_view bucket,
                    std::string_view key) {
  if (has_rights(exchange, rights, bucket, key)) return;
  if (!exchange.access_key) throw_s3_error(kAccessDenied, "the request is not signed");
  throw_s3_error(kAccessDenied, "access key {} lacks the right {} for {:?}",
                 exchange.access_key->get_id(), format_rights(rights),
                 key.empty() ? std::string(bucket) : fmt::format("{}/{}", bucket, key));
}

void check_expected_owner(const Exchange& exchange, const FieldList& fields) {
  for (const std::string_view name :
       {"x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner"}) {
    const std::optional<std::string_view> owner_id = fields.find_value(name);
    if (!owner_id || *owner_id == exchange.services.shared.settings.owner_id) continue;
    throw_s3_error(kAccessDenied, "{} is {:?}, which differs from gateway_owner_id", name,
                   *owner_id);
  }
}

Task<> authorize_read(Exchange& exchange) {
  const Request& request = exchange.request;
  const std::optional<std::string_view> version_id = request.query.find_value("versionId");
  if (has_rights(exchange, get_read_rights(version_id.has_value()), request.bucket, request.key)) {
    co_return;
  }
  // No policy allows reading versions. A bucket that never had versioning has only "null".
  if (version_id.value_or(kNullVersionId) != kNullVersionId) {
    refuse_read(exchange, request.bucket, request.key);
  }
  BucketConfiguration& configuration = exchange.services.configuration;
  const std::string_view bucket = request.bucket;
  const std::optional<BucketId> id = co_await configuration.find_bucket(bucket);
  if (!id) refuse_read(exchange, request.bucket, request.key);
  const DocumentPointer document =
      co_await get_request_document(exchange, *id, proto::DOCUMENT_POLICY);
  const std::optional<IpAddress> source = find_source_address(
      exchange.get_remote_address(), request.headers.get_value("x-forwarded-for"),
      exchange.services.shared.trusted_proxies);
  if (document->is_blocked || !document->policy.allows_read(request.bucket, request.key, source)) {
    if (!exchange.access_key) configuration.require_fresh_copy();
    if (!source &&
        std::ranges::any_of(document->policy.statements, &BucketPolicy::Statement::has_condition)) {
      throw_s3_error(kAccessDenied,
                     "no aws:SourceIp condition holds, because the request's address may be a "
                     "proxy's; see the setting gateway_trusted_proxies");
    }
    refuse_read(exchange, request.bucket, request.key);
  }
  if (document->is_suspended) {
    throw_s3_error(kServiceUnavailable, "the bucket's policy is suspended until it is put again");
  }
  // Otherwise anyone could have a public object served as a script or a page.
  if (std::ranges::any_of(request.query,
                          [](const Field& field) { return field.name.starts_with("response-"); })) {
    throw_s3_error(kInvalidRequest, "response- parameters need an access key with the right get");
  }
  exchange.public_bucket_id = id;
}

Task<DocumentPointer> get_request_document(const Exchange& exchange, BucketId bucket,
                                           proto::DocumentKind kind) {
  DocumentPointer document;
  if (exchange.deferred_check) document = exchange.deferred_check->find_document(bucket, kind);
  if (!document) document = co_await exchange.services.configuration.get_document(bucket, kind);
  co_return document;
}

void check_lookup(const Exchange& exchange, const Status& status, std::string_view bucket,
                  std::string_view key) {
  // The lookup may have followed the name to a new bucket, to which the policy does not apply.
  if (exchange.public_bucket_id) {
    const std::optional<BucketId> id = find_bucket_id(exchange.client, bucket);
    if (!id) refuse_read(exchange, bucket, key);
    if (id != exchange.public_bucket_id) {
      throw_s3_error(kServiceUnavailable, "bucket {:?} was replaced during the request", bucket);
    }
  }
  if (status.code() == StatusCode::kNotFound && !has_rights(exchange, kListRight, bucket, key)) {
    refuse_read(exchange, bucket, key);
  }
  if (status.code() != StatusCode::kInvalidRange) check_status(status);
}

}  // namespace picket::gateway
