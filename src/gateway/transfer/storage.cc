#include "gateway/transfer/storage.h"

#include "client/objects/gateway_metadata.h"
#include "config/config_file.h"
#include "gateway/auth/authorization.h"
#include "gateway/lifecycle/expiration_header.h"
#include "gateway/operations/native_metadata.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/replica_requests.h"
#include "gateway/transfer/block_writer.h"

namespace picket::gateway {
namespace {

// A copy's digests take turns with those of uploads in steps of this size.
constexpr size_t kCopyStepBytes = size_t{256} << 10;

// Returns the object's version, or nothing if it is absent. Fails with kConditionFailed or
// kNotFound unless `condition` holds.
Task<Result<std::optional<Version>>> match_version(Exchange& exchange, const std::string& key,
                                                   const WriteCondition& condition) {
  Completion<Result<ObjectInfo>> lookup;
  exchange.client.stat(exchange.request.bucket, key, lookup.get_callback());
  const Result<ObjectInfo> info = co_await lookup;
  if (info.status().code() == StatusCode::kNotFound) {
    if (condition.if_match) co_return info.status();
    co_return std::optional<Version>();
  }
  check_status(info.status());
  if (condition.holds_for(*info)) co_return std::optional(info->version);
  co_return Status(StatusCode::kConditionFailed,
                   "If-Match or If-None-Match does not hold for the object's ETag");
}

[[noreturn]] void refuse_conflict() {
  throw_s3_error(kConditionConflict, "another write came first; send the request again");
}

void check_upload_size(uint64_t size) {
  if (size <= kMaxUploadBytes) return;
  throw_s3_error(kEntityTooLarge, "one request stores at most {} bytes; use a multipart upload",
                 kMaxUploadBytes);
}

ObjectTarget parse_copy_source(std::string_view header) {
  // As in S3, "+" is a space here. s5cmd relies on that.
  const std::string path = decode_uri(take_until(header, '?'));
  std::optional<std::string_view> version_id;
  if (!header.empty()) {
    if (take_until(header, '=') != "versionId") {
      throw_s3_error(kInvalidArgument, "in x-amz-copy-source, a key's \"?\" must be written %3F");
    }
    version_id = header;
  }
  std::string_view key = path;
  if (key.starts_with('/')) key.remove_prefix(1);
  const std::string_view bucket = take_until(key, '/');
  if (key.empty()) throw_s3_error(kInvalidArgument, "x-amz-copy-source must be BUCKET/KEY");
  ObjectTarget target = ObjectTarget::create(bucket, key, version_id);
  target.is_copy_source = true;
  return target;
}

}  // namespace

void start_write_keep_alive(Exchange& exchange) {
  constexpr int kVersionedIntervalCount = 10;
  const bool is_versioned =
      get_versioning(exchange, exchange.request.bucket) == Versioning::kEnabled;
  exchange.start_keep_alive(is_versioned ? kVersionedIntervalCount : 1);
}

WriteCondition WriteCondition::from_headers(const FieldList& headers) {
  WriteCondition condition;
  condition.if_match = headers.find_value("if-match");
  if (const std::optional<std::string_view> etags = headers.find_value("if-none-match")) {
    if (condition.if_match) {
      throw_s3_error(kNotImplemented, "a write takes either If-Match or If-None-Match");
    }
    condition.if_absent = *etags == "*";
    if (!condition.if_absent) condition.if_none_match = *etags;
  }
  return condition;
}

bool WriteCondition::holds_for(const ObjectInfo& info) const {
  return !if_absent && matches_etag(if_match.value_or("*"), info) &&
         !(if_none_match && matches_etag(*if_none_match, info, Comparison::kWeak));
}

void authorize_condition(const Exchange& exchange, std::string_view key,
                         const WriteCondition& condition) {
  if (condition.compares_etag()) require_rights(exchange, kGetRight, exchange.request.bucket, key);
}

Task<> settle_earlier_writes(Exchange& exchange, const std::string& key) {
  WriteOptions options = exchange.make_write_options();
  options.if_version = Version{};
  Completion<Status> removal;
  exchange.client.remove(exchange.request.bucket, key, options, removal.get_callback());
  const Status status = co_await removal;
  if (status.code() == StatusCode::kOutcomeUnknown) {
    throw_s3_error(kServiceUnavailable,
                   "the object is unchanged, because its group did not confirm its latest version");
  }
  if (status.code() != StatusCode::kConditionFailed) check_status(status);
}

Task<> resolve_condition(Exchange& exchange, const std::string& key,
                         const WriteCondition& condition, WriteOptions& options) {
  options.if_absent = condition.if_absent && !condition.if_version;
  // Without versions and tags, the change version is the version.
  (supports_versions(exchange) ? options.if_change_version : options.if_version) =
      condition.if_version;
  if (exchange.client.get_map().feature_version >= kRestoreConditionFeatureVersion) {
    options.if_null_change_version = condition.if_null_version;
  }
  if (!condition.compares_etag() || condition.if_version) co_return;
  Result<std::optional<Version>> version = co_await match_version(exchange, key, condition);
  if (!version.ok()) {
    co_await settle_earlier_writes(exchange, key);
    version = co_await match_version(exchange, key, condition);
  }
  options.if_version = take_value(std::move(version));
  options.if_absent = !options.if_version;
}

Task<> check_write(Exchange& exchange, const std::string& key, const WriteCondition& condition,
                   const Status& status, const ErrorKind& not_found) {
  if (status.code() == StatusCode::kConditionFailed &&
      (condition.compares_etag() || condition.if_version)) {
    if (condition.compares_etag()) {
      // The condition may hold for the newer version too.
      const auto version = co_await match_version(exchange, key, condition);
      check_status(version.status());
    }
    refuse_conflict();
  }
  check_status(status, not_found);
}

Task<StoredPayload> store_payload(Exchange& exchange, ByteSource& source, StoreRequest& request) {
  authorize_condition(exchange, exchange.request.key, request.condition);
  if (!request.tags.empty()) require_version_support(exchange);
  const uint64_t max_size = source.get_max_size();
  if (max_size != UINT64_MAX) check_upload_size(max_size);
  BlockWriter writer(exchange, request, max_size);
  uint64_t size = 0;
  while (true) {
    const std::string_view bytes = co_await source.read_bytes();
    if (bytes.empty()) break;
    check_upload_size(size += bytes.size());
    co_await writer.add_bytes(bytes);
  }
  const FieldList trailers = source.get_trailers();
  PayloadDigests digests = co_await writer.finish_input(trailers);

  const std::string& key = exchange.request.key;
  WriteOptions options = exchange.make_write_options();
  options.etag = digests.etag;
  if (request.upload_id.empty()) apply_replica_etag(exchange, options.etag);
  options.metadata = std::move(request.metadata);
  options.tags = std::move(request.tags);
  store_checksum(digests.checksum, options.metadata);
  remove_excess_attributes(options);
  if (request.call_name != nullptr) options.metadata[kCallName] = request.call_name;
  co_await resolve_condition(exchange, key, request.condition, options);
  const WallTime commit_time = exchange.services.runtime.get_wall_time();
  const Result<WriteInfo> version = co_await writer.commit(options);
  const Status status = version.status();
  co_await check_write(exchange, key, request.condition, status, kNoSuchUpload);
  report_written_version(exchange, version->version_id);
  add_expiration_header(exchange, commit_time, options.tags, size);
  digests.etag = get_stored_etag(options, *version);
  StoredPayload stored{std::move(digests), {version->epoch, version->sequence}};
  co_return stored;
}

Task<CopySource> CopySource::open(Exchange& exchange) {
  const Request& request = exchange.request;
  const std::string_view body = co_await exchange.read_body_bytes();
  if (!body.empty())
    throw_s3_error(kInvalidRequest, "a request with x-amz-copy-source has no body");
  const ObjectTarget target = parse_copy_source(request.headers.get_value("x-amz-copy-source"));
  require_rights(exchange, get_read_rights(!target.version_id.empty()), target.bucket, target.key);
  start_write_keep_alive(exchange);
  // Copying a version to its own key restores it, whatever has been written since. But "null" names
  // no fixed version: a write replaces it while versioning is suspended.
  const bool is_in_place = target.bucket == request.bucket && target.key == request.key &&
                           (target.version_id.empty() || target.version_id == kNullVersionId) &&
                           !request.query.contains("uploadId");
  std::optional<ObjectInfo> newest_version;
  // The conditions of a copy in place are evaluated on the version that it reads.
  if (is_in_place) co_await settle_earlier_writes(exchange, request.key);
  if (is_in_place && reads_history(exchange, target)) {
    newest_version = co_await find_newest_version(exchange, target);
  }

  const auto range_header = request.headers.find_value("x-amz-copy-source-range");
  const ReadOptions options = parse_range(range_header.value_or(""));
  ReaderResult reader = co_await open_target(exchange, target, options);
  CopySource source;
  source.exchange_ = &exchange;
  source.reader_ = take_value(std::move(reader));
  if (is_in_place) {
    source.base_version_ = source.get_info().is_latest ? source.get_info() : newest_version;
    if (!source.base_version_) refuse_conflict();
    source.is_destination_ = target.version_id.empty() ||
                             !has_visible_version(exchange, target.bucket, target.version_id);
  }
  if (range_header && (!options.range || options.range->length != source.get_max_size())) {
    throw_s3_error(kInvalidArgument,
                   "x-amz-copy-source-range must be bytes=FIRST-LAST, within {} bytes",
                   source.get_info().size);
  }
  if (evaluate_preconditions(request.headers, "x-amz-copy-source-", source.get_info(),
                             make_date_context(exchange)) != Precondition::kHolds) {
    throw_s3_error(kPreconditionFailed, "a condition on the source does not hold");
  }
  if (has_visible_version(exchange, target.bucket, source.get_info().version_id)) {
    exchange.add_header("x-amz-copy-source-version-id", source.get_info().version_id);
  }
  if (is_chunked(source.get_info())) {
    source.window_ = std::make_unique<ReadWindow>(
        *source.reader_, exchange.services.shared.read_ahead_budget, request.bucket);
  } else {
    exchange.reserve_memory(source.get_max_size());
  }
  co_return source;
}

Task<std::string_view> CopySource::read_bytes() {
  if (offset_ == buffer_.size()) {
    exchange_->require_connected_client();
    if (window_) {
      window_->record_progress(buffer_.size(), {});
      if (!window_->prepare_read()) exchange_->reserve_memory(window_->get_byte_count());
    }
    Completion<Result<Buffer>> read;
    reader_->read(read.get_callback());
    Result<Buffer> result = co_await read;
    buffer_ = take_value(std::move(result));
    offset_ = 0;
  }
  const std::string_view bytes = buffer_.view().substr(offset_, kCopyStepBytes);
  offset_ += bytes.size();
  co_return bytes;
}

Task<Buffer> read_piece(ObjectReader& reader) {
  Completion<Result<Buffer>> read;
  reader.read(read.get_callback());
  Result<Buffer> result = co_await read;
  Buffer piece = take_value(std::move(result));
  if (piece.empty()) throw_s3_error(kInternalError, "the object ends before its size");
  co_return piece;
}

ReadOptions parse_range(std::string_view header) {
  if (take_until(header, '=') != "bytes" || header.find('-') == std::string_view::npos) return {};
  const std::string_view first_text = take_until(header, '-');
  const std::optional<uint64_t> first = parse_unsigned<uint64_t>(first_text);
  const std::optional<uint64_t> last =
      header.empty() ? UINT64_MAX : parse_unsigned<uint64_t>(header);
  if (first_text.empty() && !header.empty()) return {.suffix_length = last};
  if (!first || !last || *last < *first) return {};
  return {.range = ByteRange{*first, std::min(*last - *first, kMaxObjectBytes) + 1}};
}

}  // namespace picket::gateway
