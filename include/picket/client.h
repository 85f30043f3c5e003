// The Picket client library.
//
// Every call is linearizable for its object. A write that fails with kOutcomeUnknown may take
// effect, but only before every later write to its key; any other failure means that it had none.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "picket/buffer.h"
#include "picket/result.h"
#include "picket/version.h"

namespace picket {

template <class T>
using Callback = std::function<void(Result<T>)>;
using StatusCallback = std::function<void(Status)>;

// Limits. Keys are 1 to 1,024 bytes. Metadata counts its names, its values and the etag.
inline constexpr size_t kMaxMetadataBytes = size_t{8} << 10;
inline constexpr size_t kMaxMetadataEntryCount = 256;
inline constexpr size_t kMaxTagCount = 10;
// In UTF-16 code units. Of ASCII, a tag may have only letters, digits, spaces and +-=._:/@.
inline constexpr size_t kMaxTagKeyLength = 128;
inline constexpr size_t kMaxTagValueLength = 256;
inline constexpr uint32_t kMaxPartCount = 10'000;
inline constexpr uint64_t kMaxObjectBytes = uint64_t{5} << 40;

using Tags = std::map<std::string, std::string>;

// The id of a version that was written while its bucket's versioning was off or suspended. Every
// other version id has 32 hexadecimal digits.
inline constexpr char kNullVersionId[] = "null";

// The version that a write added, removed or tagged.
struct WriteInfo : Version {
  std::string version_id = kNullVersionId;
  bool is_delete_marker = false;
};

struct ObjectInfo {
  std::string key;
  Version version;
  uint64_t size = 0;
  std::chrono::system_clock::time_point modified_time;  // Increases with each version of the key.
  std::string etag;
  std::map<std::string, std::string> metadata;
  uint32_t part_count = 0;  // 0 unless complete_upload() made the object.
  // An earlier version of the key may have a modified_time in the same whole second.
  bool is_second_shared = false;
  std::string version_id = kNullVersionId;
  bool is_delete_marker = false;  // Only from stat_version() and list_versions().
  bool is_latest = true;          // For a marker, only list_versions() sets it.
  // It became current again when a newer version, with a later modified_time, was removed.
  bool is_promoted = false;
  Tags tags;
  // The latest write that added this version, changed its tags, or made the object noncurrent or
  // current again.
  Version change_version;
  // When this version was last tagged or promoted, or the clock's epoch if it never was.
  std::chrono::system_clock::time_point change_time;
  // The latest write that made the object noncurrent or current again, or Version{} if none has.
  Version move_version;
};

struct Object {
  ObjectInfo info;
  Buffer body;  // The whole body, or the requested range.
};

struct WriteOptions {
  bool if_absent = false;
  std::optional<Version> if_version;
  std::string etag;                             // Stored with a put, not interpreted.
  std::map<std::string, std::string> metadata;  // Stored, except for ":checksum" and ":upload".
  // Runs on the client's thread before each attempt to commit, and not after the call's callback.
  // Once it returns true, no further attempt is sent. An attempt of such a write expires 1 s after
  // that check (0.8 s more for each MiB that it carries), or twice as late after one has expired.
  std::function<bool()> is_cancelled;
  Tags tags;  // Stored with a put.
  // The change_version of the key's current object or, for a put, of its latest delete marker.
  // Unlike if_version and if_absent, it fails after a change of tags, and after a put and a delete.
  std::optional<Version> if_change_version;
  // With if_change_version: the bucket's versioning is enabled, so the write destroys no version.
  bool if_versioning_enabled = false;
  // With if_change_version: the key still has the version "null", with this change_version.
  std::optional<Version> if_null_change_version;
};

// A call fails with kConditionFailed unless the version exists and meets each of these that is set.
struct VersionCondition {
  std::optional<Version> change_version;  // As in ObjectInfo.
  bool is_noncurrent = false;             // The key has a newer object or marker.
  bool is_only_version = false;           // The key has no other object or marker.
  uint32_t min_newer_count = 0;           // Of the noncurrent objects that are newer: up to 1,000.
  bool is_versioning_enabled = false;     // In the bucket.
  // It is the key's newest version, and removing it makes the object with this version current.
  std::optional<Version> promoted_version;
  std::optional<Version> null_change_version;  // As WriteOptions::if_null_change_version.

  bool operator==(const VersionCondition&) const = default;
};

struct VersionWriteOptions {
  VersionCondition condition;
  std::function<bool()> is_cancelled;  // As in WriteOptions.
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// At most one of the first three fields may be set. A range is cut at the end of the object; one
// that starts at or after the end fails with kInvalidRange, as does a part that the object lacks.
struct ReadOptions {
  std::optional<ByteRange> range;
  std::optional<uint64_t> suffix_length;  // The last bytes of the object.
  std::optional<uint32_t> part_number;    // Counted from 1. An object without parts has one.
  std::string version_id;  // If empty, the current object. That of a delete marker is kNotFound.
};

struct ListOptions {
  std::string prefix;
  std::string start_after;
  std::string delimiter;
  uint32_t limit = 1000;  // Objects and common prefixes together: 1 to 1,000.
};

struct ListPage {
  std::vector<ObjectInfo> objects;  // In byte order of their keys.
  std::vector<std::string> common_prefixes;
  std::optional<std::string> next_start_after;  // Set if more may follow.
};

struct VersionListOptions {
  std::string prefix;
  bool is_whole_key = false;  // Lists only the key `prefix`, and asks only its group.
  std::string delimiter;
  std::string start_after_key;
  std::string start_after_version_id;  // If empty, all versions of `start_after_key` are skipped.
  uint32_t limit = 1000;               // Versions and common prefixes together: 1 to 1,000.
};

struct VersionPage {
  std::vector<ObjectInfo> versions;  // Objects and delete markers: by key, then newest first.
  std::vector<std::string> common_prefixes;
  bool truncated = false;  // If set, the next two fields continue the listing.
  std::string next_key;
  std::string next_version_id;  // Never "null", so it stays valid if that version is replaced.
};

// Names one multipart upload.
struct UploadRef {
  std::string bucket;
  std::string key;
  std::string upload_id;  // 32 hexadecimal digits. Those of one key sort by creation time.
};

struct UploadInfo {
  std::string key;
  std::string upload_id;
  std::chrono::system_clock::time_point creation_time;
  std::map<std::string, std::string> metadata;
};

struct UploadListOptions {
  std::string prefix;
  std::string delimiter;
  std::string start_after_key;
  std::string start_after_upload_id;  // If empty, all uploads of `start_after_key` are skipped.
  uint32_t limit = 1000;
};

struct UploadPage {
  std::vector<UploadInfo> uploads;  // By key, then by upload id.
  std::vector<std::string> common_prefixes;
  bool truncated = false;  // If set, the next two fields continue the listing.
  std::string next_key;
  std::string next_upload_id;
};

struct PartInfo {
  uint32_t number = 0;
  Version version;
  uint64_t size = 0;
  std::chrono::system_clock::time_point modified_time;
  std::string etag;
  std::map<std::string, std::string> metadata;  // For example, the part's checksums.
};

struct PartPage {
  UploadInfo upload;
  std::vector<PartInfo> parts;  // By number.
  bool truncated = false;
};

// Selects a part for complete_upload(), as PartInfo or the part's commit() reported it.
struct PartRef {
  uint32_t number = 0;
  Version version;
};

// Writes one object or part of any length, in bounded memory. Nothing is visible before commit().
// Start a call only after the previous one's callback. Releasing the writer before commit()
// discards what was written.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;
  // `done` runs when the writer has room for more. After a failure, every later call fails.
  virtual void write(Buffer bytes, StatusCallback done) = 0;
  // Conditions are evaluated atomically with the commit. A part takes no conditions.
  virtual void commit(WriteOptions options, Callback<WriteInfo> done) = 0;
};

// Reads a range of one version of an object, in bounded memory.
class ObjectReader {
 public:
  virtual ~ObjectReader() = default;
  [[nodiscard]] virtual const ObjectInfo& get_info() const = 0;
  // The bytes that read() delivers: the requested range, resolved against the object's size.
  [[nodiscard]] virtual ByteRange get_range() const = 0;
  // Delivers the next bytes (at most 4 MiB), or an empty buffer at the end. Start a call only after
  // the previous one's callback. Fails with kUnavailable if the version was replaced and reclaimed.
  virtual void read(Callback<Buffer> done) = 0;
  // Bounds the bytes of a chunked object that are requested or buffered, the next piece included.
  // Read-ahead beyond `bytes` is dropped. Without this call, the bound follows the rate of read().
  virtual void set_window_limit(uint64_t bytes) = 0;
};

struct BucketInfo {
  std::string name;
  std::chrono::system_clock::time_point creation_time;
  Versioning versioning = Versioning::kOff;
  uint32_t partition_depth = 0;  // 0 if the bucket is not partitioned.
};

struct BucketUsage {
  uint64_t object_count = 0;
  // One copy of every body: all versions, open uploads, and chunks that are not yet reclaimed.
  uint64_t body_bytes = 0;
  uint64_t history_count = 0;  // Noncurrent objects and delete markers.
};

struct Location {
  uint32_t group = 0;
  uint32_t primary = 0;
  std::vector<uint32_t> members;
  Epoch epoch{};
};

struct ClientOptions {
  std::string config_path;                      // client.toml
  std::map<std::string, std::string> settings;  // Override the file, as `--set` does.
};

// The asynchronous client. It is thread-safe. Each callback runs exactly once, on the client's own
// thread, never before the call returns to that thread, and must not block; it may start further
// calls. Destroying the client waits for the calls in progress. Release writers and readers first.
// In the child of a fork(), a call's callback receives kInvalidArgument before the call returns.
class Client {
 public:
  // Returns once the cluster map is known.
  static Result<std::unique_ptr<Client>> connect(const ClientOptions& options);
  virtual ~Client() = default;

  virtual void create_bucket(std::string bucket, StatusCallback done) = 0;
  // Keys that are equal through their `partition_depth`-th '/' (1 to 7) share 8 groups, so a
  // listing with such a prefix costs the same in a cluster of any size. 0 is an ordinary bucket.
  virtual void create_partitioned_bucket(std::string bucket, uint32_t partition_depth,
                                         StatusCallback done) = 0;
  virtual void delete_bucket(std::string bucket, StatusCallback done) = 0;
  virtual void list_buckets(Callback<std::vector<BucketInfo>> done) = 0;
  virtual void stat_bucket(std::string bucket, Callback<BucketInfo> done) = 0;
  // Reflects every write that was acknowledged before the call. Its cost depends on the number of
  // groups, not of objects.
  virtual void get_bucket_usage(std::string bucket, Callback<BucketUsage> done) = 0;

  // put() and get() take objects of any size that fits in memory.
  virtual void put(std::string bucket, std::string key, Buffer body, WriteOptions options,
                   Callback<WriteInfo> done) = 0;
  virtual void get(std::string bucket, std::string key, ReadOptions options,
                   Callback<Object> done) = 0;
  virtual void stat(std::string bucket, std::string key, Callback<ObjectInfo> done) = 0;
  // Succeeds for an absent key too.
  virtual void remove(std::string bucket, std::string key, WriteOptions options,
                      StatusCallback done) = 0;
  virtual void list(std::string bucket, ListOptions options, Callback<ListPage> done) = 0;
  virtual void locate(std::string bucket, std::string key, Callback<Location> done) = 0;

  // Versions. Once set_versioning() has succeeded, every later write follows the new state. After
  // kOutcomeUnknown, repeat it.
  virtual void set_versioning(std::string bucket, Versioning versioning, StatusCallback done) = 0;
  virtual void list_versions(std::string bucket, VersionListOptions options,
                             Callback<VersionPage> done) = 0;
  // Also describes a delete marker.
  virtual void stat_version(std::string bucket, std::string key, std::string version_id,
                            Callback<ObjectInfo> done) = 0;
  // Like remove(), and reports the delete marker that it added, if any.
  virtual void remove_current(std::string bucket, std::string key, WriteOptions options,
                              Callback<WriteInfo> done) = 0;
  // Permanently removes an object or a marker. If the newest remaining version is an object, that
  // becomes current. Without a condition, an absent version is kNotFound.
  virtual void remove_version(std::string bucket, std::string key, std::string version_id,
                              VersionWriteOptions options, Callback<WriteInfo> done) = 0;
  // Replaces the tags of a version, or of the current object if `version_id` is empty. Its id, body
  // and modified_time stay. Without a condition, an absent version or a marker is kNotFound.
  virtual void set_tags(std::string bucket, std::string key, std::string version_id, Tags tags,
                        VersionWriteOptions options, Callback<WriteInfo> done) = 0;

  // Invalid arguments and a missing bucket are reported by write() or commit().
  virtual std::shared_ptr<ObjectWriter> open_writer(std::string bucket, std::string key) = 0;
  virtual void open_reader(std::string bucket, std::string key, ReadOptions options,
                           Callback<std::shared_ptr<ObjectReader>> done) = 0;

  // Multipart uploads, which any number of clients may share. Calls on an upload that was
  // completed, aborted or never created fail with kNotFound.
  virtual void create_upload(std::string bucket, std::string key,
                             std::map<std::string, std::string> metadata,
                             Callback<UploadInfo> done) = 0;
  virtual void stat_upload(UploadRef upload, Callback<UploadInfo> done) = 0;
  // `part_number` is 1 to kMaxPartCount. A commit replaces the earlier part of that number.
  virtual std::shared_ptr<ObjectWriter> open_part_writer(UploadRef upload,
                                                         uint32_t part_number) = 0;
  // `limit` is 1 to kMaxPartCount.
  virtual void list_parts(UploadRef upload, uint32_t start_after_number, uint32_t limit,
                          Callback<PartPage> done) = 0;
  virtual void list_uploads(std::string bucket, UploadListOptions options,
                            Callback<UploadPage> done) = 0;
  // Atomically makes the object from `parts`, in ascending order of number, and ends the upload.
  // The object gets the etag and metadata of `options`, not those of create_upload(). A part that
  // is missing or has another version is kInvalidArgument. A failed condition keeps the upload.
  virtual void complete_upload(UploadRef upload, std::vector<PartRef> parts, WriteOptions options,
                               Callback<WriteInfo> done) = 0;
  virtual void abort_upload(UploadRef upload, StatusCallback done) = 0;
};

}  // namespace picket
