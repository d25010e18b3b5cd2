// A client's address, as ngtcp2 is told it.
//
// ngtcp2 0.12 aborts when a client returns to an address that it has just left. So each move looks like one
// to a new port: where ngtcp2 compares ports stands a count of the moves, and the real port rides in a field
// that it only copies. Our own address is the same for every packet, as far as ngtcp2 need know.
#pragma once

#include <netinet/in.h>
#include <ngtcp2/ngtcp2.h>

#include <cstring>

#include "base/address.h"

namespace tw::gateway {

class QuicPath {
 public:
  using Moves = std::uint16_t;

  explicit QuicPath(const Address& peer = {}, Moves moves = 0)
      : remote_{.sin6_family = AF_INET6,
                .sin6_port = moves,
                .sin6_flowinfo = peer.port,
                .sin6_addr = std::bit_cast<in6_addr>(peer.ip),
                .sin6_scope_id = peer.local} {}
  /// Of one that ngtcp2 has kept.
  explicit QuicPath(const ngtcp2_path& kept) { std::memcpy(&remote_, kept.remote.addr, sizeof remote_); }
  QuicPath(const QuicPath&) = delete;
  QuicPath& operator=(const QuicPath&) = delete;

  [[nodiscard]] Address peer() const {
    return {std::bit_cast<decltype(Address::ip)>(remote_.sin6_addr),
            static_cast<std::uint16_t>(remote_.sin6_flowinfo),
            static_cast<std::uint8_t>(remote_.sin6_scope_id)};
  }
  [[nodiscard]] Moves moves() const { return remote_.sin6_port; }
  [[nodiscard]] ngtcp2_path* get() { return &path_; }

 private:
  sockaddr_in6 local_{.sin6_family = AF_INET6};
  sockaddr_in6 remote_{};
  ngtcp2_path path_{{reinterpret_cast<sockaddr*>(&local_), sizeof local_},
                    {reinterpret_cast<sockaddr*>(&remote_), sizeof remote_}};
};

}  // namespace tw::gateway
