#include "client/objects/versions.h"

#include <fmt/format.h>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "base/versioning_record.h"
#include "client/objects/attributes.h"
#include "client/objects/listing.h"
#include "client/objects/validation.h"
#include "client/records/version_id.h"

namespace picket {
namespace {

Result<std::string> make_selector_key(const ClusterMap& map, BucketId bucket,
                                      const std::string& key, const Result<Version>& version) {
  Status failure = find_failure({version.status(), check_version_support(map)});
  if (!failure.ok()) return failure;
  return make_history_key(make_storage_key(KeySpace::kObject, bucket, key), *version);
}

Status validate_condition(const VersionCondition& condition) {
  if (condition.min_newer_count <= kMaxListLimit) return {};
  return {StatusCode::kInvalidArgument, fmt::format("min_newer_count is {}; the limit is {}",
                                                    condition.min_newer_count, kMaxListLimit)};
}

// `spec` has all but the key and the options.
void change_version(ClientContext& context, std::string bucket, std::string key,
                    Result<Version> version, WriteSpec spec, VersionWriteOptions options,
                    const Status& validation, Callback<WriteInfo> done) {
  Status failure = find_failure(
      {validate_key(key), version.status(), validate_condition(options.condition), validation});
  spec.is_cancelled = std::move(options.is_cancelled);
  spec.version_condition = options.condition;
  auto start = [&dispatcher = context.dispatcher, key = std::move(key),
                version = std::move(version),
                spec = std::move(spec)](BucketId id, TimePoint deadline, auto callback) {
    Result<std::string> storage_key = make_selector_key(dispatcher.get_map(), id, key, version);
    if (!storage_key.ok()) return dispatcher.defer_result(callback, storage_key.status());
    if (Status status = check_condition_support(dispatcher.get_map(), spec.version_condition);
        !status.ok()) {
      return dispatcher.defer_result(callback, std::move(status));
    }
    WriteSpec write = spec;
    write.key = *std::move(storage_key);
    write_record(dispatcher, std::move(write), deadline,
                 [callback, has_condition = spec.version_condition !=
                                            VersionCondition{}](const Result<WriteInfo>& result) {
                   if (has_condition || get_status_code(result) != StatusCode::kConditionFailed) {
                     return callback(result);
                   }
                   callback(Status(StatusCode::kNotFound, "the object or version does not exist"));
                 });
  };
  context.buckets.run_in_bucket(std::move(bucket), std::move(failure), std::move(done),
                                std::move(start));
}

// A primary answers a query for usage only once it has this client's map. Later primaries have
// later maps.
void wait_for_primaries(ClientContext& context, const std::string& bucket, StatusCallback done) {
  sum_bucket_usage(context, bucket, [done = std::move(done)](const Result<BucketUsage>& usage) {
    done(usage.status());
  });
}

void put_versioning_record(ClientContext& context, const std::string& bucket, StatusCallback done) {
  auto start = [&dispatcher = context.dispatcher](BucketId id, TimePoint deadline, auto callback) {
    write_record(dispatcher, {.key = make_versioning_record_key(id), .is_repeatable = true},
                 deadline, [callback = std::move(callback)](const Result<WriteInfo>& result) {
                   callback(result.status());
                 });
  };
  context.buckets.run_in_bucket(bucket, {}, std::move(done), std::move(start));
}

// The monitors have stored the state.
void publish_versioning(ClientContext& context, const std::string& bucket, StatusCallback done) {
  if (PICKET_WEAKENED("versioning_without_fence")) return done({});
  const StatusCallback finish = [done = std::move(done)](const Status& status) {
    if (status.ok() || status.code() == StatusCode::kNoBucket) return done(status);
    done({StatusCode::kOutcomeUnknown,
          "the versioning state is stored, but some groups may not follow it yet; repeat the "
          "call: " +
              status.message()});
  };
  wait_for_primaries(context, bucket, [&context, bucket, finish](const Status& status) {
    status.ok() ? put_versioning_record(context, bucket, finish) : finish(status);
  });
}

}  // namespace

Result<std::string> make_version_key(const ClusterMap& map, BucketId bucket, const std::string& key,
                                     const std::string& version_id) {
  if (version_id.empty()) return make_storage_key(KeySpace::kObject, bucket, key);
  return make_selector_key(map, bucket, key, parse_version_id(version_id));
}

void set_bucket_versioning(ClientContext& context, const std::string& bucket, Versioning versioning,
                           const CommandAuthor& author, StatusCallback done) {
  Dispatcher& dispatcher = context.dispatcher;
  if (Status status = check_bucket_name(bucket); !status.ok()) {
    return dispatcher.defer_result(std::move(done), std::move(status));
  }
  proto::AdminRequest request;
  request.set_author_key_id(author.access_key_id);
  request.mutable_set_versioning()->set_name(bucket);
  request.mutable_set_versioning()->set_versioning(
      static_cast<proto::BucketVersioning>(versioning));
  dispatcher.run_command(
      request,
      [&context, bucket, done = std::move(done)](const Result<proto::AdminResult>& result) {
        result.ok() ? publish_versioning(context, bucket, done) : done(result.status());
      },
      author.is_cancelled);
}

void remove_object_version(ClientContext& context, std::string bucket, std::string key,
                           const std::string& version_id, VersionWriteOptions options,
                           Callback<WriteInfo> done) {
  change_version(context, std::move(bucket), std::move(key), parse_version_id(version_id),
                 {.is_delete = true}, std::move(options), {}, std::move(done));
}

void set_object_tags(ClientContext& context, std::string bucket, std::string key,
                     const std::string& version_id, const Tags& tags, VersionWriteOptions options,
                     Callback<WriteInfo> done) {
  change_version(context, std::move(bucket), std::move(key),
                 version_id.empty() ? kCurrentVersionSelector : parse_version_id(version_id),
                 {.tags = encode_tags(tags)}, std::move(options), validate_tags(tags),
                 std::move(done));
}

}  // namespace picket
