#include "client/objects/upload.h"

#include <boost/algorithm/hex.hpp>
#include <boost/endian/buffers.hpp>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "client/objects/chunk_verification.h"
#include "client/objects/validation.h"
#include "client/records/dispatcher.h"

namespace picket {
namespace {

using boost::endian::big_uint32_buf_t;
using boost::endian::big_uint48_buf_t;
using boost::endian::big_uint64_buf_t;

template <class Number>
std::string concatenate(std::string_view prefix, const Number& number) {
  return std::string(prefix).append(reinterpret_cast<const char*>(number.data()), sizeof(number));
}

// Completes an upload id, whose first bytes are `time`.
std::string append_kind(std::string_view time, uint64_t random, UploadKind kind) {
  return concatenate(time, big_uint64_buf_t(random)) + to_number(kind);
}

}  // namespace

Upload Upload::from_storage_key(std::string_view storage_key) {
  const size_t id_offset = storage_key.size() - kUploadIdBytes;
  return {get_bucket_id(storage_key),
          std::string(storage_key.substr(0, id_offset).substr(kStorageKeyPrefixBytes)),
          std::string(storage_key.substr(id_offset))};
}

bool Upload::is_multipart() const {
  return get_kind() == UploadKind::kMultipart || get_kind() == UploadKind::kUnindexedMultipart;
}

bool Upload::is_indexed() const {
  return get_kind() == UploadKind::kMultipart || get_kind() == UploadKind::kStream;
}

Upload Upload::with_kind(UploadKind kind) const {
  Upload copy = *this;
  copy.id.back() = to_number(kind);
  return copy;
}

std::string Upload::make_record_key() const {
  return make_storage_key(KeySpace::kUpload, bucket, key + id);
}

std::string Upload::make_object_key() const {
  return make_storage_key(KeySpace::kObject, bucket, key);
}

std::string Upload::make_sweep_key(uint64_t writer_id) const {
  const std::string time = id.substr(0, kUploadIdBytes - sizeof(writer_id) - 1);
  return Upload{bucket, key, append_kind(time, writer_id, UploadKind::kSweep)}.make_record_key();
}

Upload Upload::make_completion_sweep() const {
  Upload sweep = with_kind(UploadKind::kSweep);
  char& random_byte = sweep.id[kUploadIdBytes - 2];
  random_byte = static_cast<char>(~static_cast<unsigned char>(random_byte));
  return sweep;
}

std::string Upload::make_part_prefix() const {
  if (!is_indexed()) return make_upload_prefix(bucket, id) + 'p';
  const big_uint64_buf_t hash(get_placement_hash(make_object_key()));
  return make_storage_key(KeySpace::kPart, bucket,
                          concatenate(std::string(1, kExplicitPlacementByte), hash) + id);
}

std::string Upload::make_part_key(uint32_t number, uint64_t writer_id) const {
  const std::string part_key = concatenate(make_part_prefix(), big_uint32_buf_t(number));
  return is_indexed() ? concatenate(part_key, big_uint64_buf_t(writer_id)) : part_key;
}

uint32_t Upload::get_part_number(std::string_view storage_key) const {
  big_uint32_buf_t number(0);
  storage_key.remove_prefix(make_part_prefix().size());
  if (storage_key.size() >= sizeof(number)) {
    storage_key.copy(reinterpret_cast<char*>(number.data()), sizeof(number));
  }
  return number.value();
}

std::optional<std::vector<GroupId>> Upload::find_part_groups(const ClusterMap& map) const {
  if (!is_indexed()) return std::nullopt;
  return std::vector{map.find_group(get_placement_hash(make_object_key()))};
}

std::string make_upload_prefix(BucketId bucket, std::string_view upload_id) {
  return make_storage_key(KeySpace::kPart, bucket, upload_id);
}

std::string make_chunk_prefix(std::string_view upload_prefix, uint64_t writer_id) {
  return concatenate(std::string(upload_prefix) + 'c', big_uint64_buf_t(writer_id));
}

std::string make_chunk_key(std::string_view upload_prefix, uint64_t writer_id, uint64_t index) {
  return concatenate(make_chunk_prefix(upload_prefix, writer_id), big_uint64_buf_t(index));
}

std::string format_upload_id(std::string_view upload_id) {
  return boost::algorithm::hex_lower(std::string(upload_id));
}

Result<std::string> parse_upload_id(std::string_view text) {
  if (text.size() != 2 * kUploadIdBytes ||
      text.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    return make_upload_not_found();
  }
  std::string id = boost::algorithm::unhex(std::string(text));
  if (id.front() != 0 || !Upload{.id = id}.is_multipart()) return make_upload_not_found();
  return id;
}

Status make_upload_not_found() {
  return {StatusCode::kNotFound,
          "the upload does not exist: it was completed, aborted, expired or never created"};
}

std::string generate_upload_id(Dispatcher& dispatcher, UploadKind kind) {
  // Clusters still store such uploads from release 0.1.0, so the tests must be able to create them.
  if (PICKET_WEAKENED("unindexed_upload")) {
    kind = kind == UploadKind::kStream ? UploadKind::kUnindexedStream
                                       : UploadKind::kUnindexedMultipart;
  }
  // The time only orders the listing of a key's uploads.
  Runtime& runtime = dispatcher.get_runtime();
  const int64_t time_ms = to_milliseconds(runtime.get_wall_time().time_since_epoch());
  const std::string start = concatenate(std::string(1, '\0'), big_uint48_buf_t(time_ms));
  return append_kind(start, runtime.get_random(), kind);
}

proto::Attributes make_upload_attributes(Dispatcher& dispatcher, const Upload& upload,
                                         const std::string& etag, const Metadata& metadata) {
  proto::Attributes attributes =
      make_attributes(dispatcher.get_runtime().get_wall_time(), etag, metadata);
  proto::UploadLink& link = *attributes.mutable_upload();
  link.set_bucket_id(to_number(upload.bucket));
  link.set_upload_id(upload.id);
  link.set_object_key(upload.key);
  link.set_map_epoch(to_number(dispatcher.get_map().epoch));
  return attributes;
}

void create_upload_record(Dispatcher& dispatcher, const Upload& upload,
                          const proto::Attributes& attributes, TimePoint deadline,
                          std::function<bool()> is_cancelled, StatusCallback done) {
  write_record(dispatcher,
               {.key = upload.make_record_key(),
                .attributes = attributes.SerializeAsString(),
                .needs_reclaim = true,
                .if_absent = true,
                .is_repeatable = true,
                .is_cancelled = std::move(is_cancelled)},
               deadline, [done = std::move(done)](const Result<WriteInfo>& version) {
                 // The id is random, so only an earlier attempt of this call can have put it.
                 const bool exists = version.status().code() == StatusCode::kConditionFailed;
                 done(exists ? Status() : version.status());
               });
}

void read_upload_record(Dispatcher& dispatcher, const Upload& upload, Callback<Record> done) {
  read_record(dispatcher, {.key = upload.make_record_key()}, dispatcher.make_deadline(),
              [done = std::move(done)](Result<Record> record) {
                const bool has_ended = record.status().code() == StatusCode::kNotFound;
                done(has_ended ? make_upload_not_found() : std::move(record));
              });
}

void fence_completions(Dispatcher& dispatcher, const Upload& upload, const WriteInfo& part_version,
                       Callback<WriteInfo> done) {
  write_record(
      dispatcher,
      {.key = upload.make_completion_sweep().make_record_key(),
       .attributes = make_upload_attributes(dispatcher, upload, {}, {}).SerializeAsString(),
       .required_key = upload.make_record_key()},
      dispatcher.make_deadline(),
      [part_version, done = std::move(done)](const Result<WriteInfo>& version) {
        if (version.ok()) return done(part_version);
        const bool has_ended = version.status().code() == StatusCode::kConditionFailed;
        const Status cause = has_ended ? make_upload_not_found() : version.status();
        done(Status(StatusCode::kOutcomeUnknown,
                    "the part is stored, but a completion may have missed it: " + cause.message()));
      });
}

void commit_manifest(Dispatcher& dispatcher, const Upload& upload,
                     std::optional<Version> sweep_version, const proto::Attributes& attributes,
                     Buffer body, const WriteOptions& options, Callback<WriteInfo> done) {
  if (Status status = check_option_support(dispatcher.get_map(), options); !status.ok()) {
    return dispatcher.defer_result(std::move(done), std::move(status));
  }
  WriteSpec spec{.key = upload.make_object_key(),
                 .body = std::move(body),
                 .attributes = attributes.SerializeAsString(),
                 .needs_reclaim = true,
                 .if_absent = options.if_absent,
                 .if_version = options.if_version,
                 .consumed_key = upload.make_record_key(),
                 .is_cancelled = options.is_cancelled,
                 .tags = encode_tags(options.tags),
                 .version_condition = make_version_condition(options),
                 .event_type = get_event_type(options.metadata)};
  if (sweep_version) {
    spec.required_key = upload.make_completion_sweep().make_record_key();
    spec.required_version = *sweep_version;
  }
  auto on_written = [&dispatcher, upload, done](const Result<WriteInfo>& version) {
    if (version.status().code() != StatusCode::kConditionFailed) return done(version);
    // Either the caller's condition failed, or the upload record was gone. Only the first is a
    // statement about the object, so it is reported only if the upload record still exists.
    read_upload_record(dispatcher, upload, [done, version](const Result<Record>& record) {
      done(record.ok() ? version : record.status());
    });
  };
  if (!has_any_loss(dispatcher.get_map())) {
    return write_record(dispatcher, std::move(spec), dispatcher.make_deadline(),
                        std::move(on_written));
  }
  verify_chunks(dispatcher, upload, attributes, spec.body,
                [&dispatcher, spec, on_written, done](const Status& status) {
                  if (!status.ok()) return done(status);
                  write_record(dispatcher, spec, dispatcher.make_deadline(), on_written);
                });
}

Status make_definite(const Status& failure) {
  if (failure.code() != StatusCode::kOutcomeUnknown) return failure;
  return {StatusCode::kUnavailable,
          "the object is unchanged, because a step of its upload failed: " + failure.message()};
}

}  // namespace picket
