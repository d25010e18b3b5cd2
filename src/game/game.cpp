#include "game/game.h"

#include <algorithm>

namespace tw {
namespace {

tw_bytes plain(const Bytes& bytes) {
  return {bytes.data(), static_cast<std::uint32_t>(bytes.size())};
}

}  // namespace

std::optional<std::string> Game::init(const GameSetup& setup, Bytes& state) const {
  std::vector<tw_player_setup> players;
  players.reserve(setup.players.size());
  for (const GameSetup::Player& player : setup.players) players.push_back({player.team, plain(player.blob)});
  const tw_setup given{setup.seed, plain(setup.blob), players.data(),
                       static_cast<std::uint32_t>(players.size())};
  state.assign(table_.state_bytes, 0);
  const char* const complaint = table_.init(state.data(), &given);
  return complaint != nullptr ? std::optional<std::string>(complaint) : std::nullopt;
}

bool Game::step(ByteSpan state, const tw_tick& tick, std::vector<tw_game_event>& events) const {
  std::array<tw_game_event, TW_EVENTS_PER_TICK_MAX> emitted;
  const std::uint32_t count = table_.step(state.data(), &tick, emitted.data());
  if (count > emitted.size()) return false;
  events.assign(emitted.begin(), emitted.begin() + count);
  return std::ranges::all_of(events,
                             [](const tw_game_event& event) { return event.size <= TW_EVENT_BYTES_MAX; });
}

bool Game::view(ByteView state, tw_audience audience, ByteSpan view) const {
  std::ranges::fill(view, 0);
  table_.view(state.data(), audience, view.data());
  return true;
}

std::optional<bool> Game::is_over(ByteView state) const {
  return table_.result(state.data(), nullptr, nullptr) != 0;
}

std::optional<std::string> Game::outcome(ByteView state) const {
  std::string text(TW_OUTCOME_BYTES_MAX, '\0');
  std::uint32_t size = 0;
  table_.result(state.data(), text.data(), &size);
  if (size > text.size()) return std::nullopt;
  text.resize(size);
  return text;
}

}  // namespace tw
