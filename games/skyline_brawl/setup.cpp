// The backend's side: the setup that starts a match and the outcome that ends it.
#include <charconv>
#include <cmath>
#include <cstdio>
#include <string_view>

#include "games/skyline_brawl/state.h"

namespace brawl {
namespace {

constexpr int kDefaultTimeLimitS = 600;
constexpr int kDefaultScoreLimit = 100;
constexpr int kTimeLimitMaxS = 86400;
constexpr std::string_view kSeparators = " ,\t\r\n";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

bool parse(std::string_view text, auto& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc{} && end == text.data() + text.size();
}

const char* apply_setting(View& view, std::string_view setting) {
  const std::string_view key = setting.substr(0, setting.find('='));
  const std::string_view value = setting.substr(std::min(key.size() + 1, setting.size()));
  if (key == "score_limit") {
    return parse(value, view.score_limit) ? nullptr : "score_limit must be from 0 (no limit) to 65535";
  }
  if (key == "time_limit_s") {
    double seconds = 0;
    if (!parse(value, seconds) || std::isnan(seconds) || seconds < 0 || seconds > kTimeLimitMaxS) {
      return "time_limit_s must be from 0 (no limit) to 86400";
    }
    view.end_tick =
        seconds == 0 ? 0 : static_cast<std::uint32_t>(std::max(1L, std::lround(seconds * kTickRate)));
    return nullptr;
  }
  return "unknown setting: the setup is text such as \"time_limit_s=600 score_limit=100\"";
}

const char* apply_settings(View& view, std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  while (!text.empty()) {
    const std::string_view setting = text.substr(0, text.find_first_of(kSeparators));
    text.remove_prefix(std::max<std::size_t>(setting.size(), 1));
    if (setting.empty()) continue;
    if (const char* const complaint = apply_setting(view, setting)) return complaint;
  }
  return nullptr;
}

}  // namespace

const char* init(State& state, const tw_setup& setup) {
  if (setup.player_count == 0 || setup.player_count > kPlayersMax) return "a match has 1 to 10 players";
  for (std::uint32_t player = 0; player < setup.player_count; ++player) {
    if (setup.players[player].team > 1) return "a player's team must be 0 or 1";
    if (setup.players[player].team == 1) state.view.second_team |= only(static_cast<int>(player));
  }
  state.player_count = setup.player_count;
  state.dice = setup.seed;
  state.view.end_tick = kDefaultTimeLimitS * kTickRate;
  state.view.score_limit = kDefaultScoreLimit;
  return apply_settings(state.view, {reinterpret_cast<const char*>(setup.blob.data), setup.blob.size});
}

/// Only numbers go in, and ten players' fill under half of the room.
std::uint32_t write_outcome(const State& state, char* text) {
  const View& view = state.view;
  const auto [first, second] = view.scores;
  const char* const ahead = first > second ? "0" : "1";
  int size = std::snprintf(
      text, TW_OUTCOME_BYTES_MAX, R"({"over":%s,"ticks":%u,"winner":%s,"scores":[%u,%u],"players":[)",
      view.over_tick != 0 ? "true" : "false", view.over_tick != 0 ? view.over_tick : view.tick,
      first == second ? "null" : ahead, first, second);
  for (int player = 0; player < static_cast<int>(state.player_count); ++player) {
    const Fighter& fighter = state.fighters[player];
    size += std::snprintf(
        text + size, TW_OUTCOME_BYTES_MAX - size,
        R"(%s{"team":%d,"kills":%u,"deaths":%u,"shots":%u,"hits":%u,"damage":%u,"pickups":%u})",
        player == 0 ? "" : ",", view.team(player), view.statuses[player].kills, view.statuses[player].deaths,
        fighter.shots, fighter.hits, fighter.damage_dealt, fighter.pickups);
  }
  return size + std::snprintf(text + size, TW_OUTCOME_BYTES_MAX - size, "]}");
}

}  // namespace brawl
