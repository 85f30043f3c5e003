// Socket addresses, and the system calls that open and configure TCP sockets.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "io/descriptor.h"

namespace picket {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get_pointer() const {
    return reinterpret_cast<const sockaddr*>(&storage);
  }
  // In network byte order, or 0 for an IPv6 address that is not IPv4-mapped.
  [[nodiscard]] uint32_t get_ipv4_address() const;
  [[nodiscard]] bool is_loopback() const;
  // An IPv4-mapped address is formatted as IPv4, so a peer has one name on every listener.
  [[nodiscard]] std::string format_host() const;
  // "host:port", with an IPv6 host in brackets.
  [[nodiscard]] std::string format_address() const;
};

enum class NameLookup : uint8_t { kNumericOnly, kAllowDns };

// Resolves "host:port" or "[host]:port". With kAllowDns it may block. With kNumericOnly it does
// not, and fails with kNotFound if the host is a name.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup);

SocketAddress get_local_address(const Descriptor& socket);
// The time since the kernel last received data for `socket`, or else since it was connected.
Duration get_receive_idle_time(const Descriptor& socket);

// Both return non-blocking sockets. open_listener() may block on DNS. The host "[::]" accepts IPv4
// and IPv6, or only IPv4 if the kernel lacks IPv6.
Result<Descriptor> open_listener(const std::string& address);
// Returns the errno of an immediate failure, or 0 with the connection in progress. `source` is used
// if it can reach `target`.
int start_connect(const SocketAddress& target, const std::optional<SocketAddress>& source,
                  Descriptor& socket);

void configure_connection(const Descriptor& socket, Duration acknowledgement_timeout);
// Call once the connection's lane is known.
void configure_lane(const Descriptor& socket, Lane lane);
void enable_keepalive(const Descriptor& socket);

}  // namespace picket
