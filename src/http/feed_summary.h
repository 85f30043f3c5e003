// One subscription's row in the status page and in `picket feed status`.
#pragma once

#include <string>
#include <vector>

#include "proto/feed.pb.h"

namespace picket {

// Returns the bucket, kind, name, destination, pending count, lag and state. They are not escaped.
std::vector<std::string> summarize_feed(const proto::FeedStatus& feed);

}  // namespace picket
