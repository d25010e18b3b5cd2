#include "game/check/script.h"

#include <fmt/format.h>

#include "crypto/keys.h"
#include "game/guard.h"

namespace tw::rehearsal {

std::string describe(const Turn& turn) {
  constexpr std::array kVerbs{"joins", "leaves", "times out"};
  std::vector<std::string> parts;
  parts.reserve(turn.presence.size() + turn.inputs.size());
  constexpr std::array kOrders{"kicks", "replaces", "reissues the ticket of"};
  for (const tw_order& order : turn.orders) {
    const std::string bytes = to_hex({order.bytes, order.size});
    parts.push_back(
        order.kind == TW_ORDER_COMMAND
            ? fmt::format("the backend commands '{}'", bytes)
            : fmt::format("the backend {} player {} ('{}')", kOrders.at(order.kind), order.player, bytes));
  }
  for (const tw_presence& presence : turn.presence) {
    parts.push_back(fmt::format("player {} {}", presence.player, kVerbs[presence.kind]));
  }
  for (const tw_input& input : turn.inputs) {
    parts.push_back(
        fmt::format("player {} sends {}{}", input.player,
                    input.size == 0 ? "an empty input" : to_hex({input.bytes, input.size}),
                    input.late_ticks == 0 ? "" : fmt::format(", {} ticks late", input.late_ticks)));
  }
  for (const tw_command& command : turn.commands) {
    parts.push_back(
        fmt::format("player {} commands '{}'", command.player, to_hex({command.bytes, command.size})));
  }
  return parts.empty() ? "no input" : fmt::to_string(fmt::join(parts, "; "));
}

Cast::Cast(const Game& game, const GameSetup& setup, Manners manners)
    : table_(game.table()), manners_(manners), dice_(setup.seed), actors_(setup.players.size()) {
  for (Actor& actor : actors_) actor.seed = dice_();
}

Turn Cast::next(std::span<const ByteView> views) {
  Turn turn{.number = ++tick_};
  if (by_mischief(200)) give_order(turn);
  for (std::size_t index = 0; index < actors_.size(); ++index) {
    const auto player = static_cast<std::uint8_t>(index);
    come_or_go(player, turn);
    if (!actors_[player].present) continue;
    for (std::uint64_t left = by_mischief(8) ? dice_() % 4 : 1; left > 0; --left) {
      turn.inputs.push_back(choose_input(player, views[player]));
      predict(turn.inputs.back(), views[player]);
    }
    if (by_mischief(100)) turn.commands.push_back(choose_command(player));
  }
  return turn;
}

void Cast::give_order(Turn& turn) {
  const auto player = static_cast<std::uint8_t>(dice_() % actors_.size());
  tw_order& order =
      turn.orders.emplace_back(tw_order{static_cast<std::uint8_t>(dice_() % (TW_ORDER_COMMAND + 1))});
  if (order.kind == TW_ORDER_COMMAND) order.size = fill_at_random(order.bytes);
  if (order.kind == TW_ORDER_REPLACE) order.size = fill_at_random({order.bytes, TW_PLAYER_SETUP_BYTES_MAX});
  if (order.kind == TW_ORDER_COMMAND) return;
  order.player = player;
  if (std::exchange(actors_[player].present, false))
    turn.presence.push_back(
        {player, static_cast<std::uint8_t>(order.kind == TW_ORDER_REISSUE ? TW_TIMED_OUT : TW_LEFT)});
}

void Cast::come_or_go(std::uint8_t player, Turn& turn) {
  bool& present = actors_[player].present;
  std::uint8_t kind = TW_JOINED;
  if (present) {
    if (!by_mischief(300)) return;
    kind = static_cast<std::uint8_t>(dice_() % (TW_TIMED_OUT + 1));
  } else if (manners_ == Manners::kUnruly && !by_mischief(10)) {
    return;
  }
  present = kind == TW_JOINED;
  turn.presence.push_back({player, kind});
}

tw_input Cast::choose_input(std::uint8_t player, ByteView view) {
  Actor& actor = actors_[player];
  tw_input input{.seq = actor.next_seq++, .player = player};
  if (by_mischief(8)) input.late_ticks = static_cast<std::uint16_t>(by_mischief(8) ? dice_() : dice_() % 16);

  std::array<std::uint8_t, 8 * TW_INPUT_BYTES_MAX> bytes{};
  auto size = static_cast<std::uint32_t>(dice_() % (TW_INPUT_BYTES_MAX + 1));
  bool scrambled = true;
  if (table_.bot != nullptr && !by_mischief(16)) {
    const tw_bot_turn turn{view.data(), tick_ - 1, tick_, player, actor.seed, actor.memory.data()};
    if (!guarded("bot", [&] { size = table_.bot(&turn, bytes.data()); })) {
      throw Flaw(fmt::format("tick {}: {}", tick_, Game::last_failure()));
    }
    if (size > TW_INPUT_BYTES_MAX) {
      throw Flaw(fmt::format("tick {}: bot returned the size {}, and the limit is {}", tick_, size,
                             int{TW_INPUT_BYTES_MAX}));
    }
    // Nonsense of the right size gets past a game's first test.
    scrambled = by_mischief(8);
  }
  input.size = static_cast<std::uint8_t>(size);
  for (std::uint32_t at = 0; at < size; ++at) {
    input.bytes[at] = scrambled ? static_cast<std::uint8_t>(dice_()) : bytes[at];
  }
  return input;
}

tw_command Cast::choose_command(std::uint8_t player) {
  tw_command command{.number = actors_[player].next_command++, .player = player};
  command.size = fill_at_random(command.bytes);
  return command;
}

std::uint16_t Cast::fill_at_random(ByteSpan room) {
  const std::uint64_t size_max = by_mischief(4) ? room.size() : 16;
  const auto size = static_cast<std::uint16_t>(dice_() % (size_max + 1));
  std::generate_n(room.begin(), size, [this] { return static_cast<std::uint8_t>(dice_()); });
  return size;
}

void Cast::predict(const tw_input& input, ByteView view) {
  if (table_.predict == nullptr) return;
  predicted_.assign(view.begin(), view.end());
  if (!guarded("predict", [&] { table_.predict(predicted_.data(), &input); })) {
    throw Flaw(fmt::format("tick {}: {}, given that {}", tick_, Game::last_failure(),
                           describe({.inputs = {input}})));
  }
}

}  // namespace tw::rehearsal
