// Changes in memory on top of an index that cannot be written.
#pragma once

#include <map>

#include "store/index/key_value_index.h"

namespace picket {

// The newest value of each changed key. It is empty for a removed key.
using IndexOverlay = std::map<std::string, std::optional<std::string>, std::less<>>;

std::shared_ptr<IndexReader> create_overlay_reader(std::shared_ptr<IndexReader> base,
                                                   std::shared_ptr<const IndexOverlay> overlay);

}  // namespace picket
