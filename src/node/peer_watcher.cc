#include "node/peer_watcher.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {

void PeerWatcher::set_peers(const std::set<NodeId>& nodes) {
  const auto is_removed = [&](const auto& item) { return !nodes.contains(item.first); };
  peers_.erase(std::remove_if(peers_.begin(), peers_.end(), is_removed), peers_.end());
  for (const NodeId node : nodes) {
    Peer& peer = peers_[node];
    const BootId boot_id = map_.get_node(node).boot_id;
    if (peer.boot_id == boot_id) continue;
    set_suspect(peer, false);
    peer = {boot_id, runtime_.get_time(), peer.was_ever_heard};
  }
}

void PeerWatcher::on_message(NodeId sender, const proto::PeerMessage& message, TimePoint now) {
  const auto found = peers_.find(sender);
  if (found == peers_.end() || BootId{message.boot_id()} != found->second.boot_id) return;
  Peer& peer = found->second;
  peer.heard_time = now;
  peer.was_ever_heard = true;
  peer.available_bytes = message.available_bytes();
  set_suspect(peer, false);
}

void PeerWatcher::on_connection_refused(NodeId node) {
  const auto found = peers_.find(node);
  if (found == peers_.end() || found->second.is_suspect) return;
  set_suspect(found->second, true);
}

bool PeerWatcher::has_heard(NodeId node) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.was_ever_heard;
}

std::vector<NodeId> PeerWatcher::list_responsive_peers() const {
  const TimePoint oldest_time = runtime_.get_time() - 2 * settings_.timings.heartbeat_interval;
  std::vector<NodeId> nodes;
  nodes.reserve(peers_.size());
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_suspect && peer.heard_time >= oldest_time && map_.get_node(node).up) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

void PeerWatcher::send_heartbeats() {
  for (const auto& [node, peer] : peers_) outbox_.send_heartbeat(node);
}

void PeerWatcher::check_timeouts(Duration tick_delay) {
  const TimePoint now = runtime_.get_time();
  const bool has_stalled = tick_delay > settings_.timings.heartbeat_interval;
  if (has_stalled) PICKET_COVER("node_loop_stalled");
  for (auto& [node, peer] : peers_) {
    if (has_stalled) peer.heard_time = now;
    const Duration timeout = peer.was_ever_heard
                                 ? settings_.timings.get_peer_timeout()
                                 : std::max(settings_.timings.get_peer_timeout(),
                                            settings_.timings.first_contact_timeout);
    if (now - peer.heard_time > timeout) set_suspect(peer, true);
  }
}

void PeerWatcher::set_suspect(Peer& peer, bool is_suspect) {
  if (std::exchange(peer.is_suspect, is_suspect) == is_suspect) return;
  has_suspect_change_ = true;
}

uint64_t PeerWatcher::get_available_bytes(NodeId node) const {
  const auto found = peers_.find(node);
  return found == peers_.end() ? UINT64_MAX : found->second.available_bytes;
}

void PeerWatcher::fill_report(proto::NodeReport& report) const {
  report.set_peer_count(peers_.size());
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_suspect) continue;
    proto::Suspect& suspect = *report.add_suspects();
    suspect.set_node(to_number(node));
    suspect.set_boot_id(to_number(peer.boot_id));
    suspect.set_was_heard(peer.was_ever_heard);
  }
}

}  // namespace picket
