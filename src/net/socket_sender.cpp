#include "net/socket_sender.h"

#include <netinet/udp.h>

#include <algorithm>

#include "base/check.h"
#include "net/clock.h"

namespace tw::net {
namespace {

/// As many of the largest datagrams as fit one IP packet.
constexpr std::size_t kRunDatagramsMax = 44;
static_assert(kRunDatagramsMax * kPayloadBytesMax < 65'000);

void add_note(msghdr& header, int level, int type, const auto& value) {
  auto* const note =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  note->cmsg_len = CMSG_LEN(sizeof value);
  note->cmsg_level = level;
  note->cmsg_type = type;
  std::memcpy(CMSG_DATA(note), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

}  // namespace

bool SocketSender::Run::takes(const Address& peer, std::size_t size, Instant deadline) const {
  return to == peer && to.local == peer.local && not_after == deadline && size > 0 &&
         size <= datagram_bytes && datagrams < kRunDatagramsMax &&
         bytes.iov_len == std::size_t{datagrams} * datagram_bytes;
}

msghdr SocketSender::Run::message(const LocalAddresses& locals, bool whole) {
  name = SocketAddress::of(to);
  msghdr header{.msg_name = &name,
                .msg_namelen = name.size(),
                .msg_iov = &bytes,
                .msg_iovlen = 1,
                .msg_control = control.data()};
  if (datagrams > 1 && whole) add_note(header, IPPROTO_UDP, UDP_SEGMENT, datagram_bytes);
  if (to.local == 0) return header;
  const SocketAddress source = SocketAddress::of({locals[to.local]});
  if (to.is_v4()) {
    add_note(header, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = source.v4.sin_addr});
  } else {
    add_note(header, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = source.v6.sin6_addr});
  }
  return header;
}

SocketSender::SocketSender(int socket, const SocketOptions& options, PortCounters& counters)
    : socket_(socket),
      coalesce_(options.coalesce),
      counters_(counters),
      locals_(options.local_addresses),
      buffer_(options.batch * kPayloadBytesMax),
      messages_(options.batch) {
  runs_.reserve(options.batch);
}

ByteSpan SocketSender::datagram(const Address& to, std::size_t size, Instant not_after) {
  TW_CHECK(size <= kPayloadBytesMax);
  if (runs_.size() == messages_.size() || used_bytes_ + size > buffer_.size()) flush();
  const ByteSpan room = ByteSpan(buffer_).subspan(used_bytes_, size);
  used_bytes_ += size;
  if (coalesce_ && !runs_.empty() && runs_.back().takes(to, size, not_after)) {
    runs_.back().bytes.iov_len += size;
    ++runs_.back().datagrams;
  } else {
    runs_.push_back({to, not_after, {room.data(), size}, static_cast<std::uint16_t>(size)});
  }
  return room;
}

void SocketSender::flush() {
  for (std::span<Run> rest = runs_; !rest.empty();) rest = rest.subspan(send_some(rest));
  runs_.clear();
  used_bytes_ = 0;
}

/// Deals with at least the first run, and says with how many.
std::size_t SocketSender::send_some(std::span<Run> runs) {
  for (std::size_t index = 0; index < runs.size(); ++index)
    messages_[index].msg_hdr = runs[index].message(*locals_);

  const Instant leaving = now();
  const auto expired = std::ranges::find_if(runs, [&](const Run& run) { return run.not_after < leaving; });
  if (expired == runs.begin()) {
    counters_.expired += expired->datagrams;
    return 1;
  }
  const int sent = sendmmsg(socket_, messages_.data(), static_cast<unsigned>(expired - runs.begin()), 0);
  if (sent <= 0) {
    send_apart(runs.front());
    return 1;
  }
  for (const Run& run : runs.first(static_cast<std::size_t>(sent))) counters_.sent += run.datagrams;
  return static_cast<std::size_t>(sent);
}

/// Some routes (IPsec, a card without checksum offload) refuse a run but take its datagrams singly.
void SocketSender::send_apart(Run& run) {
  if (run.datagrams == 1) {
    ++counters_.unsent;
    return;
  }
  const msghdr header = run.message(*locals_, false);
  for (ByteSpan rest(static_cast<std::uint8_t*>(run.bytes.iov_base), run.bytes.iov_len); !rest.empty();) {
    const std::size_t size = std::min<std::size_t>(run.datagram_bytes, rest.size());
    if (run.not_after < now()) {
      ++counters_.expired;
    } else {
      run.bytes = {rest.data(), size};
      ++(sendmsg(socket_, &header, 0) >= 0 ? counters_.sent : counters_.unsent);
    }
    rest = rest.subspan(size);
  }
}

}  // namespace tw::net
