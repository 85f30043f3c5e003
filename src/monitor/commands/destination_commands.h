// F5: the destinations of the change feed. They stay with the monitors, like the access keys, and
// a listing has their secrets only on request. A destination outlives its subscriptions, except
// after a rebuild: the events then wait until it is added again.
#pragma once

#include "monitor/commands/admin_commands.h"

namespace picket {

CommandResult put_destination(ClusterView& view, proto::Destination destination);
CommandResult remove_destination(ClusterView& view, const std::string& name);
proto::AdminResult list_destinations(const MonitorTables& tables,
                                     const proto::DestinationQuery& query);
// Fails unless the bucket may subscribe to the destination.
Status check_destination(const MonitorTables& tables, const std::string& name,
                         const std::string& bucket_name);

// No gateway then delivers an event of that replication until a sync has checked its destination.
void invalidate_check(proto::ReplicationState& state);

// For a rebuild from a backup that may be outdated. Returns a clause for its message.
std::string suspend_destinations(MonitorTables& tables);
// Names the destinations that subscriptions need, and that are missing or suspended.
void add_destination_problems(const Draft& draft, proto::ClusterStatus& status);

}  // namespace picket
