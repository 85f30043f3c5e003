// The progress and the findings of the latest requested scrub, from the nodes' reports.
#pragma once

#include "monitor/commands/admin_commands.h"

namespace picket {

CommandResult describe_scrub(const ClusterView& view);

}  // namespace picket
