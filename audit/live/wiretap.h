// Reads a player's own datagrams by docs/protocol.md, to learn which inputs each relay has been sent.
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

 private:
  using Bytes = std::vector<uint8_t>;
  using Key = std::array<uint8_t, 32>;
  struct Received {
    uint32_t before = 0;        // It has been sent every input before this seq that has no verdict.
    std::set<uint32_t> beyond;  // And these, after a gap.
  };

  std::optional<Bytes> open(std::span<const uint8_t> datagram) const;

  Key secret_{};
  std::multimap<uint8_t, Bytes> hellos_;   // By link.
  std::multimap<uint32_t, Key> up_keys_;   // By handle.
  std::map<uint32_t, Received> received_;  // By relay.
};

}  // namespace audit
