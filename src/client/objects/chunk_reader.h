// Delivers a range of an opened object piece by piece, with a window that follows the consumer.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/objects/attributes.h"
#include "client/objects/client_context.h"

namespace picket {

// One version of an object, and where the requested bytes are.
struct OpenedObject {
  ObjectInfo info;
  ByteRange range;
  Buffer body;                // The range, unless the object is chunked.
  std::string upload_prefix;  // Set if the object is chunked.
  std::vector<proto::Extent> extents;
};

// The reader requests nothing before its first read().
std::shared_ptr<ObjectReader> make_chunk_reader(ClientContext& context, OpenedObject object);

// A hard disk reads a piece of a chunk at nearly the cost of the whole. Returns the smallest window
// with which `reader` reads no such chunk twice, or 0 if its next bytes are on no hard disk.
// `reader` is from make_chunk_reader(), and has no read() in progress.
uint64_t get_min_window_bytes(ObjectReader& reader);
// Makes the next read() of such a reader start at the piece of a chunk that the last one delivered.
void unread_piece(ObjectReader& reader);

}  // namespace picket
