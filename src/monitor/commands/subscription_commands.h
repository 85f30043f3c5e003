// F1 and F4: the changes of the map's subscriptions.
#pragma once

#include "monitor/commands/admin_commands.h"

namespace picket {

CommandResult change_subscriptions(ClusterView& view, const proto::SubscriptionChange& change);

// Records in every subscription that events may have been lost.
void record_feed_gaps(ClusterView& view);
// The same for a rebuilt map. Returns a clause for the operator.
std::string record_feed_gaps(Epoch epoch, ClusterMap& map);

}  // namespace picket
