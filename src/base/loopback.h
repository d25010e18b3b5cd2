#pragma once

#include "base/address.h"

namespace tw {

inline bool is_loopback(const Address& address) {
  constexpr decltype(Address::ip) kLoopbackV6{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return address.is_v4() ? address.ip[12] == 127 : address.ip == kLoopbackV6;
}

}  // namespace tw
