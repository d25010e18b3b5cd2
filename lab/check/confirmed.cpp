#include <algorithm>

#include "lab/check/replay.h"
#include "lab/check/rules.h"

namespace tw::check {
namespace {

/// Far beyond any match, so that a wild tick in a history is a finding and not a hang.
constexpr std::int64_t kMatchSecondsMax = 24 * 3600;

class Comparison {
 public:
  Comparison(const Facts& facts, Notebook& notebook)
      : facts_(facts), notebook_(notebook), sight_(facts.confirmed.begin()), event_(facts.events.begin()) {}

  Tick run() {
    const SavedClaim* result = facts_.saved.empty() ? nullptr : &facts_.saved.front();
    Tick last = facts_.confirmed.empty() ? Tick{} : facts_.confirmed.back().tick;
    if (result) check_nothing_follows(result->final_tick, last);
    if (result && !game_broke(result->reason)) last = result->final_tick;
    last = std::min(last, Tick{} + kMatchSecondsMax * facts_.tick_rate());

    bool outcome_agrees = false;
    try {
      Replay replay(facts_, 1);
      bool agrees = views_agree(replay);
      while (agrees && replay.tick() < last) {
        check_next_orders_precede_the_end(replay);
        agrees = events_agree(replay) && views_agree(replay);
      }
      if (agrees && result && !game_broke(result->reason)) outcome_agrees = check_outcome(replay, *result);
    } catch (const ReplayError& error) {
      if (!facts_.in_doubt(verified_, verified_ + 1)) notebook_.broken(Promise::kOnce, "{}", error.what());
    }
    if (result) ++notebook_.counts(outcome_agrees).results;
    count();
    return verified_;
  }

 private:
  void check_nothing_follows(Tick final_tick, Tick last_confirmed) {
    if (last_confirmed > final_tick) {
      notebook_.broken(Promise::kOneHistory, "tick {} was confirmed, yet the result ends at {}",
                       last_confirmed, final_tick);
    }
    for (const history::Ordered& order : facts_.history.orders) {
      if (order.tick <= final_tick) continue;
      notebook_.broken(Promise::kOnce, "an order was applied at tick {}, yet the result ends at {}",
                       order.tick.value_or(Tick{}), final_tick);
    }
    for (std::size_t player = 0; player < facts_.inputs.size(); ++player) {
      for (const InputFact& input : facts_.inputs[player]) {
        if (!input.accepted() || input.landing() <= final_tick) continue;
        notebook_.broken(Promise::kOnce,
                         "player {} had an input applied at tick {}, yet the result ends at {}", player,
                         input.landing(), final_tick);
      }
      for (const CommandFact& command : facts_.commands[player]) {
        if (command.tick <= final_tick) continue;
        notebook_.broken(Promise::kOnce,
                         "player {} had a command applied at tick {}, yet the result ends at {}", player,
                         command.tick.value_or(Tick{}), final_tick);
      }
    }
  }

  void check_next_orders_precede_the_end(const Replay& replay) {
    const Tick next = replay.tick() + 1;
    if (std::ranges::count(facts_.history.orders, std::optional(next), &history::Ordered::tick) != 0 &&
        (verified_ == replay.tick() || is_certain(replay.tick())) &&
        facts_.game.is_over(replay.state()) == true)
      notebook_.broken(Promise::kOnce, "an order was applied at tick {}, when the game was over", next);
  }

  /// Whether a difference at `tick` can only be the relays' doing.
  [[nodiscard]] bool is_certain(Tick tick) const { return !facts_.in_doubt(verified_, tick); }

  bool views_agree(Replay& replay) {
    bool seen = false;
    for (; sight_ != facts_.confirmed.end() && sight_->tick == replay.tick(); ++sight_) {
      const history::ViewHash expected = replay.view(sight_->audience);
      seen = true;
      if (expected == sight_->view) continue;
      if (is_certain(replay.tick())) {
        notebook_.broken(
            Promise::kOnce,
            "confirmed tick {} is {:016x}, but the acknowledged inputs give {:016x}; tick {} agreed",
            replay.tick(), sight_->view, expected, verified_);
      }
      return false;
    }
    if (seen) verified_ = replay.tick();
    return true;
  }

  /// Steps the replay. Each announcement must be of an event of its own.
  bool events_agree(Replay& replay) {
    emitted_.clear();
    for (const tw_game_event& event : replay.step()) {
      emitted_.push_back(history::hash_view({event.bytes, event.size}));
    }
    for (; event_ != facts_.events.end() && event_->second.tick <= replay.tick(); ++event_) {
      if (event_->second.kind != MatchEvent::Kind::kGame) continue;
      const auto found = std::ranges::find(emitted_, event_->second.bytes);
      if (found == emitted_.end()) {
        if (is_certain(replay.tick())) {
          notebook_.broken(Promise::kOnce,
                           "event {} was announced for tick {}, but the replay has no such one",
                           event_->first, event_->second.tick);
        }
        return false;
      }
      emitted_.erase(found);
    }
    return true;
  }

  bool check_outcome(const Replay& replay, const SavedClaim& result) {
    const std::string expected = facts_.game.outcome(replay.state()).value_or("");
    if (same_outcome(expected, result.outcome)) return true;
    if (verified_ == replay.tick() || is_certain(replay.tick())) {
      notebook_.broken(Promise::kSavedAndResumed, "the saved outcome is {}, but the replay gives {}",
                       result.outcome, expected);
    }
    return false;
  }

  void count() {
    std::optional<Tick> previous;
    for (const Sight& sight : facts_.confirmed) {
      if (std::exchange(previous, sight.tick) == sight.tick) continue;
      ++notebook_.counts(sight.tick <= verified_).confirmed_ticks;
    }
    for (const std::vector<InputFact>& inputs : facts_.inputs) {
      for (const InputFact& input : inputs) {
        ++notebook_.counts(input.verdict && input.landing() <= verified_).inputs;
      }
    }
    for (const std::vector<CommandFact>& commands : facts_.commands) {
      for (const CommandFact& command : commands)
        ++notebook_.counts(command.tick && *command.tick <= verified_).commands;
    }
  }

  const Facts& facts_;
  Notebook& notebook_;
  std::vector<Sight>::const_iterator sight_;
  std::map<EventNumber, history::Announced>::const_iterator event_;
  std::vector<history::ViewHash> emitted_;
  Tick verified_;
};

}  // namespace

Tick check_confirmed(const Facts& facts, Notebook& notebook) {
  return Comparison(facts, notebook).run();
}

}  // namespace tw::check
