#include "lab/bots/shared_socket.h"

#include <linux/sock_diag.h>

#include "base/check.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

net::Descriptor open_socket(std::uint16_t port) {
  constexpr int kBufferBytes = 16 << 20;  // The kernel caps it, unless we have the right to force it.
  const std::string what = "cannot open a socket for bots";
  net::Descriptor fd(net::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  const auto set = [&](int level, int name, int value) {
    net::checked(setsockopt(fd.get(), level, name, &value, sizeof value), what);
  };
  set(IPPROTO_IP, IP_PKTINFO, 1);
  set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);  // Spares the kernel choosing an id for each datagram.
  set(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set(SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  set(SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  for (const int forced : {SO_RCVBUFFORCE, SO_SNDBUFFORCE})
    setsockopt(fd.get(), SOL_SOCKET, forced, &kBufferBytes, sizeof kBufferBytes);
  // Likewise with the right: this spares a look-up, for each datagram, of whether its source is local.
  constexpr int kOn = 1;
  setsockopt(fd.get(), IPPROTO_IP, IP_TRANSPARENT, &kOn, sizeof kOn);
  const auto any = net::SocketAddress::of(Address::from_v4({}, port));
  net::checked(bind(fd.get(), &any.any, any.size()), what);
  return fd;
}

}  // namespace

msghdr SharedSocket::Slot::header(std::size_t size, std::size_t notes_size) {
  part = {bytes.data(), size};
  return {.msg_name = &peer,
          .msg_namelen = sizeof peer.v4,
          .msg_iov = &part,
          .msg_iovlen = 1,
          .msg_control = notes.data(),
          .msg_controllen = notes_size};
}

SharedSocket::SharedSocket(const Address& prefix, std::uint16_t port)
    : socket_(open_socket(port)),
      prefix_(ntohl(net::SocketAddress::of(prefix).v4.sin_addr.s_addr)),
      clock_(net::ArrivalClock::read()) {
  for (std::size_t index = 0; index < kBatch; ++index) {
    in_[index].msg_hdr = in_slots_[index].header(kDatagramBytesMax, sizeof(Slot::notes));
  }
}

void SharedSocket::send(HostNumber from, const Address& to, ByteView bytes) {
  TW_CHECK(bytes.size() <= kDatagramBytesMax);
  Slot& slot = out_slots_[out_.size()];
  slot.peer = net::SocketAddress::of(to);
  copy_bytes(bytes, slot.bytes.data());
  msghdr& header =
      out_.emplace_back(mmsghdr{slot.header(bytes.size(), CMSG_SPACE(sizeof(in_pktinfo)))}).msg_hdr;
  cmsghdr* note = CMSG_FIRSTHDR(&header);
  note->cmsg_len = CMSG_LEN(sizeof(in_pktinfo));
  note->cmsg_level = IPPROTO_IP;
  note->cmsg_type = IP_PKTINFO;
  const in_pktinfo source{.ipi_spec_dst = {htonl(prefix_ | from)}};
  std::memcpy(CMSG_DATA(note), &source, sizeof source);
  if (out_.size() == kBatch) flush();
}

void SharedSocket::flush() {
  for (std::span<mmsghdr> left = out_; !left.empty();) {
    const int sent = sendmmsg(socket_.get(), left.data(), static_cast<unsigned>(left.size()), 0);
    if (sent <= 0) ++unsent_;
    left = left.subspan(static_cast<std::size_t>(std::max(sent, 1)));
  }
  out_.clear();
}

std::span<const SharedSocket::Datagram> SharedSocket::receive() {
  received_.clear();
  const int count = recvmmsg(socket_.get(), in_.data(), kBatch, MSG_DONTWAIT, nullptr);
  if (count > 0) clock_.advance(net::ArrivalClock::read());
  for (int index = 0; index < count; ++index) received_.push_back(unpack(index));
  return received_;
}

SharedSocket::Datagram SharedSocket::unpack(std::size_t index) {
  Slot& slot = in_slots_[index];
  msghdr& header = in_[index].msg_hdr;
  Datagram datagram{ByteView(slot.bytes).first(in_[index].msg_len), slot.peer.address()};
  for (cmsghdr* note = CMSG_FIRSTHDR(&header); note != nullptr; note = CMSG_NXTHDR(&header, note)) {
    if (note->cmsg_level == IPPROTO_IP) {
      in_pktinfo info{};
      std::memcpy(&info, CMSG_DATA(note), sizeof info);
      datagram.to = static_cast<HostNumber>(ntohl(info.ipi_addr.s_addr));
    } else {
      timespec stamp{};
      std::memcpy(&stamp, CMSG_DATA(note), sizeof stamp);
      datagram.arrival = clock_.arrival(net::to_duration(stamp));
    }
  }
  header = slot.header(kDatagramBytesMax, sizeof slot.notes);
  return datagram;
}

std::size_t SharedSocket::room() const {
  constexpr std::size_t kBytesPerBot = 8192;  // Eight frames, as the kernel counts them.
  int granted = 0;
  socklen_t size = sizeof granted;
  getsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &granted, &size);
  return std::max(kRoomMin, granted / kBytesPerBot);
}

std::uint64_t SharedSocket::dropped() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return unsent_ + memory[SK_MEMINFO_DROPS];
}

}  // namespace tw::lab
