#include "lab/bots/bot_sockets.h"

#include <sys/epoll.h>

#include <unordered_map>

#include "lab/bots/ring_socket.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

/// A socket for each bot, opened when it first sends. Arrivals are dated when they are read.
class OwnSockets final : public BotSockets {
 public:
  OwnSockets() : epoll_(net::checked(epoll_create1(EPOLL_CLOEXEC), kWhat)) {}

  void send(HostNumber from, const Address& to, ByteView bytes) override {
    auto found = sockets_.find(from);
    if (found == sockets_.end()) found = sockets_.emplace(from, Socket{open(from)}).first;
    found->second.used = true;
    const auto peer = net::SocketAddress::of(to);
    if (sendto(found->second.fd.get(), bytes.data(), bytes.size(), 0, &peer.any, peer.size()) < 0) ++unsent_;
  }

  void flush() override {
    const Instant now = net::now();
    if (now < next_sweep_) return;
    next_sweep_ = now + kIdleMin;
    for (auto next = sockets_.begin(); next != sockets_.end();) {
      next = std::exchange(next->second.used, false) ? std::next(next) : sockets_.erase(next);
    }
  }

  std::span<const Datagram> receive() override {
    if (sockets_.empty()) return {};
    received_.clear();
    std::array<epoll_event, kBatch> ready{};
    const int count = epoll_wait(epoll_.get(), ready.data(), kBatch, 0);
    for (int index = 0; index < count; ++index) {
      const auto host = static_cast<HostNumber>(ready[index].data.u32);
      auto& bytes = buffers_[index];
      net::SocketAddress peer;
      socklen_t peer_size = sizeof peer;
      const ssize_t size =
          recvfrom(sockets_.at(host).fd.get(), bytes.data(), bytes.size(), 0, &peer.any, &peer_size);
      if (size >= 0) received_.push_back({ByteView(bytes).first(size), peer.address(), host, net::now()});
    }
    return received_;
  }

  [[nodiscard]] std::uint64_t dropped() const override { return unsent_; }

 private:
  static constexpr const char* kWhat = "cannot open a socket for a bot";
  /// Longer than a bot that has fallen silent goes on listening.
  static constexpr Duration kIdleMin = 5s;

  struct Socket {
    net::Descriptor fd;
    bool used = false;
  };

  net::Descriptor open(HostNumber host) {
    net::Descriptor fd(net::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), kWhat));
    epoll_event event{.events = EPOLLIN, .data = {.u32 = host}};
    net::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd.get(), &event), kWhat);
    return fd;
  }

  net::Descriptor epoll_;
  std::unordered_map<HostNumber, Socket> sockets_;
  std::array<std::array<std::uint8_t, kDatagramBytesMax>, kBatch> buffers_{};
  std::vector<Datagram> received_;
  Instant next_sweep_;
  std::uint64_t unsent_ = 0;
};

}  // namespace

std::unique_ptr<BotSockets> open_bot_sockets(const Address& prefix, bool crowded) {
  if (prefix.is_wildcard()) return std::make_unique<OwnSockets>();
  if (!crowded) return std::make_unique<SharedSocket>(prefix);
  try {
    return std::make_unique<RingSocket>(prefix);
  } catch (const std::system_error&) {
    return std::make_unique<SharedSocket>(prefix);
  }
}

}  // namespace tw::lab
