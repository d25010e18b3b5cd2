#pragma once

#include <algorithm>
#include <cstdint>

namespace tw::gateway {

struct Figures {
  std::uint64_t tunnels = 0;  ///< Now: connections that a relay has answered.
  std::uint64_t pending = 0;  ///< Now: all others.
  double busy = 0;            ///< The share of its time that the busiest thread gives to tunnels.
  std::uint64_t refused = 0;
  std::uint64_t failed_handshakes = 0;
  std::uint64_t skipped_datagrams = 0;
  std::uint64_t restarts = 0;  ///< Of its process.

  Figures& operator+=(const Figures& other) {
    tunnels += other.tunnels;
    pending += other.pending;
    busy = std::max(busy, other.busy);
    refused += other.refused;
    failed_handshakes += other.failed_handshakes;
    skipped_datagrams += other.skipped_datagrams;
    restarts += other.restarts;
    return *this;
  }
};

}  // namespace tw::gateway
