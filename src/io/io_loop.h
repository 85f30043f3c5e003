// A Runtime on a real thread, as the sources of events other than the network need it.
#pragma once

#include <functional>

#include "base/runtime.h"
#include "io/fault_source.h"
#include "io/reactor.h"

namespace picket {

class IoLoop : public Runtime {
 public:
  Duration get_busy_time() final { return get_reactor().get_busy_time(); }
  // The only thread-safe method. It runs `callback` on the loop, in order for each thread.
  virtual void post(std::function<void()> callback) = 0;
  virtual Reactor& get_reactor() = 0;
  // Null unless fault injection is enabled.
  [[nodiscard]] virtual const FaultSource* get_faults() const = 0;
};

}  // namespace picket
