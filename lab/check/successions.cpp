// Promise 2 across a change of authority. Players cannot see the log that a successor inherited, but it
// cannot have closed a tick whose window ended after the predecessor had written its last record.
#include <algorithm>

#include "lab/check/clocks.h"
#include "lab/check/rules.h"

namespace tw::check {
namespace {

/// When the successor was first handed an input, by the client that submitted it.
std::optional<Instant> reached(std::span<const Delivery> deliveries, std::span<const InputFact> inputs,
                               InputSeq seq, RelayId successor) {
  const InputFact& input = inputs[seq.value];
  const auto found = std::ranges::find_if(deliveries, [&](const Delivery& delivery) {
    return delivery.relay == successor && delivery.diary == input.diary && delivery.first <= seq &&
           seq <= delivery.last;
  });
  return found == deliveries.end() ? std::nullopt : std::optional(found->at);
}

/// An input arrives when those before it have. Their verdicts vouch for the ones that came within its window.
std::optional<Instant> arrival_of(const Facts& facts, std::size_t player, InputSeq seq, RelayId successor) {
  const std::span inputs(facts.inputs[player]);
  const Tick last_chance = inputs[seq.value].input.stamp + facts.window();
  const auto came_later = [&](const InputFact& input) {
    return input.verdict && input.verdict->late_ticks > 0 && input.arrival() > last_chance;
  };
  for (Instant latest = kLongAgo;; seq = seq - 1) {
    const std::optional<Instant> at = reached(facts.deliveries[player], inputs, seq, successor);
    if (!at) return std::nullopt;
    latest = std::max(latest, *at);
    if (seq == InputSeq{} || !came_later(inputs[seq.value - 1])) return latest;
  }
}

/// Whether an earlier authority can have closed the input's tick without it, as its window ended. One that
/// never served cannot if it had been handed the input by then.
bool may_have_missed(const Facts& facts, const history::Succession& succession, std::size_t player,
                     InputSeq seq, Instant window_end) {
  bool writer_had_it = false;
  for (const history::Succession& step : facts.history.successions) {
    if (step.previous_epoch != succession.previous_epoch || step.epoch > succession.epoch) continue;
    if (window_end <= step.log_ended_by && !writer_had_it) return true;
    writer_had_it = arrival_of(facts, player, seq, step.relay).value_or(kNever) < window_end;
  }
  return false;
}

/// Whether the successor has to play through the tick. Its log may end a window short of what was shown.
bool is_in_the_pause(const Facts& facts, const MatchClocks& clocks, const history::Succession& succession,
                     Tick tick) {
  return clocks.knows(succession.previous_epoch) &&
         tick + facts.window() < clocks.newest_head(succession.previous_epoch) + kOutageTicksMax;
}

/// Whether the predecessor had sent anybody a frame that rules out its finding the input too far ahead.
bool was_within_reach(const Facts& facts, const history::Succession& succession, const InputFact& input) {
  return std::ranges::any_of(facts.provisional, [&](const Sight& frame) {
    return frame.epoch == succession.previous_epoch && frame.at <= input.submitted_at &&
           input.input.stamp <= frame.tick + ahead_ticks_max(facts.tick_rate());
  });
}

/// Whether a predecessor can rightly have found it too far ahead. A successor delivers the verdicts in its
/// log too. It may itself have passed the input on, while it was a standby.
bool may_have_inherited_refusal(const Facts& facts, const history::Succession& succession, std::size_t player,
                                InputSeq seq) {
  const InputFact& input = facts.inputs[player][seq.value];
  return input.may_be_far_ahead(facts.tick_rate()) &&
         std::ranges::any_of(facts.deliveries[player], [&](const Delivery& delivery) {
           return delivery.diary == input.diary && delivery.first <= seq && seq <= delivery.last &&
                  delivery.earliest < succession.log_ended_by &&
                  (delivery.relay != succession.relay || !was_within_reach(facts, succession, input));
         });
}

void check_player(const Facts& facts, const MatchClocks& clocks, const history::Succession& succession,
                  std::size_t player, Notebook& notebook) {
  for (InputSeq seq; seq.value < facts.inputs[player].size(); ++seq) {
    const InputFact& input = facts.inputs[player][seq.value];
    if (!input.judged_with || input.judged_with->epoch != succession.epoch ||
        input.submitted_after.epoch == succession.epoch) {
      continue;
    }
    const Tick stamp = input.input.stamp;
    const Fate fate = input.verdict->fate;
    const bool lost = fate == Fate::kTooLate || fate == Fate::kMoved ||
                      (fate == Fate::kTooFarAhead && is_in_the_pause(facts, clocks, succession, stamp));
    const bool may_be_inherited =
        lost && fate == Fate::kTooFarAhead && may_have_inherited_refusal(facts, succession, player, seq);
    const std::optional<Instant> arrival =
        lost ? arrival_of(facts, player, seq, succession.relay) : std::nullopt;
    const std::optional<Instant> was_due =
        arrival ? clocks.earliest_due(succession.previous_epoch, stamp) : std::nullopt;
    // A client with no frame yet names no epoch. What it submits to a successor that already serves is no
    // inherited input, and like any other it may have met a full socket.
    const bool may_be_dropped = arrival && input.submitted_after.epoch == Epoch{} &&
                                clocks.served_by(succession.epoch, input.submitted_at) &&
                                troubled(facts, *arrival);
    const bool known =
        !lost || (was_due && clocks.knows(succession.epoch) && !may_be_dropped && !may_be_inherited);
    ++notebook.counts(known).inherited_inputs;
    if (!known || !lost) continue;

    const bool may_be_closed = may_have_missed(facts, succession, player, seq, *was_due + kRewindWindow) ||
                               stamp + facts.window() <= clocks.newest_head(succession.previous_epoch);
    // A successor whose clock ran ahead of its predecessor's would have cut the window short.
    const Instant is_due = clocks.earliest_due(succession.epoch, stamp).value_or(*was_due);
    const Duration lateness = *arrival - std::max(*was_due, is_due);
    if (may_be_closed || lateness >= kRewindWindow) continue;
    ++notebook.counts(true).window_losses;
    notebook.broken(
        Promise::kWindow,
        "player {}'s seq {} reached the authority of epoch {} {} ms after tick {} was due, and lost "
        "its tick, though the inherited log cannot have closed it: it was called {}",
        player, seq, succession.epoch, to_ms(lateness - kClockSlack), stamp,
        fate == Fate::kTooFarAhead ? "too far ahead"
                                   : fmt::format("{} ticks late", input.verdict->late_ticks));
  }
}

}  // namespace

void check_successions(const Facts& facts, Notebook& notebook) {
  if (facts.history.successions.empty()) return;
  const MatchClocks clocks(facts);
  for (const history::Succession& succession : facts.history.successions) {
    for (std::size_t player = 0; player < facts.inputs.size(); ++player)
      check_player(facts, clocks, succession, player, notebook);
  }
}

}  // namespace tw::check
