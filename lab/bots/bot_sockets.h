#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/address.h"
#include "base/time.h"
#include "protocol/terms.h"

namespace tw::lab {

/// Stands for one of a bot's addresses.
using HostNumber = std::uint16_t;

/// Carries the datagrams of many bots, so that a relay sees each at an address of its own.
class BotSockets {
 public:
  static constexpr std::size_t kBatch = 64;
  /// With the kernel's default limit on buffers, one socket holds a frame or two for this many.
  static constexpr std::size_t kRoomMin = 256;

  struct Datagram {
    ByteView bytes;
    Address from;
    HostNumber to = 0;
    Instant arrival;
  };

  /// It is told whether the trial needs most of the machine.
  using Opener = std::function<std::unique_ptr<BotSockets>(bool crowded)>;

  virtual ~BotSockets() = default;

  /// It may wait for flush().
  virtual void send(HostNumber from, const Address& to, ByteView bytes) = 0;
  virtual void flush() = 0;
  /// Good until the next call. More may be waiting if there are kBatch or more.
  virtual std::span<const Datagram> receive() = 0;
  /// How many bots it should carry at the most.
  [[nodiscard]] virtual std::size_t room() const { return kRoomMin; }
  /// Those that the kernel would not send, or had no room to keep.
  [[nodiscard]] virtual std::uint64_t dropped() const = 0;
};

/// Bots take IP addresses in the /16 `prefix`. If it is 0.0.0.0 they take ports at the machine's own
/// address, which costs more but is all that a real network will route. On a `crowded` machine they
/// read from a RingSocket if the process may have one.
std::unique_ptr<BotSockets> open_bot_sockets(const Address& prefix, bool crowded = false);

}  // namespace tw::lab
