// The feature version waits only for monitors and nodes, so gateways of the previous release may
// still run after it has risen.
#pragma once

#include "monitor/draft.h"

namespace picket {

// Fails with kUnavailable while a known gateway below `feature_version` may run. That does not keep
// one from starting later.
Status check_gateway_versions(const Draft& draft, uint32_t feature_version);

}  // namespace picket
