#pragma once

#include <cstdint>
#include <vector>

#include "net/descriptor.h"

namespace tw::lab {

/// Finds free ports, and keeps other labs off them even while their relay is dead. A UDP port is claimed
/// by holding the TCP port of the same number, and the reverse, so claims end with the process.
class PortClaims {
 public:
  /// The first of `count` in a row. Both throw std::runtime_error if none is free.
  std::uint16_t udp(std::size_t count);
  std::uint16_t tcp();

 private:
  std::uint16_t claim(std::size_t count, int wanted_type, int held_type);

  std::vector<net::Descriptor> held_;
};

}  // namespace tw::lab
