// Sums the backlog of one subscription over sets of groups.
#pragma once

#include <algorithm>

namespace picket {

// Both are a proto::FeedBacklog.
template <class Backlog>
void merge_backlog(const Backlog& part, Backlog& total) {
  total.set_pending_count(total.pending_count() + part.pending_count());
  total.set_recheck_count(total.recheck_count() + part.recheck_count());
  if (!part.last_error().empty() &&
      (total.last_error().empty() || part.lag_ms() > total.lag_ms())) {
    total.set_last_error(part.last_error());
  }
  total.set_lag_ms(std::max(total.lag_ms(), part.lag_ms()));
  total.set_is_lag_unknown(total.is_lag_unknown() || part.is_lag_unknown());
  total.set_has_gap(total.has_gap() || part.has_gap());
  total.set_stored_bytes(std::max(total.stored_bytes(), part.stored_bytes()));
  total.set_is_full(total.is_full() || part.is_full());
}

}  // namespace picket
