// Deletes what has expired in one range of one group.
//
// This host may be frozen with its clock between any two steps. So each delete names the state of
// the row that was scanned, and the access_key_version of the rules, and the primary checks both.
#pragma once

#include "jobs/expiry/gateway_progress.h"
#include "jobs/expiry/group_ages.h"
#include "jobs/expiry/rule_table.h"

namespace picket::expiry {

// What the background budget is charged. Its default floor then allows 1,024 deletes a second.
inline constexpr uint64_t kDeleteCostBytes = 2048;

struct ScanScope {
  const ExpiryContext& context;
  RuleTable& rules;
  const GatewayProgress& progress;
  GroupId group{};
  GroupAges& ages;
  const BucketRules& bucket;
  RuleRange& range;
};

// Scans only if more may have expired since the last scan. It ends early if the bucket's rules
// change, or the node is no longer the group's primary.
Task<> scan_range(const ScanScope& scope);

}  // namespace picket::expiry
