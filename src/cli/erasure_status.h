// The text about erasure coding in `picket status` and `picket group`.
#pragma once

#include <vector>

#include "cli/output.h"
#include "proto/admin.pb.h"

namespace picket {

// Adds no row for a cluster that has neither a code nor reads of bodies that could be coded.
void add_erasure_rows(const proto::ErasureStatus& erasure, std::vector<TableRow>& rows);
// Prints nothing for a group without a set.
void print_holders(const proto::GroupDetails& group);

}  // namespace picket
