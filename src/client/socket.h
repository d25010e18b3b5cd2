// A non-blocking UDP socket of the player's operating system. socket/ has one implementation for each.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <system_error>

#include "base/address.h"
#include "base/bytes.h"

namespace tw::client {

/// It is never connected, so an ICMP error from one relay cannot fail a call for another, and a change of the
/// device's address needs no new socket.
class Socket {
 public:
  struct Arrival {
    std::uint32_t size = 0;
    std::int64_t waited_ns = 0;  ///< 0 if the system cannot tell.
  };

  /// Dual-stack, unless the player has turned IPv6 off. `device` is an interface's name, or null for any.
  /// Null on failure.
  static std::unique_ptr<Socket> open(const char* device, std::error_code& error);

  Socket() = default;
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  virtual ~Socket() = default;

  /// A failure is the same as a loss.
  virtual void send(const Address& to, ByteView datagram) = 0;
  /// A datagram that is too long for the buffer is cut short.
  virtual std::optional<Arrival> receive(ByteSpan buffer) = 0;
};

}  // namespace tw::client
