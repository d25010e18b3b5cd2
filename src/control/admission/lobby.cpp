#include "control/admission/lobby.h"

#include <fmt/format.h>

#include "control/admission/entries.h"
#include "mesh/cells.h"
#include "mesh/placement.h"
#include "mesh/player_trips.h"
#include "mesh/ways_back.h"

namespace tw::control {
namespace {

constexpr std::size_t kDetoursMax = 2;
/// A detour costs a relay some work, so it must save the player at least this.
constexpr int kDetourGainMs = 5;

std::shared_ptr<const Game> find_game(const GameList& games, const std::string& name) {
  const auto found = std::ranges::find_if(games, [&](const auto& game) {
    return name.empty() || name == game->table().name || name == to_hex(game->version());
  });
  return found != games.end() ? *found : nullptr;
}

std::optional<std::string> fault_in(const request::Create& request, const Game& game, const Mesh& mesh) {
  const auto too_long = [](std::string_view what, std::size_t limit) {
    return fmt::format("{} is longer than {} bytes", what, limit);
  };
  if (request.reference.size() > kNameBytesMax) return too_long("reference", kNameBytesMax);
  if (request.setup.size() > TW_MATCH_SETUP_BYTES_MAX) return too_long("setup", TW_MATCH_SETUP_BYTES_MAX);
  if (request.players.empty() || request.players.size() > game.table().players_max) {
    return fmt::format("{} takes 1 to {} players, not {}", game.table().name, game.table().players_max,
                       request.players.size());
  }
  if (!request.pin.empty() && !mesh.find_site(request.pin)) {
    return fmt::format("pin: the mesh has no site named \"{}\"", request.pin);
  }
  for (const std::string& site : request.sites) {
    if (!mesh.find_site(site)) return fmt::format("sites: the mesh has no site named \"{}\"", site);
    if (std::ranges::count(request.sites, site) > 1) return fmt::format("sites: \"{}\" is repeated", site);
  }
  if (!request.pin.empty() && !request.sites.empty() && std::ranges::count(request.sites, request.pin) == 0)
    return "pin must be one of sites";
  const bool has_trips = std::ranges::any_of(
      request.players, [](const request::Create::Player& player) { return !player.rtt_ms.empty(); });
  for (std::size_t index = 0; index < request.players.size(); ++index) {
    const request::Create::Player& player = request.players[index];
    const auto field = [&](std::string_view name) { return fmt::format("players[{}].{}", index, name); };
    if (player.name.size() > kNameBytesMax) return too_long(field("name"), kNameBytesMax);
    if (player.setup.size() > TW_PLAYER_SETUP_BYTES_MAX)
      return too_long(field("setup"), TW_PLAYER_SETUP_BYTES_MAX);
    if (player.team >= TW_PLAYERS_MAX)
      return fmt::format("{} must be under {}", field("team"), int{TW_PLAYERS_MAX});
    if (player.open && player.rtt_ms.empty() && has_trips) continue;
    if (std::ranges::none_of(mesh.sites,
                             [&](const Site& site) { return player.rtt_ms.contains(site.name); })) {
      return fmt::format("{} names no site of the mesh", field("rtt_ms"));
    }
  }
  return std::nullopt;
}

/// Those where the match may have seats. `players` has the trips_by_site() of each.
std::vector<SiteLag> rank_sites(const std::vector<std::vector<std::uint16_t>>& players, const MatchSpec& spec,
                                const MeshView& view) {
  std::vector<SiteLag> lags;
  for (const Site& site : view.mesh->sites) lags.push_back({site.name});
  for (const std::vector<std::uint16_t>& trips : players) {
    for (std::size_t site = 0; site < lags.size(); ++site) lags[site].rtt_ms.push_back(trips[site]);
  }
  std::erase_if(lags, [&](const SiteLag& lag) {
    return !spec.allows(lag.site) || !view.mesh->sites[*view.mesh->find_site(lag.site)].holds_seats;
  });
  std::ranges::stable_sort(lags, {}, &SiteLag::rank);
  return lags;
}

TicketRelay entry_for(const Relay& relay, const MatchId& match, const Mesh& mesh) {
  return {relay.id, mesh.sites[relay.site].label(), relay.address.plus_ports(relay.port_for(match))};
}

/// The same relay for all of a match's players, so that a frame crosses the trunk once.
const Relay* way_in(const MeshView& view, SiteIndex site, const MatchId& match, RelayId seat) {
  for (const Relay* const relay : view.cells->detours(site, match, seat)) {
    if (view.of(*relay).well()) return relay;
  }
  return nullptr;
}

/// Adds the relays through which a player would reach the authority sooner than directly, the best first.
/// `player` is its position in each of `lags`.
void list_detours(Ticket& ticket, std::size_t player, std::span<const SiteLag> lags, RelayId leader,
                  const MeshView& view) {
  const Relay* const authority = view.mesh->find(leader);
  if (authority == nullptr) return;
  const auto direct = std::ranges::find(lags, view.mesh->sites[authority->site].name, &SiteLag::site);
  if (direct == lags.end()) return;
  std::vector<std::pair<int, const Relay*>> ways;
  for (const SiteLag& lag : lags) {
    if (lag.rtt_ms[player] + kDetourGainMs > direct->rtt_ms[player]) continue;
    const std::optional<SiteIndex> site = view.mesh->find_site(lag.site);
    const Relay* const relay = site ? way_in(view, *site, ticket.match, leader) : nullptr;
    if (relay == nullptr) continue;
    const int rtt_ms = lag.rtt_ms[player] + view.rtt_ms(*site, authority->site);
    if (rtt_ms + kDetourGainMs <= direct->rtt_ms[player]) ways.emplace_back(rtt_ms, relay);
  }
  std::ranges::sort(ways);
  for (std::size_t i = 0; i < std::min(ways.size(), kDetoursMax); ++i)
    list_in(ticket, ways[i].second, *view.mesh);
  ticket.detour_count = static_cast<std::uint8_t>(ticket.relays.size() - ticket.seat_count);
}

std::string own_site(const Lobby& lobby, const MeshView& view) {
  const auto index = [&](const SiteLag& lag) { return *view.mesh->find_site(lag.site); };
  const auto has = [&](const SiteLag& lag, auto condition) {
    return std::ranges::any_of(view.site_relays[index(lag)], [&](const Relay* relay) {
      return (view.of(*relay).*condition)(lobby.spec.game);
    });
  };
  for (const SiteLag& best : lobby.sites) {
    const auto serves_its_region = [&](const SiteLag& lag) {
      return has(lag, &RelayCondition::can_host) && view.cells->share_a_region(index(best), index(lag));
    };
    if (has(best, &RelayCondition::offers) && std::ranges::any_of(lobby.sites, serves_its_region))
      return best.site;
  }
  return {};
}

void note_preference(const request::Create& request, const Mesh& mesh, Lobby& lobby) {
  const auto preferred = std::ranges::find(mesh.relays, request.prefer, &Relay::name);
  if (preferred == mesh.relays.end() || preferred->entry || lobby.sites.empty()) return;
  if (mesh.sites[preferred->site].name != (request.pin.empty() ? lobby.sites.front().site : request.pin))
    return;
  lobby.spec.preferred_relay = request.prefer;
  const auto is_on_its_machine = [&](const std::string& name) {
    const auto way = std::ranges::find(mesh.relays, name, &Relay::name);
    return way != mesh.relays.end() && way->shares_machine(*preferred);
  };
  lobby.is_captive = !request.ways_in.empty() && std::ranges::all_of(request.ways_in, is_on_its_machine);
}

}  // namespace

Lobby lobby_of(const request::Create& request, const MeshView& view) {
  Lobby lobby{.preferred_relay = request.prefer, .record = request.record};
  MatchSpec& spec = lobby.spec;
  spec.allowed_sites = request.sites;
  if (!request.sites.empty()) spec.seats_when_born = static_cast<std::uint8_t>(group_size(*view.mesh, spec));
  spec.empty_timeout_s = request.empty_timeout_s;
  spec.reference = request.reference;
  spec.setup = {0, request.setup};
  if (request.once) spec.key = request.once->key;
  std::vector<std::vector<std::uint16_t>> trips;
  for (const request::Create::Player& player : request.players) {
    spec.open_places |= player.open ? 1U << trips.size() : 0;
    trips.push_back(trips_by_site(player.rtt_ms, view));
    spec.setup.players.push_back({player.team, player.setup});
    spec.player_names.push_back(player.name);
  }
  lobby.sites = rank_sites(trips, spec, view);
  for (const SiteLag& lag : lobby.sites) {
    if (spec.sites.size() < Lobby::kSpecSitesMax || lag.site == request.pin) spec.sites.push_back(lag);
  }
  lobby.entry_sites.assign(request.entry_sites.begin(), request.entry_sites.end());
  spec.pinned_site = request.pin;
  note_preference(request, *view.mesh, lobby);
  return lobby;
}

std::variant<Lobby, std::string> read_lobby(const request::Create& request, const GameList& games,
                                            const MeshView& view, Random& random) {
  const std::shared_ptr<const Game> game = find_game(games, request.game);
  if (!game) return fmt::format("game: the mesh file has none named \"{}\"", request.game);
  if (auto fault = fault_in(request, *game, *view.mesh)) return std::move(*fault);

  Lobby lobby = lobby_of(request, view);
  lobby.spec.game = game->version();
  // Of 53 bits, which any JSON reader keeps exactly.
  lobby.spec.setup.seed = request.seed ? *request.seed : random() >> 11;
  lobby.game_name = game->table().name;
  lobby.dialect = game->table().dialect;
  lobby.tick_rate = static_cast<std::uint8_t>(game->table().tick_rate);
  lobby.view_bytes = static_cast<std::uint16_t>(game->table().view_bytes);
  lobby.own_site = own_site(lobby, view);
  return lobby;
}

const Secret& secret_with(const SecretMark& mark, const MatchId& match, const Mesh& mesh) {
  return mesh.other_secret && secret_mark(*mesh.other_secret, match) == mark ? *mesh.other_secret
                                                                             : mesh.secret;
}

void list_in(Ticket& ticket, const Relay* relay, const Mesh& mesh) {
  if (relay == nullptr || std::ranges::count(ticket.relays, relay->id, &TicketRelay::relay) != 0) return;
  ticket.relays.push_back(entry_for(*relay, ticket.match, mesh));
}

void list_detours(Ticket& ticket, std::span<const SiteTrip> trips,
                  const std::vector<std::string>& allowed_sites, RelayId leader, const MeshView& view) {
  list_detours(ticket, 0, rank_sites({trips_by_site(trips, view)}, {.allowed_sites = allowed_sites}, view),
               leader, view);
}

void list_fallbacks(Ticket& ticket, const MeshView& view) {
  if (ticket.relays.empty()) return;
  if (const Cell* const cell = view.cells->cell_of(ticket.match, ticket.relays.front().relay)) {
    for (const auto* const relays : {&cell->relays, &cell->outsiders}) {
      for (const Relay* const relay : *relays) {
        if (!relay->entry && !relay->is_private) list_in(ticket, relay, *view.mesh);
      }
    }
  }
  for (const Relay* const relay : ways_back(*view.mesh, ticket)) {
    list_in(ticket, relay, *view.mesh);
  }
}

std::vector<RelayId> listed_fallbacks(const MatchId& match, const MeshView& view) {
  Ticket ticket{.match = match};
  list_in(ticket, &view.me(), *view.mesh);
  list_fallbacks(ticket, view);
  std::vector<RelayId> listed;
  for (const TicketRelay& named : ticket.relays) {
    if (!is_joined(named.relay) && !view.mesh->find(named.relay)->is_private) listed.push_back(named.relay);
  }
  return listed;
}

reply::Created issue_tickets(const Lobby& lobby, const Whereabouts& born, const MeshView& view,
                             const Context& context) {
  const Mesh& mesh = *view.mesh;
  reply::Created created{.match = born.match, .seats = context.seats_of(born.seats), .whole = born.whole};
  created.far_flung = is_far_flung(view, born.seats);
  if (const Relay* const authority = mesh.find(born.seats.front())) {
    const auto direct = std::ranges::find(lobby.sites, mesh.sites[authority->site].name, &SiteLag::site);
    if (direct != lobby.sites.end()) created.worst_rtt_ms = std::ranges::max(direct->rtt_ms);
  }

  const std::vector<GameSetup::Player>& players = lobby.spec.setup.players;
  for (std::size_t index = 0; index < players.size(); ++index) {
    if ((lobby.spec.open_places >> index & 1) != 0) continue;
    const auto player = static_cast<PlayerIndex>(index);
    Ticket ticket{.match = born.match,
                  .player = player,
                  .key = player_key(mesh.secret, born.match, player),
                  .team = players[index].team,
                  .player_count = static_cast<std::uint8_t>(players.size()),
                  .tick_rate = lobby.tick_rate,
                  .view_bytes = lobby.view_bytes,
                  .build = {lobby.game_name, lobby.spec.game, lobby.dialect}};
    for (const RelayId seat : born.seats) list_in(ticket, mesh.find(seat), mesh);
    ticket.seat_count = static_cast<std::uint8_t>(ticket.relays.size());
    list_detours(ticket, index, lobby.sites, born.seats.front(), view);
    list_fallbacks(ticket, view);
    created.tickets.push_back(std::move(ticket));
  }
  return created;
}

Ticket issue_ping_ticket(const MeshView& view, Random& random) {
  Ticket ticket{.player = kPingPlayer};
  random.fill(ticket.match.bytes);
  ticket.key = player_key(view.mesh->secret, ticket.match, kPingPlayer);
  for (std::size_t site = 0; site < view.site_relays.size(); ++site) {
    const Relay* relay = way_in(view, static_cast<SiteIndex>(site), ticket.match, kNoRelay);
    // The ticket may outlast the site's trouble.
    if (relay == nullptr && !view.site_relays[site].empty()) relay = view.site_relays[site].front();
    const Site& named = view.mesh->sites[site];
    if (const auto [entry, address] = entry_at(view, named.name, ticket.match, kNoRelay); entry != nullptr) {
      ticket.relays.push_back({entry->id, named.label(), address});
    } else if (relay != nullptr && !relay->is_private) {
      ticket.relays.push_back(entry_for(*relay, ticket.match, *view.mesh));
    }
  }
  return ticket;
}

}  // namespace tw::control
