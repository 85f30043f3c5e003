// Decides how much of a node's page of versions a listing takes.
//
// Each page comes from its own snapshot of the index. A key whose versions came from two pages
// could be listed in a state that it never had. So the last key of a truncated page is left to the
// next page. If no page can hold more of that key, the listing ends with the versions that it has.
#pragma once

#include <algorithm>
#include <utility>

#include "base/storage_key.h"
#include "base/test_hooks.h"
#include "proto/client.pb.h"

namespace picket {

struct PageBoundary {
  int record_count = 0;  // 0 for a truncated page means that it needs a higher limit.
  bool may_be_inside_key = false;
};

// `page` was requested with `limit`, and a page of `max_limit` records fills the listing. Its keys
// are valid, and it has a record if it is truncated.
inline PageBoundary find_key_boundary(const proto::ClientReply& page, uint32_t limit,
                                      uint32_t max_limit) {
  const int size = page.objects_size();
  if (!page.truncated() || PICKET_WEAKENED("list_key_from_two_pages")) return {size};
  if (std::cmp_greater_equal(size, max_limit)) return {size, true};
  const auto get_key = [](const proto::ObjectRecord& record) { return get_user_key(record.key()); };
  const auto last_key_begin =
      std::ranges::find(page.objects(), get_key(page.objects(size - 1)), get_key);
  const auto count = static_cast<int>(last_key_begin - page.objects().begin());
  const bool is_limited_by_bytes = std::cmp_less(size, limit);
  return count == 0 && is_limited_by_bytes ? PageBoundary{size, true} : PageBoundary{count};
}

}  // namespace picket
