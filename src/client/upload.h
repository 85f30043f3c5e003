// The records of one upload, and the lease that lets its chunks be reclaimed without a leak.
//
//   kUpload  key, upload id                      the upload record, which a commit consumes
//   kUpload  key, upload id of kind kSweep       asks for a completed upload's unused records to go
//   kPart    upload id, 'c', writer id, index    a chunk
//   kPart    upload id, 'p', part number         a part record, which names its chunks
//
// A writer may send a kPart record only with a deadline within kUploadLease of a moment at which
// the upload record existed. So once the record has been gone for that long, a scan finds every
// record that the upload will ever have.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "client/attributes.h"

namespace picket {

inline constexpr Duration kUploadLease = kMaxRequestTimeout + std::chrono::seconds(10);

// The last byte of an upload id. The first is 0, so upload records sort by key, then by id.
enum class UploadKind : char { kMultipart = 'm', kStream = 's', kSweep = 'w' };

struct Upload {
  BucketId bucket{};
  std::string key;
  std::string id;  // kUploadIdBytes.

  // `storage_key` must be a valid key of KeySpace::kUpload.
  static Upload from_storage_key(std::string_view storage_key);
  [[nodiscard]] UploadKind get_kind() const { return UploadKind{id.back()}; }
  [[nodiscard]] Upload with_kind(UploadKind kind) const;
  [[nodiscard]] std::string make_record_key() const;
  [[nodiscard]] std::string make_object_key() const;
};

// The prefix of every kPart key of the upload.
std::string make_upload_prefix(BucketId bucket, std::string_view upload_id);
std::string make_chunk_prefix(std::string_view upload_prefix, uint64_t writer_id);
std::string make_chunk_key(std::string_view upload_prefix, uint64_t writer_id, uint64_t index);
std::string make_part_prefix(std::string_view upload_prefix);
std::string make_part_key(std::string_view upload_prefix, uint32_t number);
// Returns 0 if `storage_key` is not the key of a part record.
uint32_t get_part_number(std::string_view upload_prefix, std::string_view storage_key);

std::string format_upload_id(std::string_view upload_id);
// Fails with kNotFound unless `text` can be the id of a multipart upload.
Result<std::string> parse_upload_id(std::string_view text);
Status make_upload_not_found();

std::string generate_upload_id(Dispatcher& dispatcher, UploadKind kind);
// Returns attributes that link to `upload`, and have the current time.
proto::Attributes make_upload_attributes(Dispatcher& dispatcher, const Upload& upload,
                                         const std::string& etag, const Metadata& metadata);
// Fails with kNotFound if the upload has ended.
void read_upload_record(Dispatcher& dispatcher, const Upload& upload, Callback<Record> done);
// Atomically replaces the object by the manifest, and ends the upload. Fails with kNotFound if the
// upload has ended.
void commit_manifest(Dispatcher& dispatcher, const Upload& upload,
                     const proto::Attributes& attributes, Buffer body, const WriteOptions& options,
                     Callback<Version> done);

// For the failure of a step that leaves the object as it was, whether or not it took effect.
Status make_definite(const Status& failure);

}  // namespace picket
