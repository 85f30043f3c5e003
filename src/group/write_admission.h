// The checks that a primary applies to a write before it assigns a version.
#pragma once

#include "group/replica.h"

namespace picket {

// Returns why the write is refused now, or REPLY_OK. `pending_count` counts the
// group's writes that wait for their versions.
proto::ReplyStatus check_write(const Replica& replica, const proto::WriteRequest& request,
                               size_t pending_count, uint64_t pending_bytes);

// Whether the primary, or a member that the commit needs, keeps its index's journal for deletes.
bool is_index_space_short(const Replica& replica);

// How many entries may wait for the primary's own disk.
inline uint64_t get_unapplied_limit(const GroupSettings& settings) {
  return 8 * settings.replication_window_entries;
}

// V8: whether `request`, which check_write() admits, adds a marker on full disks. It must then hide
// an object, which bounds the number of such markers.
bool needs_current_object(const Replica& replica, const proto::WriteRequest& request);

}  // namespace picket
