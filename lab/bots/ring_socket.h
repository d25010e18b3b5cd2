#pragma once

#include "lab/bots/shared_socket.h"
#include "net/xdp/bpf_object.h"
#include "net/xdp/receive_ring.h"

namespace tw::lab {

/// A SharedSocket whose datagrams a filter sets aside in a ring, which costs the bots far less. The kernel
/// counts each of them as a UDP error, and on loopback it spares their sender some work too, so it is only
/// for a trial that would otherwise not fit its machine.
class RingSocket final : public BotSockets {
 public:
  /// Over a second of small frames for each of room() bots, which a crowded machine may starve for half as
  /// long.
  static constexpr std::size_t kRingBytes = 16 << 20;

  /// Throws std::system_error without CAP_BPF.
  explicit RingSocket(const Address& prefix);

  void send(HostNumber from, const Address& to, ByteView bytes) override { socket_.send(from, to, bytes); }
  void flush() override { socket_.flush(); }
  std::span<const Datagram> receive() override;
  [[nodiscard]] std::size_t room() const override;
  [[nodiscard]] std::uint64_t dropped() const override;

 private:
  SharedSocket socket_;
  net::ReceiveRing ring_{kRingBytes};
  net::BpfObject filter_;
  std::vector<Datagram> received_;
};

}  // namespace tw::lab
