// The records of one upload, and the lease that lets its chunks be reclaimed without a leak.
//
//   kUpload  key, upload id                    the upload record, which a commit consumes
//   kUpload  key, upload id of kind kSweep     asks for an ended upload's unused records to go
//   kUpload  key, upload id of kind kAge       how long the reclaimers have seen the upload
//   kPart    upload id, 'c', writer id, index  a chunk
//   kPart    the object's placement hash, upload id, part number, writer id    a writer record
//
// The writer records are the upload's index, in the object's group. Each reserves chunks before
// they are written, and that of a part gets the part's extent when it commits. The upload record of
// a stream reserves its first chunks itself. An upload from before feature version 2 has no index,
// so its records are found by listing every group. It has instead:
//
//   kPart    upload id, 'p', part number       a part record, which names its chunks
//
// A completion puts the sweep record, lists the parts, and commits only if the sweep record is
// unchanged. A part commits only while the upload record exists, and removes the sweep record. So
// no part commits between a completion's listing and its commit.
//
// A writer may send a kPart record only with a deadline within kUploadLease of a moment at which
// the upload record existed. So once the record has been gone for that long, a scan finds every
// record that the upload will ever have. A WriteLease keeps that true if the writer's clock stops.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/objects/attributes.h"
#include "map/cluster_map.h"

namespace picket {

inline constexpr Duration kUploadLease = kMaxRequestTimeout + std::chrono::seconds(10);

// The last byte of an upload id. The first is 0, so upload records sort by key, then by id.
enum class UploadKind : char {
  kAge = 'a',
  kUnindexedMultipart = 'm',
  kMultipart = 'n',
  kUnindexedStream = 's',
  kStream = 't',
  kSweep = 'w',
};

struct Upload {
  BucketId bucket{};
  std::string key;
  std::string id;  // kUploadIdBytes.

  // `storage_key` must be a valid key of KeySpace::kUpload.
  static Upload from_storage_key(std::string_view storage_key);
  [[nodiscard]] UploadKind get_kind() const { return UploadKind{id.back()}; }
  [[nodiscard]] bool is_multipart() const;
  [[nodiscard]] bool is_indexed() const;
  [[nodiscard]] Upload with_kind(UploadKind kind) const;
  [[nodiscard]] std::string make_record_key() const;
  [[nodiscard]] std::string make_object_key() const;
  // The key of a sweep record that no other writer of the upload uses.
  [[nodiscard]] std::string make_sweep_key(uint64_t writer_id) const;
  // Names the sweep record that a completion puts and a part's commit removes. A client of release
  // 0.3.0 or earlier puts with_kind(kSweep), which must stay: that client would not put it again.
  [[nodiscard]] Upload make_completion_sweep() const;

  // The prefix of the writer records, or without an index, of the part records.
  [[nodiscard]] std::string make_part_prefix() const;
  // `number` is 0 for the writer of a stream. Without an index, `writer_id` is ignored.
  [[nodiscard]] std::string make_part_key(uint32_t number, uint64_t writer_id) const;
  // Returns 0 if `storage_key`, which has the part prefix, is too short.
  [[nodiscard]] uint32_t get_part_number(std::string_view storage_key) const;
  // The groups that can hold the upload's kPart records, chunks of an indexed upload excepted.
  [[nodiscard]] std::optional<std::vector<GroupId>> find_part_groups(const ClusterMap& map) const;
};

// The prefix of the keys of the upload's chunks and part records.
std::string make_upload_prefix(BucketId bucket, std::string_view upload_id);
std::string make_chunk_prefix(std::string_view upload_prefix, uint64_t writer_id);
std::string make_chunk_key(std::string_view upload_prefix, uint64_t writer_id, uint64_t index);

std::string format_upload_id(std::string_view upload_id);
// Fails with kNotFound unless `text` can be the id of a multipart upload.
Result<std::string> parse_upload_id(std::string_view text);
Status make_upload_not_found();

// `kind` is kMultipart or kStream. The id has the unindexed form of it if the cluster needs that.
std::string generate_upload_id(Dispatcher& dispatcher, UploadKind kind);
// Returns attributes that link to `upload`, and have the current time.
proto::Attributes make_upload_attributes(Dispatcher& dispatcher, const Upload& upload,
                                         const std::string& etag, const Metadata& metadata);
// Puts the upload record. Replacing one would create a reclaim record for a live upload.
void create_upload_record(Dispatcher& dispatcher, const Upload& upload,
                          const proto::Attributes& attributes, TimePoint deadline,
                          std::function<bool()> is_cancelled, StatusCallback done);
// Fails with kNotFound if the upload has ended.
void read_upload_record(Dispatcher& dispatcher, const Upload& upload, Callback<Record> done);
// Atomically replaces the object by the manifest, and ends the upload. Fails with kNotFound if the
// upload has ended. If `sweep_version` is set, it is a condition on the upload's sweep record.
void commit_manifest(Dispatcher& dispatcher, const Upload& upload,
                     std::optional<Version> sweep_version, const proto::Attributes& attributes,
                     Buffer body, const WriteOptions& options, Callback<WriteInfo> done);
// Follows the commit of a part of an unindexed `upload`, whose record is in another group. It puts
// the sweep record, so that each completion in progress lists the parts again. Reports
// `part_version`, or kOutcomeUnknown.
void fence_completions(Dispatcher& dispatcher, const Upload& upload, const WriteInfo& part_version,
                       Callback<WriteInfo> done);

// For the failure of a step that leaves the object as it was, whether or not it took effect.
Status make_definite(const Status& failure);

}  // namespace picket
