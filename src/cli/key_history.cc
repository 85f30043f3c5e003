#include "cli/key_history.h"

#include <algorithm>

#include "base/version_state.h"
#include "cli/arguments.h"
#include "cli/cluster_records.h"
#include "cli/output.h"

namespace picket {

std::string format_version_condition(Version version) {
  return "--if-version=" + format_version(version);
}

void KeyHistory::add_record(const proto::ObjectRecord& record) {
  rows_.emplace(make_current_key(record.key()),
                Row{get_version(record), get_move_version(record), get_change_version(record),
                    is_current_object(record), decode_object_info(record).is_delete_marker});
}

bool KeyHistory::has_later_change(const proto::ObjectRecord& record, Version version) const {
  const auto [first, last] = rows_.equal_range(std::string(make_current_key(record.key())));
  return std::any_of(first, last,
                     [&](const auto& entry) { return entry.second.change_version > version; });
}

std::optional<std::string> KeyHistory::find_absence_condition(
    const proto::ObjectRecord& record) const {
  const auto [first, last] = rows_.equal_range(std::string(make_current_key(record.key())));
  if (std::any_of(first, last, [](const auto& entry) { return entry.second.is_current_object; })) {
    return std::nullopt;
  }
  return first == last ? "--if-absent" : kMarkedCondition;
}

std::string KeyHistory::format_condition(const proto::ObjectRecord& record) const {
  const Version version = get_version(record);
  const auto [first, last] = rows_.equal_range(std::string(make_current_key(record.key())));
  const auto is_later = [&](const auto& entry) {
    const Row& row = entry.second;
    return row.version != version && std::max(row.version, row.move_version) > version;
  };
  const auto is_later_object = [&](const auto& entry) {
    return entry.second.version > version && !entry.second.is_delete_marker;
  };
  const bool is_delete_marker = decode_object_info(record).is_delete_marker;
  const auto current =
      std::find_if(first, last, [](const auto& entry) { return entry.second.is_current_object; });
  if (std::any_of(first, last, is_later)) {
    const bool has_row = std::any_of(
        first, last, [&](const auto& entry) { return entry.second.version == version; });
    if (is_delete_marker || has_row || std::any_of(first, last, is_later_object))
      return kSupersededCondition;
    return current == last ? kMarkedCondition : kPromotedCondition;
  }
  if (current != last) {
    const Row& row = current->second;
    return row.version != version && row.change_version > version
               ? kRetaggedCondition
               : format_version_condition(row.version);
  }
  return is_delete_marker ? "-" : "--if-absent";
}

}  // namespace picket
