#include "net/socket_port.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include "net/descriptor.h"
#include "net/interfaces.h"
#include "net/socket_receiver.h"
#include "net/socket_sender.h"

namespace tw::net {
namespace {

int set_option(const Descriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value);
}

Descriptor open_socket(const Address& address, const SocketOptions& options) {
  const std::string what = "cannot listen on UDP " + address.to_string();
  const SocketAddress local = SocketAddress::of(address);
  Descriptor fd(checked(socket(local.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  if (!address.is_v4()) checked(set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0), what);

  // Our datagrams fit any path, so no ICMP message gets a say in how they are sent. Errors from ICMP
  // never surface either: the socket is not connected and does not ask for them.
  checked(set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE), what);
  if (!address.is_v4()) checked(set_option(fd, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE), what);

  if (address.is_wildcard()) {
    checked(address.is_v4() ? set_option(fd, IPPROTO_IP, IP_PKTINFO, 1)
                            : set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1),
            what);
  }
  checked(set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1), what);
  if (options.shares_port) checked(set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1), what);
  if (options.coalesce) checked(set_option(fd, IPPROTO_UDP, UDP_GRO, 1), what);
  for (const int buffer : {SO_RCVBUF, SO_SNDBUF}) ask_for_buffer(fd.get(), buffer, options.buffer_bytes);
  checked(bind(fd.get(), &local.any, local.size()), what);
  return fd;
}

class SocketPort final : public Port {
 public:
  SocketPort(const Address& bind, const SocketOptions& options)
      : socket_(open_socket(bindable(bind), options)),
        receiver_(socket_.get(), options, counters_),
        sender_(socket_.get(), options, counters_) {}

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    return sender_.datagram(to, size, not_after);
  }
  void flush() override { sender_.flush(); }
  Batch receive() override { return receiver_.receive(); }

  /// If the kernel refuses the filter, the queue overflows as it would have.
  void thin(const Sieve& sieve) override {
    if (sieve.kept == Sieve::kCounts) return void(set_option(socket_, SOL_SOCKET, SO_DETACH_FILTER, 0));
    constexpr std::uint32_t kPayloadAt = sizeof(udphdr);
    std::array<sock_filter, 8> steps{{
        BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kPayloadAt),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, sieve.kind, 0, 5),
        BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kPayloadAt + sieve.count_at),
        BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, sieve.kept),
        BPF_STMT(BPF_ALU | BPF_AND | BPF_K, Sieve::kCounts - 1),
        BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, sieve.kept, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, 0),
        BPF_STMT(BPF_RET | BPF_K, ~0U),
    }};
    const sock_fprog filter{steps.size(), steps.data()};
    setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
  }

  [[nodiscard]] Address address() const override {
    SocketAddress local{};
    socklen_t size = sizeof local;
    getsockname(socket_.get(), &local.any, &size);
    return local.address();
  }

  [[nodiscard]] int descriptor() const override { return socket_.get(); }

  [[nodiscard]] PortCounters counters() const override {
    std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t size = sizeof memory;
    getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
    PortCounters counters = counters_;
    counters.overflowed = memory[SK_MEMINFO_DROPS];
    return counters;
  }

 private:
  Descriptor socket_;
  PortCounters counters_;
  SocketReceiver receiver_;
  SocketSender sender_;
};

}  // namespace

std::unique_ptr<Port> open_socket_port(const Address& bind, const SocketOptions& options) {
  return std::make_unique<SocketPort>(bind, options);
}

void ask_for_buffer(int socket, int buffer, int bytes) {
  const int forced = buffer == SO_RCVBUF ? SO_RCVBUFFORCE : SO_SNDBUFFORCE;
  if (setsockopt(socket, SOL_SOCKET, forced, &bytes, sizeof bytes) < 0)
    checked(setsockopt(socket, SOL_SOCKET, buffer, &bytes, sizeof bytes), "cannot size a socket's buffer");
}

int granted_buffer_bytes(const Port& port) {
  int doubled = 0;  // The kernel adds as much again for its own bookkeeping.
  socklen_t size = sizeof doubled;
  getsockopt(port.descriptor(), SOL_SOCKET, SO_RCVBUF, &doubled, &size);
  return doubled / 2;
}

}  // namespace tw::net
