// Finds out whether the gateway can reach the nodes, also while it gets no requests. Once a second
// it looks up a random key, which lies in a random group.
#pragma once

#include "client/client_core.h"

namespace picket::gateway {

class NodeProbe {
 public:
  // The runtime must run no callback after the probe is destroyed.
  NodeProbe(Runtime& runtime, ClientCore& client);

  // The time since the start of the latest lookup that was answered.
  [[nodiscard]] Duration get_silence() const { return runtime_.get_time() - contact_time_; }

 private:
  void send_probe();

  Runtime& runtime_;
  ClientCore& client_;
  TimePoint contact_time_;
};

}  // namespace picket::gateway
