// The newest cluster map that a process knows, and enough history to bring a reader up to date with
// one message. The history holds only the ids of changed records, never old maps, and is bounded;
// a reader that is further behind gets a snapshot.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "picket/buffer.h"
#include "picket/result.h"

namespace picket {

class MapStore {
 public:
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }

  // Fails as apply_map_delta() does.
  Result<MapChange> apply_delta(std::string_view delta);
  // Applies the bodies of a proto::MapUpdate.
  Result<MapChange> apply_update(std::span<const Buffer> bodies);

  // Returns the delta for a reader at `known_epoch`, which must be below the map's epoch.
  // `feature_version` is that of the reader's build, or 0 if it is unknown.
  Buffer encode_delta(Epoch known_epoch, uint32_t feature_version = 0);
  // Sends that delta as a proto::MapUpdate, unless the reader is up to date.
  void send_update(Runtime& runtime, const Endpoint& reader, Epoch known_epoch,
                   uint32_t feature_version = 0);

 private:
  struct Step {
    Epoch base_epoch{};
    MapChange change;
    std::vector<GroupId> rewritten_groups;  // As in AppliedMapDelta.
  };

  ClusterMap map_;
  std::deque<Step> history_;  // Each step ends at the base of the next, and the last at map_.epoch.
  size_t history_id_count_ = 0;
  // To map_.epoch, by base epoch and by whether they may have packed primaries.
  std::map<std::pair<Epoch, bool>, Buffer> encoded_deltas_;
};

// Carry bytes of any length as the bodies of one message.
std::vector<Buffer> split_into_bodies(const Buffer& bytes);
std::string join_bodies(std::span<const Buffer> bodies);

// Gives `runtime` the address of each node that `change` names.
void register_node_addresses(Runtime& runtime, const ClusterMap& map, const MapChange& change);

}  // namespace picket
