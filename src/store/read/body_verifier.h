// Verifies the bodies of some groups in the order of their locations, so that a disk seldom seeks.
//
// The index decides what is verified, so a damaged frame hides no body. Each *round* scans it for
// the next locations and their checksums, and then reads the segments in long ranges. A round takes
// a sixteenth of the rows or more, and keeps no keys, so it needs 2 bytes of memory for each row.
//
// A body that fails there is only a *suspect*, because it may have moved, or the read error may be
// a neighbor's. At the end of its segment, a scan of its group finds the row that still has that
// location. The body is then read by itself, and only that read changes the row.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "store/group_table.h"

namespace picket {

// The first four arguments must outlive the result.
std::shared_ptr<BodyVerifier> create_body_verifier(StoreContext& context, const SegmentPool& pool,
                                                   IndexWriter& writer, GroupTable& group_table,
                                                   VerifyRequest request);

}  // namespace picket
