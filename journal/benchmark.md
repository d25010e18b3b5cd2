# Making the benchmark fair

## The problem

Matches per core is CPU time, and the kernel is happy to spend it in somebody else's name. A plain veth runs the receiver's
stack inside the sender's system call, so a server would pay for its players' receiving and get its own for free. That
flatters AF_XDP most, since nearly all of its receiving is there.

## Decisions

- **Each end of the veth receives on a kernel thread**, whose time the scheduler counts exactly. The kernels used do not
  account softirq time except by sampling. For the AF_XDP floor that thread is over 40% of the total, and for ENet 23%.
- **It shares the server's core.** On a core of its own every packet crosses caches: ENet fell from 474 matches a core to 409,
  and the floor from 900 to 777.
- **Every contender's players share sockets**, as the lab's bots do. On loopback the sender pays for delivery, so a socket for
  each player would have given the floor thousands of cold sockets to write to, and made Tidewater's share of it look better.
- **Contenders are compared at the same utilisation.** The first version sized the load from one light run. Over veth,
  Tidewater measured 187 matches a core with 50 on each relay and 243 with 110, while ENet went only from 179 to 189: small
  batches cost a relay more. Each now climbs until its core is 70% busy. Relays on sockets began to refuse matches near 78%.
- **A run that missed its service level never counts**, and stays in the file.

## Tried and left out

| Idea | Result |
|---|---|
| The players' end always polls on a timer, so that no server ever wakes it | 0 to 3% better for relays in four paired runs. Idle links would poll for ever |
| Feeding the server raw frames from an XDP switch, as a card would | Not built. It would spare AF_XDP a copy and charge ENet for building buffers, but it loses packets when its ring is full, and a simpler rig is easier to believe |

## The machine decides the ratio

On a shared Xeon the AF_XDP floor was 2.1 times ENet, so twice ENet left nothing for the game. On a quiet EPYC, whose kernel
path is much slower, it was 3.3 times. Figures from different machines say nothing about each other.

## Where it stands

At 6848aa4, on a quiet 32-core AMD EPYC (Zen 3) virtual machine, in matches per core. Datagrams averaged 46 bytes up and 115 down.

| | Floor | ENet | Tidewater | Target | Reached |
|---|---|---|---|---|---|
| Loopback | 321, 326, 338 | 209, 237, 251 | 192, 201, 212 | 70% of the floor | 62% |
| veth | 638, 666, 637 | 204, 206, 198 | 276, 289, 304 | 2.0 times ENet | 1.41 times |

One more veth run, at 200 matches a relay, had 99.63% of its frames on time and does not count. Neither target is met. Over
veth a match's tick costs 58 µs, of which the floor is 26. Twice ENet would leave 15 µs for the other 32, and the profile has no
entry over 5%: what remains is cache misses spread over three replicas, and 3 µs of cipher.

Twelve threads against one, with one relay leading 90 matches on each thread, two runs each, without the kernel's receiving
threads:

| | 1 thread | 12 threads | Share | Target |
|---|---|---|---|---|
| AF_XDP | 370, 358 | 284, 296 | 77%, 83% | 85% |
| Sockets | 170, 206 | 155, 162 | 91%, 79% | 85% |

The first 12-thread run of each missed the service level (99.66% and 99.50% on time). Shards share no lock, but these 36 of them
shared the machine's caches with 10,800 bots. That is the likely cause, and it was not separated out.

## Second pass

The machine drifts by 10% between runs, so changes were judged by running two benchmarks at once on half the cores each, and
swapping. `perf record` there makes frames late by itself.

| Change | Why | Effect on the EPYC |
|---|---|---|
| The players' end polls for 2.4 ms after its last packet; the servers' is moderated at 500 µs, not 250 | A server paid an interrupt to wake the players' thread on every turn. Polling that ends answers the earlier objection | Tidewater 384, 371 to 410, 401. ENet 201, 184 to 197, 200 |
| The players' receiving threads are real-time | With bots in their way the veth's ring filled, which a wire does not | Not measured apart |
| The baselines' players are threaded and timed as the bots are | They had one server to a thread and sent in bursts of 50, and a server's kernel frees what they allocate | Within the drift: the loopback floor was 335 before and 332 after |
| A qdisc for each queue | Twelve queues shared one lock | Not measured apart |
| A ramp of 10 s, not 5 | Relays price new matches by a guess, and refused a third of 280 each | |

Moderating at 1 ms was no better than at 500 µs (308 against 307), and costs arrival times more.

The rig still charges AF_XDP about 10 µs that a card would not: it copies each arriving packet into a new buffer and frees the
players' own, which ENet's sockets hand back to the players' cores. A switch that fed raw frames would end that. It was again left
out, because it moves work off the servers' cores, and a figure that depends on it would not be believed.

### Why twelve threads do less

Profiles of one thread and of twelve showed no lock or shared line in the relay. Everything was slower together: our own code by
38%, and the receiving thread, which reads other cores' memory, by 84%. The test that settled it ran twelve separate one-thread
meshes, in separate processes, on the same twelve cores. Over veth at 980b143, in matches per core:

| One thread | Twelve threads | Twelve meshes of one thread |
|---|---|---|
| 330 | 236 | 224 to 246 |

So threads cost each other nothing, and the loss is the machine's. A plain loop run 24 at once took from 0.93 to 1.8 times as
long as one alone, which suggests that some virtual cores are halves of real ones. `bench --threads` now runs all three.

### Where it stands now

At 0aff27d, on the EPYC, in matches per core:

| | Floor | ENet | Tidewater | Target | Reached |
|---|---|---|---|---|---|
| veth | 720, 773, 760 | 185, 196, 199 | 420, 407, 418 | 2.0 times ENet | 2.13 times |
| Loopback | 326, 322, 277 | 235, 198, 198 | 222, 187 | 70% of the floor | 63% |

Over veth two more of Tidewater's runs do not count: 98.7% of frames were on time at 275 matches a relay, and 99.57% in one of
three at 220. Nor does one of the floor's, at 525. In the loopback contest the host began to take the machine's cores away after the
first round, and four of Tidewater's runs missed; that first round alone gives 68%. A comparison of threads made just after it was
spoiled in the same way (under 89% on time). The earlier one gave 71% over veth and 84% on sockets, one run each, against 85%.

Loopback was run twice more. With the host still contended (223 s of waiting for a core in 226 s) it gave 248, 180 and 149, or 60%,
and Tidewater held only at 40 matches a relay. On a quiet host it gave 306, 222 and 211, or 69%. Of a socket relay's 79 µs a tick,
54 are the floor's, so the last point has to come out of our 25.

## On a Zen 5

At 793b4aa the whole contest gave 2.05 times ENet over veth and 75% of the floor on loopback (`docs/performance.md`). Before the fetch into
the first-level cache ([fetching-ahead.md](fetching-ahead.md)), one round on twelve cores of a machine that was also compiling gave 1.79 times
and 78%. Our own code is now 16% of a socket relay's time and a third of an AF_XDP relay's, and the rest is the kernel's.

Pricing new matches by those that have their players let the climb go past 300 a relay, and showed the next limit: at 490, 92% of frames were
on time and nothing was refused. A shard did not see the receiving thread's share of its core while it slept ([overload.md](overload.md#admitting-more-than-runs-on-time)).

Twelve threads against one, over veth on the Zen 3, three rounds before that change and three after: 75, 90 and 79 to 87%; and 88 to 90, 83 to
89 and 75 to 79%. Only the first two held the service level. In the others the bots' lead was over 20 ms, so the machine is too small for the test.

## With any game, and the receiving threads

`trial --io xdp` left out the kernel's receiving threads, which the benchmark added by itself. They are now part of a relay's CPU time in the trial, and the benchmark
reads the trial's figure. With `--game`, the plain server steps the same module. It may be given other options, because a game that can be rewound often
holds its state more dearly than a dedicated server would, and charging the baseline for that would flatter us.

## After the redesign

Against 0.2.1 in turn on a Zen 3, at fixed loads, two media at once on 16 cores each; matches per core.

| | veth, 240 matches | ENet | Loopback, 115 asked | Floor |
|---|---|---|---|---|
| 0.2.1 | 233 (the host stalled), 415, 402 | 197, 192, 180 | 138 (likewise), 199, 196 | 306, 312, 302 |
| d2e91af | 377, 397, 401 | 185, 201, 202 | 179, 189, 188 | 360, 347, 304 |

So a match of a light game costs about 4% more than in 0.2.1. Earlier, with the new receive ring and the deadline for each flush but without the players'
congestion controllers, the new gate and the new admission, one quiet pair on another host gave 448 against 397 over veth and 210 against 203 on loopback. Either
those later changes cost some 15% over veth, or that one pair was luck; it was not separated. `tidewater-logic-cost` on a busy machine showed no difference
across the controllers, within a noise of 30%. [A later comparison](cost-since-the-controllers.md) on one host did not see 448 again.

The goal of 2.5 times ENet needs a fifth off. Of a relay's time over veth, 40% is the receiving thread, and most of that is the veth copying and freeing
buffers that the players' cores made, which nothing in the relay can change. Admission now also stops a mesh of three sites near 55% busy, where a match costs more than at 70.

## At the release of 0.4

I chose loads of 200 and 100 for a quiet Zen 3, and both were more than edae4fc admits there, so none of its runs of Skyline Brawl counted. They gave 281 to 394 over veth and 153 to 205 on loopback, against
0.2.1's 389 to 410 and 184 to 192, which held. ENet missed at 200 too. The Box2D game held at 30 with 58, 63 and 66. The second try, at 160 and 80 on a Zen 5 whose host had become slow, is in
[performance.md](../docs/performance.md#the-cost-of-a-match). Even 80 was refused there. A fixed load is the wrong tool now that admission keeps a reserve: three sites may use only 47% of their cores.
