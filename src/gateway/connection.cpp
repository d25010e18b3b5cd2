#include "gateway/connection.h"

#include <sys/socket.h>

#include "net/socket_address.h"
#include "protocol/doubted_hello.h"

namespace tw::gateway {
namespace {

/// Of reads and messages together. A spectator greets every relay at once, and a stalled line releases
/// seconds of inputs.
constexpr Rate kPendingReads{200, 1200};
constexpr Rate kTunnelReads{2000, 4000};
/// A few of the largest frames, as the kernel counts them.
constexpr int kRelaySocketBytes = 64 * 1024;
constexpr unsigned kDatagramsPerRead = 16;

net::Descriptor open_relay_socket() {
  constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
  constexpr int kOff = 0;
  net::Descriptor opened(socket(AF_INET6, kType, 0));
  if (setsockopt(opened.get(), IPPROTO_IPV6, IPV6_V6ONLY, &kOff, sizeof kOff) != 0)
    opened = net::Descriptor(socket(AF_INET, kType, 0));
  setsockopt(opened.get(), SOL_SOCKET, SO_RCVBUF, &kRelaySocketBytes, sizeof kRelaySocketBytes);
  return opened;
}

bool has_type(ByteView datagram, DatagramType type) {
  return !datagram.empty() && datagram[0] == static_cast<std::uint8_t>(type);
}

bool is_from_a_player(ByteView datagram) {
  return has_type(datagram, DatagramType::kUp) || has_type(datagram, DatagramType::kHello) ||
         has_type(datagram, DatagramType::kUnlinked);
}

}  // namespace

Connection::Connection(Connections& all, const Address& from)
    : all_(all), from_(from), ends_at_(shared().now + tunnel::kOpeningMax * 2) {}

void Connection::close() {
  if (is_closed()) return;
  if (phase_ == Phase::kOpening) ++shared().figures.failed_handshakes;
  all_.retire(*this);
  phase_ = Phase::kClosed;
  hang_up();
}

void Connection::watch(int descriptor, Poller::Reader reader) {
  if (!shared().pending.add(descriptor, watched_.emplace_back(descriptor, std::move(reader)).second)) close();
}

void Connection::greet(const std::optional<std::string>& origin) {
  objection_ = all_.objection_to(from_, origin);
  if (objection_.empty()) {
    to_relays_ = open_relay_socket();
    if (to_relays_.get() < 0) objection_ = "the gateway can open no more sockets";
  }
  phase_ = objection_.empty() ? Phase::kGreeted : Phase::kRefused;
  answer_probe();
  if (phase_ == Phase::kRefused) return void(++shared().figures.refused);
  watch(to_relays_.get(), [this] { pass_down(); });
}

void Connection::answer_probe() {
  put(phase_ == Phase::kRefused ? shared().encoder(tunnel::Down{tunnel::Refusal{objection_}})
                                : shared().directory.offer());
}

bool Connection::charge(std::size_t bytes) {
  const auto reads = static_cast<std::int64_t>(1 + bytes / kDatagramBytesMax);
  if (!reads_.take(is_tunnel() ? kTunnelReads : kPendingReads, shared().now, reads)) close();
  return !is_closed();
}

void Connection::take(ByteView message) {
  if (phase_ == Phase::kOpening || !charge(0)) return;
  const std::optional<tunnel::Up> up = decode<tunnel::Up>(message);
  if (!up) return;
  const auto* const datagram = std::get_if<tunnel::ToRelay>(&*up);
  if (datagram == nullptr) return answer_probe();
  if (phase_ != Phase::kRefused) pass_up(*datagram);
}

void Connection::pass_up(const tunnel::ToRelay& message) {
  ByteView datagram = message.datagram;
  const Address* const port = shared().directory.find(message.destination);
  if (port == nullptr || !is_from_a_player(datagram)) return;
  Bytes marked;
  if (const std::optional<Hello> hello = peek_hello(datagram);
      hello && hello->player < TW_PLAYERS_MAX && !all_.may_greet(from_, message.destination))
    datagram = marked = doubted(datagram);
  const auto to = net::SocketAddress::of(*port);
  sendto(to_relays_.get(), datagram.data(), datagram.size(), 0, &to.any, to.size());
}

void Connection::pass_down() {
  std::array<std::array<std::uint8_t, kDatagramBytesMax>, kDatagramsPerRead> buffers;
  std::array<net::SocketAddress, kDatagramsPerRead> senders;
  std::array<iovec, kDatagramsPerRead> parts;
  std::array<mmsghdr, kDatagramsPerRead> headers;
  for (unsigned index = 0; index < kDatagramsPerRead; ++index) {
    parts[index] = {buffers[index].data(), kDatagramBytesMax};
    headers[index] = {{&senders[index], sizeof senders[index], &parts[index], 1}};
  }
  const int count = recvmmsg(to_relays_.get(), headers.data(), kDatagramsPerRead, 0, nullptr);
  for (int index = 0; index < count && !is_closed(); ++index) {
    const ByteView datagram{buffers[index].data(), headers[index].msg_len};
    const bool is_down = has_type(datagram, DatagramType::kDown);
    if (!(is_down || has_type(datagram, DatagramType::kWelcome)) ||
        !shared().directory.is_relay(senders[index].address()))
      continue;
    if (!put(shared().encoder(tunnel::Down{tunnel::FromRelay{datagram}})))
      ++shared().figures.skipped_datagrams;
    if (is_down || !is_tunnel()) ends_at_ = shared().now + kLinkIdleMax;
    if (phase_ == Phase::kGreeted) {
      phase_ = Phase::kSpare;
      all_.count_spare();
    }
    if (is_down && is_spare()) become_tunnel();
  }
  if (!is_closed()) flush();
}

void Connection::become_tunnel() {
  if (!all_.promote(*this)) return close();
  phase_ = Phase::kTunnel;
  for (auto& [descriptor, reader] : watched_) {
    shared().pending.remove(descriptor);
    if (!shared().tunnels.add(descriptor, reader)) close();
  }
}

void Connection::review(bool offer_changed) {
  if (shared().now >= ends_at_) return close();
  if (!offer_changed || phase_ == Phase::kOpening) return;
  answer_probe();
  if (!is_closed()) flush();
}

}  // namespace tw::gateway
