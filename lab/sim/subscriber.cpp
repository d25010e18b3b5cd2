#include "lab/sim/subscriber.h"

#include "lab/sim/fixture.h"

namespace tw::sim {
namespace {

/// Homes that have just restarted wait 15 s before they presume anything.
constexpr Duration kFeedDelayMax = 30s;
constexpr Duration kPollPeriod = 300ms;

struct Reading {
  FeedCursor cursor;
  std::map<MatchId, MatchEnding> endings;
};

/// It left no result, and faults have emptied every disk that knew of it, which is at least two.
bool left_no_trace(World& world, const Fixture& match) {
  const auto knows = [&](const auto& machine) {
    return machine->disk.unfinished().contains(match.id()) || machine->disk.copies().contains(match.id());
  };
  return !match.result() && world.births_erased[match.id()] >= 2 &&
         std::ranges::none_of(world.machines, knows);
}

}  // namespace

void check_feed(World& world) {
  if (world.disk_losses > 1) return;
  const auto reading = std::make_shared<Reading>();
  const auto is_missing = [&](const std::unique_ptr<Fixture>& fixture) {
    if (!fixture->is_created()) return false;
    const auto found = reading->endings.find(fixture->id());
    if (found == reading->endings.end()) return !left_no_trace(world, *fixture);
    const std::optional<MatchResult>& result = fixture->result();
    const MatchEnding& ending = found->second;
    return result && (ending.presumed_lost || ending.reason != result->reason ||
                      ending.final_tick != result->final_tick);
  };
  for (Duration waited{}; std::ranges::any_of(world.fixtures, is_missing); waited += kPollPeriod) {
    if (waited > kFeedDelayMax) {
      const Fixture& missing = **std::ranges::find_if(world.fixtures, is_missing);
      return world.failures.add("feed", "it does not say how {:02x} ended", missing.id().bytes[0]);
    }
    for (const auto& machine : world.machines) machine->start();
    Machine& asked = *world.machines[world.dice.below(world.machines.size())];
    asked.ask(request::Endings{reading->cursor}, [reading](const Reply& reply) {
      const auto* const page = std::get_if<reply::Endings>(&reply);
      if (page == nullptr) return;
      reading->cursor = page->next;
      for (const MatchEnding& ending : page->endings) {
        if (!ending.presumed_lost || !reading->endings.contains(ending.match))
          reading->endings[ending.match] = ending;
      }
    });
    world.run_for(kPollPeriod);
  }
}

}  // namespace tw::sim
