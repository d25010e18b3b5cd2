# How a game with a heap holds its state

## The problem

A state was one block of at most 256 KiB with no pointer in it, copied and hashed whole on every tick. Box2D ran only with its
allocators replaced and every word that looked like a pointer rewritten on each step. With 250 bodies it no longer fitted.

## The options

Microseconds for a step with the match in cache, the best of four passes of 1,500 ticks, on one core of a shared Zen 5. Crates is
ten players among Box2D's boxes. Rubble, the example, is a similar game that was written for this comparison.

| Way | Game | 110 bodies | 500 bodies |
|---|---|---|---|
| An ordinary heap, which cannot be rewound: the floor | Crates | 22 | 132 |
| Save and load, through Box2D's public calls (a world is built for each step) | Crates | 75 | 1,012 |
| Save and load, by guessing at pointers | Crates | 27 | 160 |
| An ordinary heap: the floor, and what an arena would step at | Rubble | 60 | 133 |
| An arena, with page faults to find its writes (computed: 28 and 89 pages at 7.5 µs) | Rubble | 270 | 800 |
| WebAssembly translated to C, with bounds checks and marked writes | Rubble | 59 | 146 |

The two builds of Rubble have different maths libraries, so their matches drift apart, and a difference of 10% means little.

**Save and load hooks** put the hard part on the studio. Box2D has no way to save its contacts and its tree, so the honest version
rebuilds the world and forgets warm starting. It also costs by the size of the state, whatever changed. No hooks were built, since
Crates' two modes already do inside `step` what the hooks would do.

**An arena at one address** steps at full speed, but each of these is a problem of its own. One address serves one thread at a time, so
each match needs its own, the same on every relay. A process often holds several copies of one match. Tables of virtual functions need the
module at one address too, which two versions cannot share. Box2D writes the wall clock and stack padding into its world, so the hashes
differ. And the maths library still follows the processor. Only its two costs were measured: the step, and a fault for each page.

**WebAssembly** has none of those problems, and I expected it to cost half as much again, and to need a runtime in the relay. It needs
none. `wasm2c` turns the module back into C when the studio builds it, and the result is an ordinary module whose state is the guest's
memory. So the simulator, the checker, recordings and spectators took it as they were. Its prices are in `docs/games.md`: all
from source, no exceptions, and one version of `wasm2c`, since we replace the loads and stores that it writes.

Two details matter. The memory's base and the map of marks are in reserved registers, since a store could otherwise alias them. The guest's
stack is inside the state, and is zeroed after each call: `view` writes to it, and its litter would reach the heap as padding.

## Paying for what changes

ABI 3 adds `marking_step`, which marks blocks of 512 bytes. The authority then steps one state in place and keeps each tick's changed
lines as an exclusive or. The hash is a sum over blocks, of which only the marked ones are read.

I meant that to replace the ring of copies for every game, finding the changes by comparing. It lost. Microseconds for an authority's tick,
over many matches in turn, in runs that alternated:

| Game | Rewinds | Copies | Changes |
|---|---|---|---|
| Crates, 150 KB, 57 matches, unmarked | None | 45 to 70 | 61 to 81 |
| | Four steps in a quarter of the ticks | 71 to 134 | 97 to 161 |
| Skyline Brawl, 1.8 KB, 300 matches, unmarked | None | 0.6 to 0.8 | 0.8 to 1.0 |
| The heavy game, 4 MiB with 16 bytes changed a tick, marked | None | 490 | 11 |
| | As above | 730 | 16 |

Comparing reads two cold states where copying reads one, and its branches are hard to predict. So a game that does not mark keeps its
copies, and its limit of 256 KiB: with commits stalled, 320 copies of 4 MiB would be 1.3 GB for one match.

Marks are coarser than changes. With 500 bodies Rubble marks 315 KB a tick and changes 66 KB, because Box2D rewrites every body. Among other
matches its tick costs 370 µs, of which the step in cache is 145.

## What is left

- A new seat is sent the whole state. 4 MiB that do not compress took 1.9 s to regroup after a kill, against 0.6 s for Rubble, and the gap was 250 ms
  against 150.
- The authority copies the whole state once a second, and compares all of it for each checkpoint.
