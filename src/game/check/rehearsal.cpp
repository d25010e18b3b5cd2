#include "game/check/rehearsal.h"

#include <fmt/format.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "game/check/stage.h"
#include "protocol/delta.h"
#include "protocol/terms.h"

namespace tw::rehearsal {
namespace {

constexpr std::string_view kAgain =
    "when it was played again: look for a global or a static that changes, rand(), a clock, or memory that "
    "is read before it is set (a struct's padding too)";
constexpr std::string_view kMoved =
    "at another address: look for a pointer in the state, or an order taken from addresses";

class Rehearsal {
 public:
  Rehearsal(const Game& game, const GameSetup& setup, Manners manners)
      : window_ticks_(window_ticks(game.table().tick_rate)),
        home_(game, setup),
        away_(game, setup),
        cast_(game, setup, manners),
        recording_{.setup = setup} {}

  Recording run(std::size_t ticks) && {
    recent_.emplace_back(home_.scene().size());
    home_.open();
    record();
    recent_.pop_front();
    home_.open();
    home_.expect(recent_.back(), kAgain);
    away_.open();
    away_.expect(recent_.back(), kMoved);

    while (!home_.is_over() && recording_.turns.size() < ticks &&
           recording_.scene_bytes < kRecordingBytesMax) {
      advance();
    }
    recording_.ended = home_.is_over();
    if (recording_.ended) play_past_the_end();
    return std::move(recording_);
  }

 private:
  void advance() {
    home_.play(recording_.turns.emplace_back(cast_.next(home_.players_views())));
    record();
    rewind(home_, kAgain);
    rewind(away_, kMoved);
  }

  void record() {
    if (!nlohmann::json::accept(home_.outcome())) {
      throw Flaw(
          fmt::format("tick {}: the outcome is not JSON: {:.200}", recording_.turns.size(), home_.outcome()));
    }
    const ByteView delta = write_delta(recent_.back(), home_.scene(), scratch_);
    recording_.scenes.emplace_back(delta.begin(), delta.end());
    recording_.scene_bytes += delta.size();
    recent_.push_back(home_.scene());
    if (recent_.size() > window_ticks_ + 2) recent_.pop_front();
  }

  /// Every depth takes its turn. As on a relay, the first tick is stepped without its inputs, and then
  /// again when they have come.
  void rewind(Stage& stage, std::string_view circumstance) {
    const std::size_t depth = 1 + (recording_.turns.size() - 1) % (recent_.size() - 1);
    const std::span<const Turn> turns = std::span(recording_.turns).last(depth);
    auto scene = recent_.end() - static_cast<std::ptrdiff_t>(depth) - 1;
    stage.restore(*scene);
    stage.play({.number = turns.front().number, .presence = turns.front().presence});
    stage.restore(*scene);
    for (const Turn& turn : turns) {
      stage.play(turn);
      stage.expect(*++scene, circumstance);
    }
  }

  /// A relay steps on until the end is sealed, and then through the inputs that were stamped ahead.
  void play_past_the_end() {
    const std::size_t last_tick = recording_.turns.size();
    const std::string outcome = home_.outcome();
    for (std::uint32_t extra = 0; extra < 3 * window_ticks_; ++extra) {
      advance();
      if (home_.is_over() && home_.outcome() == outcome) continue;
      throw Flaw(fmt::format(
          "tick {}: the result changed after the match was over at tick {}\n  from {:.200}\n  to {:.200}",
          recording_.turns.size(), last_tick, outcome, home_.is_over() ? home_.outcome() : "not over"));
    }
  }

  const std::uint32_t window_ticks_;
  Stage home_;
  Stage away_;
  Cast cast_;
  Recording recording_;
  std::deque<Bytes> recent_;  ///< The scenes that a rewind can reach, the newest last.
  Bytes scratch_;
};

}  // namespace

Recording rehearse(const Game& game, const GameSetup& setup, Manners manners, std::size_t ticks) {
  return Rehearsal(game, setup, manners).run(ticks);
}

void replay(const Game& game, const Recording& recording, std::string_view circumstance) {
  Stage stage(game, recording.setup);
  Bytes expected(stage.scene().size());
  for (std::size_t tick = 0; tick < recording.scenes.size(); ++tick) {
    if (tick == 0) {
      stage.open();
    } else {
      stage.play(recording.turns[tick - 1]);
    }
    if (!apply_delta(recording.scenes[tick], expected))
      throw Flaw("the game's sizes differ between processes");
    stage.expect(expected, circumstance);
  }
}

}  // namespace tw::rehearsal
