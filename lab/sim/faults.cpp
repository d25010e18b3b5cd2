#include "lab/sim/faults.h"

namespace tw::sim::fault {
namespace {

using Paths = std::vector<std::pair<Node, Node>>;

/// Enough to reach any reading in a busy turn.
constexpr std::size_t kReadingsMax = 40;

constexpr Duration kReloadSpread = 200ms;
/// An authority on a worse link than this takes a second or so to be sure that the fault is its own.
constexpr double kPromisedLossPctMax = 20;
constexpr Duration kPromisedDelayMax = 50ms;

std::string name_of(const World& world, Node node) {
  return node < world.machines.size() ? world.mesh->relays[node].name : fmt::format("player node {}", node);
}

void note(
    World& world, Node node, std::string_view what, Duration span, std::function<void()> undo = [] {}) {
  world.begin_fault(fmt::format("{} {}", name_of(world, node), what), span, std::move(undo));
}

void add_paths(Paths& paths, Node node, Node peer, Way way) {
  if (way != Way::kInOnly) paths.emplace_back(node, peer);
  if (way != Way::kOutOnly) paths.emplace_back(peer, node);
}

Paths paths_of(const World& world, Node node, From from, Way way) {
  Paths paths;
  for (std::size_t index = 0; index < world.network.node_count(); ++index) {
    const auto peer = static_cast<Node>(index);
    const bool is_relay = peer < world.machines.size();
    if (peer == node || !world.network.are_linked(node, peer)) continue;
    if (from == From::kAll || is_relay == (from == From::kRelays)) add_paths(paths, node, peer, way);
  }
  return paths;
}

void cut_paths(World& world, const std::string& what, Way way, const Paths& paths, Duration span) {
  constexpr std::array kWays{"", " (outward)", " (inward)"};
  const auto set = [&world, paths](bool on) {
    for (const auto& [from, to] : paths) world.network.cut(from, to, on);
  };
  set(true);
  world.begin_fault(what + kWays.at(static_cast<std::size_t>(way)), span, [set] { set(false); });
}

/// A relay that is stopped or starved reads its file late.
void await_reloads(World& world) {
  if (world.site_retired) return;
  const auto knows_all = [&](const auto& machine) { return machine->knows(*world.mesh); };
  if (std::ranges::all_of(world.machines, knows_all)) return void(world.dropped = 0);
  world.timeline.after(kReloadSpread, [&world] { await_reloads(world); });
}

}  // namespace

void crash(World& world, Node relay, Duration span, Disk disk) {
  Machine& machine = *world.machines[relay];
  if (disk == Disk::kEmpty) {
    machine.recording_store.wipe();
    return crash_to(world, relay, span, {});
  }
  machine.crash();
  note(world, relay, "crashes", span, [&machine] { machine.start(); });
}

void crash_aloud(World& world, Node relay, Duration span, Disk disk) {
  // Now and then the watcher is itself held up, until well after a restart.
  world.machines[relay]->crash_aloud(world.dice.between(100us, world.dice.chance(0.05) ? 2s : 1ms));
  crash(world, relay, span, disk);
}

void crash_to(World& world, Node relay, Duration span, MemoryStore old) {
  crash(world, relay, span);
  MemoryStore& disk = world.machines[relay]->disk;
  ++world.disks_replaced;
  if (disk.copies().size() > old.copies().size()) ++world.disk_losses;
  for (const auto& [match, game] : disk.unfinished())
    world.births_erased[match] += old.unfinished().contains(match) ? 0 : 1;
  // Storing a result takes the place of the note of its birth.
  for (const auto& [match, copy] : disk.copies())
    world.births_erased[match] += old.copies().contains(match) || old.unfinished().contains(match) ? 0 : 1;
  world.timeline.note("its disk goes from {} results to {}", disk.copies().size(), old.copies().size());
  disk = std::move(old);
  disk.set_full(false);
}

void drain(World& world, Node relay, Duration span) {
  Machine& machine = *world.machines[relay];
  machine.drain();
  note(world, relay, "drains", span, [&machine] { machine.start(); });
}

void pause(World& world, Node relay, Duration span) {
  world.machines[relay]->pause(span);
  note(world, relay, "pauses", span);
}

void pause_inside(World& world, Node relay, Duration span, bool whole_process) {
  Machine& machine = *world.machines[relay];
  machine.pause_inside(static_cast<PortIndex>(1 + world.dice.below(machine.relay().threads)),
                       static_cast<unsigned>(1 + world.dice.below(kReadingsMax)), span, whole_process);
  note(world, relay, whole_process ? "is about to pause" : "is about to stall one shard", span);
}

void suspend(World& world, Node relay, Duration span) {
  Machine& machine = *world.machines[relay];
  world.distrust_lease(relay, span);
  machine.pause(span);
  machine.clock.stand_still(world.timeline.now(), span);
  note(world, relay, "is suspended with its clock", span);
}

void jump_clock(World& world, Node relay, Duration by) {
  // The support that it has promised ends early.
  for (const auto& machine : world.machines) {
    if (machine->node() != relay) world.distrust_lease(machine->node(), {});
  }
  world.machines[relay]->clock.offset += by;
  note(world, relay, fmt::format("has its clock jump by {} ms", to_ms(by)), {});
}

void step_calendar(World& world, Node relay, Duration by, Duration span) {
  std::optional<Duration>& offset = world.machines[relay]->calendar_offset;
  if (!offset) return;
  *offset += by;
  world.timeline.note("{} has its calendar {} s ahead for {} ms", name_of(world, relay), by / 1s,
                      to_ms(span));
  world.timeline.after(span, [&offset, by] { offset.value() -= by; });
}

void slew(World& world, Node relay, std::int64_t ppm, Duration span) {
  const auto set_rates = [&world, relay](std::int64_t apart) {
    for (const auto& machine : world.machines)
      machine->clock.set_drift(world.timeline.now(), (machine->node() == relay ? apart : -apart) / 2);
  };
  world.timeline.note("{}'s clock gains {} ppm for {} ms", world.mesh->relays[relay].name, ppm, to_ms(span));
  set_rates(ppm);
  if (span != kForGood) world.timeline.after(span, [set_rates] { set_rates(0); });
}

void strain(World& world, Node relay, Duration work_per_reading, Duration span) {
  Machine& machine = *world.machines[relay];
  machine.work_per_reading = work_per_reading;
  note(world, relay, fmt::format("works {} us between readings of its clock", to_us(work_per_reading)), span,
       [&machine] { machine.work_per_reading = {}; });
  world.excuse_fault();
}

void crowd(World& world, Node relay, Duration span) {
  Machine& machine = *world.machines[relay];
  machine.step_cost = 40us;
  machine.crowding = 0.87;
  world.timeline.note("{} is crowded for {} ms", machine.relay().name, to_ms(span));
  world.timeline.after(span, [&machine] { machine.crowding = 0; });
}

void kill_games(World& world, Node relay, Duration span) {
  Machine& machine = *world.machines[relay];
  ++machine.game_processes.deaths;
  machine.game_processes.are_slow = machine.game_processes.may_hang = true;
  world.timeline.note("{} loses its games for {} ms", machine.relay().name, to_ms(span));
  world.timeline.after(span, [&machine] { machine.game_processes.are_slow = false; });
}

void starve(World& world, Node relay, Starvation starvation, Duration span) {
  Machine& machine = *world.machines[relay];
  machine.starvation = starvation;
  note(world, relay,
       fmt::format("works {} us on a datagram, and waits {} ms for a core", to_us(starvation.per_datagram),
                   to_ms(starvation.wait_for_core)),
       span, [&machine] { machine.starvation = {}; });
  world.excuse_fault();
}

void retire_site(World& world, Node relay, Duration span) {
  if (world.mesh->sites.size() <= world.mesh->seats || std::exchange(world.site_retired, true)) return;
  const SiteIndex site = world.mesh->relays[relay].site;
  const auto smaller = std::make_shared<Mesh>(*world.mesh);
  smaller->sites.erase(smaller->sites.begin() + site);
  std::erase_if(smaller->relays, [&](const Relay& other) { return other.site == site; });
  for (Relay& other : smaller->relays) {
    if (other.site > site) --other.site;
  }

  // The fault may be healed at once, and a relay must not then read the two files out of order.
  const auto newest = std::make_shared<std::shared_ptr<const Mesh>>();
  const auto spread = [&world, site, newest](const std::shared_ptr<const Mesh>& file, Duration within) {
    *newest = file;
    for (const auto& machine : world.machines) {
      if (machine->relay().site == site) continue;
      world.timeline.after(world.dice.between({}, within),
                           [&reader = *machine, newest] { reader.reload(*newest); });
    }
  };
  spread(smaller, std::min(span, kReloadSpread));
  for (const auto& machine : world.machines) {
    if (machine->relay().site == site) isolate(world, machine->node(), span);
  }
  world.expect_refusals(smaller);
  note(world, relay, "has its site dropped from the mesh file", span, [&world, spread] {
    spread(world.mesh, kReloadSpread);
    world.timeline.after(kReloadSpread, [&world] {
      world.site_retired = false;
      await_reloads(world);
    });
  });
}

void isolate(World& world, Node node, Duration span, From from, Way way) {
  constexpr std::array kFrom{"all", "relays", "players"};
  cut_paths(
      world,
      fmt::format("{} is isolated from {}", name_of(world, node), kFrom.at(static_cast<std::size_t>(from))),
      way, paths_of(world, node, from, way), span);
}

void cut(World& world, Node node, Node peer, Duration span, Way way) {
  Paths paths;
  add_paths(paths, node, peer, way);
  cut_paths(world, fmt::format("{} is cut from {}", name_of(world, node), name_of(world, peer)), way, paths,
            span);
}

void partition(World& world, NodeSet side, Duration span, Way way) {
  Paths paths;
  std::string names;
  for (const auto& inside : world.machines) {
    if ((side >> inside->node() & 1) == 0) continue;
    names += inside->relay().name + " ";
    for (const auto& outside : world.machines) {
      if ((side >> outside->node() & 1) == 0) add_paths(paths, inside->node(), outside->node(), way);
    }
  }
  cut_paths(world, "the side of " + names + "is parted from the rest", way, paths, span);
}

void degrade(World& world, Node node, const lab::Link& link, Duration span) {
  const auto set = [&world, link, paths = paths_of(world, node, From::kAll, Way::kBoth)](bool on) {
    for (const auto& [from, to] : paths) world.network.degrade(from, to, link, on);
  };
  set(true);
  note(world, node,
       fmt::format("gets a bad link: {}+{} ms, {:.0f}% lost", to_ms(link.delay), to_ms(link.jitter),
                   link.loss_pct),
       span, [set] { set(false); });
  if (link.loss_pct > kPromisedLossPctMax || link.delay + link.jitter > kPromisedDelayMax)
    world.excuse_fault();
}

void reorder(World& world, NodeSet from, NodeSet to, Reordering reordering, Duration span) {
  Paths paths;
  for (const auto& sender : world.machines) {
    for (const auto& receiver : world.machines) {
      if (sender != receiver && (from >> sender->node() & to >> receiver->node() & 1) != 0)
        paths.emplace_back(sender->node(), receiver->node());
    }
  }
  const auto set = [&world, paths, reordering](bool on) {
    for (const auto& [sender, receiver] : paths) world.network.reorder(sender, receiver, reordering, on);
  };
  set(true);
  world.begin_fault(fmt::format("{} trunks hold {:.0f}% of their datagrams for up to {} ms", paths.size(),
                                100 * reordering.share, to_ms(reordering.hold_max)),
                    span, [set] { set(false); });
  if (reordering.hold_max > kPromisedDelayMax) world.excuse_fault();
}

void fill_disk(World& world, Node relay, Duration span) {
  Machine& machine = *world.machines[relay];
  machine.disk.set_full(true);
  note(world, relay, "has a full disk", span, [&machine] { machine.disk.set_full(false); });
}

void slow_disk(World& world, Node relay, Duration latency, Duration span) {
  Machine& machine = *world.machines[relay];
  machine.disk_latency = latency;
  note(world, relay, "has a slow disk", span,
       [&machine] { machine.disk_latency = Machine::kUsualDiskLatency; });
}

void corrupt_disk(World& world, Node relay) {
  MemoryStore& disk = world.machines[relay]->disk;
  if (disk.copies().empty()) return;
  ++world.disk_losses;
  disk.corrupt(MatchId{disk.copies().begin()->first});
  note(world, relay, "has a result corrupted", {});
}

void glitch(World& world, std::uint32_t tick, unsigned right_steps) {
  world.game_trusted = false;
  plant_glitch(tick, right_steps);
  world.begin_fault(fmt::format("the game will get tick {} wrong", tick), kForGood,
                    [] { plant_glitch(0, 0); });
  world.excuse_fault();
}

void diverge(World& world) {
  world.game_trusted = false;
  make_noisy(true);
  world.begin_fault("the game gets every step wrong", kForGood, [] { make_noisy(false); });
  world.excuse_fault();
}

void restart(World& world, Player& player, Duration span) {
  player.stop();
  note(world, player.node(), "dies", span, [&player] { player.restart(); });
}

void rebind(World& world, Player& player) {
  player.rebind();
  note(world, player.node(), "gets a new address", {});
}

void freeze(World& world, Player& player, Duration span) {
  player.freeze(span);
  note(world, player.node(), "freezes", span);
}

}  // namespace tw::sim::fault
