// Finds the chunked objects that a loss has left without a chunk. A manifest and its chunks are in
// different groups, so no comparison of one group's replicas shows that. It also names the objects
// with a body or chunk that no replica has, or that cannot be decoded.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/output.h"
#include "cli/session.h"

namespace picket {

struct UnreadableObject {
  std::string path;
  Version version;
  uint64_t missing_chunk_count = 0;
  std::string version_id;
};

struct ChunkCheckResult {
  uint64_t chunked_object_count = 0;
  std::vector<UnreadableObject> unreadable_objects;  // Sorted by path.
};

// Returns nothing unless the map records a loss, or a body is unreadable. Throws StatusError if it
// cannot tell. If it finds no object, the health no longer reports the losses.
std::optional<ChunkCheckResult> check_chunks(Session& session);

Json convert_unreadable_objects(const std::optional<ChunkCheckResult>& result);
void print_chunk_check(const ChunkCheckResult& result);
// Throws StatusError if `result` has an unreadable object.
void require_readable_objects(const std::optional<ChunkCheckResult>& result);

}  // namespace picket
