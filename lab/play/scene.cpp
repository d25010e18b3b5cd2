#include "lab/play/scene.h"

#include <cmath>

namespace tw::lab {
namespace {

using api::Json;
using brawl::Vec;
using brawl::View;

Json point_between(Vec from, Vec to, double fraction) {
  const auto metres = [&](int a, int b) {
    return std::round(100 * std::lerp(a, b, fraction) / brawl::kMetre) / 100;
  };
  return {metres(from.x, to.x), metres(from.y, to.y)};
}

Json point(Vec at) {
  return point_between(at, at, 0);
}

double seconds_until(std::uint32_t tick, const View& view) {
  return tick > view.tick ? static_cast<double>(tick - view.tick) / brawl::kTickRate : 0;
}

Json player_json(const View& from, const View& to, double fraction, int player) {
  const brawl::Status& status = to.statuses[player];
  const Vec at = *to.bodies[player].position;
  return {
      {"at", from.is_alive(player) ? point_between(*from.bodies[player].position, at, fraction) : point(at)},
      {"aim", to.bodies[player].aim / (4.0 * brawl::kQuarterTurn)},
      {"team", to.team(player)},
      {"alive", to.is_alive(player)},
      {"shielded", (to.shielded & brawl::only(player)) != 0},
      {"overdrive", status.overdrive_end_tick > to.tick},
      {"health", to.health[player]},
      {"kills", status.kills},
      {"deaths", status.deaths},
      {"rail_shot", status.rail_ready_tick},
      {"rail_end", point(*status.rail_end)},
      {"rail_wait_s", seconds_until(status.rail_ready_tick, to)},
      {"dash_wait_s", seconds_until(status.dash_ready_tick, to)}};
}

Json bolts_json(const View& view, double fraction) {
  Json bolts = Json::array();
  for (std::size_t slot = 0; slot < view.bolts.size(); ++slot) {
    if (((view.flying >> slot) & 1U) == 0) continue;
    const brawl::Bolt& bolt = view.bolts[slot];
    const Vec at = bolt.position(view.tick);
    const Vec before = at - *bolt.velocity;
    bolts.push_back({{"at", point_between(before, at, fraction)},
                     {"tail", point_between(before, at, fraction - 1)},
                     {"team", view.team(bolt.owner)}});
  }
  return bolts;
}

Json pickups_json(const View& view) {
  Json pickups = Json::array();
  for (std::size_t i = 0; i < brawl::kPickups.size(); ++i) {
    if (view.pickup_ready_ticks[i] <= view.tick)
      pickups.push_back({{"at", point(brawl::kPickups[i])}, {"health", i < brawl::kHealthPacks}});
  }
  return pickups;
}

}  // namespace

Json scene_json(const tw_screen& screen, const View& predicted, const tw_match_info& info) {
  const View& from = *static_cast<const View*>(screen.from_view);
  const View& to = *static_cast<const View*>(screen.to_view);
  Json players = Json::array();
  for (int player = 0; player < static_cast<int>(info.player_count); ++player) {
    players.push_back(player == info.player ? player_json(predicted, predicted, 0, player)
                                            : player_json(from, to, screen.fraction, player));
  }
  return {{"me", info.player},
          {"players", std::move(players)},
          {"bolts", bolts_json(to, screen.fraction)},
          {"pickups", pickups_json(to)},
          {"scores", to.scores},
          {"left_s", seconds_until(to.end_tick, to)}};
}

}  // namespace tw::lab
