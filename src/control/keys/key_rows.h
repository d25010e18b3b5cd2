// What binds a creation's key to one match. The key's homes store it as rows among the results. A row never
// changes, so repair, custody and expiry need not tell it from a result.
//
// A key has up to two rows for each ballot: a *claim*, and then a *binding* by whoever won the claim.
// See keyed_creations.h.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "control/repair/id_range.h"
#include "game/game.h"
#include "spec/match_spec.h"

namespace tw {

/// A hash of what a creation asked for.
using CreationContent = std::array<std::uint8_t, 12>;

namespace control {

/// Twice the ballot, and one more for its binding.
using KeyRank = std::uint32_t;

constexpr bool is_binding(KeyRank rank) {
  return rank % 2 == 1;
}

constexpr MatchId row_id(const CreationKey& key, KeyRank rank) {
  MatchId id;
  std::ranges::copy(key, id.bytes.begin());
  for (std::size_t at = id.bytes.size(); at > key.size(); rank >>= 8)
    id.bytes[--at] = static_cast<std::uint8_t>(rank);
  return id;
}

constexpr KeyRank rank_of(const MatchId& row) {
  return static_cast<KeyRank>(word_at(row, 8));
}

/// A row begins with one of these, where a result has its version.
inline constexpr std::uint8_t kClaimMark = 0x81;
inline constexpr std::uint8_t kBindingMark = 0x82;

/// The rest of the first answer, which a later mesh file may not let us work out again.
struct BindingDetails {
  std::string game_name;
  std::uint16_t worst_rtt_ms = 0;
  bool far_flung = false;

  void fields(auto& io) { io(game_name, worst_rtt_ms, far_flung); }
};

/// What a repeat cannot tell from its own request. Stored rows fix these bytes.
struct Binding {
  CreationContent content{};
  MatchId match;
  std::vector<RelayId> seats;  ///< At its birth.
  bool whole = false;
  SecretMark secret_mark{};
  std::uint64_t seed = 0;
  GameVersion game{};
  std::uint8_t tick_rate = 0;
  std::uint16_t view_bytes = 0;
  std::optional<BindingDetails> details{};  ///< Rows of 0.6.0 have none.
  std::uint32_t dialect = 0;

  void fields(auto& io) {
    std::uint8_t mark = kBindingMark;
    io(mark, content, match, seats, whole, secret_mark, seed, game, tick_rate, view_bytes);
    marked_part(io, 1, details.has_value(), details);
    marked_part(io, 2, dialect != 0, dialect);
    io.require(mark == kBindingMark && !seats.empty());
  }
};

/// To a key's homes: store this row unless there is one of that rank, and then say what there is.
struct PutKeyRow {
  std::uint64_t question = 0;
  std::uint64_t layout = 0;
  CreationKey key{};
  KeyRank rank = 0;
  std::optional<Binding> binding{};

  void fields(auto& io) {
    io(question, Fixed<8>(layout), key, rank, binding);
    io.require(binding.has_value() == is_binding(rank));
  }
};

/// Only from a home that is caught up under that layout.
struct KeyRows {
  std::uint64_t question = 0;
  KeyRank top = 0;
  bool granted = false;                 ///< The claim of the asker's rank is the asker's.
  KeyRank bound = 0;                    ///< Of the highest binding. 0 if there is none.
  std::optional<Binding> binding{};     ///< That one, unless it has expired.
  std::vector<std::uint64_t> stints{};  ///< Of each home, as this one knows them. 0 if it does not.

  void fields(auto& io) { io(question, top, granted, bound, binding, stints); }
};

}  // namespace control
}  // namespace tw
