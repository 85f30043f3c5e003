// The replicated bodies that a group has lost: its rows name them, but no replica has them. An
// operator deletes the objects that this list names, so it rests only on definite answers.
#pragma once

#include <vector>

#include "erasure/fragment.h"
#include "map/cluster_map.h"

namespace picket {

// The result of one pass over a replica's missing bodies.
class LostBodies {
 public:
  LostBodies(const ClusterMap& map, GroupId group);

  // Every source has answered without the body of `record`.
  void add_record(const proto::ObjectRecord& record);
  // Whether the pass has found each of the replica's `missing_count` bodies absent, and no source
  // has changed since its start.
  [[nodiscard]] bool is_exact(const ClusterMap& map, uint64_t missing_count) const {
    return bodies_.size() + pending_count_ == missing_count && list_sources(map) == sources_;
  }
  // Returns encode_fragment_list() of the bodies. Fails unless is_exact().
  [[nodiscard]] Result<Buffer> encode_list(const ClusterMap& map, uint64_t missing_count) const;

 private:
  struct Source {
    NodeId node{};
    BootId boot_id{};
    bool is_up = false;

    bool operator==(const Source&) const = default;
  };

  [[nodiscard]] std::vector<Source> list_sources(const ClusterMap& map) const;

  GroupId group_;
  std::vector<Source> sources_;
  std::vector<FragmentId> bodies_;
  uint64_t pending_count_ = 0;  // Their fragments decide whether these are lost (E9).
};

}  // namespace picket
