#include "api/ticket_gateways.h"

#include "mesh/gateways.h"
#include "mesh/scatter.h"
#include "protocol/tunnel.h"

namespace tw::api {

Ticket with_gateways(Ticket ticket, const MeshView& view, std::span<const std::string> near) {
  const Mesh& mesh = *view.mesh;
  const Relay* const first = ticket.relays.empty() ? nullptr : mesh.find(ticket.relays.front().relay);
  const SiteIndex origin = first != nullptr ? first->site : 0;
  const std::uint64_t draw = scatter(scatter_text(text_of(ticket.match.bytes)),
                                     static_cast<std::uint64_t>(ticket.pass) + ticket.player);
  const bool is_ping = ticket.player == kPingPlayer;
  const std::size_t count = is_ping ? mesh.sites.size() : tunnel::kGatewaysNamed;
  const bool is_behind_entries =
      std::ranges::count(ticket.relays, TicketRelay::kEntry, &TicketRelay::site) != 0;
  const EntryGateways stand_in = is_ping             ? EntryGateways::kAtTheirSites
                                 : is_behind_entries ? EntryGateways::kEverywhere
                                                     : EntryGateways::kNowhere;
  for (const Relay* const relay : choose_gateways(view, near, origin, draw, count, stand_in))
    ticket.gateways.push_back({relay->gateway, is_ping ? mesh.sites[relay->site].label() : ""});
  // Nobody knows where a spectator is, and a crowd must not all come through one site.
  if (ticket.player == kSpectatorPlayer && !ticket.gateways.empty())
    std::swap(ticket.gateways.front(), ticket.gateways[draw % ticket.gateways.size()]);
  return ticket;
}

void keep_to_entries(Ticket& ping, const Mesh& mesh) {
  const auto keep = [](auto& ways, const auto& is_entry) {
    if (std::ranges::any_of(ways, is_entry)) std::erase_if(ways, std::not_fn(is_entry));
  };
  keep(ping.relays, [&](const TicketRelay& named) {
    const Relay* const relay = mesh.find(named.relay);
    return relay != nullptr && relay->entry;
  });
  keep(ping.gateways, [&](const TicketGateway& named) {
    return std::ranges::any_of(mesh.listed(),
                               [&](const Relay& relay) { return relay.entry && relay.gateway == named.url; });
  });
}

}  // namespace tw::api
