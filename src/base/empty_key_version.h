#pragma once

#include "base/types.h"

namespace picket {

// As the if_change_version of a put: the key has neither an object nor a delete marker. No write
// has this version, so the condition always fails at a primary of release 0.5.0.
inline constexpr Version kEmptyKeyVersion{Epoch{0}, 1};

}  // namespace picket
