// Stores objects and parts, for every operation that uploads or copies.
//
// Nothing is committed before the source has reported its end and every digest has matched, so an
// upload that is truncated, forged or damaged stores nothing. If-Match compares the ETag of one
// version, and the commit is conditional on that version, which makes the two atomic.
#pragma once

#include <optional>
#include <string>

#include "gateway/operations/object_attributes.h"
#include "gateway/transfer/payload.h"
#include "gateway/transfer/read_window.h"

namespace picket::gateway {

inline constexpr uint64_t kMaxUploadBytes = uint64_t{5} << 30;

// A keep-alive sends the response's header before the write has a version id. So it starts later in
// a bucket with versioning, but still before clients and proxies time out.
void start_write_keep_alive(Exchange& exchange);

struct WriteCondition {
  bool if_absent = false;
  std::optional<std::string> if_match;
  std::optional<std::string> if_none_match;  // ETags. "*" is `if_absent`.
  std::optional<Version> if_version;         // The change version that a copy in place has read.
  std::optional<Version> if_null_version;    // The same for its source, if that is noncurrent.

  // Throws S3Error for a condition that cannot be made atomic.
  static WriteCondition from_headers(const FieldList& headers);
  [[nodiscard]] bool compares_etag() const { return if_match || if_none_match; }
  // Ignores `if_version`.
  [[nodiscard]] bool holds_for(const ObjectInfo& info) const;
};

// A comparison reveals the ETag, so it needs the right to get `key`. Throws S3Error.
void authorize_condition(const Exchange& exchange, std::string_view key,
                         const WriteCondition& condition);
// A read does not show a write with an unknown outcome that is still to commit. This sends a delete
// whose condition cannot hold through the log, after which no earlier write to `key` takes effect.
Task<> settle_earlier_writes(Exchange& exchange, const std::string& key);
// Sets the conditions of `options` for a write to `key` in the request's bucket. Throws S3Error if
// a comparison of ETags fails, and then only after every earlier write to `key` is settled.
Task<> resolve_condition(Exchange& exchange, const std::string& key,
                         const WriteCondition& condition, WriteOptions& options);
// Throws S3Error unless `status`, the outcome of that write, is ok.
Task<> check_write(Exchange& exchange, const std::string& key, const WriteCondition& condition,
                   const Status& status, const ErrorKind& not_found);

struct StoreRequest {
  ExpectedDigests expected;
  Metadata metadata;
  Tags tags;
  WriteCondition condition;
  std::string upload_id;  // With `part_number`, stores a part.
  uint32_t part_number = 0;
  const char* call_name = nullptr;  // The value of kCallName, unless the event is a plain put.
};

struct StoredPayload {
  PayloadDigests digests;
  Version version;
};

// Stores `source` under the request's bucket and key, and names the new version in the response.
Task<StoredPayload> store_payload(Exchange& exchange, ByteSource& source, StoreRequest& request);

// The object that x-amz-copy-source names.
class CopySource final : public ByteSource {
 public:
  // Checks the right to get it and the x-amz-copy-source- conditions, and starts the keep-alive.
  static Task<CopySource> open(Exchange& exchange);

  Task<std::string_view> read_bytes() override;
  [[nodiscard]] uint64_t get_max_size() const override { return reader_->get_range().length; }
  [[nodiscard]] const ObjectInfo& get_info() const { return reader_->get_info(); }
  // Whether the source is the destination's current object, and was not named by a version id.
  [[nodiscard]] bool is_destination() const { return is_destination_; }
  // Set if a write to the destination can replace the source: the object or delete marker that
  // must still be the destination's newest version when the copy commits.
  [[nodiscard]] const std::optional<ObjectInfo>& get_base_version() const { return base_version_; }

 private:
  Exchange* exchange_ = nullptr;
  std::shared_ptr<ObjectReader> reader_;
  std::unique_ptr<ReadWindow> window_;
  Buffer buffer_;
  size_t offset_ = 0;
  std::optional<ObjectInfo> base_version_;
  bool is_destination_ = false;
};

// Returns the next bytes of a reader that is not at its end. Throws S3Error.
Task<Buffer> read_piece(ObjectReader& reader);

// Parses "bytes=FIRST-LAST", "bytes=FIRST-" and "bytes=-LENGTH". Anything else selects the whole.
ReadOptions parse_range(std::string_view header);

}  // namespace picket::gateway
