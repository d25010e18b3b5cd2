#pragma once

#include <netinet/in.h>

#include <cstring>

#include "base/address.h"

namespace tw::net {

/// An Address as the socket calls take it.
union SocketAddress {
  sockaddr_in6 v6;
  sockaddr_in v4;
  sockaddr any;

  /// An IPv4 address gets its own family, which a dual-stack socket accepts too.
  static SocketAddress of(const Address& address) {
    SocketAddress result{};
    if (address.is_v4()) {
      result.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
      std::memcpy(&result.v4.sin_addr, &address.ip[12], sizeof result.v4.sin_addr);
    } else {
      result.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
      std::memcpy(&result.v6.sin6_addr, address.ip.data(), address.ip.size());
    }
    return result;
  }

  [[nodiscard]] Address address() const {
    Address result{.port = ntohs(v6.sin6_port)};
    if (any.sa_family == AF_INET) {
      result.ip[10] = result.ip[11] = 0xff;
      std::memcpy(&result.ip[12], &v4.sin_addr, sizeof v4.sin_addr);
    } else {
      std::memcpy(result.ip.data(), &v6.sin6_addr, result.ip.size());
    }
    return result;
  }

  [[nodiscard]] socklen_t size() const { return any.sa_family == AF_INET ? sizeof v4 : sizeof v6; }
};

}  // namespace tw::net
