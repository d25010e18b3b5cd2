#pragma once

#include <cstdint>

namespace tw::gateway {

struct Figures {
  std::uint64_t tunnels = 0;  ///< Now: connections that a relay has answered.
  std::uint64_t pending = 0;  ///< Now: all others.
  double busy = 0;            ///< The share of its time that the busiest thread gives to tunnels.
  std::uint64_t refused = 0;
  std::uint64_t failed_handshakes = 0;
  std::uint64_t skipped_datagrams = 0;
};

}  // namespace tw::gateway
