// A match's diaries, merged into one account. Contradictions between or within them are noted on the way.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "lab/check/findings.h"
#include "lab/history/history.h"

namespace tw::check {

/// How long an unknown input or command may take to land, and then to show in a view.
inline constexpr std::int64_t kDoubtSeconds = to_ms(kPlayerTimeout) / 1000 + 2;

/// Of two frames, the one at the greater position was published later, unless the other was held back.
struct Position {
  Epoch epoch;
  Tick head;

  auto operator<=>(const Position&) const = default;
};

struct InputFact {
  Input input;
  std::size_t diary = 0;  ///< That submitted it.
  Position submitted_after;
  Instant submitted_at;
  /// When its authority was first handed a copy, in order or not. Another relay may have passed one on
  /// sooner.
  std::optional<Instant> delivered;

  std::optional<Verdict> verdict;
  /// When the verdict was first heard, and the frame that it came with, if it came with one.
  Instant judged_at = kNever;
  std::optional<Position> judged_with;
  history::ViewHash judged_with_view = 0;
  /// If it came apart from any frame: the next one that its player got.
  std::optional<Position> next_frame;
  history::ViewHash next_view = 0;
  /// Sight::made_by, of the first of those two frames that there is.
  Tick told_by;

  [[nodiscard]] bool accepted() const { return verdict && is_accepted(verdict->fate); }
  /// Going by the newest frame that its client had.
  [[nodiscard]] bool may_be_far_ahead(std::uint32_t tick_rate) const {
    return input.stamp > submitted_after.head + ahead_ticks_max(tick_rate);
  }
  /// An accepted input had reached the authority by the time that this tick was due.
  [[nodiscard]] Tick arrival() const { return input.stamp + verdict->late_ticks; }
  /// The tick that an accepted input is applied at.
  [[nodiscard]] Tick landing() const {
    return verdict->fate == Fate::kMoved ? input.stamp + verdict->late_ticks : input.stamp;
  }
};

/// An acknowledged input, at the tick where it belongs.
struct Landed {
  Tick tick;
  const InputFact* fact = nullptr;
  tw_input input{};
};

/// A relay was handed a run of a client's inputs.
struct Delivery {
  Instant earliest;
  Instant at;  ///< At the latest.
  RelayId relay{};
  InputSeq first;
  InputSeq last;
  std::size_t diary = 0;
};

struct CommandFact {
  Bytes bytes;
  Instant sent;
  Tick confirmed_before;     ///< The newest that its client had then.
  std::optional<Tick> tick;  ///< Its verdict.
  Instant judged_at = kNever;
  bool judged_by_result = false;  ///< As its client closed. If it was refused, no relay need have seen it.

  [[nodiscard]] bool applied() const { return tick && *tick != Tick{}; }
};

/// A view that some player was shown.
struct Sight {
  Tick tick;
  std::uint8_t audience = 0;
  history::ViewHash view = 0;
  Epoch epoch;           ///< If it is provisional.
  Instant at;            ///< The earliest time at which anybody knew that it had been published.
  bool untimed = false;  ///< It may have been published at any time before that.
  /// The match's head was no later than this. It is past `tick` only if the player may have been held back.
  Tick made_by{};
  std::uint32_t viewers = 0;  ///< If it is provisional: one bit for each player who was shown it.
};

/// What one client lived through.
struct Stay {
  PlayerIndex player = 0;
  Instant joined = kNever;
  Instant stopped = kNever;
  Position newest;
  Instant newest_at = kLongAgo;
  Tick confirmed;
  Tick confirmed_behind_head;  ///< The last that came in a frame with a later head.
  bool untimed = false;        ///< See history::Untimed.
  bool notes_deliveries = false;
};

/// Somebody was told that the result is saved.
struct SavedClaim {
  Instant at;
  EndReason reason = EndReason::kFinished;
  Tick final_tick;
  std::string outcome;
  bool by_api = false;
};

struct Facts {
  const history::MatchHistory& history;
  const Game& game;

  std::vector<Stay> stays{};                         ///< One for each diary.
  std::vector<std::vector<InputFact>> inputs{};      ///< By player, then by seq.
  std::vector<std::vector<CommandFact>> commands{};  ///< By player, then by number.
  std::vector<std::vector<Delivery>> deliveries{};   ///< By player, if the match changed hands.
  std::vector<Landed> landed{};                      ///< As landed_inputs() gives them.
  std::vector<Sight> confirmed{};                    ///< Distinct, by tick.
  std::vector<Sight> provisional{};                  ///< Distinct, by tick.
  std::map<EventNumber, history::Announced> events{};
  std::vector<SavedClaim> saved{};  ///< By time.
  /// Spans of ticks that may hold a join, a leave, an input, a command or an order of commands which no diary
  /// can vouch for.
  std::vector<std::pair<Tick, Tick>> doubts{};

  [[nodiscard]] std::uint32_t tick_rate() const { return game.table().tick_rate; }
  [[nodiscard]] std::uint32_t window() const { return window_ticks(tick_rate()); }
  [[nodiscard]] std::uint8_t audience_of(PlayerIndex player) const;
  [[nodiscard]] bool in_doubt(Tick from, Tick to) const;
};

Facts gather_facts(const history::MatchHistory& history, const Game& game, Notebook& notebook);

}  // namespace tw::check
