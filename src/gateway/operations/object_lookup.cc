#include "gateway/operations/object_lookup.h"

#include "base/feature_version.h"
#include "client/records/version_id.h"
#include "gateway/auth/authorization.h"

namespace picket::gateway {
namespace {

// The monitors may have been rebuilt from a backup that predates the bucket's versions.
void check_stored_versions(const Exchange& exchange, std::string_view bucket) {
  if (supports_versions(exchange) || get_versioning(exchange, bucket) == Versioning::kOff) return;
  throw_s3_error(
      kServiceUnavailable,
      "bucket {:?} has versioning, which needs feature version {}, and the cluster has {}", bucket,
      kVersioningFeatureVersion, exchange.client.get_map().feature_version);
}

[[noreturn]] void refuse_absent_version(const Exchange& exchange, const ObjectTarget& target) {
  check_stored_versions(exchange, target.bucket);
  throw_s3_error(kNoSuchVersion, "{:?} has no version {}", target.key, target.version_id);
}

void add_marker_headers(Exchange& exchange, const ObjectInfo& marker) {
  exchange.add_common_header("x-amz-delete-marker", "true");
  exchange.add_common_header("x-amz-version-id", marker.version_id);
}

[[noreturn]] void refuse_marker(Exchange& exchange, const ObjectTarget& target,
                                const ObjectInfo& marker) {
  if (!target.is_copy_source) {
    add_marker_headers(exchange, marker);
    exchange.add_common_header("Last-Modified", format_http_time(marker.modified_time));
    exchange.add_common_header("Allow", "DELETE");
  }
  throw_s3_error(target.is_copy_source ? kInvalidRequest : kMethodNotAllowed,
                 "version {} of {:?} is a delete marker", marker.version_id, target.key);
}

void check_version_id(const Exchange& exchange, const ObjectTarget& target,
                      const ObjectInfo& info) {
  if (!target.version_id.empty() && info.version_id != target.version_id) {
    refuse_version(exchange, target, kHistoryRight);
  }
}

}  // namespace

bool supports_versions(const Exchange& exchange) {
  return exchange.client.get_map().feature_version >= kVersioningFeatureVersion;
}

void require_version_support(const Exchange& exchange) {
  if (supports_versions(exchange)) return;
  check_stored_versions(exchange, exchange.request.bucket);
  throw_s3_error(kNotImplemented,
                 "versions and tags on objects need feature version {}: upgrade every server",
                 kVersioningFeatureVersion);
}

Versioning get_versioning(const Exchange& exchange, std::string_view bucket) {
  const std::optional<BucketId> id = find_bucket_id(exchange.client, bucket);
  return id ? exchange.client.get_map().buckets.at(*id).versioning : Versioning::kOff;
}

ObjectTarget ObjectTarget::create(std::string_view bucket, std::string_view key,
                                  std::optional<std::string_view> version_id) {
  if (version_id) {
    const Status status = parse_version_id(*version_id).status();
    if (!status.ok()) throw S3Error(kNoSuchVersion, status.message());
  }
  return {std::string(bucket), std::string(key), std::string(version_id.value_or(""))};
}

ObjectTarget ObjectTarget::from_request(const Request& request) {
  return create(request.bucket, request.key, request.query.find_value("versionId"));
}

bool reads_history(const Exchange& exchange, const ObjectTarget& target) {
  return !target.version_id.empty() && supports_versions(exchange) &&
         has_rights(exchange, kHistoryRight, target.bucket, target.key);
}

Task<ObjectInfo> stat_target(Exchange& exchange, const ObjectTarget& target) {
  for (int attempt = 0;; check_attempt_count(++attempt)) {
    const bool uses_history = reads_history(exchange, target);
    Completion<Result<ObjectInfo>> lookup;
    if (uses_history) {
      exchange.client.stat_version(target.bucket, target.key, target.version_id,
                                   lookup.get_callback());
    } else {
      exchange.client.stat(target.bucket, target.key, lookup.get_callback());
    }
    Result<ObjectInfo> info = co_await lookup;
    if (info.status().code() == StatusCode::kNotFound) {
      if (uses_history) refuse_absent_version(exchange, target);
      co_await refuse_absent_target(exchange, target);
      continue;
    }
    check_lookup(exchange, info.status(), target.bucket, target.key);
    if (info->is_delete_marker) refuse_marker(exchange, target, *info);
    check_version_id(exchange, target, *info);
    co_return *std::move(info);
  }
}

Task<ReaderResult> open_target(Exchange& exchange, const ObjectTarget& target,
                               const ReadOptions& options) {
  for (int attempt = 0;; check_attempt_count(++attempt)) {
    ReadOptions version_options = options;
    if (reads_history(exchange, target)) version_options.version_id = target.version_id;
    Completion<ReaderResult> opening;
    exchange.client.open_reader(target.bucket, target.key, std::move(version_options),
                                opening.get_callback());
    ReaderResult reader = co_await opening;
    if (reader.status().code() == StatusCode::kNotFound) {
      co_await refuse_absent_target(exchange, target);
      continue;
    }
    check_lookup(exchange, reader.status(), target.bucket, target.key);
    if (reader.ok()) check_version_id(exchange, target, (*reader)->get_info());
    co_return reader;
  }
}

Task<std::optional<ObjectInfo>> find_newest_version(Exchange& exchange,
                                                    const ObjectTarget& target) {
  Completion<Result<VersionPage>> listing;
  exchange.client.list_versions(target.bucket,
                                {.prefix = target.key, .is_whole_key = true, .limit = 1},
                                listing.get_callback());
  const Result<VersionPage> page = co_await listing;
  check_status(page.status());
  co_return page->versions.empty() ? std::nullopt : std::optional(page->versions.front());
}

void check_attempt_count(int attempt) {
  constexpr int kMaxAttemptCount = 100;
  if (attempt < kMaxAttemptCount) return;
  throw_s3_error(kSlowDown, "another write came first in each of {} attempts", kMaxAttemptCount);
}

void refuse_version(const Exchange& exchange, const ObjectTarget& target, Rights version_right) {
  if (!exchange.access_key || get_versioning(exchange, target.bucket) != Versioning::kOff) {
    require_rights(exchange, version_right, target.bucket, target.key);
  }
  refuse_absent_version(exchange, target);
}

Task<> refuse_absent_target(Exchange& exchange, const ObjectTarget& target) {
  if (reads_history(exchange, target)) {
    Completion<Result<ObjectInfo>> lookup;
    exchange.client.stat_version(target.bucket, target.key, target.version_id,
                                 lookup.get_callback());
    const Result<ObjectInfo> info = co_await lookup;
    if (info.status().code() == StatusCode::kNotFound) refuse_absent_version(exchange, target);
    check_status(info.status());
    if (info->is_delete_marker) refuse_marker(exchange, target, *info);
    co_return;
  }
  if (!target.version_id.empty() &&
      has_visible_version(exchange, target.bucket, target.version_id)) {
    refuse_version(exchange, target, kHistoryRight);
  }
  if (!target.is_copy_source && get_versioning(exchange, target.bucket) != Versioning::kOff &&
      has_rights(exchange, kListRight, target.bucket, target.key)) {
    const std::optional<ObjectInfo> version = co_await find_newest_version(exchange, target);
    if (version) {
      if (!version->is_delete_marker) co_return;
      add_marker_headers(exchange, *version);
    }
  }
  check_lookup(exchange, {StatusCode::kNotFound, "the object does not exist"}, target.bucket,
               target.key);
}

bool has_visible_version(const Exchange& exchange, std::string_view bucket,
                         std::string_view version_id) {
  return version_id != kNullVersionId || get_versioning(exchange, bucket) != Versioning::kOff;
}

void report_read_version(Exchange& exchange, const std::string& version_id) {
  if (!has_visible_version(exchange, exchange.request.bucket, version_id)) return;
  exchange.add_header("x-amz-version-id", version_id);
  exchange.version_id = version_id;
}

// As in S3, a write names no version while versioning is suspended.
void report_written_version(Exchange& exchange, const std::string& version_id) {
  if (version_id != kNullVersionId) report_read_version(exchange, version_id);
}

}  // namespace picket::gateway
