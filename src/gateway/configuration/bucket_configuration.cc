#include "gateway/configuration/bucket_configuration.h"

#include <ranges>

#include "base/test_hooks.h"
#include "gateway/configuration/document_import.h"
#include "gateway/protocol/s3_error.h"
#include "map/recovered_names.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

constexpr int kMaxChangeAttemptCount = 10;

const ConfigurationCache::Documents& get_imported_documents(const ConfigurationCache& cache) {
  const std::optional<ConfigurationCache::Documents>& documents = cache.get_documents();
  if (documents) return *documents;
  throw_s3_error(kServiceUnavailable,
                 "the policies and rules that an earlier release stored are not imported yet");
}

}  // namespace

Task<> BucketConfiguration::wait_for_import() {
  constexpr Duration kPollInterval = std::chrono::milliseconds(20);
  const TimePoint deadline = runtime_.get_time() + 2 * ConfigurationCache::kLifetime;
  co_await cache_.wait_for_refresh(false);
  while (cache_.is_fresh() && !cache_.get_documents() && runtime_.get_time() < deadline) {
    co_await sleep_for(runtime_, kPollInterval);
  }
}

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
  if (!cache_.get_documents()) co_await wait_for_import();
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
  const ConfigurationCache::Documents& documents = get_imported_documents(cache_);
  const auto found = documents.find({bucket, kind});
  co_return found == documents.end() ? parse_document(kind, {}) : found->second.document;
}

std::string BucketConfiguration::describe_problem() const {
  constexpr size_t kMaxErrorBytes = 200;
  const std::optional<ConfigurationCache::Documents>& documents = cache_.get_documents();
  if (!documents) return "";
  const ClusterMap& map = client_.get_map();
  for (const auto& [key, stored] : *documents) {
    const Document& document = *stored.document;
    if (document.parse_error && map.buckets.contains(key.first)) {
      return fmt::format(
          "cannot parse the policy or rules of bucket {:?}, so put them again or delete them: {:?}",
          map.buckets.at(key.first).name, document.parse_error->substr(0, kMaxErrorBytes));
    }
  }
  return "";
}

Task<> BucketConfiguration::write_document(const Write& write) {
  if (write.text.size() > kMaxStoredDocumentBytes) {
    throw_s3_error(kMessageTooLong, "with escapes, the document exceeds {} bytes",
                   kMaxStoredDocumentBytes);
  }
  Document document = *parse_document(write.key.second, write.text);
  document.has_varying_transition_size = write.has_varying_transition_size;
  require_document_support(client_.get_map(), write.key.second, document);
  if (!cache_.get_documents()) co_await import_documents(client_);
  co_await send_change(write, document);
  if (write.key.second == proto::DOCUMENT_LIFECYCLE) co_await fence_expiry(write.key.first);
}

// The epoch is taken before the check of the client's connection. So if the client disconnects and
// makes another change, this one cannot follow it.
Task<> BucketConfiguration::send_change(const Write& write, const Document& document) {
  proto::AdminRequest request;
  proto::DocumentChange& change = *request.mutable_change_document();
  change = make_document_change(write.key, document);
  change.set_access_key_id(write.access_key_id);
  request.set_author_key_id(write.access_key_id);
  for (int attempt = 0; attempt < kMaxChangeAttemptCount; ++attempt) {
    if (!document.lifecycle_rules.empty()) co_await cache_.wait_for_refresh(true);
    change.set_known_epoch(to_number(client_.get_map().epoch));
    if (!document.lifecycle_rules.empty()) inherit_age_origins(write.key, document, change);
    // It reads the documents after the epoch was taken, so it sees every change up to that epoch.
    if (write.authorize &&
        (attempt == 0 || !PICKET_WEAKENED("document_retry_without_authorization"))) {
      co_await write.authorize();
    }
    if (write.options.is_cancelled()) {
      throw_s3_error(kRequestTimeout, "the write was cancelled, because its client disconnected");
    }
    const Status status = co_await run_monitor_command(client_, request);
    if (status.code() != StatusCode::kConditionFailed) co_return check_status(status);
  }
  throw_s3_error(kSlowDown, "other changes of the document came first {} times",
                 kMaxChangeAttemptCount);
}

// The change then fails unless it replaces the document that the origins came from.
void BucketConfiguration::inherit_age_origins(DocumentKey key, const Document& document,
                                              proto::DocumentChange& change) const {
  require_fresh_copy();
  const ConfigurationCache::Documents& documents = get_imported_documents(cache_);
  AgeOrigins former_origins;
  if (const auto former = documents.find(key); former != documents.end()) {
    former_origins = former->second.document->age_origins;
    change.set_known_epoch(former->second.epoch);
  }
  change.mutable_document()->clear_age_origins();
  for (const uint64_t scope_hash : document.age_origins | std::views::keys) {
    const AgeOrigin& origin = former_origins[scope_hash];
    proto::AgeOrigin& encoded = *change.mutable_document()->add_age_origins();
    encoded.set_scope_hash(scope_hash);
    encoded.set_epoch(to_number(origin.epoch));
    encoded.set_has_gateway_ages(origin.has_gateway_ages);
  }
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
