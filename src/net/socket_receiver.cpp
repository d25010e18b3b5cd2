#include "net/socket_receiver.h"

#include <netinet/udp.h>

#include "net/clock.h"

namespace tw::net {
namespace {

/// The kernel's own limit on what it coalesces.
constexpr std::size_t kRunBytesMax = 64 * 1024;
/// Keeps the buffers' first bytes, which are all that most datagrams touch, in different cache sets.
constexpr std::size_t kStaggerBytes = 192;

template <class Value>
Value value_of(cmsghdr& note) {
  Value value;
  std::memcpy(&value, CMSG_DATA(&note), sizeof value);
  return value;
}

}  // namespace

SocketReceiver::SocketReceiver(int socket, const SocketOptions& options, PortCounters& counters)
    : socket_(socket),
      counters_(counters),
      locals_(options.local_addresses),
      clock_(ArrivalClock::read()),
      slots_(options.batch),
      messages_(options.batch) {
  const std::size_t buffer_bytes = options.coalesce ? kRunBytesMax : kPayloadBytesMax;
  const std::size_t stride = buffer_bytes + kStaggerBytes;
  buffers_ = std::make_unique_for_overwrite<std::uint8_t[]>(stride * options.batch);
  datagrams_.reserve(options.batch * (options.coalesce ? kCoalescedMax : 1));
  for (std::size_t index = 0; index < options.batch; ++index) {
    slots_[index].buffer = {&buffers_[index * stride], buffer_bytes};
    arm(index);
  }
}

void SocketReceiver::arm(std::size_t index) {
  Slot& slot = slots_[index];
  messages_[index].msg_hdr = {.msg_name = &slot.from,
                              .msg_namelen = sizeof slot.from,
                              .msg_iov = &slot.buffer,
                              .msg_iovlen = 1,
                              .msg_control = slot.control.data(),
                              .msg_controllen = slot.control.size()};
}

Port::Batch SocketReceiver::receive() {
  datagrams_.clear();
  const Instant asked = now();
  const int result =
      recvmmsg(socket_, messages_.data(), static_cast<unsigned>(messages_.size()), MSG_DONTWAIT, nullptr);
  const bool failed = result < 0 && errno != EAGAIN;
  const auto count = static_cast<std::size_t>(std::max(result, 0));
  if (count > 0) {
    const ArrivalClock::Reading reading = ArrivalClock::read();
    clock_.advance(reading);
    for (std::size_t index = 0; index < count; ++index) {
      unpack(index, reading.boot);
      arm(index);
    }
  }
  const bool more = count == messages_.size();
  if (!more && !failed) clock_.emptied(asked);
  counters_.received += datagrams_.size();
  return {datagrams_, clock_.heard_until(), more};
}

void SocketReceiver::unpack(std::size_t index, Instant now) {
  msghdr& header = messages_[index].msg_hdr;
  ByteSpan run(static_cast<std::uint8_t*>(slots_[index].buffer.iov_base), messages_[index].msg_len);
  std::size_t datagram_bytes = run.size();
  Instant arrival = now;
  Address from = slots_[index].from.address();
  for (cmsghdr* note = CMSG_FIRSTHDR(&header); note != nullptr; note = CMSG_NXTHDR(&header, note)) {
    if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
      arrival = clock_.arrival(to_duration(value_of<timespec>(*note)));
    } else if (note->cmsg_level == IPPROTO_UDP && note->cmsg_type == UDP_GRO) {
      datagram_bytes = static_cast<std::size_t>(value_of<int>(*note));
    } else if (note->cmsg_level == IPPROTO_IP && note->cmsg_type == IP_PKTINFO) {
      const auto ip = std::bit_cast<std::array<std::uint8_t, 4>>(value_of<in_pktinfo>(*note).ipi_addr);
      from.local = locals_->number_of(Address::from_v4(ip, 0).ip);
    } else if (note->cmsg_level == IPPROTO_IPV6 && note->cmsg_type == IPV6_PKTINFO) {
      from.local =
          locals_->number_of(std::bit_cast<LocalAddresses::Ip>(value_of<in6_pktinfo>(*note).ipi6_addr));
    }
  }
  if ((header.msg_flags & MSG_TRUNC) != 0 || datagram_bytes == 0 || datagram_bytes > kPayloadBytesMax ||
      run.size() > datagram_bytes * kCoalescedMax) {
    ++counters_.malformed;
    return;
  }
  while (!run.empty()) {
    const std::size_t size = std::min(datagram_bytes, run.size());
    datagrams_.push_back({run.first(size), from, arrival});
    run = run.subspan(size);
  }
}

}  // namespace tw::net
