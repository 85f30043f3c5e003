#include "gateway/router.h"

#include <algorithm>

#include "gateway/feature_check.h"
#include "gateway/operations.h"

namespace picket::gateway {
namespace {

using enum Target;
using enum Access;

constexpr std::string_view kCopySource = "x-amz-copy-source";
constexpr std::string_view kReadParameters = "partNumber versionId response-*";
constexpr std::string_view kReadHeaders = "if-*";

// The first route that matches is taken, so those with a subresource come first. A route whose
// headers start with x-amz-copy-source needs that header.
constexpr auto kRoutes = std::to_array<Route>({
    {"GetObjectTagging", "GET", kObject, "tagging", get_object_tagging, kRead, "versionId"},
    {"ListParts", "GET", kObject, "uploadId", list_parts, kWrite, "max-parts part-number-marker"},
    {"GetObject", "GET", kObject, "", get_object, kRead, kReadParameters, kReadHeaders},
    {"HeadObject", "HEAD", kObject, "", get_object, kRead, kReadParameters, kReadHeaders},
    {"UploadPartCopy", "PUT", kObject, "uploadId", upload_part_copy, kWrite, "partNumber",
     "x-amz-copy-source x-amz-copy-source-if-* x-amz-copy-source-range"},
    {"UploadPart", "PUT", kObject, "uploadId", upload_part, kWrite, "partNumber"},
    {"CopyObject", "PUT", kObject, "", copy_object, kWrite, "",
     "x-amz-copy-source x-amz-copy-source-if-* x-amz-metadata-directive if-match if-none-match"},
    {"PutObject", "PUT", kObject, "", put_object, kWrite, "", "if-match if-none-match"},
    {"AbortMultipartUpload", "DELETE", kObject, "uploadId", abort_multipart_upload, kWrite},
    {"DeleteObject", "DELETE", kObject, "", delete_object, kWrite, "versionId", "if-match"},
    {"CreateMultipartUpload", "POST", kObject, "uploads", create_multipart_upload, kWrite, "",
     "x-amz-metadata-directive"},
    {"CompleteMultipartUpload", "POST", kObject, "uploadId", complete_multipart_upload, kWrite, "",
     "if-match if-none-match x-amz-mp-object-size"},

    {"ListObjectsV2", "GET", kBucket, "list-type", list_objects_v2, kRead,
     "prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner"},
    {"ListObjectVersions", "GET", kBucket, "versions", list_object_versions, kRead,
     "prefix delimiter encoding-type max-keys key-marker version-id-marker"},
    {"ListMultipartUploads", "GET", kBucket, "uploads", list_multipart_uploads, kReadOrWrite,
     "prefix delimiter encoding-type max-uploads key-marker upload-id-marker"},
    {"GetBucketLocation", "GET", kBucket, "location", get_bucket_location, kReadOrWrite},
    {"GetBucketVersioning", "GET", kBucket, "versioning", get_bucket_versioning, kReadOrWrite},
    {"GetObjectLockConfiguration", "GET", kBucket, "object-lock", get_object_lock_configuration,
     kReadOrWrite},
    {"GetBucketCors", "GET", kBucket, "cors", get_bucket_cors, kReadOrWrite},
    {"ListObjects", "GET", kBucket, "", list_objects, kRead,
     "prefix delimiter encoding-type max-keys marker"},
    {"HeadBucket", "HEAD", kBucket, "", head_bucket, kReadOrWrite},
    {"PutBucketCors", "PUT", kBucket, "cors", put_bucket_cors, kWrite},
    {"CreateBucket", "PUT", kBucket, "", create_bucket, kWrite},
    {"DeleteBucketCors", "DELETE", kBucket, "cors", delete_bucket_cors, kWrite},
    {"DeleteBucket", "DELETE", kBucket, "", delete_bucket, kWrite},
    {"DeleteObjects", "POST", kBucket, "delete", delete_objects, kWrite},
    {"PostObject", "POST", kBucket, "", post_object, kWrite},

    {"ListBuckets", "GET", kService, "", list_buckets, kReadOrWrite,
     "prefix max-buckets continuation-token bucket-region"},
    // A preflight carries the query of the request that it precedes, and has no signature.
    {"Preflight", "OPTIONS", kObject, "", answer_preflight, kRead},
});

const Route& kPreflightRoute = kRoutes.back();

bool matches_route(const Route& route, const Request& request) {
  const Target target = request.bucket.empty() ? kService : request.key.empty() ? kBucket : kObject;
  return route.target == target && route.method == request.method &&
         (route.subresource.empty() || request.query.contains(route.subresource)) &&
         (!route.headers.starts_with(kCopySource) || request.headers.contains(kCopySource));
}

Task<> authenticate_request(Exchange& exchange) {
  const Request& request = exchange.request;
  const SignatureClaim claim = parse_signature_claim(
      request, std::chrono::floor<std::chrono::seconds>(exchange.services.runtime.get_wall_time()));
  exchange.access_key = co_await exchange.services.access_keys.find_key(claim.access_key_id);
  verify_signature(request, claim, *exchange.access_key);
  if (claim.is_v4 && request.headers.get_value("x-amz-content-sha256").starts_with("STREAMING-")) {
    exchange.chunk_verifier.emplace(exchange.access_key->get_signing_key(claim.scope), claim);
  }
}

bool is_form_upload(const Request& request) {
  return request.method == "POST" && !request.bucket.empty() && request.key.empty() &&
         !request.query.contains("delete");
}

}  // namespace

const Route& find_route(const Request& request) {
  if (request.method == kPreflightRoute.method) return kPreflightRoute;
  const auto* route = std::ranges::find_if(
      kRoutes, [&](const Route& entry) { return matches_route(entry, request); });
  if (route == kRoutes.end()) {
    throw_s3_error(kNotImplemented, "{:?} is not supported for this resource", request.method);
  }
  for (const auto& [name, value] : request.query) {
    const bool is_supported = (!name.empty() && name == route->subresource) || name == "x-id" ||
                              is_signature_parameter(name) || is_listed(route->parameters, name);
    if (!is_supported) {
      throw_s3_error(kNotImplemented, "the subresource or parameter {:?} is not supported here",
                     name);
    }
  }
  check_header_features(request.headers, route->headers);
  return *route;
}

Task<> handle_request(Exchange& exchange, const Route*& route) {
  const Request& request = exchange.request;
  const bool is_preflight = request.method == kPreflightRoute.method;
  if (!is_preflight && request.headers.contains("origin")) co_await add_cors_headers(exchange);
  const bool is_signed = !is_preflight && !is_form_upload(request);
  if (is_signed) co_await authenticate_request(exchange);
  copy_query_to_headers(exchange.request);
  route = &find_route(request);
  if (is_signed && route->target != kService) {
    if (const Status status = check_bucket_name(request.bucket); !status.ok()) {
      throw S3Error(kInvalidBucketName, status.message());
    }
    exchange.access_key->require_access(request.bucket, route->access);
  }
  co_await route->handler(exchange);
}

}  // namespace picket::gateway
