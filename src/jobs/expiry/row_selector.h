// Decides which of the rows of a scan have expired (X5). It does no I/O.
//
// A current object ages from its put or its promotion, a noncurrent one from its move to the
// history, and a noncurrent marker from its successor. A marker is removed only when its key has no
// older object, which would otherwise return once the newer versions are deleted.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/records/record.h"
#include "gateway/lifecycle/lifecycle_rules.h"
#include "jobs/expiry/gateway_progress.h"
#include "proto/object.pb.h"

namespace picket::expiry {

// The highest versions of one group that have each age of a rule.
struct RuleLimits {
  const gateway::LifecycleRule* rule = nullptr;
  Version object_version;
  Version upload_version;
  Version noncurrent_version;
  PrefixProgress upload_progress;
  uint64_t upload_age_ms = 0;
};

enum class ExpiryKind : uint8_t { kObject, kVersion, kUpload };

struct Deletion {
  ExpiryKind kind{};
  std::string object_key;
  std::string version_id;  // Only for kVersion.
  WriteSpec write;
};

class RowSelector {
 public:
  explicit RowSelector(std::vector<RuleLimits> limits) : limits_(std::move(limits)) {}

  // Takes the rows in the order of the scan: by key, then newest first.
  void add_row(const proto::ObjectRecord& row);
  // Call it after the last row.
  void finish_key();
  // They may run in any order.
  std::vector<Deletion> take_deletions() { return std::exchange(deletions_, {}); }
  // Whether a marker may expire once the deletions have run.
  [[nodiscard]] bool needs_rescan() const { return needs_rescan_; }

 private:
  struct KeyState {
    std::string key;
    std::optional<Version> successor;  // The previous row's version.
    uint32_t newer_count = 0;          // Of the noncurrent objects so far.
    bool has_marker = false;
    std::optional<Deletion> sole_marker;  // If the only row so far is an expired marker.
    std::vector<Deletion> last_markers;   // The expired ones after the last object so far.
  };

  void add_upload(const proto::ObjectRecord& row);
  void add_current_object(const proto::ObjectRecord& row);
  void add_current_marker(const proto::ObjectRecord& row);
  void add_noncurrent_row(const proto::ObjectRecord& row);
  [[nodiscard]] bool matches_filter(const RuleLimits& limits, const proto::ObjectRecord& row) const;

  const std::vector<RuleLimits> limits_;
  KeyState state_;
  std::vector<Deletion> deletions_;
  bool needs_rescan_ = false;
};

}  // namespace picket::expiry
