// How the leader executes administrative commands. The reply to a change is replicated with it, so
// a retry, also at another leader, gets the first result. A query is answered only after a quorum
// has confirmed the leadership, so it reflects every command that finished before it.
#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/commands/access_key_queries.h"
#include "monitor/commands/command_author.h"
#include "monitor/commands/command_reply.h"
#include "monitor/commands/destination_commands.h"
#include "monitor/commands/document_commands.h"
#include "monitor/commands/replication_commands.h"
#include "monitor/commands/subscription_commands.h"
#include "monitor/leader.h"
#include "monitor/recovery/chunk_checks.h"
#include "monitor/recovery/loss_commands.h"
#include "monitor/recovery/recovered_buckets.h"
#include "monitor/recovery/suspended_keys.h"
#include "monitor/state_growth.h"
#include "monitor/status/scrub_status.h"
#include "monitor_client/command_kind.h"

namespace picket {
namespace {

using Command = proto::AdminRequest::CommandCase;

// Clients repeat a failed sync_map at once, until their deadline.
constexpr Duration kSyncRefusalDelay = std::chrono::milliseconds(100);

Status make_missing_cluster_error() {
  return {StatusCode::kUnavailable,
          "the cluster does not exist yet: no node has booted, or the monitors wait for `picket "
          "monitor rebuild`"};
}

bool may_have_removed_reply(const MonitorTables& tables, const proto::CommandRequest& command) {
  return command.has_earlier_command_id() &&
         tables.replies.size() >= MonitorTables::kMaxReplyCount &&
         !tables.replies.contains(command.earlier_command_id());
}

}  // namespace

proto::CommandReply Leader::make_reply(uint64_t command_id, CommandResult result) const {
  proto::CommandReply reply = encode_reply(command_id, std::move(result));
  reply.set_epoch(to_number(view_.get_draft().get_latest_epoch()));
  return reply;
}

void Leader::on_command(const Endpoint& sender, const proto::CommandRequest& command) {
  const proto::AdminRequest& request = command.request();
  const uint64_t id = command.command_id();
  Status status = check_permission(sender, request);
  if (!command.has_fencing_token()) {
    status = {StatusCode::kInvalidArgument,
              "the command has no fencing token, because its sender is older than release 0.4.0: "
              "upgrade that program's library"};
  }
  if (!status.ok()) {
    send_reply(runtime_, sender, encode_reply(id, status));
    return;
  }
  if (waiters_.size() >= kMaxWaiterCount) return;
  const auto answer = [&runtime = runtime_, &publisher = context_.publisher, sender,
                       known_epoch =
                           Epoch{command.known_epoch()}](const proto::CommandReply& reply) {
    if (known_epoch != Epoch{}) publisher.send_update(sender, known_epoch);
    send_reply(runtime, sender, reply);
  };
  if (is_query(request)) {
    // Later leaders must know every gateway that has the keys.
    if (command.has_server()) context_.servers.on_report(sender, command.server());
    if (request.has_list_access_keys()) store_gateways();
    const auto reply = std::make_shared<proto::CommandReply>(make_reply(id, run_query(command)));
    if (request.has_sync_map() && reply->epoch() == 0) {
      runtime_.start_timer(kSyncRefusalDelay,
                           lifetime_.guard_callback([answer, reply] { answer(*reply); }));
      return;
    }
    wait_for_commit([this, answer, reply] {
      context_.log.confirm_leadership([answer, reply](bool is_confirmed) {
        if (is_confirmed) answer(*reply);
      });
    });
    return;
  }
  Draft& draft = view_.get_draft();
  const ReplySender answer_when_due =
      withdrawals_.delay_reply(request, epoch_replicator_.delay_reply(request, answer));
  if (draft.get_tables().replies.contains(id)) {
    PICKET_COVER("monitor_command_deduplicated");
  } else if (may_have_removed_reply(draft.get_tables(), command)) {
    status = {StatusCode::kOutcomeUnknown,
              fmt::format("the monitors have executed {} commands since this one began, and cannot "
                          "tell whether it took effect",
                          MonitorTables::kMaxReplyCount)};
    send_reply(runtime_, sender, encode_reply(id, status));
    return;
  } else if (defer_drain(sender, command)) {
    return;
  } else if (const auto token = command_fence_.admit_command(draft.get_map(), command)) {
    proto::CommandReply reply;
    reply.set_command_id(id);
    reply.set_fencing_token(*token);
    const std::deque<uint64_t>& committed_ids = context_.state.get_tables().reply_order;
    if (!committed_ids.empty()) reply.set_earlier_command_id(committed_ids.back());
    send_reply(runtime_, sender, reply);
    return;
  } else if (request.has_change_monitor()) {
    change_monitor(sender, command);
    return;
  } else {
    CommandResult result = run_change(request);
    if (result.ok()) buckets_.cancel_deletion(request);
    draft.add_reply(make_reply(id, std::move(result)));
    status_time_.reset();
  }
  wait_for_commit(
      [answer_when_due, reply = draft.get_tables().replies.at(id)] { answer_when_due(reply); });
}

// The resumed command passes every check again, as a delayed message would. It has not passed the
// fence yet, or concurrent drains would keep fencing each other during their trials.
bool Leader::defer_drain(const Endpoint& sender, const proto::CommandRequest& command) {
  return command.request().has_change_nodes() &&
         drain_checker_.defer_command(command.request(), [this, sender, command] {
           view_.advance_time();
           on_command(sender, command);
         });
}

CommandResult Leader::run_query(const proto::CommandRequest& command) {
  const proto::AdminRequest& request = command.request();
  // Empty monitors would deny every bucket and key of the cluster that they are to serve.
  if (view_.get_draft().get_latest_epoch() == Epoch{} && !request.has_get_status() &&
      !request.has_list_events() && !request.has_upload_backup()) {
    return make_missing_cluster_error();
  }
  proto::AdminResult result;
  switch (request.command_case()) {
    case Command::kGetStatus:
      *result.mutable_status() = get_status();
      return result;
    case Command::kGetGroup:
      return status_reporter_.describe_group(request.get_group().group());
    case Command::kListEvents:
      return status_reporter_.list_events(request.list_events().limit());
    case Command::kGetScrub:
      return describe_scrub(view_);
    case Command::kCheckStop:
      return status_reporter_.check_stop(request.check_stop(), get_status());
    case Command::kListAccessKeys:
      return list_access_keys(
          view_.get_draft(), request.list_access_keys(),
          command.has_server() ? command.server().feature_version() : kFeatureVersion);
    case Command::kListDestinations:
      return list_destinations(view_.get_draft().get_tables(), request.list_destinations());
    case Command::kGetReplication:
      return get_replication(view_.get_draft(), SubscriptionId{request.get_replication()});
    case Command::kListPublicKeys:
      add_public_keys(view_.get_draft().get_tables(), result);
      return result;
    case Command::kListLifecycleRules:
      add_lifecycle_rules(view_.get_draft(), request.list_lifecycle_rules(), result);
      return result;
    case Command::kPreviewLoss:
      return preview_loss(view_, request.preview_loss());
    case Command::kPreviewDiscard:
      return preview_discard(view_, request.preview_discard());
    case Command::kGetBackup:
      return backup_transfers_.read_page(request.get_backup(), context_.state);
    case Command::kUploadBackup:
      return backup_transfers_.write_page(request.upload_backup());
    default:
      return result;
  }
}

CommandResult Leader::run_change(const proto::AdminRequest& request) {
  if (request.has_rebuild()) return rebuilder_.rebuild(request.rebuild(), backup_transfers_);
  if (view_.get_draft().get_latest_epoch() == Epoch{}) return make_missing_cluster_error();
  if (Status status = check_command_author(view_.get_draft(), request); !status.ok()) return status;
  if (Status status = check_state_growth(view_.get_draft(), context_.log, request); !status.ok()) {
    return status;
  }
  switch (request.command_case()) {
    case Command::kCreateBucket:
      return buckets_.create_bucket(request.create_bucket().name(),
                                    request.create_bucket().partition_depth());
    case Command::kMarkBucket:
      return buckets_.mark_bucket(request.mark_bucket().name());
    case Command::kRemoveBucket:
      return buckets_.remove_bucket(request.remove_bucket());
    case Command::kUnmarkBucket:
      return buckets_.unmark_bucket(request.unmark_bucket());
    case Command::kRenewBucketMark:
      return buckets_.renew_mark(request.renew_bucket_mark());
    case Command::kSetVersioning:
      return buckets_.set_versioning(request.set_versioning());
    case Command::kChangeSubscriptions:
      return change_subscriptions(view_, request.change_subscriptions());
    case Command::kRestoreBucketName:
      return restore_bucket_name(view_, request.restore_bucket_name().name());
    case Command::kChangeNodes:
      return change_nodes(view_, request.change_nodes(), drain_checker_.get_result());
    case Command::kAcceptLoss:
      return accept_loss(view_, request.accept_loss());
    case Command::kDiscardCopies:
      return discard_kept_copies(view_, request.discard_copies());
    case Command::kRecordChunkCheck:
      return record_chunk_check(view_.get_draft(), Epoch{request.record_chunk_check()});
    case Command::kSplitGroups:
      return split_policy_.run_command(request.split_groups());
    case Command::kStartScrub:
      return start_scrub(view_);
    case Command::kSetRecoveryPaused:
      return set_recovery_paused(view_, request.set_recovery_paused());
    case Command::kChangeSetting:
      return change_setting(view_, request.change_setting(), context_.validate_setting,
                            context_.find_base_value);
    case Command::kSetSettings: {
      std::map<std::string, std::string> values;
      for (const proto::SettingChange& change : request.set_settings().values()) {
        values[change.name()] = change.value();
      }
      return set_settings(view_, values, context_.validate_setting);
    }
    case Command::kPutAccessKey:
      return put_access_key(view_, request.put_access_key());
    case Command::kPutDestination:
      return put_destination(view_, request.put_destination());
    case Command::kRemoveDestination:
      return remove_destination(view_, request.remove_destination().name());
    case Command::kChangeReplication:
      return change_replication(view_.get_draft(), request.change_replication());
    case Command::kConfirmAccessKeys:
    case Command::kConfirmNamedKeys:
      return confirm_access_keys(view_, request.confirm_named_keys());
    case Command::kChangeDocument:
      return change_document(view_, request.change_document());
    case Command::kAdvanceDocumentImport:
      return advance_document_import(view_, request.advance_document_import());
    case Command::kForgetGateways: {
      const size_t gateway_count = context_.servers.forget_gateways();
      store_gateways();
      return make_message_result(fmt::format("forgot {} gateways that were down", gateway_count));
    }
    case Command::kRevokeAccessKey:
      return revoke_access_key(view_, request.revoke_access_key().id());
    default:
      return Status(StatusCode::kInvalidArgument,
                    "the monitors do not know this command; they may be older than the client");
  }
}

// The log replicates this change itself. It may end the term, so the reply does not depend on it.
void Leader::change_monitor(const Endpoint& sender, const proto::CommandRequest& command) {
  const uint64_t id = command.command_id();
  if (!running_monitor_changes_.insert(id).second) return;
  const proto::MonitorChange& change = command.request().change_monitor();
  const std::string text = change.address().empty() ? fmt::format("removed monitor {}", change.id())
                                                    : fmt::format("monitor {} has the address {:?}",
                                                                  change.id(), change.address());
  context_.log.change_monitor(
      change.id(), change.address(),
      [this, &runtime = runtime_, lifetime = lifetime_.get_token(), sender, id,
       text](const Status& status) {
        const proto::CommandReply reply =
            encode_reply(id, status.ok() ? CommandResult(make_message_result(text)) : status);
        send_reply(runtime, sender, reply);
        if (lifetime.expired()) return;
        running_monitor_changes_.erase(id);
        status_time_.reset();
        view_.get_draft().add_reply(reply);
        if (status.ok()) view_.get_draft().add_event(text);
      });
}

}  // namespace picket
