// What can go wrong in a simulated world. Each fault begins at once and ends after `span`, which may be
// kForGood unless it says otherwise.
#pragma once

#include "lab/sim/world.h"

namespace tw::sim::fault {

enum class Disk : std::uint8_t { kKept, kEmpty };
enum class Way : std::uint8_t { kBoth, kOutOnly, kInOnly };
enum class From : std::uint8_t { kAll, kRelays, kPlayers };

/// The relay starts again after `span`.
void crash(World& world, Node relay, Duration span, Disk disk = Disk::kKept);
/// Likewise, but only the process dies, and its watcher says so.
void crash_aloud(World& world, Node relay, Duration span, Disk disk = Disk::kKept);
/// Like crash, with the disk as it was when `old` was copied.
void crash_to(World& world, Node relay, Duration span, MemoryStore old);
void drain(World& world, Node relay, Duration span);

/// None of these three is for good.
void pause(World& world, Node relay, Duration span);
/// Stops a shard at some reading of the clock in its next few turns.
void pause_inside(World& world, Node relay, Duration span, bool whole_process);
/// A pause that the machine's clock does not count, as when a virtual machine is moved.
void suspend(World& world, Node relay, Duration span);
void jump_clock(World& world, Node relay, Duration by);
/// Its monotonic clock is not affected. Does nothing to a machine with no calendar.
void step_calendar(World& world, Node relay, Duration by, Duration span);
/// Its clock runs fast by half of `ppm`, and every other relay's slow by as much. This excuses nothing.
void slew(World& world, Node relay, std::int64_t ppm, Duration span);

/// The relay's shards work so slowly that they fall behind, slow their matches and shed them.
void strain(World& world, Node relay, Duration work_per_reading, Duration span);
void starve(World& world, Node relay, Starvation starvation, Duration span);
/// The game is costly and the relay so full that its standbys stop replaying. This excuses nothing.
void crowd(World& world, Node relay, Duration span);
/// The processes that run its games die, and the next ones take `span` to start. This excuses nothing.
void kill_games(World& world, Node relay, Duration span);
/// The relay's site is cut off and dropped from the others' mesh files, one by one, which moves homes. Does
/// nothing if another is out, or if too few would be left for a whole group.
void retire_site(World& world, Node relay, Duration span);

/// These take a relay's node or a player's.
void isolate(World& world, Node node, Duration span, From from = From::kAll, Way way = Way::kBoth);
void cut(World& world, Node node, Node peer, Duration span, Way way = Way::kBoth);
void degrade(World& world, Node node, const lab::Link& link, Duration span);
/// The trunks from each relay in `from` to each in `to`.
void reorder(World& world, NodeSet from, NodeSet to, Reordering reordering, Duration span);
/// Parts the relays in `side` from the other relays.
void partition(World& world, NodeSet side, Duration span, Way way = Way::kBoth);

void fill_disk(World& world, Node relay, Duration span);
void slow_disk(World& world, Node relay, Duration latency, Duration span);
void corrupt_disk(World& world, Node relay);

/// The game is nondeterministic for once: see plant_glitch.
void glitch(World& world, std::uint32_t tick, unsigned right_steps);
/// And from now on: see make_noisy.
void diverge(World& world);

/// The client dies, and another starts after `span`.
void restart(World& world, Player& player, Duration span);
void rebind(World& world, Player& player);
/// Not for good.
void freeze(World& world, Player& player, Duration span);

}  // namespace tw::sim::fault
