// The three requests that nodes understand: read, write and scan of records under storage keys.
// Each call retries until its deadline, and calls `done` after it has returned.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/types.h"
#include "picket/client.h"
#include "proto/client.pb.h"
#include "proto/object.pb.h"

namespace picket {

class Dispatcher;
class Transfer;

struct Record {
  Version version;
  uint32_t size = 0;
  uint64_t checksum = 0;
  std::string attributes;
  Buffer body;  // Verified. Cut to the requested range, and empty if it was not requested.
  proto::VersionState version_state;
  bool is_current = false;  // As in ObjectRecord.
};

// A result of a read that lacks its body, and a node that has that body.
struct ResolvedRecord {
  Record record;
  NodeId holder{};
};

struct ReadSpec {
  std::string key;
  bool include_body = false;
  std::optional<ByteRange> range;
  // Its body is used if the record still has its version. Not combined with `range`.
  std::shared_ptr<const Record> cached;
  std::shared_ptr<Transfer> transfer;  // If set, the body's share of the read window.
  bool is_popular = false;             // It has waited for another read of the same bytes.
  bool is_for_relay = false;  // A relay has one such read in flight, for all of its readers.
  // If set, it is the result, unless no node has its body any more.
  std::shared_ptr<const ResolvedRecord> resolved;
  bool omits_large_body = false;  // The result lacks a large body unless `cached` has it.
  uint32_t relayed_count = 0;     // As in ReadRequest.
  bool continues_stream = false;  // Overloaded disks do not refuse it.
};

// Two reads of a key can share a result only if these values are equal.
inline auto get_requested_bytes(const ReadSpec& spec) {
  const ByteRange range = spec.range.value_or(ByteRange{});
  return std::tuple(spec.include_body, spec.range.has_value(), range.offset, range.length,
                    spec.continues_stream);
}

// Fails with kNotFound only if the key has no record.
void read_record(Dispatcher& dispatcher, ReadSpec spec, TimePoint deadline, Callback<Record> done);

// A lease that bounds a write's deadline. It is measured on this host's clock, which may have
// stopped, so it must be confirmed once the primary's clock has jumped ahead.
struct WriteLease {
  uint64_t clock_jump_count = 0;  // Dispatcher::get_clock_jump_count() at the lease's start.
  // Its failure with kNotFound or kNoBucket fails the write. After any other, it is called again.
  std::function<void(StatusCallback)> confirm_lease;
};

// The target of `is_cancelled` in a write that an access key has signed.
struct AuthorizationCheck {
  bool operator()() const { return is_cancelled(); }

  std::function<bool()> is_cancelled;
  uint64_t access_key_hash = 0;  // As in WriteRequest.
  // Returns WriteRequest.authorization_version for an attempt whose `is_cancelled` has just
  // returned false, or nothing if the attempt must wait for newer access keys.
  std::function<std::optional<uint64_t>()> find_version;
};

struct WriteSpec {
  std::string key;
  bool is_delete = false;
  Buffer body;
  std::string attributes;
  bool needs_reclaim = false;
  bool if_absent = false;
  std::optional<Version> if_version;
  // As in WriteRequest.
  std::string consumed_key;
  bool consumed_key_may_be_absent = false;
  std::string required_key;
  Version required_version;
  uint64_t access_key_version = 0;
  bool is_repeatable = false;          // Applying it a second time would change nothing.
  std::function<bool()> is_cancelled;  // As in WriteOptions.
  std::shared_ptr<Transfer> transfer;  // If set, the body's share of the write window.
  std::optional<WriteLease> lease;
  std::string tags;  // As in VersionState.
  VersionCondition version_condition;
  proto::FeedEventType event_type = proto::FEED_PUT;  // As in WriteRequest.
};

// No attempt is assigned a version after `deadline`, which is at most kMaxRequestTimeout away.
void write_record(Dispatcher& dispatcher, WriteSpec spec, TimePoint deadline,
                  Callback<WriteInfo> done);

struct ScanStep {
  bool stop = false;
  std::string skip_through;   // If set, the scan continues after this key.
  size_t retained_bytes = 0;  // The memory that the visitor keeps, for `reserve_memory`.
};

struct ScanSpec {
  std::string prefix;
  std::string start_after;
  // A hint: `visit` skips the other keys that share a prefix which ends in this delimiter.
  std::string delimiter;
  std::optional<std::vector<GroupId>> groups;  // All groups if not set.
  uint32_t expected_count = kMaxListLimit;     // About how many records `visit` takes.
  // After this many rounds of requests, the scan ends early if `can_end_early` returns true.
  uint32_t round_limit = 0;
  std::function<bool()> can_end_early;
  // Receives the records in key order.
  std::function<ScanStep(const proto::ObjectRecord&)> visit;
  // If set, no record is visited. It receives the usage of the bucket of `prefix` in sets of groups
  // that contain each group exactly once.
  std::function<void(const proto::BucketUsage&)> visit_usage;
  // If set, a scan that finds no record succeeds only if the bucket of `prefix` still existed.
  bool requires_bucket = false;
  // For a prefix in KeySpace::kHistory: all visited versions of a key are from one instant. The
  // scan stops inside a key whose versions exceed a node's page.
  bool keeps_versions_together = false;
  // If set, receives the total size of the buffered and retained records after each page and each
  // round. False fails the scan with kOverloaded.
  std::function<bool(size_t byte_count)> reserve_memory;
};

size_t estimate_record_bytes(const proto::ObjectRecord& record);

enum class ScanEnd : uint8_t { kExhausted, kStopped };

// Visits each record that was committed before the call and still exists after it. A scan that
// cannot reach a group fails.
void scan_records(Dispatcher& dispatcher, ScanSpec spec, TimePoint deadline,
                  Callback<ScanEnd> done);

// Returns the highest possible storage key that starts with `prefix`.
inline std::string make_last_key(std::string prefix) {
  prefix.resize(kMaxStorageKeyBytes, '\xff');
  return prefix;
}

}  // namespace picket
