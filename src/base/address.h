#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

namespace tw {

/// A UDP endpoint. An IPv4 address is held in its IPv6-mapped form.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;
  /// Which of our own addresses this peer wrote to, as the port that heard it numbers them, or 0. A datagram
  /// to the peer leaves from there. It is neither compared nor sent.
  std::uint8_t local = 0;

  auto operator<=>(const Address& other) const {
    return std::tie(ip, port) <=> std::tie(other.ip, other.port);
  }
  /// The default would call the C library.
  bool operator==(const Address& other) const {
    using Words = std::array<std::uint64_t, 2>;
    const auto ours = std::bit_cast<Words>(ip);
    const auto theirs = std::bit_cast<Words>(other.ip);
    return ours[0] == theirs[0] && ours[1] == theirs[1] && port == other.port;
  }

  /// Reads "192.0.2.1:7000" or "[2001:db8::1]:7000".
  static std::optional<Address> parse(std::string_view text);
  static Address from_v4(std::array<std::uint8_t, 4> ip, std::uint16_t port);

  [[nodiscard]] bool is_v4() const {
    const auto words = std::bit_cast<std::array<std::uint32_t, 4>>(ip);
    return (words[0] | words[1]) == 0 &&
           words[2] == std::bit_cast<std::uint32_t>(std::array<std::uint8_t, 4>{0, 0, 0xff, 0xff});
  }
  /// 0.0.0.0 or [::].
  [[nodiscard]] bool is_wildcard() const { return ip == Address{}.ip || ip == from_v4({}, 0).ip; }
  [[nodiscard]] Address plus_ports(unsigned count) const {
    return {ip, static_cast<std::uint16_t>(port + count)};
  }
  [[nodiscard]] std::string to_string() const;

  void fields(auto& io) { io(ip, port); }
};

}  // namespace tw
