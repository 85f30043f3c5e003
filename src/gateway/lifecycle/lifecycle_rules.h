// A bucket's lifecycle rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "picket/client.h"

namespace picket::gateway {

inline constexpr size_t kMaxLifecycleBytes = size_t{256} << 10;

struct ExpiryAges {
  std::optional<uint32_t> object_days;
  std::optional<uint32_t> upload_days;
  std::optional<uint32_t> noncurrent_days;
  uint32_t retained_count = 0;          // NewerNoncurrentVersions.
  std::optional<bool> expires_markers;  // ExpiredObjectDeleteMarker.

  bool operator==(const ExpiryAges&) const = default;
};

struct LifecycleRule {
  std::string id;
  std::string prefix;
  bool has_filter = true;  // The older syntax has the prefix directly in the rule.
  bool is_enabled = false;
  ExpiryAges ages;
  Tags tags;                     // An object must have all of them.
  bool has_conjunction = false;  // The filter is an And.
  std::optional<uint64_t> size_greater_than;
  std::optional<uint64_t> size_less_than;

  // Markers and uploads match no filter that has these.
  [[nodiscard]] bool has_tags_or_sizes() const {
    return !tags.empty() || size_greater_than || size_less_than;
  }
  [[nodiscard]] bool matches_object(std::string_view key, const Tags& object_tags,
                                    uint64_t size) const;
  [[nodiscard]] bool expires_sole_markers() const { return ages.expires_markers.value_or(false); }
  [[nodiscard]] bool removes_versions() const {
    return ages.noncurrent_days || expires_sole_markers();
  }
  [[nodiscard]] bool deletes_objects() const { return ages.object_days || removes_versions(); }
  // Release 0.4.0 cannot parse such a rule.
  [[nodiscard]] bool has_new_elements() const {
    return has_tags_or_sizes() || has_conjunction || ages.noncurrent_days || ages.expires_markers;
  }
};

inline bool expires_whole_bucket(const LifecycleRule& rule) {
  return rule.is_enabled && rule.prefix.empty() && rule.ages.object_days;
}

using LifecycleRules = std::vector<LifecycleRule>;

// Throws S3Error, also for every filter and action that is not implemented.
LifecycleRules parse_lifecycle_rules(std::string_view document);
std::string format_lifecycle_rules(const LifecycleRules& rules);

// Returns the enabled rule that expires the current object first, or null.
const LifecycleRule* find_first_expiry(const LifecycleRules& rules, std::string_view key,
                                       const Tags& tags, uint64_t size);

// The values are stored.
enum class ExpiryAction : char { kObjects = 'o', kUploads = 'u', kNoncurrentVersions = 'n' };

// Identifies an action and the rule's filter. Ages count from when the rules first had both.
uint64_t hash_age_scope(const LifecycleRule& rule, ExpiryAction action);
// Returns that hash for each of the rule's actions that has an age.
std::vector<uint64_t> list_age_scopes(const LifecycleRule& rule);

}  // namespace picket::gateway
