// The Ethernet, IP and UDP headers that the kernel would otherwise write and check.
#pragma once

#include <cstring>

#include "net/port.h"
#include "net/xdp/divert.h"
#include "net/xdp/interface.h"

namespace tw::net {

struct Envelope {
  const Mac& from_mac;
  const Mac& to_mac;
  const Address& from;  ///< Of the same family as `to`.
  const Address& to;
};

inline constexpr std::size_t kIpv4HeadersBytes = 14 + 20 + 8;
inline constexpr std::size_t kIpv6HeadersBytes = 14 + 40 + 8;

inline std::size_t headers_bytes(const Address& to) {
  return to.is_v4() ? kIpv4HeadersBytes : kIpv6HeadersBytes;
}

/// `packet` is headers_bytes() of room, and then room for the payload.
void write_headers(const Envelope& envelope, ByteSpan packet);

/// Once the payload is there too.
void finish_checksum(ByteSpan packet);

/// Turns a packet that has been handed over into one that no host will accept.
void spoil(ByteSpan packet);

/// Of a packet as the XDP program delivers it, which has the time in place of its MAC addresses.
inline Instant arrival_of(ByteView packet) {
  tw_arrival arrival{};
  std::memcpy(&arrival, packet.data(), sizeof arrival);
  return Instant{Duration{std::int64_t{arrival.boot_time_ns}}};
}

/// The address that a packet was sent to, once read_packet() has accepted it.
[[nodiscard]] decltype(Address::ip) destination_of(ByteView packet);

/// Reads a packet as the XDP program delivers it.
/// False if a length or a checksum is wrong, or no host can have its source address.
[[nodiscard]] bool read_packet(ByteSpan packet, Datagram& datagram);

}  // namespace tw::net
