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
    : routes_(std::move(routes)), neighbours_(std::move(neighbours)) {
  if (routes_.size() > kRoutesMax) routes_.clear();
  neighbours_.resize(std::min(neighbours_.size(), kNeighboursMax));
  std::ranges::stable_sort(routes_, {}, [](const Route& route) {
    return std::tuple(!route.ipv4, !route.local, -route.prefix_bits, route.metric);
  });
  for (Route& route : routes_) route.mask = route.prefix_bits == 0 ? 0 : ~Ip{0} << (128 - route.prefix_bits);
  ipv4_routes_ = static_cast<std::size_t>(std::ranges::count(routes_, true, &Route::ipv4));
  std::ranges::sort(neighbours_, {}, &Neighbour::ip);
}

const Mac* NextHops::find(const Address& to) {
  const Ip ip = ip_of(to);
  const std::span<const Route> all = routes_;
  const std::span<const Route> family = to.is_v4() ? all.first(ipv4_routes_) : all.subspan(ipv4_routes_);
  const auto route = std::ranges::find_if(
      family, [&](const Route& candidate) { return (ip & candidate.mask) == candidate.prefix; });
  if (route == family.end() || !route->ours) return nullptr;

  const Ip hop = route->gateway.value_or(ip);
  const auto neighbour = std::ranges::lower_bound(neighbours_, hop, {}, &Neighbour::ip);
  if (neighbour == neighbours_.end() || neighbour->ip != hop) return nullptr;
  return std::exchange(neighbour->stale, false) ? nullptr : &neighbour->mac;
}

}  // namespace tw::net
