#include "lab/fleet/busy_sign.h"

#include <poll.h>
#include <sys/socket.h>

#include "net/clock.h"
#include "net/socket_address.h"

namespace tw::lab::fleet {
namespace {

constexpr std::uint16_t kSignPort = 7200;
/// The reset that ends a wait may be lost.
constexpr Duration kLookAgain = 20s;

net::Descriptor open_stream() {
  return net::Descriptor(
      net::checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot open a socket"));
}

/// A connection is refused if the sign is down, and reset when it comes down.
bool comes_down_soon(const Address& host) {
  const net::Descriptor stream = open_stream();
  const auto sign = net::SocketAddress::of({host.ip, kSignPort});
  if (connect(stream.get(), &sign.any, sign.size()) != 0 && errno != EINPROGRESS) return true;
  pollfd ended{.fd = stream.get(), .events = POLLIN};
  return poll(&ended, 1, static_cast<int>(to_ms(kLookAgain))) > 0;
}

}  // namespace

BusySign::BusySign(const Address& own) : listener_(open_stream()) {
  const Address address{own.ip, kSignPort};
  const auto sign = net::SocketAddress::of(address);
  net::checked(bind(listener_.get(), &sign.any, sign.size()), "cannot bind " + address.to_string());
  net::checked(listen(listener_.get(), SOMAXCONN), "cannot listen at " + address.to_string());
}

bool BusySign::await_all(const std::vector<Address>& hosts, Instant deadline) {
  listener_ = {};
  for (const Address& host : hosts) {
    while (!comes_down_soon(host)) {
      if (net::now() > deadline) return false;
    }
  }
  return true;
}

}  // namespace tw::lab::fleet
