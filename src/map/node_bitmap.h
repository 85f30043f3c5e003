// A set of node ids, in the format of proto::BootDetails::node_bitmap.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "map/cluster_map.h"

namespace picket {

// Ignores an id that no map can have.
inline void add_node(std::string& bitmap, NodeId node) {
  const size_t id = to_number(node);
  if (id >= kMaxNodeCount) return;
  bitmap.resize(std::max(bitmap.size(), (id / 8) + 1));
  bitmap[id / 8] = static_cast<char>(static_cast<uint8_t>(bitmap[id / 8]) | (1U << (id % 8)));
}

inline std::string make_node_bitmap(const ClusterMap& map) {
  std::string bitmap;
  for (uint32_t id = 0; id < map.nodes.size(); ++id) {
    if (map.nodes[id].incarnation != 0) add_node(bitmap, NodeId{id});
  }
  return bitmap;
}

inline bool includes_nodes(std::string_view bitmap, std::string_view subset) {
  for (size_t index = 0; index < subset.size(); ++index) {
    const unsigned bits = index < bitmap.size() ? static_cast<uint8_t>(bitmap[index]) : 0;
    if ((static_cast<uint8_t>(subset[index]) & ~bits) != 0) return false;
  }
  return true;
}

}  // namespace picket
