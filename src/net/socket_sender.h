#pragma once

#include <sys/socket.h>

#include <vector>

#include "net/socket_address.h"
#include "net/socket_port.h"

namespace tw::net {

/// The sending half of a socket port: one sendmmsg() for each batch.
class SocketSender {
 public:
  SocketSender(int socket, const SocketOptions& options, PortCounters& counters);

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after);
  void flush();

 private:
  /// Datagrams for one peer that lie end to end. All but the last have the size of the first, so the
  /// kernel can take them as one and cut them apart as late as possible.
  struct Run {
    Address to;
    Instant not_after;
    iovec bytes;
    std::uint16_t datagram_bytes;
    std::uint16_t datagrams = 1;
    SocketAddress name{};
    alignas(cmsghdr)
        std::array<char, CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(in6_pktinfo))> control{};

    [[nodiscard]] bool takes(const Address& peer, std::size_t size, Instant deadline) const;
    /// With `whole` false, for its datagrams one at a time.
    msghdr message(const LocalAddresses& locals, bool whole = true);
  };

  std::size_t send_some(std::span<Run> runs);
  void send_apart(Run& run);

  int socket_;
  bool coalesce_;
  PortCounters& counters_;
  std::shared_ptr<LocalAddresses> locals_;
  Bytes buffer_;
  std::size_t used_bytes_ = 0;
  std::vector<Run> runs_;
  std::vector<mmsghdr> messages_;
};

}  // namespace tw::net
