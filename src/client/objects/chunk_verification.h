// A chunk that was acknowledged is gone if an operator has since accepted a loss of its group. So
// the commit of an upload that was open at a loss first looks up its chunks in those groups. If
// the upload's own group had a loss, it looks up all of them.
#pragma once

#include "client/objects/upload.h"

namespace picket {

// Whether verify_chunks() has anything to do.
bool has_any_loss(const ClusterMap& map);

// `attributes` and `body` are the manifest's. Fails with kInvalidArgument if a chunk is missing,
// and with kNotFound if the upload has ended.
void verify_chunks(Dispatcher& dispatcher, const Upload& upload,
                   const proto::Attributes& attributes, const Buffer& body, StatusCallback done);

}  // namespace picket
