// Warns of a partition whose objects make a group far larger than the others.
#pragma once

#include "monitor/cluster_view.h"
#include "proto/admin.pb.h"

namespace picket {

void add_large_partition_problem(const ClusterView& view, proto::ClusterStatus& status);

}  // namespace picket
