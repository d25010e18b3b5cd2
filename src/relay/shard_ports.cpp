#include "relay/shard_ports.h"

#include <spdlog/spdlog.h>

#include "net/socket_port.h"
#include "net/xdp/route_watcher.h"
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

ShardPorts open_shard_ports(const RelayProcess::Settings& settings, const Relay& self) {
  const Address first = settings.bind.plus_ports(1);
  const unsigned count = self.threads;
  if (settings.xdp_interface.empty() && !settings.proves_xdp) return open_sockets(first, count);
  try {
    net::XdpOptions options{.watched_kind = static_cast<std::uint8_t>(DatagramType::kUp)};
    if (settings.proves_xdp) options.answer_kind = static_cast<std::uint8_t>(DatagramType::kWelcome);
    const std::string interface = !settings.xdp_interface.empty()
                                      ? settings.xdp_interface
                                      : net::interface_for(first.is_wildcard() ? self.address : first);
    net::XdpPorts xdp = net::open_xdp_ports(interface, first, count, options);
    return {std::move(xdp.ports), xdp.mode};
  } catch (const std::runtime_error& refusal) {
    ShardPorts opened = open_sockets(first, count);
    opened.refusal = refusal.what();
    spdlog::error("xdp_refused using=sockets why=\"{}\"", opened.refusal);
    return opened;
  }
}

}  // namespace tw
