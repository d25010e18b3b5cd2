// A network that moves in fixed steps of simulated time.
#pragma once

#include <deque>

#include "base/address.h"
#include "base/bytes.h"
#include "lab/shaping/shaper.h"

namespace tw::lab::logic_cost {

inline constexpr Duration kStep = 260us;
inline constexpr std::size_t kRelays = 3;

/// Relays are endpoints 0 to 2, and players follow.
inline Address address_of(std::size_t endpoint) {
  return Address::from_v4(
      {127, 0, static_cast<std::uint8_t>(endpoint >> 8), static_cast<std::uint8_t>(endpoint)}, 7001);
}

inline std::size_t endpoint_of(const Address& address) {
  return std::size_t{address.ip[14]} << 8 | address.ip[15];
}

struct Packet {
  std::size_t from;
  std::size_t to;
  Bytes bytes;
  Instant arrival;
};

struct Network {
  Instant now{1h};
  std::deque<std::vector<Packet>> steps;  ///< What arrives in each step from now on.

  void send(Shaper& shaper, Packet packet) {
    for (const Instant arrival : shaper.pass(now)) {
      packet.arrival = arrival;
      const auto step = static_cast<std::size_t>((arrival - now) / kStep);
      if (steps.size() <= step) steps.resize(step + 1);
      steps[step].push_back(packet);
    }
  }
};

}  // namespace tw::lab::logic_cost
