// The subscriptions of a rebuild's map, if that may be outdated. One of them may have been removed
// since, so none sends anything until an operator confirms it. Their events wait.
#pragma once

#include <string>

#include "monitor/monitor_state.h"

namespace picket {

// Each returns a clause for the rebuild's message, which is empty if there is no such subscription.
// A webhook resumes when it is put again.
std::string suspend_webhooks(ClusterMap& map);
// A replication resumes when a sync has checked its destination. `epoch` is the rebuild's.
std::string suspend_replications(const ClusterMap& map, Epoch epoch, MonitorTables& tables);

void add_suspended_webhook_problem(const ClusterMap& map, proto::ClusterStatus& status);

}  // namespace picket
