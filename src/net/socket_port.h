// The back end that needs no privileges: a kernel UDP socket.
#pragma once

#include <memory>

#include "net/local_addresses.h"
#include "net/port.h"

namespace tw::net {

/// The most datagrams that the kernel hands over as one.
inline constexpr std::size_t kCoalescedMax = 128;
/// And the most in one batch of a socket with the usual options.
inline constexpr std::size_t kSocketBatchMax = 64 * kCoalescedMax;

struct SocketOptions {
  /// For each direction. Without CAP_NET_ADMIN the kernel caps it at net.core.rmem_max and wmem_max.
  int buffer_bytes = 8 << 20;
  /// The most datagrams in one system call. The port's own memory is in proportion.
  std::size_t batch = kSocketBatchMax / kCoalescedMax;
  /// Lets a run of equal datagrams to or from one peer cross the kernel as one (GSO and GRO).
  bool coalesce = true;
  /// Several sockets may have this port, and the kernel gives each some of the peers.
  bool shares_port = false;
  /// For a port that shares the numbers with another. Only a wildcard address needs them.
  std::shared_ptr<LocalAddresses> local_addresses = std::make_shared<LocalAddresses>();
};

/// "[::]" takes both IPv4 and IPv6. At a wildcard, a reply leaves from the address that was asked.
/// Throws std::system_error, naming the address, if it cannot bind.
std::unique_ptr<Port> open_socket_port(const Address& bind, const SocketOptions& options = {});

/// Sets SO_RCVBUF or SO_SNDBUF, beyond the kernel's cap if the process may. Throws std::system_error.
void ask_for_buffer(int socket, int buffer, int bytes);

/// The receive buffer that the kernel granted to a port from open_socket_port().
int granted_buffer_bytes(const Port& port);

}  // namespace tw::net
