#include <algorithm>

#include "lab/check/clocks.h"
#include "lab/check/rules.h"

namespace tw::check {
namespace {

/// A verdict needs a commit, and a frame that shows its tick. Neither takes this long while frames flow.
constexpr Duration kVerdictWaitMax = 1s;

class WindowCheck {
 public:
  WindowCheck(const Facts& facts, const MatchClocks& clocks, PlayerIndex player, Notebook& notebook)
      : facts_(facts), clocks_(clocks), player_(player), notebook_(notebook) {}

  void run() {
    for (const InputFact& input : facts_.inputs[player_]) {
      if (input.verdict) check_choice(input);
      if (input.delivered) {
        const bool checked = !troubled(facts_, *input.delivered) &&
                             (input.verdict ? check_timely(input) : check_unanswered(input));
        ++notebook_.counts(checked).deliveries;
      }
      if (input.accepted()) passed_ = std::max(passed_, input.input.stamp);
      if (input.verdict && input.verdict->fate != Fate::kApplied) hold_later_ones(input);
      ++seq_;
    }
  }

 private:
  void check_choice(const InputFact& input) {
    const bool may_move = input.input.if_late == IfLate::kMove;
    if (input.verdict->fate == Fate::kMoved && !may_move) {
      notebook_.broken(Promise::kWindow, "player {}'s seq {} was moved against its wish", player_, seq_);
    }
  }

  /// Only if one epoch spans the input's whole life is it known which authority decided it.
  static bool has_one_judge(const InputFact& input) {
    return input.judged_with && input.judged_with->epoch == input.submitted_after.epoch;
  }

  /// An input has arrived only when those before it have. Any that was applied came inside its own window,
  /// and so inside theirs. Of the rest, the relay's word is taken only if no delivery is known.
  void hold_later_ones(const InputFact& input) {
    if (input.delivered && has_one_judge(input) && !troubled(facts_, *input.delivered)) {
      held_until_ = std::max(held_until_, *input.delivered);
    } else if (input.verdict->late_ticks > 0) {
      late_until_ = std::max(late_until_, input.arrival());
    }
  }

  bool check_timely(const InputFact& input) {
    const Epoch epoch = input.submitted_after.epoch;
    if (!clocks_.knows(epoch) || !has_one_judge(input)) return false;
    if (is_justified(input)) return true;
    if (late_until_ > input.input.stamp + facts_.window()) return false;
    const std::optional<Instant> due = clocks_.earliest_due(epoch, input.input.stamp);
    if (!due) return false;
    const Duration lateness = std::max(*input.delivered, held_until_) - *due;
    if (lateness < kRewindWindow) {
      notebook_.broken(Promise::kWindow,
                       "player {}'s seq {} was delivered {} ms after tick {} was due, yet not applied there",
                       player_, seq_, to_ms(lateness - kClockSlack), input.input.stamp);
    }
    return true;
  }

  /// Whether the verdict is one that an input which came in time can get.
  [[nodiscard]] bool is_justified(const InputFact& input) const {
    const Tick stamp = input.input.stamp;
    switch (input.verdict->fate) {
      case Fate::kApplied:
        return true;
      case Fate::kTooFarAhead:
        return input.may_be_far_ahead(facts_.tick_rate());
      case Fate::kOutOfOrder:
        return stamp <= passed_ || joins_after(stamp);
      case Fate::kMatchOver:
        return facts_.saved.empty() || stamp > facts_.saved.front().final_tick ||
               (stamp <= passed_ && input.judged_with->head >= facts_.saved.front().final_tick) ||
               may_have_broken_the_game(stamp);
      default:
        return false;
    }
  }

  /// It asked for a rewind into ticks that had been shown, and that the match then ended on.
  [[nodiscard]] bool may_have_broken_the_game(Tick stamp) const {
    const SavedClaim& result = facts_.saved.front();
    return game_broke(result.reason) && stamp + facts_.window() >= result.final_tick;
  }

  [[nodiscard]] bool joins_after(Tick stamp) const {
    return facts_.in_doubt(stamp, stamp + facts_.tick_rate()) ||
           std::ranges::any_of(facts_.events, [&](const auto& numbered) {
             const history::Announced& event = numbered.second;
             return event.kind == MatchEvent::Kind::kJoined && event.player == player_ && event.tick >= stamp;
           });
  }

  bool check_unanswered(const InputFact& input) {
    const Stay& stay = facts_.stays[input.diary];
    const Duration waited = stay.newest_at - *input.delivered;
    if (stay.newest.epoch != input.submitted_after.epoch || waited < kVerdictWaitMax) return false;
    // While a fault keeps it from committing, a match goes on for less than a second.
    const auto meanwhile = [&](const history::Trouble& fault) {
      return fault.until > *input.delivered && fault.from < *input.delivered + kVerdictWaitMax;
    };
    if (stay.newest.head < input.input.stamp + facts_.tick_rate() &&
        std::ranges::any_of(facts_.history.setbacks, meanwhile))
      return false;
    const auto held_it_up = [&](const history::Trouble& trouble) {
      return trouble.lapse && meanwhile(trouble);
    };
    if (std::ranges::any_of(facts_.history.troubles, held_it_up)) return false;
    notebook_.broken(Promise::kWindow,
                     "player {}'s seq {} was delivered, and frames came for {} ms more without its verdict",
                     player_, seq_, to_ms(waited));
    return true;
  }

  const Facts& facts_;
  const MatchClocks& clocks_;
  PlayerIndex player_;
  Notebook& notebook_;
  InputSeq seq_;
  Instant held_until_ = kLongAgo;  ///< The last delivery of an input that was not applied.
  Tick late_until_;  ///< The tick that was next due when the last late input came, of those with no delivery.
  Tick passed_;      ///< The newest stamp that was accepted.
};

}  // namespace

bool troubled(const Facts& facts, Instant at) {
  return std::ranges::any_of(facts.history.troubles, [&](const history::Trouble& trouble) {
    return !trouble.must_resume && trouble.from - kRewindWindow <= at && at <= trouble.until + kRewindWindow;
  });
}

void check_window(const Facts& facts, Notebook& notebook) {
  const MatchClocks clocks(facts);
  for (std::size_t player = 0; player < facts.inputs.size(); ++player) {
    WindowCheck(facts, clocks, static_cast<PlayerIndex>(player), notebook).run();
  }
}

}  // namespace tw::check
