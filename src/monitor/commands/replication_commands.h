// F9: stores the state of each replication's sync, and tells whether the replication is complete.
#pragma once

#include "monitor/commands/admin_commands.h"

namespace picket {

inline constexpr const char* kRebuildError = "the monitors have been rebuilt";

CommandResult get_replication(const Draft& draft, SubscriptionId id);
CommandResult change_replication(Draft& draft, proto::ReplicationState state);
// Completes `status.feeds`, and adds a problem for each replication that needs an operator.
void add_replication_status(const Draft& draft, proto::ClusterStatus& status);

}  // namespace picket
