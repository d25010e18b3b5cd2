// Reads a player's own datagrams by docs/protocol.md, to learn which inputs each relay has been sent, and
// which relay led each epoch.
#pragma once

#include <array>
#include <map>
#include <set>

#include "audit/live/basics.h"

namespace audit {

class Wiretap {
 public:
  explicit Wiretap(const std::string& ticket);

  void note_arriving(std::span<const uint8_t> datagram);
  // Adds to the connection's deliveries, or to its oddities if the datagram is not as documented.
  void note_sent(std::span<const uint8_t> datagram, uint32_t relay, Connection& log);
  // Its number, once a Route has named the winner. The client library tells only whom it now believes in,
  // which may be a successor that is passing on its predecessor's last frames.
  std::optional<uint32_t> authority_of(uint32_t epoch) const;

 private:
  using Bytes = std::vector<uint8_t>;
  using Key = std::array<uint8_t, 32>;
  struct Received {
    uint32_t before = 0;        // It has been sent every input before this seq that has no verdict.
    std::set<uint32_t> beyond;  // And these, after a gap.
  };

  using Keys = std::multimap<uint32_t, Key>;

  // An Up or a Down.
  std::optional<Bytes> open(std::span<const uint8_t> datagram) const;
  std::optional<Bytes> open_unlinked(std::span<const uint8_t> datagram) const;
  void note_route(const Bytes& route);

  Key secret_{};
  std::multimap<uint8_t, Bytes> hellos_;      // By link.
  Keys up_keys_;                              // By handle.
  Keys down_keys_;                            // By link.
  std::map<uint32_t, uint32_t> authorities_;  // By epoch.
  std::map<uint32_t, Received> received_;     // By relay.
};

}  // namespace audit
