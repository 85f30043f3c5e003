// What a log entry says about the versions of its key.
#pragma once

#include <optional>

#include "base/types.h"
#include "proto/object.pb.h"

namespace picket {

inline bool is_version_change(const proto::LogEntry& entry) {
  return entry.type() == proto::ENTRY_REMOVE_VERSION || entry.type() == proto::ENTRY_SET_TAGS;
}

// Whether the entry writes or removes the row of its own key, and not only history rows.
inline bool changes_current_row(const proto::LogEntry& entry) {
  return !is_version_change(entry) || entry.version_change().changes_current();
}

// If changes_current_row(entry): the version of that row afterwards, unless there is none.
inline std::optional<Version> get_current_version_after(const proto::LogEntry& entry) {
  if (entry.type() == proto::ENTRY_PUT) return get_version(entry.object());
  const proto::VersionChange& change = entry.version_change();
  if (change.current_sequence() == 0) return std::nullopt;
  return Version{Epoch{change.current_epoch()}, change.current_sequence()};
}

// S6: what every attempt of the entry's write is told. Empty for a write without versioning.
inline std::optional<proto::VersionResult> make_version_result(const proto::LogEntry& entry) {
  if (!entry.object().has_version_state() && !entry.has_version_change()) return std::nullopt;
  proto::VersionResult result;
  result.set_is_versioned(entry.object().version_state().is_versioned());
  result.set_is_delete_marker(entry.object().version_state().is_delete_marker());
  set_version(result, get_version(entry.version_change()));
  return result;
}

}  // namespace picket
