// Checks who may send an administrative command, and answers it.
#pragma once

#include "monitor/commands/admin_commands.h"
#include "proto/monitor.pb.h"

namespace picket {

using ReplySender = std::function<void(const proto::CommandReply&)>;

Status check_permission(const Endpoint& sender, const proto::AdminRequest& request);

proto::CommandReply encode_reply(uint64_t command_id, CommandResult result);
void send_reply(Runtime& runtime, const Endpoint& receiver, const proto::CommandReply& reply);

}  // namespace picket
