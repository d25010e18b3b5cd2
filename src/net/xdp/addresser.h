#pragma once

#include "base/check.h"
#include "net/local_addresses.h"
#include "net/xdp/packet.h"
#include "net/xdp/route_watcher.h"

namespace tw::net {

/// Gives one port's datagrams the headers that the kernel would, wherever those are known.
class Addresser {
 public:
  Addresser(const Address& bind, const LocalAddresses& locals, RouteWatcher& routes)
      : bind_(bind), wildcard_(bind.is_wildcard()), locals_(locals), routes_(routes) {}

  void follow_routes() { routes_.update(routing_, version_); }
  [[nodiscard]] const Routing& routing() const { return routing_; }

  /// Asks `room_for(bytes)` for a packet, writes its headers, and gives the room for its payload. Nothing if
  /// the datagram must be left to the kernel, or there was no room.
  std::optional<ByteSpan> begin(const Address& to, std::size_t size, auto&& room_for) {
    TW_CHECK(size <= kPayloadBytesMax);
    const NextHops::Hop hop = routing_.hops.find(to);
    const LocalAddresses::Ip* const source = hop.mac != nullptr ? source_for(to, hop) : nullptr;
    const std::size_t headers = headers_bytes(to);
    const ByteSpan packet = source != nullptr ? room_for(headers + size) : ByteSpan{};
    if (packet.empty()) return std::nullopt;
    write_headers({routing_.mac, *hop.mac, {*source, bind_.port}, to}, packet);
    return packet.subspan(headers);
  }

 private:
  [[nodiscard]] const LocalAddresses::Ip* source_for(const Address& to, const NextHops::Hop& hop) const {
    if (!wildcard_) return &bind_.ip;
    if (to.local != 0) return &locals_[to.local];
    if (bind_.is_v4() && !to.is_v4()) return nullptr;
    if (hop.source != nullptr) return &hop.source->ip;
    const std::optional<Address>& only = to.is_v4() ? routing_.ipv4 : routing_.ipv6;
    return only ? &only->ip : nullptr;
  }

  Address bind_;
  bool wildcard_;
  const LocalAddresses& locals_;
  RouteWatcher& routes_;
  Routing routing_;
  std::uint64_t version_ = 0;
};

}  // namespace tw::net
