#include "node/lost_bodies.h"

#include "base/storage_key.h"
#include "map/members.h"
#include "proto/object.pb.h"

namespace picket {

LostBodies::LostBodies(const ClusterMap& map, GroupId group)
    : group_(group), sources_(list_sources(map)) {}

std::vector<LostBodies::Source> LostBodies::list_sources(const ClusterMap& map) const {
  std::vector<Source> sources;
  for (const Member member : list_holders(map.get_group(group_))) {
    const NodeRecord& node = map.get_node(member.node);
    sources.push_back({member.node, node.boot_id, node.up});
  }
  return sources;
}

void LostBodies::add_record(const proto::ObjectRecord& record) {
  if (record.has_coding()) {
    ++pending_count_;
  } else {
    bodies_.push_back({get_placement_hash(record.key()), get_version(record)});
  }
}

Result<Buffer> LostBodies::encode_list(const ClusterMap& map, uint64_t missing_count) const {
  if (!is_exact(map, missing_count)) {
    return Status(StatusCode::kUnavailable, "its primary is still searching for missing bodies");
  }
  return encode_fragment_list(bodies_);
}

}  // namespace picket
