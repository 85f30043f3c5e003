#include "monitor/recovery/epoch_replicator.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "monitor/map_publisher.h"
#include "monitor/node_majority.h"

namespace picket {
namespace {

constexpr uint32_t kEpochSyncFeatureVersion = 5;
constexpr Duration kTimeout = std::chrono::seconds(5);
constexpr Duration kExemptTimeout = std::chrono::seconds(2);
constexpr Duration kRetryInterval = std::chrono::milliseconds(250);

// Forgetting these loses nothing.
bool is_transient(const proto::AdminRequest& request) {
  return request.has_start_scrub() || request.has_forget_gateways() ||
         request.has_renew_bucket_mark() || request.has_split_groups();
}

bool is_exempt(const proto::AdminRequest& request) {
  return request.has_change_nodes() || request.has_accept_loss() || request.has_discard_copies() ||
         request.has_set_recovery_paused() || request.has_change_setting() ||
         request.has_set_settings() || request.has_rebuild() || request.has_change_monitor();
}

}  // namespace

bool EpochReplicator::is_active() const {
  return view_.get_map().feature_version >= kEpochSyncFeatureVersion &&
         std::ranges::count_if(log_.get_monitors(), &MonitorAddress::is_voter) == 1 &&
         !PICKET_WEAKENED("sole_monitor_replies_at_once");
}

// Unlike a gateway, a monitor misleads with a map that has no bucket yet: it denies that one
// exists.
Epoch EpochReplicator::get_join_epoch(NodeId id) const {
  const proto::NodeDetails& details = view_.get_draft().get_details(id);
  return Epoch{std::max(details.first_boot_epoch(), details.join_epoch())};
}

// A node that has stored no epoch has stored no cluster id, so SoleMonitorGuard does not count it.
Epoch EpochReplicator::get_synced_epoch(NodeId id) const {
  return std::max(Epoch{view_.get_draft().get_details(id).synced_epoch()}, get_join_epoch(id));
}

// SoleMonitorGuard accepts a majority of the nodes, or all that are not on one host.
bool EpochReplicator::is_confirmed(Epoch epoch) const {
  const auto get_synced = [this](NodeId id) { return get_synced_epoch(id); };
  const auto get_join = [this](NodeId id) { return get_join_epoch(id); };
  if (can_majority_lack(view_, epoch, get_synced, get_join)) return false;
  const auto get_host = [this](NodeId id) -> std::string_view {
    return view_.get_draft().get_details(id).host();
  };
  std::set<std::string_view> hosts;
  for (const NodeId id : view_.get_node_ids()) hosts.insert(get_host(id));
  const auto can_others_lack = [&](std::string_view host) {
    std::vector<NodeId> other_nodes;
    std::ranges::copy_if(view_.get_node_ids(), std::back_inserter(other_nodes),
                         [&](NodeId id) { return get_host(id) != host; });
    return can_all_lack(other_nodes, epoch, get_synced, get_join);
  };
  return std::ranges::none_of(hosts, can_others_lack) ||
         PICKET_WEAKENED("sole_monitor_syncs_one_host");
}

ReplySender EpochReplicator::delay_reply(const proto::AdminRequest& request,
                                         ReplySender send_reply) {
  if (!is_active() || is_transient(request)) return send_reply;
  return [this, send_reply = std::move(send_reply),
          is_exempt = is_exempt(request)](const proto::CommandReply& reply) {
    // Any other error may reveal the effect of an earlier command that was not confirmed.
    const auto code = static_cast<StatusCode>(reply.status_code());
    if (code == StatusCode::kInvalidArgument || code == StatusCode::kUnavailable ||
        (is_exempt && code != StatusCode::kOk)) {
      return send_reply(reply);
    }
    const TimePoint deadline =
        view_.get_runtime().get_time() + (is_exempt ? kExemptTimeout : kTimeout);
    const PendingReply pending{reply, send_reply, deadline, is_exempt};
    // A retry may come from a new connection.
    replies_.try_emplace(reply.command_id(), pending).first->second.send_reply = send_reply;
  };
}

void EpochReplicator::protect_tables() {
  if (!is_active()) return;
  view_.get_draft().edit_globals();
  table_epoch_ = view_.get_draft().get_next_epoch();
}

void EpochReplicator::on_synced_epoch(uint64_t node, Epoch epoch) {
  if (!view_.has_node(node) || epoch > view_.get_map().epoch) return;
  const NodeId id{static_cast<uint32_t>(node)};
  if (epoch <= get_synced_epoch(id)) return;
  view_.get_draft().edit_details(id).set_synced_epoch(to_number(epoch));
  send_due_replies();
}

void EpochReplicator::send_due_messages() {
  send_due_replies();
  if (is_active()) request_syncs();
}

bool EpochReplicator::awaits_running_node(Epoch epoch) const {
  return std::ranges::any_of(view_.get_node_ids(), [&](NodeId id) {
    return view_.get_map().get_node(id).up && get_synced_epoch(id) < epoch;
  });
}

bool EpochReplicator::send_reply_if_due(const PendingReply& pending) const {
  constexpr std::string_view kRisk =
      "most nodes have not confirmed it, or only those of one host have, so an old copy of the "
      "monitor's disk could undo it";
  const Epoch epoch{pending.reply.epoch()};
  if (!is_active() || is_confirmed(epoch)) {
    pending.send_reply(pending.reply);
    return true;
  }
  const bool can_progress = !pending.is_exempt || awaits_running_node(epoch);
  if (can_progress && view_.get_runtime().get_time() < pending.deadline) return false;
  proto::CommandReply reply = pending.reply;
  if (pending.is_exempt) {
    std::string& message = *reply.mutable_result()->mutable_message();
    message += fmt::format("{}The change is in force, but {}.", message.empty() ? "" : "\n", kRisk);
  } else {
    reply = encode_reply(reply.command_id(),
                         Status(StatusCode::kOutcomeUnknown,
                                fmt::format("the only monitor has the change, but {}; repeat this "
                                            "when they are up or removed",
                                            kRisk)));
  }
  pending.send_reply(reply);
  return true;
}

void EpochReplicator::send_due_replies() {
  std::erase_if(replies_, [this](const auto& entry) { return send_reply_if_due(entry.second); });
}

// Every node also stores the epoch in which the last one joined. Otherwise the nodes of a smaller,
// earlier map would be needed for every later reply.
void EpochReplicator::request_syncs() {
  Epoch required_epoch = std::min(table_epoch_, view_.get_map().epoch);
  for (const NodeId id : view_.get_node_ids()) {
    required_epoch = std::max(required_epoch, get_join_epoch(id));
  }
  for (const auto& [id, pending] : replies_) {
    required_epoch = std::max(required_epoch, Epoch{pending.reply.epoch()});
  }
  const TimePoint now = view_.get_runtime().get_time();
  for (const NodeId id : view_.get_node_ids()) {
    auto& [requested_epoch, request_time] = last_requests_[id];
    if (!view_.get_map().get_node(id).up || get_synced_epoch(id) >= required_epoch ||
        (requested_epoch >= required_epoch && now - request_time < kRetryInterval)) {
      continue;
    }
    requested_epoch = required_epoch;
    request_time = now;
    proto::MonitorMessage message;
    message.mutable_epoch_sync_request();
    send_monitor_message(view_.get_runtime(), make_endpoint(id), std::move(message));
  }
}

}  // namespace picket
