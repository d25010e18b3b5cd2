// What ShardHost::thin_inputs() asks for.
#pragma once

#include "base/sieve.h"
#include "protocol/link.h"

namespace tw {

/// Each datagram repeats the inputs before it, so an input is late only by the run of drops that it meets.
inline Sieve input_sieve(double dropped_share) {
  return {static_cast<std::uint8_t>(DatagramType::kUp), UpHeader::kBytes - sizeof(UpHeader::number),
          Sieve::kept_after(dropped_share)};
}

}  // namespace tw
