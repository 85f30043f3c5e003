// Waits for the events that a page has at its first read, although newer ones keep arriving.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/test_hooks.h"
#include "client/feed/feed_calls.h"

namespace picket {

class PendingPageWait {
 public:
  // Pass each read of the page. Returns whether none of those events is pending any more.
  [[nodiscard]] bool is_delivered(const PendingPage& page) {
    std::set<std::pair<Version, std::string>> events;
    for (const PendingEvent& pending : page.events) {
      if (pending.event.is_recheck() || pending.event.type() == proto::FEED_GAP) continue;
      std::pair event(pending.version, pending.event.key());
      if (!awaited_events_ || awaited_events_->contains(event)) events.insert(std::move(event));
    }
    awaited_events_ = std::move(events);
    if (!next_cursor_ || (page.next_cursor && *page.next_cursor < *next_cursor_) ||
        PICKET_WEAKENED("page_wait_skips_events")) {
      next_cursor_ = page.next_cursor;
    }
    return awaited_events_->empty();
  }

  // Where the next page starts, if there is one. Trims move later events into the page, and new
  // events push others out of it, so only the events up to the least cursor were in every read.
  [[nodiscard]] const std::optional<std::string>& get_next_cursor() const { return next_cursor_; }

 private:
  std::optional<std::string> next_cursor_;
  std::optional<std::set<std::pair<Version, std::string>>> awaited_events_;
};

}  // namespace picket
