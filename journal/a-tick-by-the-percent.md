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

## Where it stands

The fifth was not found, and a match of a light game costs about 8% more than in 0.2.1. These are matches a core on a quiet Zen 3, in turn with 0.2.1,
by `tidewater-lab bench --medium M --contender C --matches N --rounds 1 --seconds 6`. Each is a first try. The two media ran at once, on 16 cores each.

| | veth, 160 matches | ENet, 140 | Times | Loopback, 80 | Floor, 200 | Share |
|---|---|---|---|---|---|---|
| 0.2.1 | 407, 409, 436 | 203, 193, 196 | 2.09 | 197, 188 (99.85% on time), 198 | 330, 295, 290 | 67% |
| d0e638a | 346, 375, 380 | 188, 191, 192 | 1.96 | 175, 182, 189 | 291, 284, 298 | 63% |

An earlier comparison, one medium at a time, asked for more than three sites always admit:

| | veth, 200 | veth, 250 | Loopback, 100 |
|---|---|---|---|
| 0.2.1 | 407, 412, 466 | 405, 409, 396; two had under 96% on time | 204, 221, 197 |
| 5e0b45c | 411, 347, 338; the last two refused matches | 362, 313, 311; all refused | 182, 187, 196; two refused |

A mesh that refuses looks dearer than it is: in one profile, answering the lab's repeated requests was about 7% of the relays' time.

In those runs the Box2D game (`image 100`, against `heap 100`) held the service level every time:

| | Matches on each server | Matches a core | Standby steps a tick | Of the plain server |
|---|---|---|---|---|
| Plain server | 90 | 141, 129, 149 | | |
| 5e0b45c | 30 | 60, 66, 64 | 2.0 | 45% |
| 5e0b45c | 45 | 72, 76, 69 | 1.3, 1.0, 1.6 | 51% |

## Wrong guesses

- That memory is most of what is left. Fetching a match all at once, with nothing overlapped, costs only 8%.
- That short messages would be quicker through narrower routines.
- That submitting to the ring waits for the ring's own cold lines. Neither cure for that moved it.

## A second search

On a busy Zen 5, over veth at 200 matches, a relay's core was 40% the receiving thread, 8% the shard's system calls and 51% the shard's own code. That added up
to 27 µs where the benchmark said 29.6. The rest was on other cores: **the relay's other threads**, which a profile of the shard's core does not show.

The control thread woke about 210 times a second, cold, for some 65 µs. Each match's whereabouts are refreshed every five seconds, which woke its own control thread and
then each home's. And two datagrams within 8 ms started a poll, which after a request and its reply found nothing. Refreshes now wait up to 200 ms to share datagrams, and
polling starts only when one turn reads several. These are the three relays' control threads over 4 s, two runs of each in turn:

| | Wake-ups before | After | ms before | After |
|---|---|---|---|---|
| veth, 160 matches | 2,579, 2,463 | 1,433, 1,363 | 181, 150 | 124, 137 |
| Loopback, 90 | 2,004, 2,100 | 1,429, 1,415 | 91, 168 | 94, 100 |

That is at most 1% of a relay. The matches a core in those runs, 383 and 413 against 414 and 418, and 254 and 210 against 257 and 242, are within the machine's noise, and none
of the four over veth held the service level, since the bots had three cores.

The rest, by `tidewater-logic-cost` beside the build before on one core:

| Change | Time | Kept |
|---|---|---|
| A standby's append touches nothing outside its footprint. It read the game's tick rate and whether its state is fit | Those two functions fell from 672 samples to 115, about 1.5% of the logic | Yes |
| That, with the inbox and links fetched first, and inputs stored as wide as they are copied | 0.98 to 1.01 | Only the first |
| The census fetches sixteen matches at a time | 300 samples to 210 | No: twenty lines for 0.3% |
| An urgent datagram empties the inbox only if its own player has letters there | Letters opened out of turn fell from 1.8% to 1.2%; not timed | No: it loosens a rule that guards promise 2 |
| `-march=x86-64-v3` | 0.99 to 1.02 | No |
| Link-time optimisation guided by a profile | 0.94 to 0.96, and 0.87 once in six | No: about 2.5% of a relay, for a build that must run a workload halfway |

The last row had given nothing on a Xeon ([fetching-ahead.md](fetching-ahead.md)). It is the largest gain that is known and not taken.

**Not built**, with the estimate that decided it:

- *An arena for each match.* Waiting in prefetches is a fifth of the logic, and I guessed that it goes by pages and not by lines. A loop that fetched 480 lines from 8 pages took
  3.8 to 4.7 µs with its work, and from 40 pages 4.6 to 5.5, so the gain is under 1 µs.
- *A traffic-control program in place of XDP on a veth*, to spare the copy. By the costs of those functions in other profiles it would pay about 650 ns a packet to save 500, and a card would gain nothing.
- *Our own AES-GCM*, with compact keys. The cipher is 5% of a relay, which does not justify a primitive of our own.
- *Ending a standby's alert when its record comes.* Looks between beats are a third to a half of a shard's wake-ups, and under 1% of its time.
- *Never replaying on the second standby*, which by the profile would take Crates past half of the plain server. It would save only time that nobody wanted
  ([warm-standbys.md](warm-standbys.md)). At 30 matches the game is 49% of that relay, the kernel 32%, copying and hashing states 7%, and our own code 10%.
