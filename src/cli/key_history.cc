#include "cli/key_history.h"

#include <algorithm>

#include "base/empty_key_version.h"
#include "base/feature_version.h"
#include "base/version_state.h"
#include "cli/arguments.h"
#include "cli/cluster_records.h"
#include "cli/output.h"

namespace picket {

Version get_tag_version(const proto::ObjectRecord& record) {
  return {Epoch{record.version_state().tag_epoch()}, record.version_state().tag_sequence()};
}

namespace {

std::string format_version_condition(Version version) {
  return "--if-version=" + format_version(version);
}

}  // namespace

std::string format_current_condition(const proto::ObjectRecord& record, uint32_t feature_version) {
  return feature_version >= kRestoreConditionFeatureVersion
             ? "--if-change=" + format_version(get_change_version(record))
             : format_version_condition(get_version(record));
}

void KeyHistory::add_record(const proto::ObjectRecord& record) {
  rows_.emplace(make_current_key(record.key()),
                Row{get_version(record), get_move_version(record), get_change_version(record),
                    get_tag_version(record), is_current_object(record),
                    decode_object_info(record).is_delete_marker});
}

std::vector<KeyHistory::Row> KeyHistory::list_rows(const proto::ObjectRecord& record) const {
  const auto [first, last] = rows_.equal_range(std::string(make_current_key(record.key())));
  std::vector<Row> rows;
  std::transform(first, last, std::back_inserter(rows),
                 [](const auto& entry) { return entry.second; });
  return rows;
}

bool KeyHistory::has_earlier_tags(const proto::ObjectRecord& record) const {
  return std::ranges::any_of(list_rows(record), [&](const Row& row) {
    return row.version == get_version(record) && row.tag_version <= get_tag_version(record);
  });
}

bool KeyHistory::is_removed(const proto::ObjectRecord& record) const {
  const std::vector<Row> rows = list_rows(record);
  const auto is_later = [&](const Row& row) { return row.version > get_tag_version(record); };
  return std::ranges::none_of(rows, &Row::is_current_object) &&
         (rows.empty() || std::ranges::any_of(rows, is_later));
}

std::string KeyHistory::format_condition(const proto::ObjectRecord& record,
                                         uint32_t feature_version) const {
  const Version version = get_version(record);
  const std::vector<Row> rows = list_rows(record);
  const auto is_later = [&](const Row& row) {
    return row.version != version && std::max(row.version, row.move_version) > version;
  };
  const auto is_same_or_later_object = [&](const Row& row) {
    return row.version >= version && !row.is_delete_marker;
  };
  const bool is_delete_marker = decode_object_info(record).is_delete_marker;
  const auto current = std::ranges::find_if(rows, &Row::is_current_object);
  if (std::ranges::any_of(rows, is_later)) {
    if (is_delete_marker || std::ranges::any_of(rows, is_same_or_later_object))
      return kSupersededCondition;
    return current == rows.end() ? kMarkedCondition : kPromotedCondition;
  }
  const bool has_change_conditions = feature_version >= kRestoreConditionFeatureVersion;
  const char* option =
      record.version_state().is_versioned() ? "--if-versioned-change=" : "--if-change=";
  if (current == rows.end()) {
    if (is_delete_marker) return "-";
    if (!has_change_conditions) return "--if-absent";
    return option + format_version(rows.empty()
                                       ? kEmptyKeyVersion
                                       : std::ranges::max(rows, {}, &Row::version).change_version);
  }
  if (current->version != version && current->change_version > version) return kRetaggedCondition;
  return has_change_conditions ? option + format_version(current->change_version)
                               : format_version_condition(current->version);
}

}  // namespace picket
