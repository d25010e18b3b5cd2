#include "base/address.h"

#include <algorithm>
#include <charconv>

#include "base/inet.h"

namespace tw {
namespace {

constexpr std::array<std::uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

std::optional<Address> Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  Address address;
  const auto [end, error] = std::from_chars(text.data() + colon + 1, text.data() + text.size(), address.port);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;

  const std::string host(text.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) {
    if (inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), address.ip.data()) != 1)
      return std::nullopt;
    return address;
  }
  std::array<std::uint8_t, 4> v4{};
  if (inet_pton(AF_INET, host.c_str(), v4.data()) != 1) return std::nullopt;
  return from_v4(v4, address.port);
}

Address Address::from_v4(std::array<std::uint8_t, 4> ip, std::uint16_t port) {
  Address address{.port = port};
  std::ranges::copy(ip, std::ranges::copy(kMappedPrefix, address.ip.begin()).out);
  return address;
}

std::string Address::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> host{};
  const std::string after = std::string(":").append(std::to_string(port));
  if (is_v4()) return inet_ntop(AF_INET, &ip[kMappedPrefix.size()], host.data(), host.size()) + after;
  return std::string("[") + inet_ntop(AF_INET6, ip.data(), host.data(), host.size()) + "]" + after;
}

}  // namespace tw
