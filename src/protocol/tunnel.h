// A tunnel carries the datagrams of a client without UDP to a gateway, which passes them to relays and brings
// the answers back. They stay sealed. Each message here is one WebSocket message or WebTransport datagram.
#pragma once

#include "base/address.h"
#include "crypto/keys.h"
#include "protocol/terms.h"

namespace tw::tunnel {

/// Of the request that opens one.
inline constexpr std::string_view kPath = "/v1/tunnel";
/// In a player's ticket, and in an Offer.
inline constexpr std::size_t kGatewaysNamed = 4;
/// A client gives up a connection that has owed it an answer for this long.
inline constexpr Duration kOpeningMax = 5s;

/// A digest of a relay's address and port. With all 18 bytes, a full datagram would not fit WebTransport's.
enum class Destination : std::uint64_t {};

inline Destination destination_of(const Address& address) {
  const Secret digest = derive({}, "destination", address);
  Destination destination{};
  Reader{digest}(Fixed<8>(destination));
  return destination;
}

inline constexpr std::size_t kMessageBytesMax = 1 + sizeof(Destination) + kDatagramBytesMax;

struct ToRelay {
  Destination destination{};
  ByteView datagram;

  void fields(auto& io) {
    io(Fixed<8>(destination), Rest{datagram});
    io.require(!datagram.empty() && datagram.size() <= kDatagramBytesMax);
  }
};

struct FromRelay {
  ByteView datagram;

  void fields(auto& io) {
    io(Rest{datagram});
    io.require(!datagram.empty() && datagram.size() <= kDatagramBytesMax);
  }
};

/// Asks for an Offer, which tells a silent relay from a silent tunnel.
struct Probe {
  void fields(auto& /*io*/) {}
};

/// The URLs of other gateways, so that a client outlasts those of its ticket. It comes first, and again
/// when they change.
struct Offer {
  std::vector<std::string> urls;

  void fields(auto& io) {
    io(urls);
    io.require(urls.size() <= kGatewaysNamed);
  }
};

/// Comes in place of every Offer. A browser would not show its page the status of a refused request.
struct Refusal {
  std::string why;

  void fields(auto& io) { io(why); }
};

using Up = std::variant<ToRelay, Probe>;
using Down = std::variant<FromRelay, Offer, Refusal>;

}  // namespace tw::tunnel
