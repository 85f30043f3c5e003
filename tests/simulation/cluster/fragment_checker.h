// Checks E2 from the messages, the disks' bytes and the index writes alone: when a row first
// becomes coded on any node, each of its fragments has been synced, and on a different disk.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "erasure/fragment.h"
#include "store/index/key_value_index.h"
#include "support/network.h"

namespace picket::sim {

class FragmentChecker {
 public:
  void on_message(const MessageView& message);
  void on_disk_written(NodeId node, std::string_view bytes);
  void on_index_write(std::span<const IndexChange> changes);

  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  using Fragment = std::pair<FragmentTableId, FragmentId>;

  void check_kept_fragment(const Fragment& fragment);
  void check_coded_row(const proto::ObjectRecord& record);

  std::map<NodeId, std::map<Fragment, Buffer>> unsynced_fragments_;
  std::map<Fragment, std::set<NodeId>> synced_holders_;
  std::vector<std::string> violations_;
};

}  // namespace picket::sim
