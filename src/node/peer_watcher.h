// Watches the nodes that share a group with this one, and keeps the list of those that seem dead.
// The only evidence is silence and refused connections, never a slow disk or a client's timeout.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <set>
#include <vector>

#include "node/node_settings.h"
#include "node/peer_outbox.h"
#include "proto/report.pb.h"

namespace picket {

class PeerWatcher {
 public:
  PeerWatcher(Runtime& runtime, const NodeSettings& settings, const ClusterMap& map,
              PeerOutbox& outbox)
      : runtime_(runtime), settings_(settings), map_(map), outbox_(outbox) {}

  // Call after every new map.
  void set_peers(const std::set<NodeId>& nodes);
  void on_message(NodeId sender, const proto::PeerMessage& message, TimePoint now);
  void on_connection_refused(NodeId node);
  [[nodiscard]] bool is_peer(NodeId node) const { return peers_.contains(node); }
  // Whether `node` is a peer that has sent this process a message.
  [[nodiscard]] bool has_heard(NodeId node) const;
  // The peers that are up and were heard within two heartbeats, in the order of their ids.
  [[nodiscard]] std::vector<NodeId> list_responsive_peers() const;

  void send_heartbeats();
  // `tick_delay` is how late this call is. A node whose own loop stalled accuses no one for it.
  void check_timeouts(Duration tick_delay);
  // Whether the list of suspects changed since the last call.
  bool take_suspect_change() { return std::exchange(has_suspect_change_, false); }

  [[nodiscard]] uint64_t get_available_bytes(NodeId node) const;
  void fill_report(proto::NodeReport& report) const;

 private:
  struct Peer {
    BootId boot_id{};
    TimePoint heard_time;
    bool was_ever_heard = false;
    bool is_suspect = false;
    uint64_t available_bytes = UINT64_MAX;
  };

  void set_suspect(Peer& peer, bool is_suspect);

  Runtime& runtime_;
  const NodeSettings& settings_;
  const ClusterMap& map_;
  PeerOutbox& outbox_;
  boost::container::flat_map<NodeId, Peer> peers_;
  bool has_suspect_change_ = false;
};

}  // namespace picket
