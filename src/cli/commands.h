// The groups of subcommands of `picket`. `session` must outlive the parse.
#pragma once

#include "cli/command_line.h"
#include "cli/session.h"

namespace picket {

inline constexpr const char* kTargetHelp = "node:N, rack:N or zone:N";
inline constexpr const char* kTimeoutHelp = "Seconds that --wait may take (default: no limit)";

// bucket, put, get, stat, delete, list, locate
void add_object_commands(Command& program, Session& session);
// bucket versioning, versions, restore, purge
void add_version_commands(Command& program, Command& bucket, Session& session);
// status, group, events, scrub, ok-to-stop
void add_status_commands(Command& program, Session& session);
// accept-loss, check-chunks, read-copy, discard-copies
void add_loss_commands(Command& program, Session& session);
void add_copy_command(Command& program, Session& session);
void add_split_command(Command& program, Session& session);
// maintenance, recovery, primary-affinity, split, and the commands about losses
void add_maintenance_commands(Command& program, Session& session);
void add_settings_commands(Command& program, Session& session);
void add_replication_commands(Command& program, Session& session);
void add_access_key_commands(Command& program, Session& session);
void add_feed_commands(Command& program, Session& session);
void add_destination_commands(Command& program, Session& session);
// The subcommands of `picket node` and `picket monitor`.
void add_node_commands(Command& node, Session& session);
void add_gateway_commands(Command& gateway, Session& session);
void add_monitor_commands(Command& monitor, Session& session);
// monitor, node
void add_server_commands(Command& program, Session& session);
void add_local_commands(Command& program);
void add_deploy_command(Command& program);

}  // namespace picket
