#include "net/listener.h"

#include "base/log.h"
#include "io/descriptor_budget.h"

namespace picket {
namespace {

constexpr int kMaxAcceptsPerEvent = 64;
constexpr Duration kPauseDuration = std::chrono::milliseconds(250);

}  // namespace

Listener::Listener(Reactor& reactor, Descriptor socket, Lane priority, AcceptCallback on_accept,
                   std::function<bool()> is_full)
    : socket_(std::move(socket)),
      on_accept_(std::move(on_accept)),
      is_full_(std::move(is_full)),
      watch_(reactor, socket_.get(), EPOLLIN, priority, [this](uint32_t) { accept_connections(); }),
      resume_timer_(reactor) {}

void Listener::accept_connections() {
  for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
    if (is_full_ && is_full_()) return pause_accepting();
    SocketAddress peer_address;
    Descriptor socket(accept4(socket_.get(), peer_address.get_pointer(), &peer_address.size,
                              SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.get() >= get_descriptor_budget().connection_limit) {
      errno = EMFILE;
    } else if (socket.is_open()) {
      on_accept_(std::move(socket), peer_address);
      continue;
    }
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      log(LogLevel::kWarning, "{}", make_system_error("accept a connection").message());
      pause_accepting();
    }
    return;
  }
}

// The socket stays readable, so without a pause the loop would spin.
void Listener::pause_accepting() {
  watch_.set_events(0);
  resume_timer_.start(kPauseDuration, [this] { watch_.set_events(EPOLLIN); });
}

}  // namespace picket
