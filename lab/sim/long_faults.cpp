#include "lab/sim/long_faults.h"

#include "base/check.h"
#include "lab/sim/faults.h"
#include "lab/sim/fixture.h"

namespace tw::sim {
namespace {

/// A seat's return is a race, which few matches of a run lose.
constexpr std::size_t kMatchesForARace = 16;

Layout draw_mesh(LongFault kind, lab::Dice& dice) {
  Layout layout{.seats = static_cast<std::uint8_t>(kind == LongFault::kDrains ? 5 : 3),
                .backbone = {.jitter = 200us},
                .rules = {.tick_rate = 20}};
  const double extent_ms = kind == LongFault::kReturn ? 140 : 40;
  const bool has_joined = kind != LongFault::kReturn && dice.chance(0.6);
  for (std::size_t site = 0; site < layout.seats; ++site) {
    const bool is_doubled = kind != LongFault::kDrains || dice.chance(0.1);
    const bool joins = is_doubled && has_joined && dice.chance(0.8);
    layout.sites.push_back({.place = {extent_ms * dice.unit(), extent_ms * dice.unit()},
                            .relays = static_cast<std::uint8_t>(is_doubled && !joins ? 2 : 1),
                            .joined = static_cast<std::uint8_t>(joins ? 1 : 0)});
  }
  // No other relay of its site can take the seat back.
  if (kind == LongFault::kReturn) layout.sites.back().relays = 1;
  return layout;
}

class LongRun : public World {
 public:
  using World::World;

  void keep_seats_apart() {
    std::vector<Node> seats = seat_matches(1);
    std::swap(seats[0], seats[dice.below(seats.size())]);
    if (dice.chance(0.5)) std::swap(seats[1], seats[2]);
    const bool drains = dice.chance(0.6);
    const Duration span = drains ? dice.between(10s, 2min) : dice.between(5min, 7min);
    fault::isolate(*this, seats[0], span);
    dice.chance(0.6) ? kill(seats[1], dice.between(100ms, span))
                     : fault::isolate(*this, seats[1], span + dice.between({}, 80s));
    run_for(dice.between({}, 5s));
    if (drains) fault::drain(*this, seats[2], kForGood);
    await_healing();
    // A joined relay that was forgotten takes some seconds to be known again.
    run_for(Watchdog::kRecoveryMax);
  }

  void strike_after_a_return() {
    seat_matches(kMatchesForARace);
    const Node lone = machines.back()->node();
    fault::isolate(*this, lone, dice.between(18s, 28s));
    await_healing();
    await_whole();
    run_for(dice.between({}, 3s));
    fault::isolate(*this, lone, dice.between(4s, 7s));
    kill(fixtures.front()->authority(), kForGood);
    await_healing();
    expect_play();
  }

  void fail_over_a_dead_link() {
    const bool from_the_start = dice.chance(0.4);
    if (from_the_start) cut_sites(1, 2);
    seat_matches(1);
    if (!from_the_start) cut_sites(1, 2);
    run_for(dice.chance(0.5) ? dice.between({}, 2s) : dice.between(1min, 80s));
    kill(fixtures.front()->authority(), kForGood);
    expect_play();
  }

  void strike_after_drains() {
    std::vector<Node> seats = seat_matches(2);
    for (int left = dice.chance(0.8) ? 2 : 1; left > 0; --left) {
      const Node leaver = seats[dice.below(seats.size())];
      std::erase(seats, leaver);
      fault::drain(*this, leaver, kForGood);
      run_for(dice.between({}, dice.chance(0.5) ? 100ms : 4s));
    }
    if (!run_until([&] { return std::ranges::none_of(machines, &Machine::is_draining); }, 20s))
      failures.add("drain", "a drain does not end, though three relays stay");
    run_for(dice.between({}, 3s));
    kill(seats[dice.below(seats.size())], kForGood);
    expect_play();
  }

  void strike_without_children() {
    const Node authority = seat_matches(1).front();
    for (const auto& machine : machines) {
      if (machine->node() == authority) continue;
      machine->game_processes.deaths += dice.chance(0.5) ? 1 : 0;
      machine->game_processes.cannot_start = true;
    }
    const Duration span = dice.between(500ms, 40s);
    begin_fault("no standby can start a process", span, [this] {
      for (const auto& machine : machines) machine->game_processes.cannot_start = false;
    });
    excuse_fault();
    run_for(span - 500ms + dice.between({}, 1s));
    kill(authority, kForGood);
    excuse_fault();
    await_healing();
    expect_play();
  }

  void expect_results() {
    for (const auto& fixture : fixtures) {
      if (fixture->is_created() && !fixture->result())
        failures.add("lost", "match {:02x} has no result, though at most one relay died",
                     fixture->id().bytes[0]);
    }
  }

 private:
  /// Leads them at the first site, and puts them on joined relays where there are any. Returns the first
  /// one's seats.
  std::vector<Node> seat_matches(std::size_t count) {
    for (const auto& machine : machines) machine->start();
    run_for(3s);
    while (fixtures.size() < count) host({.entrants = {{place_of(0), {.delay = 2ms}}}, .pin = "a"});
    await_whole();
    for (const Relay& joined : mesh->joined()) {
      const std::span<const Relay> listed = mesh->listed();
      Machine& mate = *machines[node_of(std::ranges::find(listed, joined.site, &Relay::site)->id)];
      mate.drain();
      run_until([&] { return !mate.is_running(); }, 2min);
      mate.start();
      run_for(1s);
    }
    await_whole();
    std::vector<Node> seats;
    std::ranges::transform(fixtures.front()->roll().newest().seats, std::back_inserter(seats),
                           [](RelayId seat) { return node_of(seat); });
    TW_CHECK(seats.size() >= layout.seats);
    return seats;
  }

  /// Behind a dead link a match is not called whole, but must fail over all the same.
  [[nodiscard]] bool has_its_seats_apart(const Fixture& fixture) const {
    std::set<SiteIndex> sites;
    for (const RelayId seat : fixture.roll().newest().seats)
      sites.insert(machines[node_of(seat)]->relay().site);
    return has_dead_link_ && sites.size() == layout.seats;
  }

  void await_whole() {
    const auto is_whole = [&](const auto& fixture) {
      return fixture->is_created() && (fixture->roll().newest().whole || has_its_seats_apart(*fixture)) &&
             fixture->roll().newest().seats.size() == layout.seats;
    };
    if (!run_until([&] { return std::ranges::all_of(fixtures, is_whole); }, 20s))
      failures.add("progress", "a match is not whole, though its authority reaches every site");
  }

  void await_healing() {
    run_until([&] { return !has_passing_faults(); }, kForGood);
  }

  void kill(Node relay, Duration span) {
    (dice.chance(0.5) ? fault::crash : fault::crash_aloud)(*this, relay, span, fault::Disk::kKept);
  }

  void cut_sites(SiteIndex first, SiteIndex second) {
    has_dead_link_ = true;
    for (const Relay& one : mesh->relays) {
      for (const Relay& other : mesh->relays) {
        if (one.site == first && other.site == second)
          fault::cut(*this, node_of(one.id), node_of(other.id), kForGood);
      }
    }
  }

  /// The watchdog asks less: it goes by the seats that a match has, and knows of no courier.
  void expect_play() {
    const Instant since = timeline.now() + 500ms;
    const auto plays = [&](const auto& fixture) {
      return fixture->players.front()->experience().last_confirmation > since;
    };
    if (!run_until([&] { return std::ranges::all_of(fixtures, plays); }, Watchdog::kRecoveryMax))
      failures.add("lost", "a match stands still, though only one relay died");
  }

  bool has_dead_link_ = false;
};

}  // namespace

RunOutcome run_long_fault(LongFault kind, std::uint64_t seed, std::ostream* trace) {
  constexpr std::array<void (LongRun::*)(), kLongFaults> kCourses{
      &LongRun::keep_seats_apart, &LongRun::strike_after_a_return, &LongRun::fail_over_a_dead_link,
      &LongRun::strike_after_drains, &LongRun::strike_without_children};
  lab::Dice dice(seed);
  Layout layout = draw_mesh(kind, dice);
  LongRun run(std::move(layout), dice.next(), trace);
  (run.*kCourses.at(static_cast<std::size_t>(kind)))();
  run.conclude();
  run.expect_results();
  return {run.failures.lines(), run.tally, run.network.fingerprint()};
}

}  // namespace tw::sim
