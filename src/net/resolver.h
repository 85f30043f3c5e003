// Resolves host names without blocking the loop. When DNS fails or is slow, it can answer with the
// name's last known addresses, so that an outage of DNS is not one of the cluster.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "io/reactor.h"
#include "io/worker_pool.h"
#include "net/socket.h"

namespace picket {

class Resolver {
 public:
  using Addresses = Result<std::vector<SocketAddress>>;
  using Lookup = std::function<Addresses(const std::string& address)>;
  using Callback = std::function<void(Addresses)>;
  // Another server may have a former address, so only a peer that authenticates can have one.
  enum class Fallback : uint8_t { kLastAddresses, kNone };

  // `lookup` runs on worker threads, and may block.
  Resolver(Reactor& reactor, Lookup lookup, Fallback fallback = Fallback::kLastAddresses);

  // `done` runs before this returns if the host is numeric, or `address` is invalid.
  void resolve(const std::string& address, Callback done);

 private:
  struct Name {
    explicit Name(Reactor& reactor) : fallback_timer(reactor) {}

    std::vector<SocketAddress> last_addresses;
    bool is_resolving = false;
    std::vector<Callback> callbacks;
    ScopedTimer fallback_timer;
  };

  static void run_callbacks(Name& name, const Addresses& addresses);

  Reactor& reactor_;
  Lookup lookup_;
  Fallback fallback_;
  std::map<std::string, Name> names_;
  WorkerPool workers_;
};

}  // namespace picket
