#include "relay/shard_ports.h"

#include <spdlog/spdlog.h>

#include "net/socket_port.h"
#include "net/xdp/xdp_port.h"
#include "protocol/link.h"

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
  if (xdp_interface.empty()) return open_sockets(first, count);
  try {
    net::XdpPorts xdp =
        net::open_xdp_ports(xdp_interface, first, count, static_cast<std::uint8_t>(DatagramType::kUp));
    return {std::move(xdp.ports), xdp.mode};
  } catch (const std::runtime_error& refusal) {
    ShardPorts opened = open_sockets(first, count);
    opened.refusal = refusal.what();
    spdlog::error("xdp_refused using=sockets why=\"{}\"", opened.refusal);
    return opened;
  }
}

}  // namespace tw
