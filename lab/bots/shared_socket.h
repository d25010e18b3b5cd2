#pragma once

#include <sys/socket.h>

#include <span>
#include <vector>

#include "lab/bots/bot_sockets.h"
#include "net/arrival_clock.h"
#include "net/descriptor.h"
#include "net/socket_address.h"
#include "protocol/terms.h"

namespace tw::lab {

/// One UDP socket that many bots share, each under an IP address of its own. A relay sees as many peers
/// as there are bots, while the lab needs few descriptors and moves datagrams in batches.
class SharedSocket final : public BotSockets {
 public:
  explicit SharedSocket(const Address& prefix, std::uint16_t port = 0);

  void send(HostNumber from, const Address& to, ByteView bytes) override;
  void flush() override;
  std::span<const Datagram> receive() override;
  [[nodiscard]] std::size_t room() const override;
  [[nodiscard]] std::uint64_t dropped() const override;

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  [[nodiscard]] std::uint64_t unsent() const { return unsent_; }

 private:
  struct Slot {
    net::SocketAddress peer;
    iovec part;
    alignas(cmsghdr)
        std::array<std::uint8_t, CMSG_SPACE(sizeof(in_pktinfo)) + CMSG_SPACE(sizeof(timespec))> notes;
    std::array<std::uint8_t, kDatagramBytesMax> bytes;

    msghdr header(std::size_t size, std::size_t notes_size);
  };

  Datagram unpack(std::size_t index);

  net::Descriptor socket_;
  std::uint32_t prefix_;  ///< In host order.
  net::ArrivalClock clock_;
  std::vector<Slot> out_slots_{kBatch};
  std::vector<Slot> in_slots_{kBatch};
  std::vector<mmsghdr> out_;
  std::vector<mmsghdr> in_{kBatch};
  std::vector<Datagram> received_;
  std::uint64_t unsent_ = 0;
};

}  // namespace tw::lab
