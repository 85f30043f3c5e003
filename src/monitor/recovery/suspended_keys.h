// The access keys of a backup that may be outdated. One of them may have been revoked since, so no
// gateway gets a key until an operator has named it.
#pragma once

#include <string>

#include "monitor/commands/admin_commands.h"

namespace picket {

// Returns a clause for the rebuild's message, which is empty if there is no key.
std::string suspend_access_keys(MonitorTables& tables);
CommandResult confirm_access_keys(ClusterView& view, const proto::AccessKeyIds& selection);
void add_suspended_key_problem(const MonitorTables& tables, proto::ClusterStatus& status);

}  // namespace picket
