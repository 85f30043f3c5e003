// Serves other nodes' requests for the bodies that they lack, within the background budget.
#pragma once

#include <cstdint>

#include "node/background_budget.h"
#include "node/hosted_groups.h"

namespace picket {

inline constexpr uint32_t kMaxBodyRequestRecords = 64;

// Sends `requester` the requested bodies that this node holds.
void serve_body_request(ReplicaContext& context, HostedGroups& groups, BackgroundBudget& budget,
                        NodeId requester, GroupId group, const proto::BodyRequest& request);

// What a body costs the background budget, its disk operation and message included.
inline uint64_t get_body_cost(const proto::ObjectRecord& record) { return record.size() + 1024; }

}  // namespace picket
