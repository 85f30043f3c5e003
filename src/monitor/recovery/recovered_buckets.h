// S17: the buckets that a rebuild finds on the nodes, but not in its map. A node stores only a
// bucket's id, which holds a hash of the name. Such a bucket has a name made of its id until an
// operator supplies the original.
#pragma once

#include <set>
#include <string>

#include "monitor/commands/admin_commands.h"

namespace picket {

// Adds `stored_buckets`, which `map` lacks. Returns the text to append to the rebuild's message,
// which is empty if there is no such bucket.
std::string add_recovered_buckets(const std::set<BucketId>& stored_buckets,
                                  std::chrono::system_clock::time_point time, ClusterMap& map);
// Renames each bucket that one of `stored_buckets` may have replaced, so that it does not answer
// for its successor. Returns a clause for each.
std::string release_reused_names(const std::set<BucketId>& stored_buckets, ClusterMap& map);
// The same after the rebuild.
std::string release_reused_names(const std::set<BucketId>& stored_buckets, Draft& draft);
// V3: for a map that may be outdated. Enables the versioning of each bucket that has ever had it.
// Returns a clause for the operator.
std::string restore_versioning(const std::set<BucketId>& versioned_buckets, ClusterMap& map);

CommandResult restore_bucket_name(ClusterView& view, const std::string& name);

void add_recovered_bucket_problem(const ClusterMap& map, proto::ClusterStatus& status);

}  // namespace picket
