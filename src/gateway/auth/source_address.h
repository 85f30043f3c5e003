// IP addresses and their ranges, and the address that a request comes from.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "picket/result.h"

namespace picket::gateway {

struct IpAddress {
  // An IPv4-mapped IPv6 address is returned as IPv4.
  static std::optional<IpAddress> parse(std::string_view text);

  __uint128_t bits = 0;  // An IPv4 address has the highest 32.
  bool is_ipv4 = false;

  bool operator==(const IpAddress&) const = default;
};

struct IpRange {
  // Takes an address, with or without "/PREFIX_LENGTH".
  static std::optional<IpRange> parse(std::string_view text);

  // A range contains only addresses of its own family.
  [[nodiscard]] bool contains(const IpAddress& other) const;

  IpAddress address;
  uint32_t prefix_length = 0;
};

bool is_in_ranges(const IpAddress& address, std::span<const IpRange> ranges);

// Parses `text`, the value of the setting `setting_name`: ranges that commas separate.
Result<std::vector<IpRange>> parse_ip_ranges(std::string_view setting_name, std::string_view text);

// Empty if the operator has not stated which proxies there are.
using TrustedProxies = std::optional<std::vector<IpRange>>;
// Parses the setting gateway_trusted_proxies, whose value "none" states that there is no proxy.
Result<TrustedProxies> parse_trusted_proxies(std::string_view text);

// Returns `peer_address`, unless that is a trusted proxy. Each of those has appended its own peer
// to `forwarded_for`, the value of X-Forwarded-For, and a client may have written the entries
// before. Returns nothing if a proxy's entry is missing or is not an address. While the proxies are
// unstated, it also returns nothing for a private address, which may be a load balancer's.
std::optional<IpAddress> find_source_address(std::string_view peer_address,
                                             std::string_view forwarded_for,
                                             const TrustedProxies& trusted_proxies);

}  // namespace picket::gateway
