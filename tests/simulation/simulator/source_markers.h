// Finds the names of the test hooks in Picket's sources, including those that no run has reached.
#pragma once

#include <set>
#include <string>

namespace picket::sim {

// `macro` is "PICKET_COVER" or "PICKET_WEAKENED".
std::set<std::string> find_marker_names(const std::string& macro);

}  // namespace picket::sim
