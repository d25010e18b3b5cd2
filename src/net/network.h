#pragma once

#include <algorithm>

#include "base/address.h"

namespace tw::net {

/// What one subscriber has: an IPv4 address, or all of an IPv6 /64.
using Network = decltype(Address::ip);

inline Network network_of(Address address) {
  if (!address.is_v4()) std::fill(address.ip.begin() + 8, address.ip.end(), 0);
  return address.ip;
}

}  // namespace tw::net
