#include "lab/check/entitlement.h"
#include "lab/check/replay.h"
#include "lab/check/rules.h"

namespace tw::check {
namespace {

using history::ViewHash;

/// The match as the replay has it, up to where that is known to equal the players' confirmed states.
struct Truth {
  struct Event {
    history::Announced announced;
    tw_audience audience{};
  };

  std::map<int, std::vector<ViewHash>> views;  ///< By Entitlement::view, then by tick.
  std::vector<Event> events;                   ///< By number, while no join or leave can be missing.
  /// By tick: a time before which it cannot have been sealed, since an input for it had yet to be sent.
  std::map<Tick, Instant> open_until;
};

void replay_into(Truth& truth, const Facts& facts, Tick verified) {
  Replay replay(facts, 1);
  Bytes view(facts.game.table().view_bytes);
  const auto look = [&] {
    for (auto& [whose, hashes] : truth.views) {
      if (whose != kPublic) {
        hashes.push_back(replay.view(static_cast<std::uint8_t>(whose)));
      } else if (facts.game.table().public_view != nullptr && facts.game.public_view(replay.state(), view)) {
        hashes.push_back(history::hash_view(view));
      }
    }
  };
  auto known = facts.events.begin();
  for (look(); replay.tick() < verified; look()) {
    const std::vector<tw_game_event>& emitted = replay.step();
    if (facts.in_doubt({}, replay.tick())) continue;
    for (; known != facts.events.end() && known->second.tick <= replay.tick(); ++known) {
      if (known->second.kind != MatchEvent::Kind::kGame) truth.events.push_back({known->second});
    }
    for (const tw_game_event& event : emitted) {
      const EventNumber number{static_cast<std::uint32_t>(truth.events.size())};
      truth.events.push_back(
          {{number, replay.tick(), MatchEvent::Kind::kGame, 0, history::hash_view({event.bytes, event.size})},
           event.audience});
    }
  }
}

void time_ticks(Truth& truth, const Facts& facts) {
  for (const std::vector<InputFact>& inputs : facts.inputs) {
    for (const InputFact& fact : inputs) {
      if (fact.verdict && fact.verdict->fate == Fate::kApplied) truth.open_until[fact.input.stamp] = kNever;
    }
  }
  for (const history::Diary& diary : facts.history.diaries) {
    diary.read([&](Instant at, const history::Entry& entry) {
      const auto* const submitted = std::get_if<history::Submitted>(&entry);
      const auto tick =
          submitted != nullptr ? truth.open_until.find(submitted->input.stamp) : truth.open_until.end();
      if (tick != truth.open_until.end()) tick->second = std::min(tick->second, at);
    });
  }
}

class SpectatorReader {
 public:
  SpectatorReader(const Facts& facts, const Truth& truth, std::size_t index, Notebook& notebook)
      : facts_(facts),
        truth_(truth),
        index_(index),
        watching_(facts.history.spectators[index]),
        entitled_(facts, watching_.audience),
        notebook_(notebook) {}

  void read() {
    watching_.diary.read([this](Instant at, const history::Entry& entry) {
      std::visit([&](const auto& kind) { this->take(at, kind); }, entry);
    });
  }

 private:
  void take(Instant /*at*/, const auto& /*not a spectator's*/) {}

  void take(Instant at, const history::Confirmed& state) {
    if (newest_ && state.tick <= *newest_)
      notebook_.broken(Promise::kOrder, "spectator {} got tick {} after {}", index_, state.tick, *newest_);
    newest_ = state.tick;
    check_delay(at, state.tick);
    const std::vector<ViewHash>& views = truth_.views.at(entitled_.view);
    if (views.empty())
      notebook_.broken(Promise::kOneHistory, "spectator {} got a view that is not public", index_);
    const bool known = state.tick.value < views.size();
    ++notebook_.counts(known).spectator_states;
    if (known && views[state.tick.value] != state.view) {
      notebook_.broken(Promise::kOneHistory, "spectator {} saw tick {} as {:016x}, but it was {:016x}",
                       index_, state.tick, state.view, views[state.tick.value]);
    }
  }

  void take(Instant /*at*/, const history::Announced& event) {
    pass_over(event.number);
    next_event_ = event.number + 1;
    if (!newest_ || event.tick > *newest_)
      notebook_.broken(Promise::kOrder, "spectator {} got event {} before its tick", index_, event.number);
    if (event.number.value >= truth_.events.size()) return;
    const Truth::Event& real = truth_.events[event.number.value];
    if (encode(real.announced) != encode(event) || !entitled_.hears(real.audience)) {
      notebook_.broken(Promise::kOneHistory,
                       "spectator {} got an event {} that is wrong, or meant for others", index_,
                       event.number);
    }
  }

  void take(Instant /*at*/, const history::MissedEvents& gap) {
    pass_over(gap.from);
    next_event_ = gap.to;
  }

  void take(Instant at, const down::Closed& closed) {
    if (closed.why != down::Closed::Why::kSaved) return;
    check_delay(at, closed.final_tick);
    if (newest_ == closed.final_tick)
      pass_over(std::max(next_event_, EventNumber{static_cast<std::uint32_t>(truth_.events.size())}));
    if (facts_.saved.empty()) return;
    const SavedClaim& result = facts_.saved.front();
    if (closed.final_tick != result.final_tick || closed.reason != result.reason ||
        (result.reason != EndReason::kGameFault && !same_outcome(closed.outcome, result.outcome))) {
      notebook_.broken(Promise::kSavedAndResumed, "spectator {} was told of another result", index_);
    }
  }

  /// The spectator will get no event before `next`.
  void pass_over(EventNumber next) {
    if (next < next_event_)
      notebook_.broken(Promise::kOrder, "spectator {} got event {} again", index_, next);
    for (EventNumber number = next_event_; number < next && number.value < truth_.events.size(); ++number) {
      if (entitled_.hears(truth_.events[number.value].audience))
        notebook_.broken(Promise::kOnce, "spectator {} lost event {} without a gap", index_, number);
    }
  }

  void check_delay(Instant at, Tick tick) {
    const auto later = truth_.open_until.upper_bound(tick);
    if (later == truth_.open_until.begin()) return;
    const Duration delay = at - std::prev(later)->second;
    // The relays' clocks may run a little fast.
    if (watching_.delay_s > 0 && delay < watching_.delay_s * 999ms) {
      notebook_.broken(Promise::kOrder, "spectator {} has a delay of {} s, and saw tick {} within {} ms",
                       index_, watching_.delay_s, tick, to_ms(delay));
    }
  }

  const Facts& facts_;
  const Truth& truth_;
  std::size_t index_;
  const history::Watching& watching_;
  Entitlement entitled_;
  Notebook& notebook_;
  std::optional<Tick> newest_;
  EventNumber next_event_;
};

}  // namespace

void check_spectators(const Facts& facts, Tick verified, Notebook& notebook) {
  if (facts.history.spectators.empty()) return;
  Truth truth;
  for (const history::Watching& watching : facts.history.spectators)
    truth.views[Entitlement(facts, watching.audience).view];
  try {
    replay_into(truth, facts, verified);
  } catch (const ReplayError&) {
    return;  // check_confirmed has said so.
  }
  time_ticks(truth, facts);
  for (std::size_t index = 0; index < facts.history.spectators.size(); ++index)
    SpectatorReader(facts, truth, index, notebook).read();
}

}  // namespace tw::check
