#pragma once

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace tw {

/// Names the datagrams that one flush allowed to wait for a cheaper way out. The default names none.
enum class Lingering : std::uint64_t {};

/// Where logic puts its datagrams. They leave when the shell flushes, and any may be lost.
class Outlet {
 public:
  virtual ~Outlet() = default;

  /// Room for one datagram of exactly `size` bytes, to be filled before the next call.
  /// It is dropped if it cannot leave by `not_after`: a frame must not outlive its lease.
  virtual ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) = 0;

  void send(const Address& to, ByteView bytes) {
    std::copy(bytes.begin(), bytes.end(), datagram(to, bytes.size(), kNever).begin());
  }
};

}  // namespace tw
