#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/address.h"

namespace tw::net {

using Mac = std::array<std::uint8_t, 6>;

/// An Ethernet interface, and the addresses at which a relay receives through it.
struct Interface {
  std::string name;
  unsigned index = 0;
  int mtu = 0;
  Mac mac{};
  /// Those that `bind` covers: its own, and then the loopback interface's, where floating addresses often
  /// are.
  std::vector<Address> addresses;
  std::size_t own_addresses = 0;

  /// Throws std::runtime_error if there is no such interface, or no such address.
  static Interface find(const std::string& name, const Address& bind);
};

}  // namespace tw::net
