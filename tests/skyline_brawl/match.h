// A match of Skyline Brawl to be driven by hand. Even players are on team 0.
#pragma once

#include <gmock/gmock.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <vector>

#include "games/skyline_brawl/state.h"

namespace brawl {

inline const char* start(State& state, std::string_view settings, int players, std::uint64_t seed = 1) {
  std::vector<tw_player_setup> roster(players);
  for (int player = 0; player < players; ++player) roster[player].team = player % 2 == 0 ? 0 : 1;
  const tw_bytes blob{reinterpret_cast<const std::uint8_t*>(settings.data()),
                      static_cast<std::uint32_t>(settings.size())};
  return init(state, {seed, blob, roster.data(), static_cast<std::uint32_t>(players)});
}

inline tw_input press(int player, Controls controls, std::uint16_t late_ticks = 0) {
  tw_input input{
      .late_ticks = late_ticks, .player = static_cast<std::uint8_t>(player), .size = Controls::kBytes};
  controls.write(input.bytes);
  return input;
}

struct Match {
  /// Everybody joins in tick 1.
  explicit Match(int players, std::string_view settings = "", std::uint64_t seed = 1) {
    EXPECT_EQ(start(state, settings, players, seed), nullptr);
    std::vector<tw_presence> joins(players);
    for (int player = 0; player < players; ++player)
      joins[player] = {static_cast<std::uint8_t>(player), TW_JOINED};
    tick({}, joins);
  }

  void tick(const std::vector<tw_input>& inputs = {}, const std::vector<tw_presence>& presence = {}) {
    std::array<tw_game_event, TW_EVENTS_PER_TICK_MAX> emitted;
    const tw_tick next{view.tick + 1, static_cast<std::uint32_t>(presence.size()),
                       static_cast<std::uint32_t>(inputs.size()), presence.data(), inputs.data()};
    for (const tw_game_event& event : std::span(emitted).first(step(state, next, emitted.data()))) {
      std::memcpy(&events.emplace_back(), event.bytes, sizeof(Event));
    }
  }

  void repeat(int ticks, const std::vector<tw_input>& inputs = {}) {
    while (ticks-- > 0) tick(inputs);
  }

  /// As if the player had long stood there, in metres, with no shield.
  void place(int player, int x, int y) {
    view.bodies[player].position = Vec{x, y} * kMetre + Vec{kMetre, kMetre} / 2;
    for (auto& trail : state.trails) trail[player] = view.bodies[player].position;
    view.shielded &= static_cast<PlayerSet>(~only(player));
  }

  [[nodiscard]] nlohmann::json outcome() const {
    std::string text(TW_OUTCOME_BYTES_MAX, '\0');
    text.resize(write_outcome(state, text.data()));
    return nlohmann::json::parse(text);
  }

  State state{};
  View& view = state.view;
  std::vector<Event> events;
};

}  // namespace brawl
