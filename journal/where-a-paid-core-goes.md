# Where a paid core goes

**Problem.** In a [full house](full-house.md) on AF_XDP a paid core held 114 matches, where a busy core did 267.

## The gap

| Factor | Why |
|---|---|
| 0.75 | Three relays of four must play everything |
| About 0.64 | How busy the survivors really are when booked to 74%, since costs are booked at their peak |
| About 0.9 | A full house does 205 to 240 a busy core. It has jittery players, a failure, and refusals to answer |

So no limit could give more than about 160 at that cost. Three times 0.5.0's sockets would take about 600 a busy core.

The survivors' cores at 200 matches each, by `perf`, in one run on a busy machine:

| | Share of a core | µs a tick | Roofline |
|---|---|---|---|
| The shard's own code, and the games' process | 46% | 38 | 2 |
| The veth's receiving | 22% | 18 | 12.5 |
| Of that, our XDP program | 3.8% | 3 | |
| The shard's system calls and switches | 6.6% | 5.5 | 2.5 |
| API and control threads, refusing about 700 creations a second | 8% | 7 | 1 |

Half of the receiving is the veth's copying and freeing of the bots' buffers, which a card would not do. Bots that sent XDP frames would remove it, but that would speed up only the lab, and was not built.
The games' process was 8% of the core, with 2,200 switches a second. That is what 0.5.0 lacked, and the likely part of its lead that is not its fuller batches. It was not profiled.

On sockets, sending was 35% of a core and reading 8%, of 72%. Delivery to the bots was 13 of the 35. No entry of the kernel's stood out.

## Why frames are late after a kill

Each late frame's cause was counted, and each half-second's load. In real time, most runs had none late below 80% busy. But the same matches take a core from 60 to over 90% for a second or so, probably with the host's
other tenants. One such spell is a miss. In three runs the governor also slowed matches in the second after the rush: once the last seat was filled, the rush's whole length counted against the shorter patience.
Branch `tried/discount-regrouping` counts time while regrouping at a third. It has not been measured, and the cause is only read from the code.

## A higher limit, not kept

Two houses at once on a quiet 32-core Zen 3. Each figure is a run's matches a paid core, and its frames on time. Bold runs missed the service level.

| Limit | Sockets | AF_XDP |
|---|---|---|
| 74% (kept) | **72, 99.47**; 79, 99.98; 82, 99.99 | **106, 96.04**; 124, 99.99; 126, 99.99 |
| 82%, in turn with those | 83, 99.99; 81, 99.99; 83, 100.00 | 129, 99.99; **137, 99.02**; **136, 99.16** |
| 82%, a later build on another machine | **67, 99.41**; **103, 98.97**; 83, 99.95 | **91, 99.15**; **174, 97.12**; **134, 99.24** |
| 0.5.0, in turn with those | **99, 99.55**; **78, 99.86**; 96, 99.98 | |
| 85%, with no rests | **82, 99.61**; **81, 98.96**; **77, 97.05** | **122, 99.29**; **136, 98.74**; **119, 87.12** |

82% admits under a tenth more, and held one run in six on AF_XDP (branch `tried/book-to-82-percent`). In the third row's first run the host took 76 s of the CPUs. All that AF_XDP has over sockets here is the change of I/O.

## One relay at launch load

One run each of `launch-relay.toml` on that machine. Both missed.

| | On time | Largest relay | Cores |
|---|---|---|---|
| Sockets | 36% | 1,103 MiB | Shards 11.1, games 1.4, bots 11.1. The 14 threads were full, and slowed their matches |
| AF_XDP | 8% | 1,392 MiB | Shards 9.2, games 3.6, their receiving 4.4. The 56 threads that poll the players' ends took 11.4, and left the bots 0.4 |

A third of a shard's memory was stock for matches that a full shard cannot take. The stock now shrinks with the load, to an eighth of the heap. Both runs had that; 0.5.0 took about 1.2 GiB on another day.

Through entry relays, 200 matches on five sites did 100 a busy core against 136 on sockets, and 83 against 131 on AF_XDP, in one run each.
