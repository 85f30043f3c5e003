// Accepts the connections of a listening socket.
#pragma once

#include <functional>

#include "io/reactor.h"
#include "net/socket.h"

namespace picket {

class Listener {
 public:
  using AcceptCallback = std::function<void(Descriptor socket, const SocketAddress& peer_address)>;

  // While `is_full` returns true, new connections wait in the kernel's queue.
  Listener(Reactor& reactor, Descriptor socket, Lane priority, AcceptCallback on_accept,
           std::function<bool()> is_full = nullptr);

  [[nodiscard]] SocketAddress get_address() const { return get_local_address(socket_); }

 private:
  void accept_connections();
  void pause_accepting();

  Descriptor socket_;
  AcceptCallback on_accept_;
  std::function<bool()> is_full_;
  Watch watch_;
  ScopedTimer resume_timer_;
};

}  // namespace picket
