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
                Row{get_version(record), get_change_version(record), is_current_object(record)});
}

bool KeyHistory::has_later_change(const proto::ObjectRecord& record, Version version,
                                  bool includes_record) const {
  const auto [first, last] = rows_.equal_range(std::string(make_current_key(record.key())));
  return std::any_of(first, last, [&](const auto& entry) {
    return entry.second.change_version > version &&
           (includes_record || entry.second.version != get_version(record));
  });
}

std::string KeyHistory::format_condition(const proto::ObjectRecord& record) const {
  if (has_later_change(record, get_version(record), false)) return kSupersededCondition;
  const auto [first, last] = rows_.equal_range(std::string(make_current_key(record.key())));
  const auto current =
      std::find_if(first, last, [](const auto& entry) { return entry.second.is_current_object; });
  if (current != last) return format_version_condition(current->second.version);
  return decode_object_info(record).is_delete_marker ? "-" : "--if-absent";
}

}  // namespace picket
