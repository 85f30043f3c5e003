// Decides which of the rows of a scan have expired. It does no I/O.
#pragma once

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
  WriteSpec write;
};

class RowSelector {
 public:
  explicit RowSelector(std::vector<RuleLimits> limits) : limits_(std::move(limits)) {}

  // Takes the rows in the order of the scan.
  void add_row(const proto::ObjectRecord& row);
  std::vector<Deletion> take_deletions() { return std::exchange(deletions_, {}); }

 private:
  void add_upload(const proto::ObjectRecord& row);
  void add_current_object(const proto::ObjectRecord& row);

  const std::vector<RuleLimits> limits_;
  std::vector<Deletion> deletions_;
};

}  // namespace picket::expiry
