// One subscription's row in the status page and in `picket feed status`.
#pragma once

#include <string>
#include <vector>

#include "proto/feed.pb.h"

namespace picket {

// Returns the bucket, kind, name, destination, pending count, lag and state. They are not escaped.
// The state omits its cause, which may have object keys, unless `includes_cause`.
std::vector<std::string> summarize_feed(const proto::FeedStatus& feed, bool includes_cause = false);

}  // namespace picket
