#include "gateway/auth/source_address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "config/config_file.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr uint32_t kIpv6BitCount = 128;
constexpr uint32_t kIpv4BitCount = 32;
constexpr __uint128_t kMappedIpv4Prefix = 0xffff;

// Whether `address` is a loopback, link-local, private or shared address.
bool is_private(const IpAddress& address) {
  static const std::vector<IpRange> kRanges = *parse_ip_ranges(
      "",
      "10.0.0.0/8, 100.64.0.0/10, 127.0.0.0/8, 169.254.0.0/16, 172.16.0.0/12, 192.168.0.0/16, "
      "::1, fc00::/7, fe80::/10");
  return is_in_ranges(address, kRanges);
}

}  // namespace

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  const bool is_ipv4 = text.find(':') == std::string_view::npos;
  std::array<uint8_t, sizeof(in6_addr)> bytes{};
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(is_ipv4 ? AF_INET : AF_INET6, std::string(text).c_str(), bytes.data()) != 1) {
    return std::nullopt;
  }
  __uint128_t bits = 0;
  for (const uint8_t byte : bytes) bits = bits << 8 | byte;
  if (bits >> kIpv4BitCount != kMappedIpv4Prefix) return IpAddress{bits, is_ipv4};
  return IpAddress{bits << (kIpv6BitCount - kIpv4BitCount), true};
}

std::optional<IpRange> IpRange::parse(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<IpAddress> address = IpAddress::parse(text.substr(0, slash));
  // The prefix length of a mapped address would be ambiguous.
  if (!address || address->is_ipv4 != (text.find(':') == std::string_view::npos)) {
    return std::nullopt;
  }
  const uint32_t max_length = address->is_ipv4 ? kIpv4BitCount : kIpv6BitCount;
  const std::optional<uint32_t> length = slash == std::string_view::npos
                                             ? max_length
                                             : parse_unsigned<uint32_t>(text.substr(slash + 1));
  if (!length || *length > max_length) return std::nullopt;
  return IpRange{*address, *length};
}

bool IpRange::contains(const IpAddress& other) const {
  return other.is_ipv4 == address.is_ipv4 &&
         (prefix_length == 0 ||
          (other.bits ^ address.bits) >> (kIpv6BitCount - prefix_length) == 0);
}

bool is_in_ranges(const IpAddress& address, std::span<const IpRange> ranges) {
  return std::ranges::any_of(ranges, [&](const IpRange& range) { return range.contains(address); });
}

Result<std::vector<IpRange>> parse_ip_ranges(std::string_view setting_name, std::string_view text) {
  std::vector<IpRange> ranges;
  for (const std::string_view item : split_items(text, ',')) {
    const std::optional<IpRange> range = IpRange::parse(item);
    if (!range) {
      return Status(
          StatusCode::kInvalidArgument,
          fmt::format("{} has {:?}; expected an IP address or a range such as 10.0.0.0/24",
                      setting_name, item));
    }
    ranges.push_back(*range);
  }
  return ranges;
}

Result<TrustedProxies> parse_trusted_proxies(std::string_view text) {
  if (text == "none") return TrustedProxies(std::in_place);
  Result<std::vector<IpRange>> ranges = parse_ip_ranges("gateway_trusted_proxies", text);
  if (!ranges.ok()) return ranges.status();
  return ranges->empty() ? TrustedProxies() : TrustedProxies(*std::move(ranges));
}

std::optional<IpAddress> find_source_address(std::string_view peer_address,
                                             std::string_view forwarded_for,
                                             const TrustedProxies& trusted_proxies) {
  // A link-local address ends in its zone.
  std::optional<IpAddress> address = IpAddress::parse(take_until(peer_address, '%'));
  if (!trusted_proxies) return address && !is_private(*address) ? address : std::nullopt;
  while (address && is_in_ranges(*address, *trusted_proxies)) {
    const size_t comma = forwarded_for.rfind(',');
    const bool is_first = comma == std::string_view::npos;
    address = IpAddress::parse(trim_whitespace(forwarded_for.substr(is_first ? 0 : comma + 1)));
    forwarded_for = forwarded_for.substr(0, is_first ? 0 : comma);
  }
  return address;
}

}  // namespace picket::gateway
