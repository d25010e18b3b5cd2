#include "relay/shard_ports.h"

#include <spdlog/spdlog.h>

#include "net/socket_port.h"
#include "net/xdp/raw_port.h"
#include "net/xdp/route_watcher.h"
#include "net/xdp/xdp_port.h"
#include "protocol/link.h"

namespace tw {
namespace {

std::string interface_of(const RelayProcess::Settings& settings, const Relay& self) {
  if (!settings.xdp_interface.empty()) return settings.xdp_interface;
  return net::interface_for(settings.bind.is_wildcard() ? self.address : settings.bind);
}

void check_buffers(const net::Port& port) {
  const int wanted = net::SocketOptions{}.buffer_bytes;
  if (const int granted = net::granted_buffer_bytes(port); granted < wanted) {
    spdlog::warn("small_socket_buffers granted_bytes={} advice=\"set net.core.rmem_max and wmem_max to {}\"",
                 granted, wanted);
  }
}

ShardPorts open_sockets(const Address& first, unsigned count) {
  ShardPorts opened{.back_end = "sockets"};
  for (unsigned index = 0; index < count; ++index) {
    opened.ports.push_back(net::open_socket_port(first.plus_ports(index)));
  }
  check_buffers(*opened.ports.front());
  return opened;
}

/// Trunks keep to the socket, where a run of datagrams costs about as much as one, and IPsec applies.
std::optional<ShardPorts> open_raw(const RelayProcess::Settings& settings, const Relay& self) try {
  ShardPorts opened{net::open_raw_ports(interface_of(settings, self), settings.bind.plus_ports(1),
                                        self.threads, static_cast<std::uint8_t>(DatagramType::kTrunk)),
                    std::string(kRawSends)};
  check_buffers(*opened.ports.front());
  return opened;
} catch (const std::runtime_error& refusal) {
  spdlog::info("raw_sends_refused why=\"{}\"", refusal.what());
  return std::nullopt;
}

bool is_for_want_of_privilege(const std::runtime_error& refusal) {
  const auto* const error = dynamic_cast<const std::system_error*>(&refusal);
  return error != nullptr && error->code() == std::errc::operation_not_permitted;
}

}  // namespace

ShardPorts open_shard_ports(const RelayProcess::Settings& settings, const Relay& self) {
  const Address first = settings.bind.plus_ports(1);
  const unsigned count = self.threads;
  if (settings.xdp_interface.empty() && !settings.proves_xdp) return open_sockets(first, count);
  try {
    net::XdpOptions options{.watched_kind = static_cast<std::uint8_t>(DatagramType::kUp)};
    if (settings.proves_xdp) options.answer_kind = static_cast<std::uint8_t>(DatagramType::kWelcome);
    net::XdpPorts xdp = net::open_xdp_ports(interface_of(settings, self), first, count, options);
    return {std::move(xdp.ports), xdp.mode};
  } catch (const std::runtime_error& refusal) {
    std::optional<ShardPorts> raw = settings.proves_xdp ? open_raw(settings, self) : std::nullopt;
    // A relay that has all that its privileges allow has nothing to be mended.
    const bool at_its_best = raw && is_for_want_of_privilege(refusal);
    ShardPorts opened = raw ? *std::move(raw) : open_sockets(first, count);
    if (!at_its_best) opened.refusal = refusal.what();
    spdlog::log(at_its_best ? spdlog::level::info : spdlog::level::err, "xdp_refused using={} why=\"{}\"",
                opened.back_end, refusal.what());
    return opened;
  }
}

}  // namespace tw
