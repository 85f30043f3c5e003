// A bucket's lifecycle rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace picket::gateway {

inline constexpr size_t kMaxLifecycleBytes = size_t{256} << 10;

struct ExpiryAges {
  std::optional<uint32_t> object_days;
  std::optional<uint32_t> upload_days;

  bool operator==(const ExpiryAges&) const = default;
};

struct LifecycleRule {
  std::string id;
  std::string prefix;
  bool has_filter = true;  // The older syntax has the prefix directly in the rule.
  bool is_enabled = false;
  ExpiryAges ages;

  [[nodiscard]] bool deletes_objects() const { return ages.object_days.has_value(); }
};

inline bool expires_whole_bucket(const LifecycleRule& rule) {
  return rule.is_enabled && rule.prefix.empty() && rule.ages.object_days;
}

using LifecycleRules = std::vector<LifecycleRule>;

// Throws S3Error, also for every filter and action that is not implemented.
LifecycleRules parse_lifecycle_rules(std::string_view document);
std::string format_lifecycle_rules(const LifecycleRules& rules);

// The values are stored.
enum class ExpiryAction : char { kObjects = 'o', kUploads = 'u', kNoncurrentVersions = 'n' };

// Identifies an action and the rule's filter. Ages count from when the rules first had both.
uint64_t hash_age_scope(const LifecycleRule& rule, ExpiryAction action);
// Returns that hash for each of the rule's actions that has an age.
std::vector<uint64_t> list_age_scopes(const LifecycleRule& rule);

}  // namespace picket::gateway
