// Makes an asynchronous call block, on an event loop that the calling thread owns.
#pragma once

#include <optional>

#include "config/status_error.h"
#include "net/event_loop.h"

namespace picket {

// Runs `loop` until the callback that `start_call` receives has been called.
template <class T, class Call>
Result<T> run_loop_until_done(EventLoop& loop, const Call& start_call) {
  std::optional<Result<T>> outcome;
  loop.defer([&] {
    start_call([&](Result<T> result) {
      outcome = std::move(result);
      loop.stop("");
    });
  });
  throw_if_failed(loop.run());
  if (!outcome) throw_error(StatusCode::kUnavailable, "the event loop stopped before the answer");
  return *std::move(outcome);
}

}  // namespace picket
