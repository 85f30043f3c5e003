#include "monitor/commands/command_reply.h"

#include "monitor/map_publisher.h"
#include "monitor_client/command_kind.h"
#include "monitor_client/command_size.h"

namespace picket {
namespace {

bool needs_administrator(const proto::AdminRequest& request) {
  if (is_query(request)) {
    return request.has_list_access_keys() || request.has_get_backup() ||
           request.has_list_destinations() || request.has_get_replication();
  }
  return !request.has_create_bucket() && !request.has_mark_bucket() &&
         !request.has_remove_bucket() && !request.has_unmark_bucket() &&
         !request.has_renew_bucket_mark() && !request.has_set_versioning();
}

}  // namespace

Status check_permission(const Endpoint& sender, const proto::AdminRequest& request) {
  if (!needs_administrator(request) || (sender.role == Role::kClient && sender.is_admin)) return {};
  if (sender.is_gateway &&
      (request.has_list_access_keys() || request.has_change_document() ||
       request.has_advance_document_import() || request.has_list_destinations() ||
       request.has_change_replication() || request.has_get_replication())) {
    return {};
  }
  if (sender.is_gateway && request.has_change_subscriptions() &&
      request.change_subscriptions().kind() == proto::SUBSCRIPTION_WEBHOOK) {
    return {};
  }
  return {StatusCode::kPermissionDenied, "this command needs an administrator's credential"};
}

void send_reply(Runtime& runtime, const Endpoint& receiver, const proto::CommandReply& reply) {
  proto::MonitorMessage message;
  const Status status = check_command_size("reply", reply.ByteSizeLong(), kServerFrameLimits);
  *message.mutable_command_reply() = status.ok() ? reply : encode_reply(reply.command_id(), status);
  send_monitor_message(runtime, receiver, std::move(message));
}

proto::CommandReply encode_reply(uint64_t command_id, CommandResult result) {
  proto::CommandReply reply;
  reply.set_command_id(command_id);
  reply.set_status_code(to_number(result.status().code()));
  *reply.mutable_result() =
      result.ok() ? std::move(*result) : make_message_result(result.status().message());
  return reply;
}

}  // namespace picket
