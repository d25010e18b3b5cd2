#include "net/xdp/packet_socket.h"

#include "net/clock.h"
#include "net/socket_port.h"
#include "net/xdp/packet.h"

namespace tw::net {

PacketSocket::PacketSocket(const Interface& interface)
    : socket_(checked(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                      "cannot open a packet socket, which needs CAP_NET_RAW")),
      interface_index_(static_cast<int>(interface.index)),
      buffer_(kBatch * (kIpv6HeadersBytes + kPayloadBytesMax)) {
  ask_for_buffer(socket_.get(), SO_SNDBUF, SocketOptions{}.buffer_bytes);
  checked(attach(), "cannot send packets by " + interface.name);
}

int PacketSocket::attach() {
  // With no protocol it is handed no packet, and the kernel reads that of each one sent from its header.
  const sockaddr_ll link{.sll_family = AF_PACKET, .sll_ifindex = interface_index_};
  return bind(socket_.get(), reinterpret_cast<const sockaddr*>(&link), sizeof link);
}

ByteSpan PacketSocket::add(std::size_t size, Instant not_after) {
  if (count_ == kBatch) flush();
  const ByteSpan room = ByteSpan(buffer_).subspan(used_bytes_, size);
  used_bytes_ += size;
  packets_[count_] = {room.data(), size};
  messages_[count_].msg_hdr = {.msg_iov = &packets_[count_], .msg_iovlen = 1};
  deadlines_[count_++] = not_after;
  return room;
}

void PacketSocket::flush() {
  for (const iovec& packet : std::span(packets_).first(count_))
    finish_checksum({static_cast<std::uint8_t*>(packet.iov_base), packet.iov_len});
  for (std::size_t first = 0; first < count_;) {
    const Instant leaving = now();
    std::size_t end = first;
    while (end < count_ && deadlines_[end] >= leaving) ++end;
    const int sent =
        end > first ? sendmmsg(socket_.get(), &messages_[first], static_cast<unsigned>(end - first), 0) : 0;
    // The kernel unbinds a socket whose interface leaves the namespace, even if it comes back.
    if (sent < 0 && errno == ENXIO) attach();
    const auto done = static_cast<std::size_t>(std::max(sent, 1));
    (sent > 0 ? counters_.sent : end > first ? counters_.unsent : counters_.expired) += done;
    first += done;
  }
  count_ = used_bytes_ = 0;
}

}  // namespace tw::net
