// Turns erasure coding on in a simulated cluster, and inspects its rows and fragments.
#pragma once

#include <string>
#include <vector>

#include "erasure/fragment.h"
#include "simulation/cluster/cluster.h"

namespace picket::sim {

using FragmentFilter = std::function<bool(FragmentTableId, const FragmentId&)>;

// With these, every body that is not empty is due for coding at once.
inline const SettingValues kCodeEveryBody{{"erasure_min_age_ms", "0"},
                                          {"erasure_min_body_bytes", "1"}};

// `value` is one of erasure_code.
proto::AdminRequest make_erasure_command(const std::string& value);

// Whether the leader knows of no fragment that is missing or being moved, and of no former holder.
bool are_fragments_complete(Cluster& cluster);

// These three run the simulation, and require that the node is running.
Result<std::vector<proto::ObjectRecord>> read_rows(Cluster& cluster, NodeServer& node,
                                                   GroupId group);
// The rows of all groups, from their primaries.
Result<std::vector<proto::ObjectRecord>> read_all_rows(Cluster& cluster);
// The node's fragments that can be read and match their checksums. Rows without one are an error.
Result<std::set<std::pair<FragmentTableId, FragmentId>>> read_fragments(
    Cluster& cluster, NodeServer& node, const FragmentFilter& is_ignored = {});

// Succeeds if every row is in the state that the map's mode asks for, and the running nodes have
// exactly the fragments that the rows and the sets call for.
// With `allows_kept`, they may also have others that were written before a loss of their group
// (E5).
Status check_coding(Cluster& cluster, bool allows_kept = false);

}  // namespace picket::sim
