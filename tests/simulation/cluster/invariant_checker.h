// Checks, from the messages, the disks' bytes and the maps alone, what no client can see:
//
//   P1  when a node acknowledges a put, two disks have synced its entry and its body; every later
//       primary appends after the acknowledged entry, never over it, also in the group's
//       descendants;
//   P3  only the primary process of an interval acknowledges writes in it, never for a stale stamp,
//       and no version is acknowledged for two requests;
//   S16 no epoch names two different maps;
//   S17 every loss has started an interval.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "map/cluster_map.h"
#include "support/network.h"

namespace picket {
namespace proto {
class ClientReply;
class GroupMessage;
}  // namespace proto

namespace sim {

class InvariantChecker {
 public:
  void on_message(const MessageView& message);
  void on_disk_written(NodeId node, std::string_view bytes);
  // Receives each map of a monitor or a node. Returns true if its epoch is the newest so far.
  bool on_map(const ClusterMap& map);

  // The newest map that any server has applied.
  [[nodiscard]] const ClusterMap& get_newest_map() const { return newest_map_; }
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  using RequestId = std::pair<uint64_t, uint64_t>;
  struct Write {
    RequestId request_id;
    uint64_t placement_hash = 0;
    uint64_t map_epoch = 0;
    std::vector<std::string> tokens;
  };

  // The group that had the hash in the interval of `epoch`.
  [[nodiscard]] GroupId find_group(uint64_t placement_hash, Epoch epoch) const;
  void check_acknowledgement(NodeId node, const Write& write, const proto::ClientReply& reply);
  void check_new_entries(const proto::GroupMessage& message);
  // A node that was declared lost is up again only after a boot. `map` follows `newest_map_`.
  void check_lost_nodes(const ClusterMap& map);

  std::map<std::pair<uint64_t, uint64_t>, Write> writes_;  // By the client's endpoint and tag.
  // The first two writes of each key, by its placement hash.
  std::unordered_map<uint64_t, std::set<RequestId>> key_requests_;
  std::map<RequestId, std::vector<std::string>> held_tokens_;  // A confirmation has no body.
  std::unordered_map<std::string, std::set<NodeId>> token_holders_;
  std::map<Epoch, uint64_t> map_hashes_;
  ClusterMap newest_map_;
  std::set<std::pair<uint32_t, BootId>> lost_processes_;  // By the node's id.
  std::map<std::pair<GroupId, Epoch>, std::pair<NodeId, BootId>> interval_primaries_;
  std::map<std::pair<GroupId, Version>, RequestId> acknowledged_requests_;
  // The highest acknowledged sequence of each interval.
  std::map<std::pair<GroupId, Epoch>, uint64_t> acknowledged_sequences_;
  std::vector<std::string> violations_;
};

}  // namespace sim
}  // namespace picket
