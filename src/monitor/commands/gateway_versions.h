// The feature version waits only for monitors and nodes, so gateways of the previous release may
// still run after it has risen.
#pragma once

#include "monitor/draft.h"

namespace picket {

// Fails with kUnavailable while such a gateway may run. It would ignore versions, and lifecycle
// rules with newer elements.
Status check_gateway_versions(const Draft& draft);

}  // namespace picket
