// What the queue of a read shares with the code that answers its caller. That code decides whether
// the read is still needed, and the queue skips it if not.
#pragma once

#include <iterator>
#include <memory>

#include "base/types.h"
#include "picket/result.h"

namespace picket {

struct ReadTicket {
  // Set by the caller's side. A dropped read fails with kOverloaded, which says nothing about its
  // body.
  bool is_dropped = false;
  bool yields_to_newest = false;  // In an overload.

  // Set by the queue.
  bool is_started = false;
  const TimePoint* progress_time = nullptr;  // When it last served any request at a normal speed.

  [[nodiscard]] bool has_progressed_since(TimePoint time) const {
    return progress_time != nullptr && *progress_time > time;
  }
};

// Null for a read that is never dropped.
using ReadTicketPointer = std::shared_ptr<ReadTicket>;

inline bool is_dropped(const ReadTicketPointer& ticket) { return ticket && ticket->is_dropped; }
inline Status make_drop_status() { return {StatusCode::kOverloaded, "the read was dropped"}; }

// Returns the request that is served next. `queue` is not empty, and its requests have a `ticket`.
template <class Queue>
auto find_next_request(Queue& queue) {
  const ReadTicketPointer& ticket = queue.front().ticket;
  const bool yields = ticket && ticket->yields_to_newest && !ticket->is_started;
  return yields ? std::prev(queue.end()) : queue.begin();
}

}  // namespace picket
