// A game for testing relays. Its views say which inputs were applied, and at which ticks.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "game/executor.h"
#include "game/game.h"

namespace tw::sim {

/// The start of every state and view. A larger match has more such pages, of which only the players' fields
/// are used. What follows them is ballast.
struct Witness {
  static constexpr std::uint32_t kPlayersPerPage = 6;
  static constexpr std::uint32_t kTicksKept = 64;
  static constexpr std::uint32_t kInputsKept = 32;

  /// Of one input that was applied.
  struct Receipt {
    std::uint16_t seq = 0;
    std::uint16_t marks = 0;  ///< The sum of mark_of for each time that it was.
  };

  std::uint32_t tick = 0;
  /// From this tick on, the match ends on any tick with one chance in eight. Which one depends on every
  /// input so far, so a rewind can undo the end.
  std::uint32_t may_end_at = 0;
  std::uint32_t fails_at = 0;  ///< Stepping this tick breaks a limit of game.h.
  std::uint32_t ended_at = 0;
  std::uint32_t ending_chain = 0;
  std::uint32_t ballast_bytes : 24 = 0;
  std::uint32_t further_pages : 8 = 0;
  std::uint32_t audience = 0;  ///< In a view. In a state, only a glitch changes it.
  /// By tick: the hash of all that happened up to it.
  std::array<std::uint32_t, kTicksKept> chains{};
  std::array<std::uint32_t, kPlayersPerPage> joined_at{};                    ///< The latest time, by player.
  std::array<std::array<Receipt, kInputsKept>, kPlayersPerPage> receipts{};  ///< By player, then by seq.
  std::array<std::uint32_t, kPlayersPerPage> commands{};  ///< By player: with_command of all so far.
  std::uint32_t orders = 0;  ///< The sum of with_command(0, tick, kind, bytes) over the backend's orders.

  [[nodiscard]] std::uint32_t chain_at(std::uint32_t at) const { return chains[at % kTicksKept]; }
  /// The page that has a player's fields, at slot_of(player).
  [[nodiscard]] const Witness& page_of(std::size_t player) const { return this[player / kPlayersPerPage]; }
  Witness& page_of(std::size_t player) { return this[player / kPlayersPerPage]; }
  static std::size_t slot_of(std::size_t player) { return player % kPlayersPerPage; }
};

std::uint16_t mark_of(std::uint32_t tick, const tw_input& input);

std::uint32_t with_command(std::uint32_t hash, std::uint32_t tick, std::uint32_t number, ByteView bytes);

struct WitnessRules {
  std::uint32_t tick_rate = 60;
  tw_scope view_scope = TW_SCOPE_EVERYONE;
  /// Changes all over every few ticks, and is in views: enough of it splits frames and snapshots.
  std::uint32_t ballast_bytes = 0;
  bool has_public_view = false;
  bool marks_writes = false;
  std::uint32_t players_max = Witness::kPlayersPerPage;
  /// After the ballast, and in no view. They never change, and do not compress.
  std::uint32_t hidden_bytes = 0;
  bool shares_world = false;

  [[nodiscard]] std::uint32_t further_pages() const { return (players_max - 1) / Witness::kPlayersPerPage; }
  [[nodiscard]] std::uint32_t view_bytes() const {
    return (1 + further_pages()) * std::uint32_t{sizeof(Witness)} + ballast_bytes;
  }
};

std::shared_ptr<const Game> make_witness_game(const WitnessRules& rules);
std::unique_ptr<Executor::Globals> make_witness_globals();

/// Makes one step of `tick` come out wrong, at whichever seat makes it after `right_steps` others. Only the
/// state's hash shows it.
void plant_glitch(std::uint32_t tick, unsigned right_steps);
/// Makes every step come out differently at every seat, in the same way.
void make_noisy(bool noisy);
/// While it is set, steps come out wrong in a way that views show. It is for the turn of a client.
void lead_astray(bool astray);

/// How the game departs from its usual self, on this thread and while one of these lives.
struct Quirks {
  /// For everyone, in every tick, in place of the usual few.
  std::uint32_t events_per_tick = 0;
  std::uint8_t event_bytes = 8;
  /// A step fails if it is given this input, as a player and a seq.
  std::optional<std::pair<std::uint8_t, std::uint32_t>> poison{};
  std::uint32_t view_fails_from = 0;  ///< A tick, if not 0.
  std::uint32_t fills_table_at = 0;   ///< Likewise. Later steps fail without that global.
  bool hides_table = false;           ///< As if it were on the heap, where no primer shows it.
};
class QuirkyGame {
 public:
  explicit QuirkyGame(const Quirks& quirks);
  ~QuirkyGame();
  QuirkyGame(const QuirkyGame&) = delete;
  QuirkyGame& operator=(const QuirkyGame&) = delete;
};

/// The steps made on this thread since the last call.
std::int64_t take_step_count();
/// For another game, whose step takes as long as so many of Witness's.
void count_steps(std::int64_t steps);

/// The match's blob of setup.
Bytes witness_setup(const WitnessRules& rules, std::uint32_t may_end_at = 0xffffffff,
                    std::uint32_t fails_at = 0);

}  // namespace tw::sim
