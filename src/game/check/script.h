// What happens in a rehearsed match, tick by tick.
#pragma once

#include <random>
#include <stdexcept>

#include "game/game.h"

namespace tw::rehearsal {

/// Something wrong with the game, in words for its author.
struct Flaw : std::runtime_error {
  using runtime_error::runtime_error;
};

/// The owning form of tw_tick.
struct Turn {
  std::uint32_t number = 0;
  std::vector<tw_presence> presence;
  std::vector<tw_input> inputs;
  std::vector<tw_command> commands;
  std::vector<tw_order> orders;

  [[nodiscard]] tw_tick plain() const {
    return {number,
            static_cast<std::uint32_t>(presence.size()),
            static_cast<std::uint32_t>(inputs.size()),
            presence.data(),
            inputs.data(),
            static_cast<std::uint32_t>(commands.size()),
            commands.data(),
            static_cast<std::uint32_t>(orders.size()),
            orders.data()};
  }

  void fields(auto& io) {
    io(number);
    plain_fields(io, presence);
    plain_fields(io, inputs);
    plain_fields(io, commands);
    plain_fields(io, orders);
  }

 private:
  /// A turn only ever travels between two copies of one program.
  template <class Io, class T>
  static void plain_fields(Io& io, std::vector<T>& values) {
    ByteView bytes{reinterpret_cast<const std::uint8_t*>(values.data()), values.size() * sizeof(T)};
    io(bytes);
    if constexpr (Io::kReading) {
      values.resize(bytes.size() / sizeof(T));
      std::copy(bytes.begin(), bytes.end(), reinterpret_cast<std::uint8_t*>(values.data()));
    }
  }
};

/// Such as "player 0 joins; player 1 sends 0a1b, 3 ticks late".
std::string describe(const Turn& turn);

enum class Manners : std::uint8_t {
  kOrderly,  ///< Everybody joins at once, and sends one input a tick on time.
  kUnruly,   ///< They also come and go, send late, several, no and random inputs, and random commands.
             ///< Their backend gives random orders.
};

/// The players. They are the game's own bots if it has any, and otherwise send random bytes.
class Cast {
 public:
  Cast(const Game& game, const GameSetup& setup, Manners manners);

  /// `views` holds what each player sees of the tick before. Throws Flaw if a bot or `predict` fails.
  Turn next(std::span<const ByteView> views);

 private:
  struct Actor {
    std::uint64_t seed = 0;
    bool present = false;
    std::uint32_t next_seq = 0;
    std::uint32_t next_command = 0;
    alignas(8) std::array<std::uint8_t, TW_BOT_MEMORY_BYTES> memory{};
  };

  bool by_mischief(unsigned one_in) { return manners_ == Manners::kUnruly && dice_() % one_in == 0; }
  void come_or_go(std::uint8_t player, Turn& turn);
  void give_order(Turn& turn);
  tw_input choose_input(std::uint8_t player, ByteView view);
  tw_command choose_command(std::uint8_t player);
  /// Returns how many bytes it wrote: mostly a few.
  std::uint16_t fill_at_random(ByteSpan room);
  void predict(const tw_input& input, ByteView view);

  const tw_game& table_;
  const Manners manners_;
  std::mt19937_64 dice_;
  std::vector<Actor> actors_;
  std::uint32_t tick_ = 0;
  Bytes predicted_;
};

}  // namespace tw::rehearsal
