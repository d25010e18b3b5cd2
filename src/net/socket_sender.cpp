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

}  // namespace

bool SocketSender::Run::takes(const Address& peer, std::size_t size, Instant deadline) const {
  return to == peer && not_after == deadline && size > 0 && size <= datagram_bytes &&
         datagrams < kRunDatagramsMax && bytes.iov_len == std::size_t{datagrams} * datagram_bytes;
}

msghdr SocketSender::Run::message() {
  name = SocketAddress::of(to);
  msghdr header{.msg_name = &name, .msg_namelen = name.size(), .msg_iov = &bytes, .msg_iovlen = 1};
  if (datagrams == 1) return header;
  header.msg_control = control.data();
  header.msg_controllen = control.size();
  cmsghdr* const note = CMSG_FIRSTHDR(&header);
  note->cmsg_len = CMSG_LEN(sizeof datagram_bytes);
  note->cmsg_level = IPPROTO_UDP;
  note->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(note), &datagram_bytes, sizeof datagram_bytes);
  return header;
}

SocketSender::SocketSender(int socket, const SocketOptions& options, PortCounters& counters)
    : socket_(socket),
      coalesce_(options.coalesce),
      counters_(counters),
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
  for (std::size_t index = 0; index < runs.size(); ++index) messages_[index].msg_hdr = runs[index].message();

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
void SocketSender::send_apart(const Run& run) {
  if (run.datagrams == 1) {
    ++counters_.unsent;
    return;
  }
  for (ByteView rest(static_cast<const std::uint8_t*>(run.bytes.iov_base), run.bytes.iov_len);
       !rest.empty();) {
    const std::size_t size = std::min<std::size_t>(run.datagram_bytes, rest.size());
    if (run.not_after < now()) {
      ++counters_.expired;
    } else {
      const bool sent = sendto(socket_, rest.data(), size, 0, &run.name.any, run.name.size()) >= 0;
      ++(sent ? counters_.sent : counters_.unsent);
    }
    rest = rest.subspan(size);
  }
}

}  // namespace tw::net
