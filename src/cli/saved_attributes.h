// The file in which `picket read-copy` saves an object's key, metadata, tags and ETag. Those may be
// any bytes, so it is a serialized ObjectRecord and not JSON. Both functions throw StatusError.
#pragma once

#include <string>

#include "picket/client.h"
#include "proto/object.pb.h"

namespace picket {

void save_attributes(const proto::ObjectRecord& record, const std::string& path);
ObjectInfo load_attributes(const std::string& path);

}  // namespace picket
