// A provisional view is known only by its hash, so the inputs in it are found by trial: leave some out,
// replay, and compare. The verdicts say in which tick each input came, which makes the first guess
// nearly always right. A view that no guess explains is counted, and is no violation: a deposed
// authority may have shown inputs that were never committed. For the same reason a view is convicted
// only if no such inputs can give it.
#include <algorithm>
#include <bit>

#include "lab/check/replay.h"
#include "lab/check/rules.h"
#include "lab/check/timetable.h"
#include "match/deferral.h"

namespace tw::check {
namespace {

using Omitted = std::vector<const Landed*>;

/// A timed frame may have been published this much before the time that its recorder worked out.
constexpr Duration kPublicationSlack = 100ms;
/// What a core owed when it stood still is done this soon after it runs again.
constexpr Duration kCatchUpAfterStall = 20ms;
/// Beyond so many, they are tried only one at a time.
constexpr int kBorderlinePlayersMax = 7;
/// Bounds the work on a match whose views cannot be explained.
constexpr std::uint64_t kStepsPerTick = 64;
constexpr std::uint64_t kStepsAtFirst = 100'000;

/// Which inputs a frame holds, going by when they came.
struct Cutoff {
  Tick arrived_by;
  std::int64_t deferred_for = 0;  ///< Ticks since the last long replay.

  /// How many ticks too late an input was for the frame.
  [[nodiscard]] std::int64_t missed_by(const Landed& input) const {
    const bool deferrable = input.fact->arrival() - input.tick > Deferral::kCheapSteps;
    return input.fact->arrival() + (deferrable ? deferred_for : 0) - arrived_by;
  }
};

class Inquiry {
 public:
  /// The frame is taken to have been published no sooner than `published`.
  Inquiry(const Facts& facts, Replay& replay, const Sight& frame, Instant published)
      : facts_(facts),
        replay_(replay),
        frame_(frame),
        published_(published),
        recent_(replay.inputs(frame.tick - (2 * facts.window() - 1), frame.tick)),
        deferrals_(possible_deferrals()),
        made_after_(last_submission_before_head()) {}

  /// Whether the view can be had by leaving out only what it was free to lack.
  bool is_innocent() {
    const auto plainly = [&](std::int64_t deferred) {
      return explains(without_duties(missed({frame_.tick, deferred})));
    };
    if (deferrals_.size() > 1 && std::ranges::any_of(deferrals_, plainly)) return true;
    if (is_explained_as_held_back()) return true;
    for (const int offset : {0, 1, -1, 2, 3}) {
      for (const std::int64_t deferred : deferrals_) {
        if (borderline_explains({frame_.tick + offset, deferred})) return true;
      }
    }
    for (const std::int64_t deferred : deferrals_) {
      for (const Landed& first : recent_) {
        if (!duty(first) && explains(without_duties(from_input_on(first, deferred)))) return true;
      }
    }
    return false;
  }

  /// An input that the view had to hold, and demonstrably lacks.
  const Landed* find_missing() {
    for (const std::int64_t deferred : deferrals_) {
      for (const Landed& input : recent_) {
        if (!duty(input)) continue;
        Omitted alone = missed({frame_.tick, deferred});
        alone.push_back(&input);
        if (const Landed* missing = convicts({alone})) return missing;
        if (const Landed* missing = convicts({from_input_on(input, deferred)})) return missing;
      }
    }
    for (std::uint32_t stale = 0; stale < 2 * facts_.window(); ++stale) {
      if (const Landed* missing = convicts({missed({frame_.tick - stale})})) return missing;
    }
    return nullptr;
  }

  /// The promise by which the view must hold an input, if any.
  [[nodiscard]] std::optional<Promise> duty(const Landed& input) const {
    const InputFact& fact = *input.fact;
    const Position position{frame_.epoch, frame_.tick};
    const std::optional<Position>& owed_from = fact.judged_with ? fact.judged_with : fact.next_frame;
    const bool same_frame =
        owed_from == position && (fact.judged_with ? fact.judged_with_view : fact.next_view) == frame_.view;
    // A player's own heads never fall, so they order its frames even while it is held back.
    const bool own_frame = (frame_.viewers >> input.input.player & 1) != 0;
    const bool later_frame =
        owed_from && *owed_from < position &&
        (own_frame || Position{owed_from->epoch, fact.told_by} < position || fact.judged_at <= made_after_);
    const bool deposed =
        fact.judged_with && fact.judged_with->epoch > frame_.epoch && fact.judged_at < published_;
    if (same_frame || later_frame || deposed) return Promise::kOnce;
    if (input.tick < frame_.tick - facts_.window()) return Promise::kOrder;
    return std::nullopt;
  }

  /// When the newest input that the view demonstrably holds was submitted. Call it once is_innocent() is
  /// true.
  Instant newest_held() {
    const Omitted lacking = explanation_;
    Instant newest = kLongAgo;
    for (std::size_t player = 0; player < facts_.inputs.size(); ++player) {
      // Leave out this player's inputs from the last back. The view needs the last that it cannot do without.
      Omitted omitted = lacking;
      const Landed* needed = nullptr;
      for (std::size_t index = recent_.size(); index-- > 0;) {
        const Landed& input = recent_[index];
        if (input.input.player != player || std::ranges::count(lacking, &input) != 0) continue;
        omitted.push_back(&input);
        if (explains(omitted)) {
          needed = nullptr;
        } else if (needed == nullptr) {
          needed = &input;
        }
      }
      if (needed != nullptr) newest = std::max(newest, needed->fact->submitted_at);
    }
    return newest;
  }

 private:
  Omitted select(auto&& wanted) const {
    Omitted chosen;
    for (const Landed& input : recent_) {
      if (wanted(input)) chosen.push_back(&input);
    }
    return chosen;
  }

  /// Of the inputs that this frame's authority had before its head was due.
  [[nodiscard]] Instant last_submission_before_head() const {
    Instant last = kLongAgo;
    for (const Landed& input : recent_) {
      const InputFact& fact = *input.fact;
      if (fact.submitted_after.epoch == frame_.epoch && fact.judged_with &&
          fact.judged_with->epoch == frame_.epoch && fact.arrival() <= frame_.tick)
        last = std::max(last, fact.submitted_at);
    }
    return last;
  }

  /// Such a view has inputs that came after its own tick was due.
  bool is_explained_as_held_back() {
    for (Tick head = frame_.made_by; head > frame_.tick; head = head - 1) {
      for (std::int64_t deferred = 0; deferred < Deferral::period_ticks(facts_.tick_rate()); ++deferred) {
        if (explains(without_duties(missed({head, deferred})))) return true;
      }
    }
    return false;
  }

  /// How long ago the last long replay may have been, as far as that makes any difference.
  [[nodiscard]] std::vector<std::int64_t> possible_deferrals() const {
    std::vector<std::int64_t> spans{0};
    for (std::int64_t span = 1; span < Deferral::period_ticks(facts_.tick_rate()); ++span) {
      const auto only_then_missed = [&](const Landed& input) {
        const std::int64_t missed_by = Cutoff{frame_.tick, span}.missed_by(input);
        return (missed_by == 1 || missed_by == 2) && missed_by != Cutoff{frame_.tick}.missed_by(input);
      };
      if (std::ranges::any_of(recent_, only_then_missed)) spans.push_back(span);
    }
    return spans;
  }

  [[nodiscard]] Omitted missed(const Cutoff& cutoff) const {
    return select([&](const Landed& input) { return cutoff.missed_by(input) > 0; });
  }

  /// What came late, and one player's inputs from `first` on: the authority takes them in order.
  [[nodiscard]] Omitted from_input_on(const Landed& first, std::int64_t deferred) const {
    return select([&](const Landed& input) {
      return Cutoff{frame_.tick, deferred}.missed_by(input) > 0 ||
             (input.input.player == first.input.player && input.input.seq >= first.input.seq);
    });
  }

  [[nodiscard]] Omitted without_duties(Omitted omitted) const {
    std::erase_if(omitted, [&](const Landed* input) { return duty(*input).has_value(); });
    return omitted;
  }

  bool gives_view(const Guess& guess) { return replay_.view_by(guess, frame_.audience) == frame_.view; }

  bool explains(const Omitted& omitted) {
    if (!gives_view({omitted})) return false;
    explanation_ = omitted;
    return true;
  }

  /// An input that the view had to hold, if the guess omits one, gives the view, and cannot be mended.
  const Landed* convicts(Guess guess) {
    if (!gives_view(guess) || explains(without_duties(guess.omitted))) return nullptr;
    while (true) {
      const auto accused =
          std::ranges::find_if(guess.omitted, [&](const Landed* input) { return duty(*input).has_value(); });
      if (accused == guess.omitted.end()) return nullptr;
      std::optional<Guess> mended = mend(guess, (*accused)->input.player);
      if (!mended) return *accused;
      guess = *std::move(mended);
    }
  }

  /// The same guess with all that the view had to hold of one player's inputs, and any number of its later
  /// ones, if that gives the view too. A view may show only where a player aims now, say, and not how it got
  /// there. The later ones include those that a successor then refused or moved.
  std::optional<Guess> mend(Guess guess, PlayerIndex player) {
    std::erase_if(guess.omitted, [&](const Landed* input) { return input->input.player == player; });
    for (const Landed& input : recent_) {
      if (input.input.player == player && !duty(input)) guess.omitted.push_back(&input);
    }
    if (gives_view(guess)) return guess;

    const std::vector<InputFact>& inputs = facts_.inputs[player];
    for (std::size_t seq = 0; seq < inputs.size(); ++seq) {
      const InputFact& input = inputs[seq];
      if (may_have_been_shown(input)) {
        guess.added.push_back(at_its_stamp(input, player, seq));
      } else if (std::erase_if(guess.omitted, [&](const Landed* held) { return held->fact == &input; }) ==
                 0) {
        continue;
      }
      if (gives_view(guess)) return guess;
    }
    return std::nullopt;
  }

  /// Whether the frame's authority may have applied at its tick an input that was not applied there in the
  /// end.
  [[nodiscard]] bool may_have_been_shown(const InputFact& input) const {
    if (input.input.stamp < frame_.tick - facts_.window() || input.input.stamp > frame_.tick) return false;
    if (!input.verdict) return true;
    return input.verdict->fate != Fate::kApplied &&
           (!input.judged_with || input.judged_with->epoch > frame_.epoch);
  }

  /// A frame is made a moment after its tick is due, so it may hold some inputs that came in the next.
  /// Those of one player came together, as a rule.
  bool borderline_explains(const Cutoff& cutoff) {
    const Omitted late = without_duties(missed(cutoff));
    std::uint32_t players = 0;
    for (const Landed* input : late) {
      if (cutoff.missed_by(*input) == 1) players |= 1U << input->input.player;
    }
    const auto explains_with = [&](std::uint32_t present) {
      Omitted omitted = late;
      std::erase_if(omitted, [&](const Landed* input) {
        return cutoff.missed_by(*input) == 1 && ((present >> input->input.player) & 1) != 0;
      });
      return explains(omitted);
    };
    if (explains_with(0)) return true;
    if (std::popcount(players) > kBorderlinePlayersMax) {
      for (; players != 0; players &= players - 1) {
        if (explains_with(1U << std::countr_zero(players))) return true;
      }
    }
    for (std::uint32_t present = players; present != 0; present = (present - 1) & players) {
      if (explains_with(present)) return true;
    }
    return false;
  }

  const Facts& facts_;
  Replay& replay_;
  const Sight& frame_;
  Instant published_;
  std::span<const Landed> recent_;
  std::vector<std::int64_t> deferrals_;
  Instant made_after_;
  Omitted explanation_;  ///< The last guess that gave the view.
};

/// Returns whether it could convict the frame.
bool accuse(Inquiry& inquiry, const Sight& frame, Notebook& notebook) {
  const Landed* missing = inquiry.find_missing();
  if (missing == nullptr) return false;
  const Promise promise = inquiry.duty(*missing).value_or(Promise::kOnce);
  notebook.broken(promise, "head {} of epoch {} lacks player {}'s seq {} at tick {}, which was {}",
                  frame.tick, frame.epoch, missing->input.player, missing->input.seq, missing->tick,
                  promise == Promise::kOnce ? "already acknowledged" : "then changed outside the window");
  return true;
}

/// A frame is timed by the kernel that receives it. If the core that was to do that, or to send it, stood
/// still until about then, it may have been on its way since that stall began.
Instant left_no_sooner_than(const Facts& facts, const Sight& frame) {
  if (frame.untimed) return kLongAgo;
  Instant left = frame.at;
  for (const history::Trouble& stall : facts.history.setbacks) {
    if (stall.lapse && std::chrono::abs(frame.at - stall.until) <= kCatchUpAfterStall)
      left = std::min(left, stall.from);
  }
  return left - kPublicationSlack;
}

/// Returns whether the view was explained, one way or the other.
bool examine(const Facts& facts, const Timetable& timetable, Replay& replay, const Sight& frame,
             Notebook& notebook) {
  if (replay.view(frame.audience) == frame.view) return true;
  if (replay.steps() > kStepsAtFirst + kStepsPerTick * frame.tick.value) return false;
  const Instant by_its_time = frame.at - kPublicationSlack;
  const Instant left = left_no_sooner_than(facts, frame);
  const bool may_have_waited = left < by_its_time;
  const Instant earliest = may_have_waited ? std::max(left, timetable.earliest(frame)) : left;
  Inquiry by_arrival(facts, replay, frame, std::max(by_its_time, earliest));
  if (by_arrival.is_innocent()) return true;
  if (!may_have_waited) return accuse(by_arrival, frame, notebook);

  // It may have waited in a queue, so only what must have happened before it was made can convict it.
  Inquiry by_head(facts, replay, frame, earliest);
  if (!by_head.is_innocent()) return accuse(by_head, frame, notebook);
  Inquiry by_content(facts, replay, frame, std::max(earliest, by_head.newest_held()));
  if (!by_content.is_innocent() && accuse(by_content, frame, notebook)) return true;
  ++notebook.counts(false).trailing_frames;
  return false;
}

}  // namespace

void check_provisional(const Facts& facts, Tick verified, Notebook& notebook) {
  std::uint64_t explained = 0;
  try {
    const Timetable timetable(facts);
    Replay replay(facts, 2 * facts.window());
    for (const Sight& frame : facts.provisional) {
      if (frame.tick > verified) break;
      while (replay.tick() < frame.tick) replay.step();
      if (examine(facts, timetable, replay, frame, notebook)) ++explained;
    }
  } catch (const ReplayError&) {
    // A guess can crash a game that the real inputs did not. The views that remain are counted below.
  }
  notebook.counts(true).provisional_states += explained;
  notebook.counts(false).provisional_states += facts.provisional.size() - explained;
}

}  // namespace tw::check
