// The steps that the reclaimer takes on the kPart records of one upload. Each may be repeated, and
// may run on several nodes at once.
#pragma once

#include <string>

#include "client/upload.h"

namespace picket {

// Deletes the chunks and part records of the upload that `attributes` links to. They come from a
// reclaim record, so no manifest names those chunks any more, or ever will.
void delete_upload_parts(Dispatcher& dispatcher, const proto::Attributes& attributes,
                         StatusCallback done);

// Deletes the chunks and part records of an upload that has ended, except for the chunks that the
// object's current manifest names.
void delete_unused_parts(Dispatcher& dispatcher, const Upload& upload, StatusCallback done);

// Returns a number that changes whenever the upload gets a chunk or a part.
void compute_upload_fingerprint(Dispatcher& dispatcher, const Upload& upload,
                                Callback<uint64_t> done);

}  // namespace picket
