// Generates S3 access keys.
#pragma once

#include "proto/admin.pb.h"

namespace picket {

// Returns a key with a random id of 20 characters, a random secret of 40, and no permissions.
proto::AccessKey generate_access_key();

}  // namespace picket
