#include "lab/scenario/lineup.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/toml_reader.h"
#include "lab/shaping/dice.h"

namespace tw::lab {

std::size_t players_per_match(const Scenario& scenario, std::size_t game_players_max) {
  std::size_t fixed = 0;
  bool any_drawn = false;
  for (const PlayerKind& kind : scenario.players) {
    fixed += kind.per_match;
    any_drawn |= kind.share > 0;
  }
  const std::size_t room = scenario.matches.players > 0 ? scenario.matches.players : game_players_max;
  if (room > game_players_max) {
    throw ConfigError(fmt::format("matches.players is {}, but the game takes {}", room, game_players_max));
  }
  if (fixed > room)
    throw ConfigError(fmt::format("per_match adds up to {}, but a match has {} players", fixed, room));
  return any_drawn ? room : fixed;
}

Lineup draw_lineup(const Scenario& scenario, std::size_t player_count, std::uint64_t number) {
  Dice dice(Dice(scenario.seed).next() ^ Dice(~number).next());
  const DurationRange& length = scenario.matches.length;
  // Seeds stay below 2^53, where any reader of JSON holds them exactly.
  Lineup lineup{.seed = dice.next() >> 11, .length = dice.between(length.low, length.high)};
  for (const PlayerKind& kind : scenario.players) {
    lineup.players.insert(lineup.players.end(), kind.per_match, Entrant{&kind});
  }
  while (lineup.players.size() < player_count) {
    lineup.players.push_back({&dice.pick(scenario.players, &PlayerKind::share)});
  }
  const Lobby& lobby = dice.pick(scenario.lobbies, &Lobby::share);
  for (Entrant& player : lineup.players) {
    player.city = dice.pick(lobby.cities, &Lobby::Home::weight).city;
    player.seed = dice.next();
  }
  lineup.away = dice.chance(scenario.matches.away_share);
  return lineup;
}

Duration base_round_trip(const Scenario& scenario, const Entrant& player, SiteNumber site) {
  return scenario.geography.round_trip(player.city, scenario.sites[site]) +
         player.kind->links.front().base_round_trip();
}

SiteNumber entry_site(const Scenario& scenario, const Entrant& player) {
  return std::ranges::min_element(scenario.relays, {},
                                  [&](const RelayPlan& relay) {
                                    return std::pair(!relay.entry,
                                                     base_round_trip(scenario, player, relay.site));
                                  })
      ->site;
}

Duration worst_round_trip(const Scenario& scenario, const Lineup& lineup, SiteNumber site) {
  Duration worst{};
  for (const Entrant& player : lineup.players)
    worst = std::max(worst, base_round_trip(scenario, player, site));
  return worst;
}

}  // namespace tw::lab
