// A loss in one group can leave objects of any group without a chunk, and only a scan of every
// manifest finds them. So the health reports each loss until such a scan has found none.
#pragma once

#include "monitor/cluster_view.h"
#include "monitor/commands/command_reply.h"

namespace picket {

// `start_epoch` is that of the map with which the check began.
CommandResult record_chunk_check(Draft& draft, Epoch start_epoch);
void add_unchecked_loss_problem(const Draft& draft, proto::ClusterStatus& status);

}  // namespace picket
