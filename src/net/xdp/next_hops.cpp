#include "net/xdp/next_hops.h"

#include <endian.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <tuple>
#include <utility>

namespace tw::net {

NextHops::Ip NextHops::ip_of(const Address& address) {
  std::array<std::uint64_t, 2> halves{};
  std::memcpy(halves.data(), address.ip.data(), sizeof halves);
  return Ip{be64toh(halves[0])} << 64 | be64toh(halves[1]);
}

NextHops::NextHops() {
  routes_.reserve(kRoutesMax);
  neighbours_.reserve(kNeighboursMax);
}

NextHops::NextHops(std::vector<Route> routes, std::vector<Neighbour> neighbours)
    : neighbours_(std::move(neighbours)) {
  neighbours_.resize(std::min(neighbours_.size(), kNeighboursMax));
  std::ranges::sort(neighbours_, {}, &Neighbour::ip);
  if (routes.size() > kRoutesMax) return;
  std::ranges::stable_sort(routes, {}, [](const Route& route) {
    return std::tuple(!route.ipv4, !route.local, -route.prefix_bits, route.metric);
  });
  for (const Route& route : routes) {
    const std::int32_t neighbour = route.gateway ? position_of(*route.gateway) : kDestination;
    routes_.push_back({route.prefix, route.prefix_bits == 0 ? 0 : ~Ip{0} << (128 - route.prefix_bits),
                       route.source, route.ours ? neighbour : kUnknown});
  }
  ipv4_routes_ = static_cast<std::size_t>(std::ranges::count(routes, true, &Route::ipv4));
}

std::int32_t NextHops::position_of(Ip neighbour) const {
  const auto found = std::ranges::lower_bound(neighbours_, neighbour, {}, &Neighbour::ip);
  if (found == neighbours_.end() || found->ip != neighbour) return kUnknown;
  return static_cast<std::int32_t>(found - neighbours_.begin());
}

NextHops::Hop NextHops::find(const Address& to) {
  const Ip ip = ip_of(to);
  const std::span<const Rule> all = routes_;
  const std::span<const Rule> family = to.is_v4() ? all.first(ipv4_routes_) : all.subspan(ipv4_routes_);
  const auto route =
      std::ranges::find_if(family, [&](const Rule& rule) { return (ip & rule.mask) == rule.prefix; });
  if (route == family.end()) return {};

  const std::int32_t position = route->neighbour == kDestination ? position_of(ip) : route->neighbour;
  if (position == kUnknown) return {};
  Neighbour& neighbour = neighbours_[position];
  if (std::exchange(neighbour.stale, false)) return {};
  return {&neighbour.mac, route->source ? &*route->source : nullptr};
}

}  // namespace tw::net
