#include "gateway/websocket_listener.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include "gateway/websocket_connection.h"
#include "net/interfaces.h"
#include "net/socket_address.h"

namespace tw::gateway {
namespace {

/// For each direction of a connection. The kernel would let either grow to megabytes.
constexpr int kStreamBufferBytes = 64 * 1024;

}  // namespace

WebSocketListener::WebSocketListener(const Address& bind, bool shares_port, Connections& connections)
    : connections_(connections) {
  const std::string what = "cannot listen on TCP " + bind.to_string();
  const auto local = net::SocketAddress::of(net::bindable(bind));
  socket_ = net::Descriptor(
      net::checked(socket(local.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  const auto set = [&](int level, int name, int value) {
    net::checked(setsockopt(socket_.get(), level, name, &value, sizeof value), what);
  };
  if (local.any.sa_family == AF_INET6) set(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  set(SOL_SOCKET, SO_REUSEPORT, shares_port ? 1 : 0);
  // Connections inherit these.
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_SNDBUF, kStreamBufferBytes);
  set(SOL_SOCKET, SO_RCVBUF, kStreamBufferBytes);
  net::checked(::bind(socket_.get(), &local.any, local.size()), what);
  net::checked(listen(socket_.get(), SOMAXCONN), what);
  spare_ = net::Descriptor(fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0));
  net::checked(connections.shared().pending.add(socket_.get(), reader_) ? 0 : -1, what);
}

void WebSocketListener::accept_one() {
  net::SocketAddress from{};
  socklen_t size = sizeof from;
  net::Descriptor accepted(accept4(socket_.get(), &from.any, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (accepted.get() < 0 && errno == EMFILE) {
    spare_ = {};
    close(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    spare_ = net::Descriptor(fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0));
    ++connections_.shared().figures.refused;
  }
  if (accepted.get() < 0 || !connections_.make_room(from.address())) return;
  auto connection = std::make_unique<WebSocketConnection>(connections_, from.address(), std::move(accepted));
  WebSocketConnection& added = *connection;
  connections_.add(std::move(connection));
  added.start();
}

}  // namespace tw::gateway
