#pragma once

#include "base/address.h"
#include "base/bytes.h"

namespace tw::net {

/// The part of a port that goes round the kernel, where that has to earn its place. Until it is trusted it
/// carries only tests and their answers, and the port's socket carries all else.
class FastPath {
 public:
  virtual void trust(bool trusted) = 0;
  /// Sends a datagram as a trusted path would. A frame may leave by another way than the rest.
  virtual void send_test(const Address& to, ByteView bytes, bool as_frame) = 0;
  /// How many datagrams have come by it.
  [[nodiscard]] virtual std::uint64_t diverted() const = 0;
  /// And how many more it had no room for.
  [[nodiscard]] virtual std::uint64_t overflowed() const = 0;

 protected:
  ~FastPath() = default;
};

}  // namespace tw::net
