// Applies arbitrary bytes as a map delta, to an empty map and to a small one. A map that results
// must be safe to index, and must survive its own encoding.
#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/check.h"
#include "map/map_codec.h"
#include "map/map_store.h"

namespace picket {
namespace {

ClusterMap make_small_map() {
  ClusterMap map;
  map.epoch = Epoch{1};
  map.nodes.assign(4, {.incarnation = 1, .address = "host:1"});
  map.groups.assign(2, {.primary = NodeId{0},
                        .interval_epoch = Epoch{1},
                        .members = {{NodeId{0}, 1}, {NodeId{1}, 1}, {NodeId{2}, 1}},
                        .learners = {{NodeId{3}, 1}}});
  return map;
}

void check_delta(MapStore& store, std::string_view delta) {
  if (!store.apply_delta(delta).ok()) return;
  const ClusterMap& map = store.get_map();
  for (const GroupRecord& group : map.groups) {
    PICKET_CHECK(std::ranges::count(group.members, group.primary, &Member::node) == 1);
    for (const Member& member : group.members) {
      PICKET_CHECK(to_number(member.node) < map.nodes.size());
    }
  }
  ClusterMap copy;
  PICKET_CHECK(apply_map_delta(store.encode_delta(Epoch{}).view(), copy).ok());
  PICKET_CHECK(copy.groups == map.groups && copy.nodes == map.nodes);
}

}  // namespace
}  // namespace picket

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace picket;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  MapStore empty;
  check_delta(empty, input);

  // Protobuf merges concatenated messages, so the input also overrides the fields of a valid delta.
  ClusterMap map = make_small_map();
  MapStore small;
  PICKET_CHECK(small.apply_delta(encode_map_snapshot(map)).ok());
  map.epoch = Epoch{2};
  check_delta(small, encode_map_delta(map, Epoch{1}, {}) + std::string(input));
  return 0;
}
