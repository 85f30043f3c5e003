// What the cluster holds for the keys of a kept copy. It decides under which condition a lost write
// may be repeated, so that the repetition replaces or hides nothing that was written after it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/types.h"
#include "proto/object.pb.h"

namespace picket {

inline constexpr const char* kSupersededCondition = "superseded";
// Since the lost write, the cluster has only changed the tags of an earlier object.
inline constexpr const char* kRetaggedCondition = "retagged";
// Since the lost put, a marker or a promotion has replaced an earlier object. A lifecycle rule or a
// user may have meant only that object.
inline constexpr const char* kMarkedCondition = "marked";
inline constexpr const char* kPromotedCondition = "promoted";
// Only a change of tags was lost, and a user or a lifecycle rule has removed the object since.
inline constexpr const char* kRemovedCondition = "removed";
// The lost write kept every version, and repeating it now would replace the key's null version.
inline constexpr const char* kSuspendedCondition = "suspended";

Version get_tag_version(const proto::ObjectRecord& record);
// Returns the option that holds while the cluster's `record` is current and unchanged.
std::string format_current_condition(const proto::ObjectRecord& record, uint32_t feature_version);

class KeyHistory {
 public:
  // `record` is an object, a version or a delete marker of the cluster.
  void add_record(const proto::ObjectRecord& record);
  // Whether the cluster has the version of the copy's `record`, and no later tags for it.
  [[nodiscard]] bool has_earlier_tags(const proto::ObjectRecord& record) const;
  // Whether the key of `record` has no object, and a marker from before its tags is not the cause.
  [[nodiscard]] bool is_removed(const proto::ObjectRecord& record) const;
  // Returns the option that lets `picket put` or `picket delete` repeat the write of `record`,
  // one of the constants above, or "-" for a marker of a key that has no object.
  [[nodiscard]] std::string format_condition(const proto::ObjectRecord& record,
                                             uint32_t feature_version) const;

 private:
  struct Row {
    Version version;
    Version move_version;
    Version change_version;
    Version tag_version;
    bool is_current_object = false;
    bool is_delete_marker = false;
  };

  [[nodiscard]] std::vector<Row> list_rows(const proto::ObjectRecord& record) const;

  std::multimap<std::string, Row> rows_;  // By their key in KeySpace::kObject.
};

}  // namespace picket
