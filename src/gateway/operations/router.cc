#include "gateway/operations/router.h"

#include <algorithm>

#include "gateway/auth/authorization.h"
#include "gateway/operations/feature_check.h"
#include "gateway/operations/operations.h"
#include "gateway/operations/replica_requests.h"

namespace picket::gateway {
namespace {

using enum Target;

constexpr std::string_view kCopySource = "x-amz-copy-source";
constexpr std::string_view kReadParameters = "partNumber versionId response-*";
constexpr std::string_view kAclHeaders = "x-amz-acl x-amz-grant-*";
constexpr std::string_view kReadHeaders = "if-*";

// The first route that matches is taken, so those with a subresource come first. A route whose
// headers start with x-amz-copy-source needs that header. mc sends `metadata` and `withUpdatedAt`,
// with which only MinIO adds fields to a response, and works without those fields.
constexpr auto kRoutes = std::to_array<Route>({
    {"GetObjectTagging", "GET", kObject, "tagging", get_object_tagging, kGetRight, "versionId"},
    {"GetObjectAttributes", "GET", kObject, "attributes", get_object_attributes, kGetRight,
     "versionId", "x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"},
    {"GetObjectAcl", "GET", kObject, "acl", get_object_acl, kGetRight, "versionId"},
    {"ListParts", "GET", kObject, "uploadId", list_parts, kPutRight,
     "max-parts part-number-marker"},
    {"GetObject", "GET", kObject, "", get_object, kGetRight, kReadParameters, kReadHeaders},
    {"HeadObject", "HEAD", kObject, "", get_object, kGetRight, kReadParameters, kReadHeaders},
    {"PutObjectTagging", "PUT", kObject, "tagging", put_object_tagging, kPutRight, "versionId"},
    {"PutObjectAcl", "PUT", kObject, "acl", put_acl, kPutRight, "versionId", kAclHeaders},
    {"UploadPartCopy", "PUT", kObject, "uploadId", upload_part_copy, kPutRight, "partNumber",
     "x-amz-copy-source x-amz-copy-source-if-* x-amz-copy-source-range"},
    {"UploadPart", "PUT", kObject, "uploadId", upload_part, kPutRight, "partNumber"},
    {"CopyObject", "PUT", kObject, "", copy_object, kPutRight, "",
     "x-amz-copy-source x-amz-copy-source-if-* x-amz-metadata-directive if-match if-none-match "
     "x-amz-tagging"},
    {"PutObject", "PUT", kObject, "", put_object, kPutRight, "",
     "if-match if-none-match x-amz-picket-metadata x-amz-tagging"},
    {"AbortMultipartUpload", "DELETE", kObject, "uploadId", abort_multipart_upload, kPutRight},
    {"DeleteObjectTagging", "DELETE", kObject, "tagging", delete_object_tagging, kPutRight,
     "versionId"},
    {"DeleteObject", "DELETE", kObject, "", delete_object, kDeleteRight, "versionId",
     "if-match x-amz-bypass-governance-retention"},
    {"CreateMultipartUpload", "POST", kObject, "uploads", create_multipart_upload, kPutRight, "",
     "x-amz-metadata-directive x-amz-picket-metadata x-amz-tagging"},
    {"CompleteMultipartUpload", "POST", kObject, "uploadId", complete_multipart_upload, kPutRight,
     "", "if-match if-none-match x-amz-mp-object-size"},

    {"ListObjectsV2", "GET", kBucket, "list-type", list_objects_v2, kListRight,
     "prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner metadata"},
    {"ListObjectVersions", "GET", kBucket, "versions", list_object_versions,
     kListRight | kHistoryRight,
     "prefix delimiter encoding-type max-keys key-marker version-id-marker"},
    {"ListMultipartUploads", "GET", kBucket, "uploads", list_multipart_uploads, kListRight,
     "prefix delimiter encoding-type max-uploads key-marker upload-id-marker"},
    {"GetBucketLocation", "GET", kBucket, "location", get_bucket_location, kAnyRight},
    {"GetBucketVersioning", "GET", kBucket, "versioning", get_bucket_versioning, kAnyRight},
    {"GetObjectLockConfiguration", "GET", kBucket, "object-lock", get_object_lock_configuration,
     kAnyRight},
    {"GetBucketCors", "GET", kBucket, "cors", get_bucket_cors, kAnyRight},
    {"GetBucketPolicy", "GET", kBucket, "policy", get_bucket_policy, kConfigureRight},
    {"GetBucketLifecycle", "GET", kBucket, "lifecycle", get_bucket_lifecycle, kConfigureRight,
     "withUpdatedAt"},
    {"GetBucketTagging", "GET", kBucket, "tagging", get_bucket_tagging, kConfigureRight},
    {"GetPublicAccessBlock", "GET", kBucket, "publicAccessBlock", get_public_access_block,
     kConfigureRight},
    {"GetBucketOwnershipControls", "GET", kBucket, "ownershipControls", get_ownership_controls,
     kConfigureRight},
    {"GetBucketPolicyStatus", "GET", kBucket, "policyStatus", get_bucket_policy_status,
     kConfigureRight},
    {"GetBucketNotificationConfiguration", "GET", kBucket, "notification", get_bucket_notification,
     kConfigureRight},
    {"GetBucketAcl", "GET", kBucket, "acl", get_bucket_acl, kAnyRight},
    {"GetBucketEncryption", "GET", kBucket, "encryption", get_bucket_encryption, kAnyRight},
    {"ListObjects", "GET", kBucket, "", list_objects, kListRight,
     "prefix delimiter encoding-type max-keys marker"},
    {"HeadBucket", "HEAD", kBucket, "", head_bucket, kAnyRight},
    {"PutBucketVersioning", "PUT", kBucket, "versioning", put_bucket_versioning, kConfigureRight},
    {"PutBucketCors", "PUT", kBucket, "cors", put_bucket_cors, kConfigureRight},
    {"PutBucketPolicy", "PUT", kBucket, "policy", put_bucket_policy, kConfigureRight, "",
     "x-amz-confirm-remove-self-bucket-access"},
    {"PutBucketLifecycle", "PUT", kBucket, "lifecycle", put_bucket_lifecycle, kConfigureRight, "",
     "x-amz-transition-default-minimum-object-size"},
    {"PutBucketTagging", "PUT", kBucket, "tagging", put_bucket_tagging, kConfigureRight},
    {"PutPublicAccessBlock", "PUT", kBucket, "publicAccessBlock", put_public_access_block,
     kConfigureRight},
    {"PutBucketOwnershipControls", "PUT", kBucket, "ownershipControls", put_ownership_controls,
     kConfigureRight},
    {"PutBucketNotificationConfiguration", "PUT", kBucket, "notification", put_bucket_notification,
     kConfigureRight, "", "x-amz-skip-destination-validation"},
    {"PutBucketAcl", "PUT", kBucket, "acl", put_acl, kConfigureRight, "", kAclHeaders},
    {"CreateBucket", "PUT", kBucket, "", create_bucket, kPutRight | kConfigureRight, "",
     kAclHeaders},
    {"DeleteBucketCors", "DELETE", kBucket, "cors", delete_bucket_cors, kConfigureRight},
    {"DeleteBucketPolicy", "DELETE", kBucket, "policy", delete_bucket_policy, kConfigureRight},
    {"DeleteBucketLifecycle", "DELETE", kBucket, "lifecycle", delete_bucket_lifecycle,
     kConfigureRight},
    {"DeleteBucketTagging", "DELETE", kBucket, "tagging", delete_bucket_tagging, kConfigureRight},
    {"DeletePublicAccessBlock", "DELETE", kBucket, "publicAccessBlock", delete_public_access_block,
     kConfigureRight},
    {"DeleteBucketOwnershipControls", "DELETE", kBucket, "ownershipControls",
     delete_ownership_controls, kConfigureRight},
    {"DeleteBucket", "DELETE", kBucket, "", delete_bucket, kConfigureRight},
    {"DeleteObjects", "POST", kBucket, "delete", delete_objects, kDeleteRight | kPurgeRight, "",
     "x-amz-bypass-governance-retention"},
    {"PostObject", "POST", kBucket, "", post_object, kPutRight},

    {"ListBuckets", "GET", kService, "", list_buckets, kAnyRight,
     "prefix max-buckets continuation-token bucket-region"},
    // A preflight has no signature.
    {"Preflight", "OPTIONS", kObject, "", answer_preflight, 0},
});

const Route& kPreflightRoute = kRoutes.back();

bool matches_route(const Route& route, const Request& request) {
  const Target target = request.bucket.empty() ? kService : request.key.empty() ? kBucket : kObject;
  return route.target == target && route.method == request.method &&
         (route.subresource.empty() || request.query.contains(route.subresource)) &&
         (!route.headers.starts_with(kCopySource) || request.headers.contains(kCopySource));
}

const Route* match_route(const Request& request) {
  const auto* route = std::ranges::find_if(
      kRoutes, [&](const Route& entry) { return matches_route(entry, request); });
  return route == kRoutes.end() ? nullptr : route;
}

// `cors_check` began after the request's arrival, so its success saves another check.
Task<> authenticate_request(Exchange& exchange, const std::optional<DeferredCheck>& cors_check) {
  const Request& request = exchange.request;
  const SignatureClaim claim = parse_signature_claim(request, exchange.get_wall_time());
  if (!claim.is_v4) {
    if (const Route* route = match_route(request))
      check_v2_parameters(request, claim, route->parameters);
  }
  std::shared_ptr<AccessKey> key;
  if (exchange.deferred_check) key = exchange.deferred_check->find_key(claim.access_key_id);
  if (cors_check && cors_check->has_succeeded()) key = cors_check->find_key(claim.access_key_id);
  if (!key) key = co_await exchange.services.cache.find_key(claim.access_key_id);
  verify_signature(request, claim, *key);
  exchange.access_key = std::move(key);
  exchange.access_key->check_expiry(exchange.get_wall_time());
  if (claim.is_v4 && request.headers.get_value("x-amz-content-sha256").starts_with("STREAMING-")) {
    exchange.chunk_verifier.emplace(exchange.access_key->get_signing_key(claim.scope), claim);
  }
}

bool is_form_upload(const Request& request) {
  return request.method == "POST" && !request.bucket.empty() && request.key.empty() &&
         !request.query.contains("delete");
}

bool is_listing_route(const Route& route) { return (route.rights & ~kHistoryRight) == kListRight; }

// With a version id, the right history stands in for get, and purge for delete.
Rights get_route_rights(const Route& route, const Request& request) {
  if (!request.query.contains("versionId")) return route.rights;
  if (route.rights == kDeleteRight) return kDeleteRight | kPurgeRight;
  return route.rights == kGetRight ? get_read_rights(true) : route.rights;
}

void check_route_rights(const Exchange& exchange, const Route& route) {
  const Request& request = exchange.request;
  if (!exchange.access_key) throw_s3_error(kAccessDenied, "the request is not signed");
  if (route.target == kService) return;
  // The other calls on a bucket concern no key, or check each of their keys.
  const bool is_listing = is_listing_route(route);
  if (route.target == kBucket && !is_listing &&
      exchange.access_key->has_rights_for_some_prefix(route.rights, request.bucket)) {
    return;
  }
  require_rights(exchange, get_route_rights(route, request), request.bucket,
                 is_listing ? request.query.get_value("prefix") : request.key);
}

}  // namespace

const Route& find_route(const Request& request) {
  if (request.method == kPreflightRoute.method) return kPreflightRoute;
  const Route* route = match_route(request);
  if (route == nullptr) {
    throw_s3_error(kNotImplemented, "{:?} is not supported for this resource", request.method);
  }
  // A form has fields in place of headers, and its policy does not cover the query.
  for (const auto& [name, value] : request.query) {
    const bool is_supported = (!name.empty() && name == route->subresource) || name == "x-id" ||
                              is_signature_parameter(request, name) ||
                              is_listed(route->parameters, name) ||
                              (is_header_parameter(request, name) && route->handler != post_object);
    if (!is_supported) {
      throw_s3_error(kNotImplemented, "the subresource or parameter {:?} is not supported here",
                     name);
    }
  }
  check_header_features(request.headers, route->headers);
  return *route;
}

namespace {

bool is_read(const Request& request) { return request.method == "GET" || request.method == "HEAD"; }

Task<> run_request(Exchange& exchange, const Route*& route) {
  const Request& request = exchange.request;
  const bool is_preflight = request.method == kPreflightRoute.method;
  const bool is_signed = !is_preflight && has_signature(request);
  std::optional<DeferredCheck> cors_check;
  if (!is_preflight && (request.headers.contains("origin") || !is_signed)) {
    // It shares the probes of the check for the CORS rules.
    if (!exchange.deferred_check) cors_check = DeferredCheck::try_start(exchange.services.cache);
    co_await add_cors_headers(exchange);
  }
  // A browser sees this error only with the CORS headers, and after a successful preflight.
  if (!is_preflight) check_key_length(request.key);
  if (is_signed && !is_form_upload(request)) co_await authenticate_request(exchange, cors_check);
  route = &find_route(request);
  if (exchange.access_key && route->target != kService) {
    if (const Status status = check_bucket_name(request.bucket); !status.ok()) {
      throw S3Error(kInvalidBucketName, status.message());
    }
  }
  if (!is_preflight) check_expected_owner(exchange, request.headers);
  if (route->handler == get_object) {
    co_await authorize_read(exchange);
  } else if (!is_preflight && route->handler != post_object) {
    check_route_rights(exchange, *route);
  }
  if (request.headers.contains(kReplicationHeader)) co_await admit_replica_request(exchange);
  if (request.method == "DELETE" ||
      (!is_read(request) && !is_preflight && !exchange.has_unread_body())) {
    co_await exchange.wait_for_pipelined_requests();
  }
  try {
    co_await route->handler(exchange);
  } catch (const S3Error& error) {
    // A write that was cancelled for its key has had no effect, and a retry would not help.
    const std::string_view code = error.get_kind().code;
    if (!is_read(request) && (code == kServiceUnavailable.code || code == kRequestTimeout.code)) {
      exchange.require_valid_key();
    }
    throw;
  }
}

// The other reads of buckets depend on the map that the check brings up to date.
bool can_defer_check(const Request& request) {
  if (!is_read(request)) return false;
  if (!request.key.empty()) return true;
  const Route* route = match_route(request);
  return route != nullptr && is_listing_route(*route);
}

// An error waits for the check too: it can show what exists.
Task<> run_with_deferred_check(Exchange& exchange, const Route*& route) {
  std::exception_ptr failure;
  try {
    co_await run_request(exchange, route);
  } catch (const S3Error&) {
    failure = std::current_exception();
  }
  if (exchange.deferred_check) co_await exchange.finish_deferred_check();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace

// A read of objects runs while its key and documents are verified.
Task<> handle_request(Exchange& exchange, const Route*& route) {
  if (can_defer_check(exchange.request))
    exchange.deferred_check = DeferredCheck::try_start(exchange.services.cache);
  if (exchange.deferred_check) {
    try {
      co_await run_with_deferred_check(exchange, route);
      co_return;
    } catch (const DeferredCheckFailure&) {
      route = nullptr;
    }
  }
  co_await run_request(exchange, route);
}

}  // namespace picket::gateway
