#include "lab/house/house.h"

#include "lab/house/meter.h"
#include "lab/sim/faults.h"
#include "lab/sim/fixture.h"

namespace tw::house {
namespace {

constexpr std::size_t kPlayers = 10;
/// About what a relay's 8 MiB hold.
constexpr std::size_t kSocketDatagrams = 16384;
/// One region.
constexpr std::array<sim::Place, 8> kPlaces{
    {{0, 0}, {8, 2}, {3, 9}, {13, 6}, {6, 5}, {14, 0}, {15, 12}, {-2, 10}}};

constexpr Duration kAsking = 6s;
/// The backend repeats what was refused, all through the run.
constexpr Duration kSettling = 4s;
constexpr Duration kCalm = 2s;
constexpr Duration kAfterKill = 5s;
/// A short spell is watched for this long.
constexpr Duration kSpellWatchedMin = 3s;

Duration times(double factor, Duration span) {
  return std::chrono::duration_cast<Duration>(factor * span);
}

/// The list is derived in journal/simulated-house.md. Matches share trunks' datagrams and trips to the child
/// process, so those do not grow with the weight. A step's price includes that seat's work on the log.
void set_prices(sim::Machine& machine, const Plan& plan, double dearer = 1) {
  const double shared = dearer * plan.tick_us / Plan::kProfiledTickUs;
  const double own = shared * plan.weight;
  machine.prices = {.up = times(own, 3900ns),
                    .down = times(own, 4500ns),
                    .trunk = times(shared, 3100ns),
                    .trunk_byte = 1ns};
  machine.step_cost = times(own, 2000ns);
  machine.game_processes.hand_over = times(shared, 34us);
}

sim::Layout layout_of(const Plan& plan) {
  sim::Layout layout{.backbone = {.jitter = 500us}, .rules = {.players_max = kPlayers}};
  for (unsigned site = 0; site < plan.sites; ++site) layout.sites.push_back({kPlaces.at(site)});
  return layout;
}

/// The first sites have more of the players.
void fill(sim::World& world, const Plan& plan) {
  const unsigned matches = std::max(1U, plan.asked * plan.sites / plan.weight);
  for (unsigned match = 0; match < matches; ++match) {
    const std::size_t any = world.dice.below(plan.sites);
    const sim::Place place = kPlaces.at(std::min(any, world.dice.below(std::size_t{2} * plan.sites)));
    sim::MatchPlan asked;
    while (asked.entrants.size() < kPlayers)
      asked.entrants.push_back({place, {.delay = world.dice.between(2ms, 12ms), .jitter = 2ms}});
    world.host(std::move(asked));
    world.run_for(kAsking / matches);
  }
  world.run_for(kSettling);
}

/// As a busy host does: in slices of a few milliseconds to a few dozen.
void steal(sim::World& world, sim::Machine& machine, double share, Instant until) {
  if (share == 0 || world.timeline.now() >= until) return;
  const Duration stood = world.dice.between(2ms, 30ms);
  machine.pause(stood);
  world.timeline.after(stood + times((1 - share) / share, world.dice.between(2ms, 30ms)),
                       [&world, &machine, share, until] { steal(world, machine, share, until); });
}

void begin_spell(sim::World& world, sim::Machine& machine, const Plan& plan) {
  const Duration span = std::chrono::seconds(plan.spell_s);
  set_prices(machine, plan, plan.spell_cost);
  world.begin_fault(machine.relay().name + " is slow", span, [&machine, plan] { set_prices(machine, plan); });
  steal(world, machine, plan.spell_stolen, world.timeline.now() + span);
}

void print_phase(std::string_view name, const Phase& phase, std::ostream& out) {
  const std::string whole = phase.whole_after ? std::to_string(to_ms(*phase.whole_after)) : "never";
  out << fmt::format("{:6}{:6.1f}{:9.1f}{:9.3f}{:9.2f}{:8}{:8}{:>8}{:7}{:7}{:6}{:>12}\n", name,
                     100 * phase.busy, 100 * phase.busiest, 100 * phase.on_time, 100 * phase.late_at_first,
                     to_ms(phase.first_wait), to_ms(phase.later_wait), whole, phase.moves, phase.sound_moves,
                     phase.most_moves, fmt::format("{} of {}", phase.seats_left, phase.seats_before));
}

}  // namespace

Figures play(const Plan& plan) {
  sim::World world(layout_of(plan), plan.seed);
  Meter meter(world);
  for (const auto& machine : world.machines) {
    set_prices(*machine, plan);
    machine->socket_datagrams = kSocketDatagrams / plan.weight;
  }
  world.run_for(1s);
  fill(world, plan);

  Figures figures;
  figures.calm = meter.measure(kCalm);
  const auto live = static_cast<double>(std::ranges::count_if(world.fixtures, &sim::Fixture::is_created));
  figures.admitted = live * plan.weight / plan.sites;
  if (live > 0) figures.tick_us = 1e6 * figures.calm.busy / figures.admitted / world.layout.rules.tick_rate;
  if (plan.kills) {
    const sim::Node victim = meter.busiest();
    sim::fault::crash(world, victim, sim::kForGood);
    figures.kill = meter.measure(kAfterKill, victim);
  }
  if (plan.spell_s > 0) {
    const auto slow = plan.spell_on_all ? std::nullopt : std::optional(meter.busiest());
    for (const auto& machine : world.machines) {
      if (!slow || slow == machine->node()) begin_spell(world, *machine, plan);
    }
    figures.spell =
        meter.measure(std::max<Duration>(std::chrono::seconds(plan.spell_s), kSpellWatchedMin), slow);
  }
  world.conclude();
  figures.failures = world.failures.lines();
  return figures;
}

void print(const Figures& figures, std::ostream& out) {
  out << fmt::format("Simulated, not measured: {:.1f} matches admitted a core, at {:.0f} us a tick.\n\n",
                     figures.admitted, figures.tick_us)
      << "        busy  busiest  on time  late in   first   later   whole  moves  sound  most  seats left\n"
         "           %        %        %   1 s, % wait ms wait ms      ms\n";
  print_phase("calm", figures.calm, out);
  if (figures.kill) print_phase("kill", *figures.kill, out);
  if (figures.spell) print_phase("spell", *figures.spell, out);
  for (const std::string& line : figures.failures) out << "FAILED " << line << '\n';
}

}  // namespace tw::house
