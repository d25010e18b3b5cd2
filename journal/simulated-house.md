# A full house and a full cell on simulated time

**Problem.** On a shared host one run of a full house had 99.97% of frames on time and the next 90.8%, with one build. That judges no scheduler, and runs with a gray machine were as often void.
`tidewater-lab house` and `cell` repeat exactly. **No figure below is a measurement**, unless it says so.

## Options

| Option | Verdict |
|---|---|
| The mock mesh | It has no trunks, beats or handoffs |
| `Starvation`, which the simulator had | One price for all datagrams, and its shards never say that they have real time, so admission goes by another limit |
| One player a match, at the price of 22, as in the prototype | It fits 255 nodes. But admission divides a match's cost by its size, and so takes it for a heavy game |
| **Matches of ten real clients, and nodes of 16 bits** | Kept. `--weight` brings the coarse form back for CI |

Widening the nodes first gave "a verdict out of turn" in both commands. The wiretap had a `bitset<256>` of nodes, and read past it.

## The prices

No new profile was taken. The parts are from two earlier ones of 0.7.0 on a busy Zen 4: 41.8 µs a tick outside the kernel, by function, and 4.1 and 3.3 µs for the kernel's sending and receiving of a datagram.
They are spread over the counts in `lab/logic_cost/check`. That sums to about 125 µs, so all were cut by 0.84 to the 105 µs that `bench` measured on loopback (158 matches a core).
[Two builds](two-builds.md) measured 132 to 141 at a light load.

| For each | µs | Holds |
|---|---|---|
| Datagram from a player; to one | 3.9; 4.5 | The kernel, the cipher, the input or the frame, and a share of the scheduler |
| Trunk datagram, at each end | 3.1, and 1 ns a byte | The kernel. The price of a byte is a guess |
| Step, at any seat | 2.0 | The game's 0.6, and a third of the log's 4.2 |
| Trip to the child | 34 | The mailbox and both switches |

A handshake costs as any datagram, a takeover only its steps and datagrams, and the control thread nothing. A real-time thread's rests, of a sixteenth, are not simulated. So overload looks milder than it is.

**A wrong price.** The log's cost was first 18 ns for each trunk byte, times the weight. In one run two relays then went from 60 to 93% busy for 300 ms, 2.4 s after the kill, and 97.7% of frames were on time.
Their trunks carried 30 times the usual bytes just then, with no snapshot or checkpoint. I take that for a probe of the link, whose padding paid as if it were log. With that price 74.8 matches a core were admitted.

## Figures

Of the relay after 0.7.0, with [the verdict on slow machines](F632-one-verdict-on-a-slow-machine.md). Ranges are over seeds.

| `house` | Whole, seed 1 | `--weight 12`, seeds 1 to 12 |
|---|---|---|
| Matches admitted a core | 81.2 | 72 to 75 |
| Survivors' busy share, % | 66.3 | 56 to 60 |
| On time in the 5 s after the kill, % | 99.83 | 99.43 to 99.86 |
| Late in its first second, % | 0.86 | 0.72 to 2.90 |
| First wait, ms | 133 | 121 to 135 |
| Whole again, ms | 695 | 595 to 700 |
| Moves between sound relays, after the kill | 0 | 0 |
| On time through the spell, % | 100 | 99.89 to 100 |
| A run's cost | 140 CPU-seconds, 2.9 GB | About 6 s |

Seed 2 of the whole house admitted 81.8, with 66.6% busy, 99.97% on time after the kill and 0.14% late in its first second.
[Real relays](where-the-time-goes.md), profiled after the prices were set, admitted 83.5 to 87.3 a core, and their survivors were 69 to 74% busy. Their play resumed in 124 to 127 ms at the median, but 190 to 218 at p99, a tail that is missing here.
That profile also has the kernel's sending at over three times its receiving, where this list has them nearly equal. So the list should be made again from it before it judges a change that thins frames.
The prototype had 41% late in the first second, but at 89% busy and with dear takeovers. One match of the whole run moved between sound relays in the calm.

| `cell` | Whole, seed 1 | `--sites 6 --weight 16`, seeds 1 to 12 |
|---|---|---|
| Matches admitted a core | 85.9 | 77 to 80 |
| Sound relays' busy share, % | 60.8 | 53 to 56 |
| Their frames on time, % | 100 | 99.985 to 100 |
| First wait; later, ms | 88; 64 | 64 to 89; 56 to 81 |
| No seat left on the slow machine, s | **17.3**, of 258 | 8.7 to 13.2, and once **19.7** |
| Moves between sound relays; most of one match | 1 of 96; 1 | 0; 1 |
| A run's cost | 585 CPU-seconds, 6.5 GB | About 20 s |

**F1540, not traced.** In seed 5 the slow machine kept a seat for 19.7 s, where the aim is a tenth of its seats after 20. Stalls here last 2 to 30 ms, and the verdict counts only those of 20, which may be why it is slow in all.
The slow machine's link is not narrowed, which is the case that real fleets found hardest.

Since [the limit was raised](keeping-time-on-a-full-core.md), seeds 1 to 8 of the small house admit 84 a core, with survivors 67% busy, 99.19 to 99.70% on time after the kill, and whole in 660 to 705 ms.

## In CI

`tests/house` takes 37 CPU-seconds: two seeds of the small house, and one of the small cell with a spell of 25 s. Three of each took 117 on a crowded machine. The bounds are set outside the ranges above.
With the verdict's evidence held at nothing, the cell's test fails: 9 seats stay. Under sanitizers only a mesh of four matches runs.
