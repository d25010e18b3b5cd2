// The address structures of Berkeley sockets, which every platform has.
#pragma once

#include <cstring>

#include "base/address.h"
#include "base/inet.h"

namespace tw::client {

/// Calls `use(const sockaddr*, size)`, unless a socket of this family cannot reach the address.
void with_socket_address(int family, const Address& to, const auto& use) {
  if (family == AF_INET6) {
    sockaddr_in6 address{};
    address.sin6_family = AF_INET6;
    address.sin6_port = htons(to.port);
    std::memcpy(&address.sin6_addr, to.ip.data(), to.ip.size());
    use(reinterpret_cast<const sockaddr*>(&address), socklen_t{sizeof address});
  } else if (to.is_v4()) {
    sockaddr_in address{};
    address.sin_family = AF_INET;
    address.sin_port = htons(to.port);
    std::memcpy(&address.sin_addr, &to.ip[to.ip.size() - sizeof address.sin_addr], sizeof address.sin_addr);
    use(reinterpret_cast<const sockaddr*>(&address), socklen_t{sizeof address});
  }
}

}  // namespace tw::client
