// What the cluster holds for the keys of a kept copy. It decides under which condition a lost write
// may be repeated, so that the repetition replaces or hides nothing that was written after it.
#pragma once

#include <map>
#include <optional>
#include <string>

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

std::string format_version_condition(Version version);

class KeyHistory {
 public:
  // `record` is an object, a version or a delete marker of the cluster.
  void add_record(const proto::ObjectRecord& record);
  // Whether the cluster has changed the key of the copy's `record` after `version`.
  [[nodiscard]] bool has_later_change(const proto::ObjectRecord& record, Version version) const;
  // Returns the condition for a put of `record` if its key has no object, and otherwise nothing.
  [[nodiscard]] std::optional<std::string> find_absence_condition(
      const proto::ObjectRecord& record) const;
  // Returns the option that lets `picket put` or `picket delete` repeat the write of `record`,
  // one of the constants above, or "-" for a marker of a key that has no object.
  [[nodiscard]] std::string format_condition(const proto::ObjectRecord& record) const;

 private:
  struct Row {
    Version version;
    Version move_version;
    Version change_version;
    bool is_current_object = false;
    bool is_delete_marker = false;
  };

  std::multimap<std::string, Row> rows_;  // By their key in KeySpace::kObject.
};

}  // namespace picket
