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

std::optional<IpAddress> find_source_address(std::string_view peer_address,
                                             std::string_view forwarded_for,
                                             std::span<const IpRange> trusted_proxies) {
  // A link-local address ends in its zone.
  std::optional<IpAddress> address = IpAddress::parse(take_until(peer_address, '%'));
  while (address && is_in_ranges(*address, trusted_proxies)) {
    const size_t comma = forwarded_for.rfind(',');
    if (comma == std::string_view::npos) return IpAddress::parse(trim_whitespace(forwarded_for));
    address = IpAddress::parse(trim_whitespace(forwarded_for.substr(comma + 1)));
    forwarded_for = forwarded_for.substr(0, comma);
  }
  return address;
}

}  // namespace picket::gateway
