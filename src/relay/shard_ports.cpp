#include "relay/shard_ports.h"

#include <spdlog/spdlog.h>

#include "net/socket_port.h"

namespace tw {
namespace {

ShardPorts open_sockets(const Address& first, unsigned count) {
  ShardPorts opened{.back_end = "sockets"};
  for (unsigned index = 0; index < count; ++index) {
    opened.ports.push_back(net::open_socket_port(first.plus_ports(index)));
  }
  const int wanted = net::SocketOptions{}.buffer_bytes;
  if (const int granted = net::granted_buffer_bytes(*opened.ports.front()); granted < wanted) {
    spdlog::warn("small_socket_buffers granted_bytes={} advice=\"set net.core.rmem_max and wmem_max to {}\"",
                 granted, wanted);
  }
  return opened;
}

}  // namespace

ShardPorts open_shard_ports(const Address& first, unsigned count, const std::string& xdp_interface) {
  ShardPorts opened = open_sockets(first, count);
  if (!xdp_interface.empty()) opened.refusal = "this build has no AF_XDP back end";
  return opened;
}

}  // namespace tw
