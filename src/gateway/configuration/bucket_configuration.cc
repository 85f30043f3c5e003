#include "gateway/configuration/bucket_configuration.h"

#include "base/test_hooks.h"
#include "gateway/configuration/document_import.h"
#include "gateway/protocol/s3_error.h"
#include "map/recovered_names.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

constexpr int kMaxChangeAttemptCount = 10;

}  // namespace

void BucketConfiguration::require_fresh_copy() const {
  if (cache_.is_fresh() || PICKET_WEAKENED("stale_documents")) return;
  cache_.refuse_request();
}

Task<std::optional<BucketId>> BucketConfiguration::find_bucket(std::string_view name) {
  const std::optional<BucketId> id = find_bucket_id(client_, name);
  if (id || !check_bucket_name(name).ok()) co_return id;
  co_await cache_.verify_copy();
  require_fresh_copy();
  const std::optional<BucketId> current_id = find_bucket_id(client_, name);
  if (current_id) co_return current_id;
  const Status status = make_missing_bucket_error(client_.get_map(), name);
  if (status.code() != StatusCode::kNoBucket) check_status(status);
  co_return std::nullopt;
}

Task<DocumentPointer> BucketConfiguration::get_document(BucketId bucket, proto::DocumentKind kind) {
  DocumentPointer document = co_await get_stored_document(bucket, kind);
  if (document->parse_error) {
    throw_s3_error(kServiceUnavailable, "this gateway does not understand a stored document: {}",
                   *document->parse_error);
  }
  co_return document;
}

Task<DocumentPointer> BucketConfiguration::get_stored_document(BucketId bucket,
                                                               proto::DocumentKind kind) {
  const bool is_lifecycle = kind == proto::DOCUMENT_LIFECYCLE;
  try {
    if (!is_lifecycle) co_await cache_.verify_copy();
  } catch (const S3Error&) {
    // A gateway that is cut off keeps its CORS rules, so that a browser can read its errors.
    if (kind != proto::DOCUMENT_CORS) throw;
  }
  if (is_lifecycle || !cache_.is_fresh()) co_await cache_.wait_for_refresh(is_lifecycle);
  const bool may_be_stale =
      kind == proto::DOCUMENT_CORS ? cache_.is_loaded() : !is_lifecycle && cache_.is_usable();
  if (!may_be_stale) require_fresh_copy();
  if (is_lifecycle && cache_.is_outdated() && !PICKET_WEAKENED("stale_documents")) {
    cache_.refuse_request();
  }
  const DocumentKey key(bucket, kind);
  DocumentPointer document;
  if (const auto& documents = cache_.get_documents()) {
    const auto found = documents->find(key);
    document = found == documents->end() ? parse_document(kind, {}) : found->second.document;
  } else {
    // Only the monitors can tell that no first document has been stored.
    if (kind != proto::DOCUMENT_CORS) co_await find_bucket(kConfigurationBucket);
    document = co_await objects_.get_document(key);
    if (kind != proto::DOCUMENT_CORS && cache_.are_objects_suspended())
      document = parse_document(kind, document->text, true);
  }
  co_return document;
}

Task<std::vector<BucketId>> BucketConfiguration::list_lifecycle_buckets() {
  co_await cache_.wait_for_refresh(true);
  require_fresh_copy();
  std::vector<DocumentKey> keys;
  if (const auto& documents = cache_.get_documents()) {
    for (const auto& [key, document] : *documents) keys.push_back(key);
  } else {
    keys = co_await list_document_objects(client_);
  }
  std::vector<BucketId> buckets;
  for (const auto& [bucket, kind] : keys) {
    if (kind == proto::DOCUMENT_LIFECYCLE) buckets.push_back(bucket);
  }
  co_return buckets;
}

std::string BucketConfiguration::describe_problem() const {
  constexpr size_t kMaxErrorBytes = 200;
  const std::optional<ConfigurationCache::Documents>& documents = cache_.get_documents();
  if (!documents) return "";
  const ClusterMap& map = client_.get_map();
  const bool lacks_bucket =
      map.buckets.size() >= kMaxBucketCount && !find_bucket_id(client_, kConfigurationBucket);
  for (const auto& [key, stored] : *documents) {
    const Document& document = *stored.document;
    if (document.parse_error && map.buckets.contains(key.first)) {
      return fmt::format(
          "cannot parse the policy or rules of bucket {:?}, so put them again or delete them: {:?}",
          map.buckets.at(key.first).name, document.parse_error->substr(0, kMaxErrorBytes));
    }
    if (lacks_bucket && !document.lifecycle_rules.empty()) {
      return fmt::format(
          "applies no lifecycle rule: delete one of the {} buckets, so that it can create {:?}",
          kMaxBucketCount, kConfigurationBucket);
    }
  }
  return "";
}

Task<> BucketConfiguration::write_document(const Write& write) {
  if (write.text.size() > kMaxStoredDocumentBytes) {
    throw_s3_error(kMessageTooLong, "with escapes, the document exceeds {} bytes",
                   kMaxStoredDocumentBytes);
  }
  const DocumentPointer document = parse_document(write.key.second, write.text);
  // This fails at the limit of buckets, where the rules could never be applied.
  if (std::ranges::any_of(document->lifecycle_rules, &LifecycleRule::is_enabled)) {
    co_await create_configuration_bucket(client_);
  }
  bool is_imported = cache_.get_documents().has_value();
  if (!is_imported) is_imported = co_await import_documents(client_);
  bool is_written = false;
  if (!is_imported) is_written = co_await write_object(write, *document);
  if (!is_written) co_await send_change(write, *document);
  if (write.key.second == proto::DOCUMENT_LIFECYCLE) co_await fence_expiry(write.key.first);
  if (PICKET_WEAKENED("no_document_lifetime_wait")) co_return;
  const Duration delay =
      ConfigurationCache::kLifetime + get_drift_margin(ConfigurationCache::kLifetime);
  co_await sleep_for(runtime_, delay);
}

Task<bool> BucketConfiguration::write_object(const Write& write, const Document& document) {
  if (std::ranges::any_of(document.lifecycle_rules, expires_whole_bucket)) {
    throw_s3_error(kInvalidRequest,
                   "a rule can expire the whole bucket only once no server of release 0.2.0 runs");
  }
  co_await write_document_object(client_, write.key, write.text, write.options);
  try {
    // An import that starts after this check reads the new object.
    const bool is_imported = co_await import_documents(client_);
    co_return !is_imported;
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, error.what());
  }
}

// The epoch is taken before the check of the client's connection. So if the client disconnects and
// makes another change, this one cannot follow it.
Task<> BucketConfiguration::send_change(const Write& write, const Document& document) {
  proto::AdminRequest request;
  proto::DocumentChange& change = *request.mutable_change_document();
  change = make_document_change(write.key, document);
  change.set_access_key_id(write.access_key_id);
  for (int attempt = 0; attempt < kMaxChangeAttemptCount; ++attempt) {
    change.set_known_epoch(to_number(client_.get_map().epoch));
    if (write.options.is_cancelled()) {
      throw_s3_error(kRequestTimeout, "the write was cancelled, because its client disconnected");
    }
    const Status status = co_await run_monitor_command(client_, request);
    if (status.code() != StatusCode::kConditionFailed) co_return check_status(status);
  }
  throw_s3_error(kSlowDown, "other changes of the document came first {} times",
                 kMaxChangeAttemptCount);
}

// A primary answers a usage query only once it has the client's map, by which it refuses the
// deletes of the former rules, and once those in its log have been applied. Later primaries have
// later maps.
Task<> BucketConfiguration::fence_expiry(BucketId bucket) {
  const auto found = client_.get_map().buckets.find(bucket);
  if (found == client_.get_map().buckets.end() || PICKET_WEAKENED("no_expiry_fence")) co_return;
  Completion<Result<BucketUsage>> query;
  client_.get_bucket_usage(found->second.name, query.get_callback());
  const Result<BucketUsage> usage = co_await query;
  if (usage.ok() || usage.status().code() == StatusCode::kNoBucket) co_return;
  // A 503 would promise that the call had no effect.
  throw_s3_error(kInternalError,
                 "the change is stored, but some groups may still apply the former rules; repeat "
                 "the call: {}",
                 usage.status().message());
}

}  // namespace picket::gateway
