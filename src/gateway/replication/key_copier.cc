#include "gateway/replication/key_copier.h"

#include "base/check.h"
#include "base/test_hooks.h"
#include "config/status_error.h"
#include "gateway/operations/object_attributes.h"
#include "gateway/operations/replica_requests.h"
#include "gateway/protocol/tags.h"
#include "gateway/replication/copy_attributes.h"

namespace picket::gateway {
namespace {

constexpr int kMaxSourceChangeCount = 3;
constexpr int kMaxPartAttemptCount = 6;
constexpr size_t kPartConcurrency = 4;
// A put has about 14 s until its deadline, and a part has none.
constexpr Duration kSlowPutTime = std::chrono::seconds(6);
constexpr Duration kSlowPartTime = std::chrono::seconds(45);
constexpr Duration kPutLimitLifetime = std::chrono::minutes(10);
// With a key and the signature, this still fits in a gateway's limit for a request's header.
constexpr size_t kMaxAttributeHeaderBytes = size_t{8} << 10;
// It covers the whole seconds of HTTP's dates, and the offsets among the clocks of each site.
constexpr Duration kMaxAgeError = std::chrono::seconds(5);
constexpr Duration kRejectionLifetime = std::chrono::hours(1);
constexpr size_t kMaxRejectionCount = 65'536;

// Returns "a" and "a/b" for "a/b/c".
std::vector<std::string> list_parent_keys(const std::string& key) {
  std::vector<std::string> parent_keys;
  for (size_t end = key.find('/', 1); end != std::string::npos; end = key.find('/', end + 1)) {
    parent_keys.push_back(key.substr(0, end));
  }
  return parent_keys;
}

[[noreturn]] void throw_metadata_error() {
  throw_error(StatusCode::kInvalidArgument, "the destination drops or changes the metadata");
}

[[noreturn]] void throw_nesting_error(const std::string& other_key) {
  throw_error(StatusCode::kInvalidArgument, "the destination cannot hold both this key and {:?}",
              other_key);
}

void set_body(HttpRequest& request, SourceRange range) {
  request.head.headers.add_field("content-md5", encode_base64(range.md5));
  request.body = std::move(range.pieces);
}

void set_xml_body(HttpRequest& request, std::string document) {
  std::string md5 = compute_digest(Algorithm::kMd5, document);
  set_body(request, {std::move(md5), {Buffer::from_string(std::move(document))}});
}

}  // namespace

struct KeyCopier::Upload {
  KeyCopy& copy;
  SourceObject& source;
  PartLayout layout;
  const SourceRange* body;
  std::string id;
  std::vector<std::string> etags = std::vector<std::string>(layout.ranges.size());
  size_t next_index = 0;
};

KeyCopier::KeyCopier(Runtime& runtime, ClientCore& client, std::string bucket, RemoteBucket& remote)
    : runtime_(runtime), client_(client), bucket_(std::move(bucket)), remote_(remote) {}

Task<> KeyCopier::abort_earlier_uploads(const KeyCopy& copy) {
  co_await remote_.identify_server();
  if (remote_.is_picket() || is_key_renamed(copy.key, copy.limits) ||
      PICKET_WEAKENED("replica_keeps_earlier_uploads")) {
    co_return;
  }
  co_await remote_.abort_all_uploads(copy.key);
}

Task<> KeyCopier::copy_key(KeyCopy& copy) {
  co_await remote_.identify_server();
  copy.is_picket = remote_.is_picket();
  for (int change_count = 1;; ++change_count) {
    try {
      co_return co_await copy_present_state(copy);
    } catch (const StatusError& error) {
      if (error.get_code() != StatusCode::kConditionFailed || change_count == kMaxSourceChangeCount)
        throw;
      PICKET_COVER("replica_source_changed");
      copy.may_be_equal = copy.omits_tags = copy.encodes_all_metadata = false;
    }
  }
}

Task<> KeyCopier::copy_present_state(KeyCopy& copy) {
  std::optional<SourceObject> source =
      co_await SourceObject::find(runtime_, client_, bucket_, copy.key);
  const bool is_preserved = !is_key_renamed(copy.key, copy.limits);
  if (is_preserved) co_await copy.check_source(source ? &*source : nullptr);
  if (!source) {
    if (is_preserved) co_await delete_copy(copy);
    co_return;
  }
  if (!is_preserved) {
    throw_error(StatusCode::kInvalidArgument, "the destination refuses or renames this key");
  }
  if (!copy.is_picket && is_key_unprobed(copy.key, copy.limits)) {
    throw_error(StatusCode::kInvalidArgument,
                "run `picket replication sync`, which checks whether the store holds such a key");
  }
  if ((copy.limits & kNestedKeyLimit) == 0) co_return co_await write_copy(copy, *source);
  co_await require_no_parent(copy.key);
  co_await require_no_child(copy.key);
  co_await write_copy(copy, *source);
  // A parent that was created meanwhile may not have seen this copy.
  co_await require_no_parent(copy.key);
  co_await require_no_remote_parent(copy.key);
}

Task<> KeyCopier::require_no_parent(const std::string& key) {
  const std::vector<std::string> parent_keys = list_parent_keys(key);
  for (const std::string& parent_key : parent_keys) {
    const auto parent = co_await SourceObject::find(runtime_, client_, bucket_, parent_key);
    if (parent) throw_nesting_error(parent_key);
  }
}

// A listing of `key` itself would prove nothing, because MinIO answers that from the object.
Task<> KeyCopier::require_no_remote_parent(const std::string& key) {
  if (PICKET_WEAKENED("replica_hidden_by_marker")) co_return;
  const std::vector<std::string> parent_keys = list_parent_keys(key);
  for (const std::string& parent_key : parent_keys) {
    // The source no longer has the parent, but its copy may be in flight. An upload that starts
    // after this sees `key` (upload_copy).
    if (!PICKET_WEAKENED("replica_hidden_by_late_parent")) {
      co_await remote_.abort_all_uploads(parent_key);
    }
    const KeyPresence presence = co_await remote_.find_key(parent_key);
    if (presence == KeyPresence::kPresent) throw_nesting_error(parent_key);
    if (presence == KeyPresence::kAbsent) continue;
    throw_error(StatusCode::kInvalidArgument,
                "the destination does not list this key until you remove its versions of {:?}",
                parent_key);
  }
}

// A listing of the source would ask every node.
Task<> KeyCopier::require_no_child(const std::string& key) {
  if (key.ends_with('/')) co_return;
  const std::string no_token;
  const std::string prefix = key + "/";
  const RemotePage page = co_await remote_.list_keys(no_token, 1, prefix);
  if (!page.keys.empty()) throw_nesting_error(page.keys.front());
}

// Lifecycle rules count from the last upload, even if that had the same bytes.
bool KeyCopier::needs_new_age(const KeyCopy& copy, const ObjectInfo& info,
                              const CopyComparison& comparison) const {
  // After a failover, the source's objects are newer than the destination's even if they are their
  // copies. A sync must not send them all again without need.
  if (!comparison.copy_age || (copy.is_from_sync && !comparison.has_expiry) ||
      PICKET_WEAKENED("replica_keeps_old_age")) {
    return false;
  }
  return *comparison.copy_age > runtime_.get_wall_time() - info.modified_time + kMaxAgeError;
}

Task<> KeyCopier::write_copy(KeyCopy& copy, SourceObject& source) {
  const ObjectInfo& info = source.get_info();
  CopyComparison comparison;
  if (copy.may_be_equal) comparison = co_await compare_copy(source, remote_);
  const CopyState state =
      needs_new_age(copy, info, comparison) ? CopyState::kDifferent : comparison.state;
  if (state == CopyState::kEqual) co_return;
  // F8: PutObjectTagging has a body, so another store gets new tags with the whole object.
  const bool sends_object_for_tags =
      copy.is_picket ? copy.is_from_sync
                     : !info.tags.empty() && !PICKET_WEAKENED("replica_puts_late_tags");
  if (state == CopyState::kHasOtherTags && !sends_object_for_tags) {
    co_return co_await put_tags(copy, info.tags);
  }
  if (!copy.is_picket) co_return co_await write_foreign_copy(copy, source, state);
  const bool has_sent_tags = co_await send_object(copy, source);
  if (!has_sent_tags && !info.tags.empty()) co_await put_tags(copy, info.tags);
}

Task<> KeyCopier::write_foreign_copy(KeyCopy& copy, SourceObject& source, CopyState state) {
  const ObjectInfo& info = source.get_info();
  if (runtime_.get_time() >= rejection_end_time_) {
    rejections_.clear();
    rejection_end_time_ = runtime_.get_time() + kRejectionLifetime;
  }
  if (const auto rejection = rejections_.find(copy.key);
      rejection != rejections_.end() && rejection->second.version == info.version) {
    if (rejection->second.is_final) throw_metadata_error();
    copy.encodes_all_metadata = true;
  }
  try {
    co_await send_object(copy, source);
  } catch (const ResponseError& error) {
    if ((error.http_status != 400 && error.http_status != 501) || copy.lease.has_unknown_outcome ||
        info.tags.empty() || state == CopyState::kHasOtherTags) {
      throw;
    }
    PICKET_COVER("replica_tags_refused");
    copy.omits_tags = true;
  }
  if (copy.omits_tags) co_await send_object(copy, source);
  if (PICKET_WEAKENED("replica_copy_not_read_back")) co_return;
  const bool has_metadata = co_await read_back_copy(info, copy.stored_etag, remote_);
  if (!has_metadata) {
    if (rejections_.size() < kMaxRejectionCount || rejections_.contains(copy.key)) {
      rejections_[copy.key] = {info.version, copy.encodes_all_metadata};
    }
    if (std::exchange(copy.encodes_all_metadata, true)) throw_metadata_error();
    co_return co_await write_foreign_copy(copy, source, state);
  }
  rejections_.erase(copy.key);
  if (!info.tags.empty()) co_await require_tags(info, remote_);
}

Task<bool> KeyCopier::send_object(KeyCopy& copy, SourceObject& source) {
  const ObjectInfo& info = source.get_info();
  uint64_t limit_bytes =
      runtime_.get_time() < limit_end_time_ ? put_limit_bytes_ : kMaxRequestBytes;
  if (!copy.is_picket) limit_bytes = kPartBytes;
  const bool is_multipart = info.size > limit_bytes || (info.part_count > 0 && info.size > 0);
  return is_multipart ? upload_copy(copy, source) : put_copy(copy, source);
}

// For an absent key, another store may delete "a" instead of "a/" or the reverse, or add a marker
// that hides "a/b".
Task<> KeyCopier::delete_copy(KeyCopy& copy) {
  const bool needs_lookups = !copy.is_picket && !PICKET_WEAKENED("replica_deletes_absent_key");
  if (needs_lookups) {
    const KeyPresence presence = co_await remote_.find_key(copy.key);
    if (presence != KeyPresence::kPresent) co_return;
  }
  HttpRequest request = remote_.make_request("DELETE", copy.key);
  const HttpResponse response = co_await remote_.send_write(request, copy.lease);
  remote_.require_success(request, response);
  if (!needs_lookups) co_return;
  const KeyPresence presence = co_await remote_.find_key(copy.key);
  if (presence != KeyPresence::kPresent) co_return;
  throw_error(StatusCode::kInvalidArgument,
              "the destination has accepted the delete, but keeps the object");
}

bool KeyCopier::add_attributes(FieldList& headers, const KeyCopy& copy,
                               const ObjectInfo& info) const {
  headers = make_metadata_headers(info, copy.is_picket);
  if (copy.encodes_all_metadata) add_complete_metadata(info, headers);
  std::string tags = format_tagging_header(info.tags);
  size_t byte_count = tags.size() + info.etag.size() * 2;
  for (const Field& header : headers) byte_count += header.value.size();
  // Picket keeps the tags of an upload in one more entry of its metadata.
  const bool exceeds_limit =
      byte_count > kMaxAttributeHeaderBytes || info.metadata.size() + 1 >= kMaxMetadataEntryCount;
  if (tags.empty() || copy.omits_tags || (copy.is_picket && exceeds_limit)) return false;
  headers.add_field("x-amz-tagging", std::move(tags));
  return true;
}

// The destination verifies the uploader's own checksum, and stores it.
void KeyCopier::add_body_attributes(HttpRequest& request, const KeyCopy& copy,
                                    const ObjectInfo& info, bool has_checksum) const {
  if (!copy.is_picket) return;
  FieldList& headers = request.head.headers;
  headers.add_field(std::string(kReplicaEtagHeader), encode_base64(get_copy_etag(info)));
  if (Checksum checksum = load_object_checksum(info); has_checksum && checksum.kind != nullptr) {
    headers.add_field(std::string(checksum.kind->header), std::move(checksum.value));
  }
}

Task<bool> KeyCopier::put_copy(KeyCopy& copy, SourceObject& source) {
  const ObjectInfo& info = source.get_info();
  const uint64_t byte_count = info.size;
  const UploadWindow::Share share = co_await window_->acquire_bytes(byte_count);
  SourceRange body = co_await source.read_whole_object();
  // F8: nothing could stop the late body of a put at another store.
  if (!copy.is_picket && info.size > 0 && !PICKET_WEAKENED("replica_puts_late_body")) {
    co_return co_await upload_copy(copy, source, &body);
  }
  HttpRequest request = remote_.make_request("PUT", copy.key);
  const bool has_tags = add_attributes(request.head.headers, copy, info);
  add_body_attributes(request, copy, info, load_object_checksum(info).get_type() == "FULL_OBJECT");
  set_body(request, std::move(body));
  const TimePoint start_time = runtime_.get_time();
  try {
    const HttpResponse response = co_await remote_.send_write(request, copy.lease);
    window_->record_request(byte_count, start_time, kSlowPutTime);
    remote_.require_success(request, response);
    copy.stored_etag = response.headers.get_value("etag");
  } catch (const StatusError&) {
    if (runtime_.get_time() < request.deadline) throw;
    window_->record_request(byte_count, start_time, kSlowPutTime);
    // The destination has just answered the comparison, so the link may be too narrow.
    if (copy.may_be_equal && byte_count > UploadWindow::kMinBytes) {
      PICKET_COVER("replica_put_limited");
      put_limit_bytes_ = byte_count / 2;
      limit_end_time_ = runtime_.get_time() + kPutLimitLifetime;
    }
    throw;
  }
  co_return has_tags;
}

Task<> KeyCopier::put_tags(KeyCopy& copy, const Tags& tags) {
  HttpRequest request = remote_.make_request(tags.empty() ? "DELETE" : "PUT", copy.key);
  request.head.query.add_field("tagging", "");
  if (!tags.empty()) set_xml_body(request, format_tagging(tags));
  const HttpResponse response = co_await remote_.send_write(request, copy.lease);
  remote_.require_success(request, response);
}

Task<bool> KeyCopier::upload_copy(KeyCopy& copy, SourceObject& source, const SourceRange* body) {
  const ObjectInfo& info = source.get_info();
  if (!copy.is_picket && copy.key.ends_with('/') && (copy.limits & kDirectoryBodySupport) == 0 &&
      !PICKET_WEAKENED("replica_uploads_directory_body")) {
    throw_error(StatusCode::kInvalidArgument,
                "the destination is not known to hold a body under a key that ends with '/'");
  }
  PartLayout layout = co_await source.plan_parts();
  PICKET_CHECK(body == nullptr || layout.ranges.size() == 1);
  Upload upload{copy, source, std::move(layout), body};
  FieldList headers;
  const bool has_tags = add_attributes(headers, copy, info);
  const Checksum checksum = load_object_checksum(info);
  const bool has_checksum = copy.is_picket && checksum.kind != nullptr &&
                            (checksum.get_type() == "COMPOSITE" ? upload.layout.is_original
                                                                : is_crc(checksum.kind->algorithm));
  if (has_checksum) {
    headers.add_field("x-amz-checksum-algorithm", std::string(checksum.kind->name));
    headers.add_field("x-amz-checksum-type", std::string(checksum.get_type()));
  }
  upload.id = co_await remote_.create_upload(copy.key, headers);
  std::exception_ptr failure;
  try {
    // A child that arrives later aborts this upload (require_no_remote_parent).
    if ((copy.limits & kNestedKeyLimit) != 0 && !PICKET_WEAKENED("replica_upload_ignores_child")) {
      co_await require_no_child(copy.key);
    }
    std::vector<Task<>> tasks;
    while (tasks.size() < kPartConcurrency) tasks.push_back(upload_parts(upload));
    co_await wait_for_all(tasks);
    co_await complete_upload(upload, has_checksum);
    co_return has_tags;
  } catch (const std::runtime_error&) {
    failure = std::current_exception();
  }
  co_await remote_.abort_upload(copy.key, upload.id);
  std::rethrow_exception(failure);
}

// A part is retried, because a failure would discard all the others.
Task<> KeyCopier::upload_parts(Upload& upload) {
  while (upload.next_index < upload.etags.size()) {
    const size_t index = upload.next_index++;
    for (int attempt = 1; upload.etags[index].empty(); ++attempt) {
      try {
        upload.etags[index] = co_await upload_part(upload, index);
        break;
      } catch (const std::runtime_error& error) {
        const auto* status_error = dynamic_cast<const StatusError*>(&error);
        if (attempt == kMaxPartAttemptCount ||
            upload.copy.lease.get_end_time() <= runtime_.get_time() ||
            (status_error && status_error->get_code() == StatusCode::kConditionFailed)) {
          upload.next_index = upload.etags.size();
          throw;
        }
      }
      const Duration delay = std::chrono::milliseconds(100 << attempt);
      co_await sleep_for(runtime_, delay);
    }
  }
}

Task<std::string> KeyCopier::upload_part(Upload& upload, size_t index) {
  const ByteRange range = upload.layout.ranges[index];
  UploadWindow::Share share;
  if (upload.body == nullptr) share = co_await window_->acquire_bytes(range.length);
  if (upload.copy.lease.get_end_time() <= runtime_.get_time()) {
    throw_error(StatusCode::kUnavailable, "the lease has not been renewed");
  }
  SourceRange body = upload.body != nullptr ? *upload.body : SourceRange();
  if (upload.body == nullptr) body = co_await upload.source.read_range(range);
  HttpRequest request = remote_.make_part_request(upload.copy.key, upload.id, index + 1);
  set_body(request, std::move(body));
  const TimePoint start_time = runtime_.get_time();
  const HttpResponse response = co_await remote_.send_request(request);
  window_->record_request(range.length, start_time, kSlowPartTime);
  remote_.require_success(request, response);
  co_return std::string(response.headers.get_value("etag"));
}

Task<> KeyCopier::complete_upload(Upload& upload, bool has_checksum) {
  HttpRequest request = remote_.make_completion_request(upload.copy.key, upload.id, upload.etags);
  add_body_attributes(request, upload.copy, upload.source.get_info(), has_checksum);
  const HttpResponse response = co_await remote_.send_write(request, upload.copy.lease);
  remote_.require_success(request, response);
  upload.copy.stored_etag = find_response_text(response, "ETag").value_or("");
}

}  // namespace picket::gateway
