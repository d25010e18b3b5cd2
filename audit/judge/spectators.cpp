// Spectators: confirmed states only, in order, and never sooner than the delay. Their events, closes and
// waits are judged with the players'.
#include "audit/judge/case.h"

namespace audit {

void check_spectators(Case& c) {
  for (const Connection& spectator : c.match.spectators) {
    const auto require_delay = [&](const char* what, uint32_t tick, Time at) {
      const Time age = at - c.made_after(c.confirmed_node_at(tick));
      c.require("delay-is-never-shortened", age >= spectator.delay, [&] {
        return fmt::format(
            "with a delay of {} s, {} of tick {} came at {:.3f} s, when it was under {} ms old",
            spectator.delay / 1s, what, tick, seconds(at), age / 1ms);
      });
    };
    const Confirmed* previous = nullptr;
    for (const Confirmed& shown : spectator.confirmed) {
      const auto evidence = [&] {
        return fmt::format("a spectator got tick {} at {:.3f} s, after tick {}", shown.tick,
                           seconds(shown.at), previous != nullptr ? previous->tick : 0);
      };
      c.require(
          "spectator-sees-the-history",
          shown.node == c.confirmed_node_at(shown.tick) && (!shown.final || shown.tick == c.newest.tick),
          evidence);
      if (previous != nullptr) c.require("spectator-ticks-rise", shown.tick > previous->tick, evidence);
      if (spectator.delay > 0s) require_delay("the state", shown.tick, shown.at);
      previous = &shown;
    }
    if (!spectator.events.empty()) {
      c.require("spectator-events-follow-states",
                previous != nullptr && spectator.events.back().tick <= previous->tick, [&] {
                  return fmt::format("a spectator was told of tick {}, and not shown it",
                                     spectator.events.back().tick);
                });
    }
    if (spectator.delay > 0s && spectator.closing.at != kNever && spectator.closing.cause == TW_CLOSE_SAVED) {
      require_delay("the result", spectator.closing.final_tick, spectator.closing.at);
    }
  }
}

}  // namespace audit
