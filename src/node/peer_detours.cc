#include "node/peer_detours.h"

#include "base/test_hooks.h"

namespace picket {
namespace {

constexpr uint32_t kDetourFeatureVersion = 6;

}  // namespace

void PeerDetours::on_direct_message(NodeId sender, const proto::PeerMessage& message) {
  if (message.has_hung_disk()) {
    hung_nodes_.insert(sender);
  } else {
    hung_nodes_.erase(sender);
  }
}

std::optional<NodeId> PeerDetours::accept_message(NodeId sender, const proto::PeerMessage& message,
                                                  std::span<const Buffer> bodies) {
  const proto::PeerDetour& detour = message.detour();
  const NodeId receiver{detour.receiver()};
  if (receiver == context_.self.node) return NodeId{detour.sender()};
  if (NodeId{detour.sender()} == sender && watcher_.is_peer(receiver) &&
      detour.lane() < kLaneCount) {
    PICKET_COVER("peer_message_forwarded");
    proto::Envelope envelope;
    *envelope.mutable_peer() = message;
    context_.runtime.send(make_endpoint(receiver), static_cast<Lane>(detour.lane()), envelope,
                          bodies);
  }
  return std::nullopt;
}

void PeerDetours::update_routes() {
  const ClusterMap& map = context_.map;
  std::erase_if(hung_nodes_, [this](NodeId node) {
    return !watcher_.is_peer(node) || watcher_.is_suspect(node);
  });
  std::map<NodeId, NodeId> forwarders;
  if (!hung_nodes_.empty() && map.feature_version >= kDetourFeatureVersion) {
    for (const auto& [id, group] : groups_.get_groups()) {
      const std::vector<Member> voters = list_voters(map.get_group(id));
      const auto hung = std::ranges::find_if(
          voters, [this](Member member) { return hung_nodes_.contains(member.node); });
      if (hung == voters.end() || !contains_member(voters, context_.self)) continue;
      for (const Member member : voters) {
        if (watcher_.is_suspect(member.node) && is_member_up(map, member)) {
          forwarders.emplace(member.node, hung->node);
        }
      }
    }
  }
  context_.peers.set_detours(context_.self.node, std::move(forwarders));
}

}  // namespace picket
