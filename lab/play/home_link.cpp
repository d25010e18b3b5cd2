#include "lab/play/home_link.h"

#include <sys/socket.h>

#include "net/clock.h"
#include "net/socket_address.h"

namespace tw::lab {

HomeLink::HomeLink(const Scenario& scenario, const MeshFile& mesh, City home, const Link& link, Instant now)
    : scenario_(scenario),
      mesh_(mesh),
      home_(home),
      socket_(net::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")),
      up_(link, scenario.seed, now, {}, Direction::kUp),
      down_(link, scenario.seed + 1, now, {}, Direction::kDown),
      line_(now),
      transport_{.context = this,
                 .interface_count = 1,
                 .send = [](void* context, std::uint32_t /*via*/, const tw_address* to,
                            const std::uint8_t* data, std::uint32_t size) {
                   Address relay{.port = to->port};
                   std::ranges::copy(to->ip, relay.ip.begin());
                   auto& self = *static_cast<HomeLink*>(context);
                   self.hold(self.up_, relay, relay, {data, size});
                 }} {
  const auto local = net::SocketAddress::of(Address::from_v4({127, 0, 0, 1}, 0));
  net::checked(bind(socket_.get(), &local.any, local.size()), "bind");
}

void HomeLink::hold(Shaper& shaper, const Address& relay, std::optional<Address> to, ByteView datagram) {
  for (RelayNumber number = 0; number < mesh_.relays.size(); ++number) {
    const RelayEntry& entry = mesh_.relays[number];
    if (relay < entry.address || relay > entry.address.plus_ports(entry.threads)) continue;
    const Duration distance = scenario_.geography.round_trip(home_, scenario_.city_of(number)) / 2;
    for (const Instant due : shaper.pass(net::now(), datagram.size()))
      line_.push(due + distance, to, datagram);
  }
}

void HomeLink::carry(Instant now, tw_client* client) {
  std::array<std::uint8_t, TW_DATAGRAM_BYTES_MAX> buffer{};
  while (true) {
    net::SocketAddress from{};
    socklen_t from_size = sizeof from;
    const ssize_t size = recvfrom(socket_.get(), buffer.data(), buffer.size(), 0, &from.any, &from_size);
    if (size < 0) break;
    hold(down_, from.address(), std::nullopt, ByteView(buffer).first(static_cast<std::size_t>(size)));
  }
  line_.release(now, [&](Instant /*due*/, const std::optional<Address>& to, ByteView datagram) {
    if (to) {
      const auto relay = net::SocketAddress::of(*to);
      sendto(socket_.get(), datagram.data(), datagram.size(), 0, &relay.any, relay.size());
    } else {
      tw_client_receive(client, now.time_since_epoch().count(), datagram.data(),
                        static_cast<std::uint32_t>(datagram.size()));
    }
  });
}

}  // namespace tw::lab
