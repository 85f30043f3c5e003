#include "net/socket.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/pkt_sched.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <charconv>
#include <cstring>
#include <memory>

namespace picket {
namespace {

// TCP_RTO_MIN_US, which Linux has from 6.15 on. The default is 200 ms, and the value must exceed
// the 40 ms for which a peer delays an acknowledgement.
constexpr int kTcpRtoMinUs = 45;
constexpr int kMinRetransmissionTimeoutUs = 50'000;

Descriptor open_socket(const SocketAddress& address) {
  return Descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// The options only tune a socket, so one that the kernel lacks is not an error.
void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

template <class Address>
Address convert_address(const SocketAddress& address) {
  Address result{};
  std::memcpy(&result, &address.storage, sizeof(result));
  return result;
}

bool is_valid_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

}  // namespace

uint32_t SocketAddress::get_ipv4_address() const {
  if (storage.ss_family == AF_INET) return convert_address<sockaddr_in>(*this).sin_addr.s_addr;
  const in6_addr address = convert_address<sockaddr_in6>(*this).sin6_addr;
  return IN6_IS_ADDR_V4MAPPED(&address) ? address.s6_addr32[3] : 0;
}

bool SocketAddress::is_loopback() const {
  if (ntohl(get_ipv4_address()) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) return true;
  const in6_addr address = convert_address<sockaddr_in6>(*this).sin6_addr;
  return storage.ss_family == AF_INET6 && IN6_IS_ADDR_LOOPBACK(&address);
}

std::string SocketAddress::format_host() const {
  std::array<char, NI_MAXHOST> host{};
  if (const uint32_t ipv4_address = get_ipv4_address(); ipv4_address != 0) {
    return inet_ntop(AF_INET, &ipv4_address, host.data(), host.size());
  }
  getnameinfo(get_pointer(), size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

std::string SocketAddress::format_address() const {
  const std::string host = format_host();
  const uint16_t port =
      ntohs(storage.ss_family == AF_INET ? convert_address<sockaddr_in>(*this).sin_port
                                         : convert_address<sockaddr_in6>(*this).sin6_port);
  return fmt::format("{}:{}", host.find(':') == std::string::npos ? host : "[" + host + "]", port);
}

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos || colon == 0 || !is_valid_port(address.substr(colon + 1))) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("address {:?} is not HOST:PORT with a port up to 65535", address));
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kNumericOnly ? AI_NUMERICHOST : 0),
      .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error = getaddrinfo(host.c_str(), address.substr(colon + 1).c_str(), &hints, &list);
  if (error != 0) {
    return Status(StatusCode::kNotFound,
                  fmt::format("cannot resolve {:?}: {}", host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& result = addresses.emplace_back();
    result.size = entry->ai_addrlen;
    std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  }
  return addresses;
}

SocketAddress get_local_address(const Descriptor& socket) {
  SocketAddress address;
  getsockname(socket.get(), address.get_pointer(), &address.size);
  return address;
}

Duration get_receive_idle_time(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

Result<Descriptor> open_listener(const std::string& address) {
  auto addresses = resolve_address(address, NameLookup::kAllowDns);
  if (!addresses.ok()) return addresses.status();
  Descriptor socket = open_socket(addresses->front());
  if (!socket.is_open() && errno == EAFNOSUPPORT && address.starts_with("[::]:")) {
    addresses =
        resolve_address("0.0.0.0" + address.substr(address.rfind(':')), NameLookup::kNumericOnly);
    if (!addresses.ok()) return addresses.status();
    socket = open_socket(addresses->front());
  }
  if (!socket.is_open()) return make_system_error("open a socket for " + address);
  const SocketAddress& local = addresses->front();
  set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);  // Overrides net.ipv6.bindv6only.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.get(), local.get_pointer(), local.size) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return make_system_error("listen on " + address);
  }
  return socket;
}

int start_connect(const SocketAddress& target, const std::optional<SocketAddress>& source,
                  Descriptor& socket) {
  socket = open_socket(target);
  if (!socket.is_open()) return errno;
  // Lets a server listen on this connection's ephemeral port, in TIME_WAIT too.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (source && source->storage.ss_family == target.storage.ss_family &&
      (target.is_loopback() || !source->is_loopback())) {
    set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (bind(socket.get(), source->get_pointer(), source->size) != 0) return errno;
  }
  if (connect(socket.get(), target.get_pointer(), target.size) != 0 && errno != EINPROGRESS) {
    return errno;
  }
  // TCP connects a socket to itself if the kernel picks the target's own, unused port.
  return get_local_address(socket).format_address() == target.format_address() ? ECONNREFUSED : 0;
}

void configure_connection(const Descriptor& socket, Duration acknowledgement_timeout) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Together these bound how long a connection stays silent after a partition has healed.
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
             static_cast<int>(acknowledgement_timeout / std::chrono::milliseconds(1)));
}

void configure_lane(const Descriptor& socket, Lane lane) {
  if (lane == Lane::kData)
    set_option(socket, IPPROTO_TCP, kTcpRtoMinUs, kMinRetransmissionTimeoutUs);
  if (lane < Lane::kBackground) return;
  // The host's queueing discipline then sends the other lanes' packets first, if it has priorities.
  set_option(socket, SOL_SOCKET, SO_PRIORITY, TC_PRIO_BULK);
  // Otherwise the kernel takes up to 4 MiB at once, and BulkProgress would not show a slow link.
  constexpr int kMaxUnsentBytes = 256 << 10;
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
}

void enable_keepalive(const Descriptor& socket) {
  constexpr int kIdleSeconds = 120;
  constexpr int kIntervalSeconds = 10;
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kIdleSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kIntervalSeconds);
}

}  // namespace picket
