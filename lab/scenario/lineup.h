// The matches that a scenario asks for.
#pragma once

#include "lab/scenario/scenario.h"

namespace tw::lab {

struct Entrant {
  const PlayerKind* kind = nullptr;
  City city{};
  std::uint64_t seed = 0;
};

struct Lineup {
  std::uint64_t seed = 0;  ///< The game's.
  Duration length{};
  std::vector<Entrant> players;
  bool away = false;  ///< See MatchPlan::away_share.
};

/// How many players each match has. Throws ConfigError if the game cannot take those that are asked for.
std::size_t players_per_match(const Scenario& scenario, std::size_t game_players_max);

/// The same for one seed and `number`, whatever else happens in the trial.
Lineup draw_lineup(const Scenario& scenario, std::size_t player_count, std::uint64_t number);

/// The table's round trip, plus what the player's first link adds.
Duration base_round_trip(const Scenario& scenario, const Entrant& player, SiteNumber site);
/// The nearest site with an entry relay. The scenario must have one.
SiteNumber entry_site(const Scenario& scenario, const Entrant& player);
Duration worst_round_trip(const Scenario& scenario, const Lineup& lineup, SiteNumber site);

}  // namespace tw::lab
