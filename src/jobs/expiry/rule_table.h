// A node's copy of all buckets' lifecycle rules, arranged for scans.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/storage_key.h"
#include "gateway/configuration/bucket_document.h"
#include "jobs/expiry/expiry_context.h"

namespace picket::expiry {

// The keys of one key space that start with `prefix`. The ranges of a bucket do not overlap.
struct RuleRange {
  KeySpace space = KeySpace::kObject;
  std::string prefix;
  std::vector<const gateway::LifecycleRule*> rules;  // Enabled, and at or below `prefix`.
  // By group: a hash of the age limits under which the last scan found nothing more to delete.
  std::map<GroupId, uint64_t> scanned_limits;
};

struct BucketRules {
  BucketId bucket{};
  Epoch epoch{};
  gateway::DocumentPointer document;
  std::vector<RuleRange> ranges;
};

class RuleTable {
 public:
  // An entry is replaced when its document changes.
  using Buckets = std::map<BucketId, std::shared_ptr<BucketRules>>;

  explicit RuleTable(const ExpiryContext& context) : context_(context) {}

  // Whether the map proves that the copy may lack a change.
  [[nodiscard]] bool is_outdated() const {
    return version_ != context_.get_map().access_key_version;
  }
  // Asks the monitors, unless they have just confirmed the copy. Calls may overlap.
  Task<> confirm_rules();

  [[nodiscard]] const Buckets& get_buckets() const { return buckets_; }
  // Whether any rule has an AgeOrigin with that flag.
  [[nodiscard]] bool has_gateway_ages() const { return has_gateway_ages_; }
  // The copy has every change up to this access_key_version.
  [[nodiscard]] uint64_t get_version() const { return version_.value_or(0); }

 private:
  Task<> refresh_rules();

  const ExpiryContext& context_;
  Buckets buckets_;
  std::optional<uint64_t> version_;
  TimePoint confirmation_time_ = TimePoint::min();
  bool has_gateway_ages_ = false;
  bool is_refreshing_ = false;
};

}  // namespace picket::expiry
