#include "shard/context.h"

#include "mesh/scatter.h"

namespace tw {
namespace {

Address address_for(const Relay& relay, const MatchId& match) {
  return relay.address.plus_ports(relay.port_for(match));
}

/// The entry relay that players should use in place of a private seat: one that stands for no other seat yet,
/// that is well, and that is near. One that is down may be back when it is needed. Null if the mesh has none.
const Relay* stand_in_for(const Relay& seat, const MeshView& view, const MatchId& match,
                          std::span<const down::SeatAddress> others) {
  const auto drawbacks = [&](const Relay& entry) {
    return std::tuple{std::ranges::count(others, address_for(entry, match), &down::SeatAddress::address),
                      !view.of(entry).well(), entry.site != seat.site, view.rtt_ms(seat.site, entry.site),
                      scatter(match.lane(), static_cast<std::uint64_t>(entry.id))};
  };
  const Relay* best = nullptr;
  for (const Relay& relay : view.mesh->relays) {
    if (relay.entry && (best == nullptr || drawbacks(relay) < drawbacks(*best))) best = &relay;
  }
  return best;
}

}  // namespace

down::Route ShardContext::route(const MatchId& match, Epoch epoch, std::uint32_t revision, RelayId authority,
                                std::span<const RelayId> seats) const {
  down::Route route{epoch, revision, authority};
  for (const RelayId id : seats) {
    const Relay* const relay = mesh().find(id);
    if (relay == nullptr || std::ranges::count(route.seats, id, &down::SeatAddress::relay) != 0) continue;
    const Relay* const way_in = relay->is_private ? stand_in_for(*relay, *view, match, route.seats) : relay;
    route.seats.push_back({id, way_in != nullptr ? address_for(*way_in, match) : Address{}});
  }
  return route;
}

}  // namespace tw
