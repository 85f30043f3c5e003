// Checks a command that a gateway sends for an S3 request. The gateway has authorized it by a copy
// of the monitors' state, which may have changed since.
#pragma once

#include "monitor/draft.h"
#include "picket/result.h"

namespace picket {

// Applies the fields author_key_id and authorized_prefixes of `request`.
Status check_command_author(const Draft& draft, const proto::AdminRequest& request);

}  // namespace picket
