# Looking for a fifth of a match's cost

**Problem.** The goal of 2.5 times ENet needs a fifth off a relay over veth, and the last attempts drowned in noise
([cost-since-the-controllers.md](cost-since-the-controllers.md)).

## Measuring on a busy machine

Two builds of `tidewater-logic-cost` on cores of their own took from 19 to 34 µs each. It now counts its thread's CPU time, so builds can run **at once
on one core**, where whatever slows that core slows them alike. Two copies of one build then agreed within 0.7%, on four cores.

## Where the time is

Over veth on a Zen 5, the kernel's receiving thread is 46% of a relay and the shard 51%. Four fifths of the receiving is the veth copying and freeing what the
players' sockets made. The shard runs 78,000 instructions for a match's tick. The cipher has 10% of its time, waiting in prefetches 12%, the game 5% and deltas 3.5%.
On sockets the kernel is 75%, and no function has over 3%.

## What was tried

Changes to the logic, as its time against the build before, on two to four cores. The logic is under half of a relay over veth, and a quarter on sockets.

| Change | Time | Kept |
|---|---|---|
| The agenda in two sorted runs, for a heap | 0.97 to 0.99 | Yes |
| Link-time optimisation | 0.98 to 1.00 | No: every test would link slowly |
| That, with `-O2` | 0.98 | No |
| Clang, with thin link-time optimisation | 1.00 to 1.01 | No |
| The cipher library's AVX2 routines; its AVX or SSE ones | 1.00 to 1.01; 1.03 | No |
| Sealing a match's frames in one run, from one buffer into another | 0.98 to 0.99 | No: it needs a second way to seal |
| Opening a match's inputs in one run | 0.99 to 1.02 | No |
| Prefetching in exact sips, or in twice as many of half the size | 0.99 to 1.03 | No |
| No sips: a match is fetched as its own turn begins | 1.07 to 1.10 | No |
| A footprint of bit masks, with one entry for a link where it has four | 1.00 to 1.02 | No |

Changes to the XDP program, as its samples against the rest of the receiving thread's, one profile each:

| Change | Share | Kept |
|---|---|---|
| None | 0.245 | |
| It copies a frame by words, without the kernel's helper and its `rep movsb` | About 0.21, or 1.4% off a relay | Yes |
| That, and the shard prefetches the ring's next lines before it sleeps | 0.20, and the shard pays the difference | No |
| That first change, and both copies between one pair of fences | 0.26 | No |

## Inputs that come by a trunk

The one large gain was where nobody had looked. An input that an entry relay passed on did not go through the [inbox](touching-a-match-once.md), so
each found its match cold, after a walk down a `std::map`. The entry relay missed each link's lines one after another.

Such inputs now wait in the inbox too, matches are found by hash, and an entry relay fetches the links of a whole batch first. With 250 matches that were all played through
one entry relay, one profile of each:

| | Before | After |
|---|---|---|
| The seats' time outside the kernel, in multiples of the game's steps | 30 | 20 |
| The entry relay's, in multiples of its time in the kernel | 1.44 | 0.91 |

## Wrong guesses

- That memory is most of what is left. Fetching a match all at once, with nothing overlapped, costs only 8%.
- That short messages would be quicker through narrower routines.
- That submitting to the ring waits for the ring's own cold lines. Neither cure for that moved it.
