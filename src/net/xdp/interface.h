#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/address.h"

namespace tw::net {

using Mac = std::array<std::uint8_t, 6>;

/// An Ethernet interface, and the addresses on it at which a relay receives through AF_XDP.
struct Interface {
  std::string name;
  unsigned index = 0;
  Mac mac{};
  std::optional<Address> ipv4;
  std::optional<Address> ipv6;

  /// A wildcard `bind` gets the interface's first address of each family that it covers.
  /// Throws std::runtime_error if there is no such interface, or it lacks the address.
  static Interface find(const std::string& name, const Address& bind);
};

}  // namespace tw::net
