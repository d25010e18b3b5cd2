#include "lab/sim/chaos.h"

#include "lab/sim/disorder.h"
#include "lab/sim/downloads.h"
#include "lab/sim/faults.h"
#include "lab/sim/fixture.h"
#include "lab/sim/lines.h"
#include "lab/sim/storm.h"

namespace tw::sim {
namespace {

using lab::Dice;

/// Such runs cost ten to a hundred times as much as the rest.
constexpr double kCrowdedShare = 0.02;
constexpr double kLargeStateShare = 0.04;

template <class T>
T one_of(Dice& dice, std::initializer_list<T> choices) {
  return std::data(choices)[dice.below(choices.size())];
}

Place draw_place(Dice& dice, double extent_ms) {
  return {extent_ms * dice.unit(), extent_ms * dice.unit()};
}

lab::Link draw_link(Dice& dice, double rough_share) {
  if (!dice.chance(rough_share)) return {.jitter = one_of<Duration>(dice, {0ms, 200us, 1ms})};
  return {.jitter = dice.between({}, 10ms),
          .loss_pct = 5 * dice.unit(),
          .loss_burst = one_of(dice, {0.0, 3.0}),
          .reorder_pct = 3 * dice.unit(),
          .duplicate_pct = 3 * dice.unit()};
}

Layout draw_layout(Dice& dice, double extent_ms) {
  Layout layout{.seats = one_of<std::uint8_t>(dice, {3, 3, 3, 3, 5}),
                .backbone = draw_link(dice, 0.25),
                .drift_ppm_max = one_of<std::int64_t>(dice, {0, 50, 500, kSlewPpmMax / 2}),
                .egress_bytes_per_s = dice.chance(0.06) ? 8000U : 0U,
                .rules = {one_of<std::uint32_t>(dice, {20, 20, 30, 30, 50, 60, 60, 128}),
                          one_of(dice, {TW_SCOPE_EVERYONE, TW_SCOPE_TEAM, TW_SCOPE_PLAYER}),
                          dice.chance(0.08) ? 2500U : 0U}};
  layout.rules.marks_writes = layout.rules.tick_rate % 30 != 0;
  if (dice.chance(kCrowdedShare))
    layout.rules.players_max = one_of<std::uint32_t>(dice, {10, 16, TW_PLAYERS_MAX});
  if (dice.chance(kLargeStateShare)) {
    layout.rules.hidden_bytes =
        one_of<std::uint32_t>(dice, {16 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20});
    layout.rules.marks_writes |= layout.rules.hidden_bytes > 64 << 10;
  }
  layout.sites.resize(layout.seats + one_of(dice, {0, 1, 1, 2}));
  for (Layout::Site& site : layout.sites) {
    site = {draw_place(dice, extent_ms), static_cast<std::uint8_t>(dice.chance(0.1) ? 2 : 1),
            static_cast<std::uint8_t>(dice.chance(0.15) ? 2 : 1)};
  }
  return layout;
}

Entrant draw_entrant(Dice& dice, const Place& near) {
  const Place offset = draw_place(dice, one_of(dice, {0.0, 10.0, 60.0}));
  return {.place = {near.x + offset.x, near.y + offset.y},
          .access = draw_link(dice, 0.3),
          .habits = {.interfaces = one_of<std::uint8_t>(dice, {1, 1, 1, 2}),
                     .multipath = dice.chance(0.8) ? TW_MULTIPATH_AUTO
                                                   : one_of(dice, {TW_MULTIPATH_ALWAYS, TW_MULTIPATH_NEVER}),
                     .late_by = dice.chance(0.35)
                                    ? one_of<Duration>(dice, {60ms, 135ms, 145ms, 149ms, 152ms, 200ms})
                                    : 0ms,
                     .idle_share = one_of(dice, {0.0, 0.0, 0.2}),
                     .move_share = one_of(dice, {0.0, 0.1, 1.0}),
                     .stray_share = dice.chance(0.1) ? 0.01 : 0,
                     .input_bytes_max = one_of<std::uint8_t>(dice, {4, 4, TW_INPUT_BYTES_MAX}),
                     .drift_ppm = one_of(dice, {0, -300, 300}),
                     .commands_per_s = one_of(dice, {0.0, 0.0, 0.5, 3.0})},
          .joins_after = dice.chance(0.2) ? dice.between({}, 2s) : 0ms};
}

MatchPlan draw_match(Dice& dice, const Layout& layout, Duration length) {
  const Layout::Site& home = layout.sites[dice.below(layout.sites.size())];
  MatchPlan plan;
  if (layout.sites[0].entries > 0) plan.entries = {"a"};
  const bool crowded = layout.rules.further_pages() > 0;
  const bool largest_inputs = dice.chance(crowded ? 0.5 : 0.05);
  plan.entrants.resize(crowded ? layout.rules.players_max : one_of(dice, {1U, 2U, 2U, 2U, 3U, 3U, 6U}));
  for (Entrant& entrant : plan.entrants) {
    entrant = draw_entrant(dice, home.place);
    entrant.habits.fills_inputs = largest_inputs;
    if (largest_inputs) entrant.habits.input_bytes_max = TW_INPUT_BYTES_MAX;
    if (!layout.rules.shares_world) continue;
    entrant.habits.predicts_world = dice.chance(0.8);
    entrant.habits.input_delay = one_of<std::uint8_t>(dice, {0, 0, 3, TW_INPUT_DELAY_MAX});
    entrant.habits.astray_share = one_of(dice, {0.0, 0.0, 0.0, 0.003, 1.0});
  }
  plan.orders = one_of(dice, {0U, 0U, 5U, 40U});
  plan.insists = plan.orders > 0 && dice.chance(0.5);
  if (dice.chance(0.3)) {
    plan.may_end_at = static_cast<std::uint32_t>(to_ms(dice.between(1500ms, length + 500ms)) *
                                                 layout.rules.tick_rate / 1000);
  }
  if (dice.chance(0.1)) plan.pin = "a";
  // Every other match prefers the last relay of its players' site.
  if (const int relays = home.relays - home.entries; plan.entrants.size() % 2 == 0)
    plan.prefer = fmt::format("{}{}", static_cast<char>('a' + (&home - layout.sites.data())), relays);
  draw_player_lines(dice, layout, plan);
  return plan;
}

/// Runs until every player has played since now, or until the watchdog has had time to say why not.
void await_play(World& world) {
  const Instant since = world.timeline.now() + 300ms;
  const auto plays = [&](const std::unique_ptr<Player>& player) {
    const Player::Experience& seen = player->experience();
    return std::min(seen.last_confirmation, seen.last_verdict) > since ||
           (!player->is_playing() && world.timeline.now() > since);
  };
  const auto all_play = [&](const std::unique_ptr<Fixture>& fixture) {
    return fixture->is_created() && (std::ranges::all_of(fixture->players, plays) ||
                                     (world.timeline.now() > since && !fixture->watchdog().expects_play()));
  };
  world.run_until([&] { return std::ranges::all_of(world.fixtures, all_play); },
                  Watchdog::kRecoveryMax + 500ms);
}

/// Whatever else is going on, so it has dice of its own.
void plan_deaths_of_games(World& world, Dice dice, Duration length) {
  for (auto left = dice.chance(0.25) ? 1 + dice.below(40) : 0; left > 0; --left) {
    const auto relay = static_cast<Node>(dice.below(world.machines.size()));
    const Duration span = dice.between({}, 20ms);
    world.timeline.after(dice.between({}, length),
                         [&world, relay, span] { fault::kill_games(world, relay, span); });
  }
}

/// Any crash or drain of such a relay is for good.
void plan_joins(World& world, Dice& dice) {
  for (const Relay& relay : world.mesh->joined()) {
    world.timeline.after(dice.chance(0.6) ? 0s : dice.between({}, 6s),
                         [&machine = *world.machines[node_of(relay.id)]] { machine.start(); });
  }
}

}  // namespace

RunOutcome run_seed(std::uint64_t seed, std::ostream* trace, bool entries, bool joined, bool whole_world) {
  Dice dice(seed);
  Layout layout = draw_layout(dice, one_of(dice, {0.0, 8.0, 25.0, 25.0, 60.0, 105.0, 180.0}));
  for (Layout::Site& site : std::span(layout.sites).first(entries ? 2 : 0)) site.relays += site.entries = 1;
  for (Layout::Site& site : layout.sites) site.joined = joined ? one_of<std::uint8_t>(dice, {0, 1, 2, 2}) : 0;
  layout.rules.shares_world = whole_world;
  if (whole_world) layout.rules.view_scope = TW_SCOPE_EVERYONE;
  World world(layout, dice.next(), trace);
  plan_joins(world, dice);
  world.timeline.note(
      "seed {}: {} relays on {} sites, groups of {}, {} Hz, trunks losing {:.1f}%, {} + {} bytes", seed,
      world.machines.size(), layout.sites.size(), layout.seats, layout.rules.tick_rate,
      layout.backbone.loss_pct, layout.rules.view_bytes(), layout.rules.hidden_bytes);
  for (const auto& machine : world.machines) {
    const Place place = world.place_of(machine->node());
    world.timeline.note("{} is relay {}, at ({:.0f}, {:.0f})", machine->relay().name, machine->node() + 1,
                        place.x, place.y);
  }
  Disorder disorder(world, scatter(seed));
  world.run_for(dice.chance(0.1) ? 0ms : 500ms);

  disorder.strike_within(1s);
  const std::uint64_t reorderings = world.tally.faults;
  const Duration length = dice.between(2s, 5s);
  for (int count = dice.chance(0.1) ? 2 : 1; count > 0; --count) {
    MatchPlan plan = draw_match(dice, layout, length);
    plan.record = seed % 2 == 0;
    for (Entrant& entrant : std::span(plan.entrants).subspan(1)) {
      if (seed % 8 == 3 && dice.chance(0.7)) entrant.drops_in_after = dice.between({}, length + 1s);
    }
    world.host(std::move(plan));
  }
  draw_relay_lines(world);
  Storm storm(world);
  std::optional<Service> usual;
  if (dice.chance(0.7)) {
    await_play(world);
    usual = Service::usual(world, reorderings);
  }
  if (dice.chance(0.2)) {
    await_play(world);
    for (const auto& machine : world.machines) {
      if (dice.chance(0.8)) fault::crowd(world, machine->node(), dice.between(1s, 2 * length));
    }
    world.run_for(dice.between({}, 1s));
  }
  if (dice.chance(0.2)) {
    await_play(world);
    world.run_for(dice.between(500ms, 1s));
    storm.strike_once();
    world.run_for(Watchdog::kResumeMax + 300ms);
  } else {
    disorder.strike_within(length);  // Beside a single fault it would excuse the second.
    plan_deaths_of_games(world, Dice(~seed), length);
    storm.rage_until(world.timeline.now() + length);
    world.run_for(length);
  }
  // Faults that heal would hide a livelock, so the lasting ones stay while play must resume.
  world.run_until([&] { return !world.has_passing_faults(); }, kForGood);
  await_play(world);
  check_recovery(world, usual);
  disorder.strike_at_the_end();
  world.conclude();
  check_recordings(world);
  disorder.check_dates();
  return {world.failures.lines(), world.tally, world.network.fingerprint()};
}

}  // namespace tw::sim
