// Builds the log entry for a write whose conditions on the current row hold.
#pragma once

#include <optional>
#include <string>

#include "base/group_layout.h"
#include "proto/client.pb.h"
#include "store/store.h"

namespace picket {

// Whether the write depends on a VersionPosition.
bool needs_version_position(const proto::WriteRequest& request);
// The history key that names the version of such a write.
std::string make_target_key(const proto::WriteRequest& request);
// The change version that the write requires of its key's version "null", or Version{}.
Version get_null_change_version(const proto::WriteRequest& request);
// Whether the write's target exists, and meets the write's conditions on it and on `versioning`,
// the state of its bucket.
bool is_target_acceptable(const proto::WriteRequest& request,
                          const std::optional<VersionPosition>& target, Versioning versioning);

// These set the entry's type and record, but no time. `versioning` is that of the key's bucket.
void fill_put(const proto::WriteRequest& request, Versioning versioning, proto::LogEntry& entry);
void fill_delete(const proto::WriteRequest& request, Versioning versioning, proto::LogEntry& entry);
// For a write with a history key.
void fill_version_change(const proto::WriteRequest& request, const VersionPosition& target,
                         std::chrono::system_clock::time_point time, proto::LogEntry& entry);
// V9: for an entry of fill_version_change(). It changes only one that removes `target`.
void add_removal_trace(const VersionPosition& target, GroupLayout layout, proto::LogEntry& entry);

}  // namespace picket
