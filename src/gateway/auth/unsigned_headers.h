// Decides which headers a signed request may have beyond those that its signature covers. Whoever
// holds a presigned URL can add any, so none of them may widen what the signer allowed.
// docs/s3-signatures.md has the decision for every header and parameter that the gateway reads.
#pragma once

#include "gateway/auth/signature.h"

namespace picket::gateway {

// Throws AccessDenied for a header that must be signed and is not.
void check_unsigned_headers(const Request& request, const SignatureClaim& claim);

}  // namespace picket::gateway
