// The steps that the reclaimer takes on the kPart records of one upload. Each may be repeated, and
// may run on several nodes at once.
#pragma once

#include <set>

#include "client/objects/upload.h"

namespace picket {

// Deletes the kPart records of `upload`, except for those of the writers that its manifest names,
// current or not. The upload record must have been gone for kUploadLease. `attributes` are those of
// the reclaim record or the sweep record. An empty `upload.key` means that no manifest names it.
// With `requires_manifest`, it fails with kConditionFailed and deletes nothing if none does.
// It adds the group of each failed delete to `failed_groups`, and sends those groups no further
// one. In both cases it fails with kNotEmpty.
void delete_unused_parts(Dispatcher& dispatcher, const Upload& upload,
                         const proto::Attributes& attributes, bool requires_manifest,
                         std::set<GroupId>& failed_groups, StatusCallback done);

// Returns whether a version of the object is the manifest of `upload`.
void check_manifest(Dispatcher& dispatcher, const Upload& upload, Callback<bool> done);

// Returns a number that changes while the upload gets chunks or parts.
void compute_upload_fingerprint(Dispatcher& dispatcher, const Upload& upload,
                                Callback<uint64_t> done);

}  // namespace picket
