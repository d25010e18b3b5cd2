#include "lab/bench/plain_match.h"

#include <algorithm>
#include <stdexcept>

#include "game/module.h"
#include "games/skyline_brawl/brawl.h"

#include "game/guard.h"

namespace tw::bench {

PlainGame PlainGame::brawl() {
  return {adopt_game(brawl::table()).game, "time_limit_s=0 score_limit=0"};
}

PlainMatch::PlainMatch(const PlainGame& game, std::uint64_t seed)
    : game_(*game.game), view_(game_.table().view_bytes) {
  GameSetup setup{.seed = seed, .blob = {game.setup.begin(), game.setup.end()}};
  for (std::uint8_t player = 0; player < kPlayersPerMatch; ++player) {
    setup.players.push_back({.team = static_cast<std::uint8_t>(player % 2)});
    joining_.push_back({player, TW_JOINED});
  }
  if (const std::optional<std::string> complaint = game_.init(setup, state_))
    throw std::runtime_error("the game refused the setup: " + *complaint);
}

void PlainMatch::take(std::size_t player, ByteView input) {
  const auto size = static_cast<std::uint8_t>(std::min<std::size_t>(input.size(), TW_INPUT_BYTES_MAX));
  latest_[player] = {.seq = tick_, .player = static_cast<std::uint8_t>(player), .size = size};
  std::copy_n(input.begin(), size, latest_[player].bytes);
}

ByteView PlainMatch::step() {
  static thread_local std::vector<tw_game_event> events;
  const auto end =
      std::remove_if(latest_.begin(), latest_.end(), [](const tw_input& input) { return input.size == 0; });
  const tw_tick tick{++tick_, static_cast<std::uint32_t>(joining_.size()),
                     static_cast<std::uint32_t>(end - latest_.begin()), joining_.data(), latest_.data()};
  if (!game_.step(state_, tick, events) ||
      !game_.view(state_, {static_cast<std::uint8_t>(game_.table().view_scope), 0}, view_))
    throw std::runtime_error("the game failed: " + Game::last_failure());
  joining_.clear();
  for (tw_input& input : latest_) input.size = 0;
  return view_;
}

InputTape record_inputs(const PlainGame& game) {
  constexpr std::size_t kTicks = 30 * kTickRate;
  const tw_game& table = game.game->table();
  InputTape tape(kTicks);
  PlainMatch match(game, 1);
  std::array<std::array<std::uint64_t, TW_BOT_MEMORY_BYTES / 8>, kPlayersPerMatch> memories{};
  for (std::uint32_t tick = 1; tick <= kTicks; ++tick) {
    const ByteView view = match.step();
    for (std::uint8_t player = 0; player < kPlayersPerMatch; ++player) {
      // Like the lab's bots, those of a game that has none of its own send four arbitrary bytes.
      Bytes& input = tape[tick - 1][player] = Bytes(TW_INPUT_BYTES_MAX, static_cast<std::uint8_t>(tick));
      const tw_bot_turn turn{view.data(), tick, tick + 1, player, player, memories[player].data()};
      std::uint32_t size = 4;
      if (table.bot != nullptr && !guarded("bot", [&] { size = table.bot(&turn, input.data()); }))
        throw std::runtime_error("the game broke: " + guarded_call_failure());
      input.resize(std::min<std::uint32_t>(size, TW_INPUT_BYTES_MAX));
      match.take(player, input);
    }
  }
  return tape;
}

}  // namespace tw::bench
