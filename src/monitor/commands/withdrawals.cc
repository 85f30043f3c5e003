#include "monitor/commands/withdrawals.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "monitor/node_majority.h"
#include "monitor_client/probe_quorum.h"

namespace picket {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(5);

}  // namespace

void Withdrawals::on_node_report(const proto::NodeReport& report) {
  const Epoch epoch{report.map_epoch()};
  if (!view_.has_node(report.node()) || epoch > view_.get_map().epoch) return;
  Epoch& known_epoch = node_epochs_[NodeId{report.node()}];
  known_epoch = std::max(known_epoch, epoch);
}

ReplySender Withdrawals::delay_reply(const proto::AdminRequest& request, ReplySender send_reply) {
  const bool replaces_key =
      request.has_put_access_key() &&
      view_.get_draft().get_tables().access_keys.contains(request.put_access_key().id());
  const bool withdraws_access =
      replaces_key || request.has_revoke_access_key() ||
      (request.has_change_document() && !request.change_document().is_import());
  if (!withdraws_access) return send_reply;
  return [this, send_reply = std::move(send_reply)](const proto::CommandReply& reply) {
    // The repetition of a revocation that was not confirmed finds no key.
    const auto code = static_cast<StatusCode>(reply.status_code());
    if (code != StatusCode::kOk && code != StatusCode::kNotFound) return send_reply(reply);
    const PendingReply pending{reply, send_reply, view_.get_runtime().get_time() + kTimeout};
    // A retry may come from a new connection.
    replies_.try_emplace(reply.command_id(), pending).first->second.send_reply = send_reply;
  };
}

Epoch Withdrawals::get_node_epoch(NodeId id) const {
  const auto found = node_epochs_.find(id);
  const Epoch boot_epoch{to_number(view_.get_map().get_node(id).boot_id)};
  return found == node_epochs_.end() ? boot_epoch : std::max(boot_epoch, found->second);
}

// A gateway counts the nodes of its own map, and accepts those that have no newer one.
bool Withdrawals::can_majority_lack(Epoch epoch) const {
  return picket::can_majority_lack(
             view_, epoch, [this](NodeId id) { return get_node_epoch(id); },
             [this](NodeId id) { return Epoch{view_.get_draft().get_details(id).join_epoch()}; }) &&
         !PICKET_WEAKENED("withdrawal_without_nodes");
}

// A rebuild of the monitors trusts a map if all of that map's nodes run without a newer one
// (RebuildEvidence::is_map_confirmed).
bool Withdrawals::can_rebuild_miss(Epoch epoch) const {
  std::vector<NodeId> nodes;
  std::ranges::copy(view_.get_node_ids(), std::back_inserter(nodes));
  return can_all_lack(
      nodes, epoch, [this](NodeId id) { return get_node_epoch(id); },
      [this](NodeId id) { return Epoch{view_.get_draft().get_details(id).join_epoch()}; });
}

Epoch Withdrawals::get_rack_epoch(NodeId id) const {
  // A node changes its rack only when it boots.
  const uint64_t rack_epoch = view_.get_draft().get_details(id).rack_epoch();
  return Epoch{rack_epoch != 0 ? rack_epoch : to_number(view_.get_map().get_node(id).boot_id)};
}

Epoch Withdrawals::get_max_rack_epoch() const {
  Epoch max_epoch{};
  for (const NodeId id : view_.get_node_ids()) max_epoch = std::max(max_epoch, get_rack_epoch(id));
  return max_epoch;
}

bool Withdrawals::can_minority_quorum_lack(Epoch epoch, Epoch gateway_epoch) const {
  std::vector<NodeId> outdated_nodes;
  std::vector<NodeId> known_nodes;
  for (const NodeId id : view_.get_node_ids()) {
    if (get_node_epoch(id) < epoch) outdated_nodes.push_back(id);
    if (get_rack_epoch(id) <= gateway_epoch) known_nodes.push_back(id);
  }
  return is_minority_quorum(view_.get_map(), outdated_nodes, known_nodes) &&
         !PICKET_WEAKENED("withdrawal_without_probe_quorum");
}

bool Withdrawals::is_confirmed(Epoch epoch, const ServerRegistry& servers) const {
  const std::optional<Epoch> gateway_epoch = servers.find_gateway_epoch();
  if (!gateway_epoch) return !can_majority_lack(epoch);
  if (epoch <= *gateway_epoch) return !can_majority_lack(epoch) || !can_rebuild_miss(epoch);
  return !can_majority_lack(epoch) && !can_minority_quorum_lack(epoch, *gateway_epoch);
}

void Withdrawals::send_due_replies(const ServerRegistry& servers) {
  const TimePoint now = view_.get_runtime().get_time();
  std::erase_if(replies_, [&](const auto& entry) {
    const PendingReply& pending = entry.second;
    if (is_confirmed(Epoch{pending.reply.epoch()}, servers)) {
      pending.send_reply(pending.reply);
      return true;
    }
    if (now < pending.deadline) return false;
    pending.send_reply(encode_reply(
        entry.first,
        Status(
            StatusCode::kOutcomeUnknown,
            "the monitors have the change, but several nodes have not confirmed it, and a gateway "
            "that is cut off with them may not apply it; repeat this when they are up or "
            "removed, or after `picket gateway forget` if a gateway has stopped or crashed, even "
            "if it runs again")));
    return true;
  });
}

}  // namespace picket
