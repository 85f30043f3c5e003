// The setting `erasure_code`. It exists only as an override, and the map has its meaning.
#pragma once

#include <string_view>

#include "base/settings.h"
#include "map/cluster_map.h"

namespace picket {

class ClusterView;

inline constexpr char kErasureCodeKey[] = "erasure_code";

std::string format_erasure_code(ErasureCode code);
// `field` must outlive the registry. Only the syntax of its values is checked.
void register_erasure_code(SettingRegistry& registry, std::string& field);
// Fails, with the cause, unless the cluster can take `value` now.
Status check_erasure_code(const ClusterView& view, std::string_view value);
// Requires a value that has passed that check.
void apply_erasure_code(ClusterView& view, std::string_view value);

}  // namespace picket
