// Overwrites a closed segment with zeros, except for the blocks of its live bodies. That erases the
// dead bodies of a file that stays, because compaction cannot read those live ones.
//
// It writes no block of a live body, which may be the last copy. It punches no hole, because the
// file may be recycled on a full file system.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "store/index/index_writer.h"
#include "store/segments/segment_pool.h"

namespace picket {

// The size of each body, by its offset.
using BodySizes = std::map<uint64_t, uint64_t>;

// `live_bodies` must have every live body of the segment, and no pass may run on it until `done`.
void erase_dead_blocks(StoreContext& context, SegmentPool& pool, IndexWriter& writer,
                       uint64_t segment_id, const BodySizes& live_bodies,
                       std::function<void(bool is_erased)> done);

}  // namespace picket
