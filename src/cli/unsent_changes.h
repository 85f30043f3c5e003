// F11: after a failover, applies at a replication's destination what its source never sent. A
// replication in the other direction would otherwise undo those writes.
//
// A key ends as if the source's writes had preceded the destination's. "Return" in
// docs/replication.md has the table of the outcomes.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "cli/expiry_history.h"
#include "cli/failover_point.h"

namespace picket {

struct SiteBucket {
  ThreadedClient& threaded_client;
  BlockingClient client;  // It uses `threaded_client`.
  std::string name;
};

struct ReturnOptions {
  Failover failover;
  Epoch failover_epoch{};  // At the destination. It is 0 for a time.
  BucketId destination_bucket{};
  // Since the failover, each delete at the destination has left a marker or a trace (V9).
  bool has_delete_records = false;
  ExpiryHistory destination_expiry;
  ExpiryHistory source_expiry;
  bool may_source_lack_writes = false;
  // Copies an object even if the destination may have deleted it without a marker.
  bool copies_missing_objects = false;
};

// Sets the fields before `source_expiry`. Throws StatusError, also for the point of another bucket.
ReturnOptions fetch_return_options(ThreadedClient& destination, const std::string& bucket,
                                   Failover failover);

struct CandidateKey {
  std::string key;
  std::optional<Version> first_event;  // The version of its oldest pending event.
};

struct ReturnCounts {
  uint64_t copy_count = 0;
  uint64_t delete_count = 0;
  uint64_t undecided_count = 0;
};

// It may be repeated, and run while the application writes to the destination. The calls throw
// StatusError, and print each undecided or failed key on standard error.
class UnsentChanges {
 public:
  UnsentChanges(SiteBucket source, SiteBucket destination, ReturnOptions options)
      : source_(std::move(source)),
        destination_(std::move(destination)),
        options_(std::move(options)) {}

  // `keys` must be distinct.
  void apply_to_keys(const std::vector<CandidateKey>& keys);
  // Covers each key that has an object at either site.
  void apply_to_all_keys();
  [[nodiscard]] ReturnCounts get_counts() const {
    return {copy_count_, delete_count_, undecided_keys_.size()};
  }

 private:
  enum class Action : uint8_t { kKeep, kCopy, kDelete };
  struct KeyState;

  void apply_to_key(const CandidateKey& candidate);
  KeyState read_state(const CandidateKey& candidate);
  // These throw StatusError with kInvalidArgument for a key that they cannot decide.
  Action choose_action(const KeyState& state);
  void require_client_delete(const KeyState& state);
  void require_source_delete(const KeyState& state) const;

  bool is_object_unsent(const KeyState& state);
  bool may_have_lost_newest_version(const std::string& key);
  bool is_settled(const KeyState& state);
  bool has_same_content(const ObjectInfo& original, const ObjectInfo& copy);
  bool is_current_copy(const ObjectInfo& original, const ObjectInfo& copy);
  void copy_object(const KeyState& state);

  SiteBucket source_;
  SiteBucket destination_;
  ReturnOptions options_;
  std::atomic<uint64_t> copy_count_ = 0;
  std::atomic<uint64_t> delete_count_ = 0;
  std::atomic<uint64_t> site_error_count_ = 0;
  std::mutex mutex_;  // Guards `undecided_keys_` during a call.
  std::set<std::string> undecided_keys_;
};

}  // namespace picket
