#pragma once

#include <netpacket/packet.h>
#include <sys/socket.h>

#include <array>

#include "net/descriptor.h"
#include "net/port.h"
#include "net/xdp/interface.h"

namespace tw::net {

/// Sends whole Ethernet packets by AF_PACKET, and receives nothing. Unlike a SendQueue it needs no locked
/// memory and no queue of its own, and what it sends passes the interface's traffic control.
class PacketSocket {
 public:
  /// Throws std::system_error.
  explicit PacketSocket(const Interface& interface);

  [[nodiscard]] const PortCounters& counters() const { return counters_; }

  /// As a SendQueue's, but there is always room.
  ByteSpan add(std::size_t size, Instant not_after);
  void flush();

 private:
  static constexpr std::size_t kBatch = 64;

  /// Returns as bind(2) does.
  int attach();

  Descriptor socket_;
  int interface_index_;
  Bytes buffer_;
  std::size_t used_bytes_ = 0;
  std::size_t count_ = 0;
  std::array<iovec, kBatch> packets_{};
  std::array<Instant, kBatch> deadlines_{};
  std::array<mmsghdr, kBatch> messages_{};
  PortCounters counters_;
};

}  // namespace tw::net
