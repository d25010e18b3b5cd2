#include "shard/context.h"

#include "mesh/cells.h"

namespace tw {
namespace {

/// The entry relay that players should use in place of a private seat: one that stands for no other seat yet,
/// that is well, and that is near. One that is down may be back when it is needed. Empty if the mesh has
/// none.
Address stand_in_for(const Relay& seat, const MeshView& view, const MatchId& match,
                     std::span<const down::SeatAddress> others) {
  const auto drawbacks = [&](const Cells::WayIn& way) {
    return std::tuple{std::ranges::count(others, way.address, &down::SeatAddress::address),
                      !view.of(*way.relay).well(), way.relay->site != seat.site,
                      view.rtt_ms(seat.site, way.relay->site)};
  };
  const std::vector<Cells::WayIn> ways = view.cells->entries(match, seat.id);
  return ways.empty() ? Address{} : std::ranges::min(ways, {}, drawbacks).address;
}

}  // namespace

down::Route ShardContext::route(const MatchId& match, Epoch epoch, std::uint32_t revision, RelayId authority,
                                std::span<const RelayId> seats) const {
  down::Route route{epoch, revision, authority};
  for (const RelayId id : seats) {
    const Relay* const relay = mesh().find(id);
    if (relay == nullptr || std::ranges::count(route.seats, id, &down::SeatAddress::relay) != 0) continue;
    route.seats.push_back({id, relay->is_private ? stand_in_for(*relay, *view, match, route.seats)
                                                 : relay->address.plus_ports(relay->port_for(match))});
  }
  return route;
}

}  // namespace tw
