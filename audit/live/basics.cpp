#include "audit/live/basics.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace audit {
namespace {

sockaddr_in address_of(Endpoint endpoint) {
  return {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.ip)}};
}

}  // namespace

Time now() {
  static const auto kStart = std::chrono::steady_clock::now();
  return std::chrono::steady_clock::now() - kStart;
}

Socket::Socket(Endpoint local) : descriptor_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  const sockaddr_in address = address_of(local);
  if (bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    const int cause = errno;
    close(descriptor_);
    throw std::system_error(cause, std::system_category(), "cannot bind a loopback socket");
  }
  constexpr int kBufferBytes = 4 << 20;
  setsockopt(descriptor_, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof kBufferBytes);
}

Socket::~Socket() {
  close(descriptor_);
}

void Socket::send(const Datagram& datagram) const {
  const sockaddr_in to = address_of(datagram.peer);
  sendto(descriptor_, datagram.bytes.data(), datagram.bytes.size(), 0, reinterpret_cast<const sockaddr*>(&to),
         sizeof to);
}

std::optional<Datagram> Socket::receive() const {
  std::array<uint8_t, 2048> buffer;
  sockaddr_in from{};
  socklen_t length = sizeof from;
  const ssize_t size =
      recvfrom(descriptor_, buffer.data(), buffer.size(), 0, reinterpret_cast<sockaddr*>(&from), &length);
  if (size < 0) return std::nullopt;
  return Datagram{{ntohl(from.sin_addr.s_addr), ntohs(from.sin_port)}, {buffer.data(), buffer.data() + size}};
}

void wait_for_any(std::span<const int> descriptors, Time deadline) {
  std::vector<pollfd> watched;
  watched.reserve(descriptors.size());
  for (const int descriptor : descriptors) watched.push_back({descriptor, POLLIN, 0});
  const Time wait = std::max(deadline - now(), Time(0));
  const timespec timeout = {wait / 1s, (wait % 1s).count()};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
}

}  // namespace audit
