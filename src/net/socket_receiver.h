#pragma once

#include <sys/socket.h>

#include <memory>
#include <vector>

#include "net/arrival_clock.h"
#include "net/socket_address.h"
#include "net/socket_port.h"

namespace tw::net {

/// The receiving half of a socket port: one recvmmsg() for each batch.
class SocketReceiver {
 public:
  SocketReceiver(int socket, const SocketOptions& options, PortCounters& counters);

  Port::Batch receive();

 private:
  struct Slot {
    SocketAddress from;
    iovec buffer;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int)) +
                                          CMSG_SPACE(sizeof(in6_pktinfo))> control;
  };

  void arm(std::size_t index);
  void unpack(std::size_t index, Instant now);

  int socket_;
  PortCounters& counters_;
  std::shared_ptr<LocalAddresses> locals_;
  ArrivalClock clock_;
  /// Left uninitialised, so that only the pages which datagrams reach cost memory.
  std::unique_ptr<std::uint8_t[]> buffers_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  std::vector<Datagram> datagrams_;
};

}  // namespace tw::net
