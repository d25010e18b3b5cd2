# Where the time goes

The first sections are from before the speed work, and [the last](#at-full-size) is the run at full size after it.

**This is four relays on one machine, and not the launch.** The last run at full size is in [the-launch-again.md](the-launch-again.md): 108,600 matches filled 1,456 of 2,048 cores, and eight machines whose hosts took their cores had 78% of the long waits.
Nothing has since changed what a match costs, so a repeat would spend 400 core-hours to show that again. This table chooses what to speed up. It is to be made again on real machines, with a region and then the launch.

**Method.** A full house: four relays on one core each of a quiet 32-core EPYC virtual machine are asked, unevenly, for more matches of Skyline Brawl than fit. After 8 s at full load the busiest dies.
`perf record -e cpu-clock -F 499 -g` sampled those four cores for 6 s before the death and 6 s after it, and each sample was sorted by its stack. 0.7.0 and ddc947f1 (its losses mended, and the verdict on slow machines) ran in turn, three times each.
The host took 0.0%, all twelve runs held the service level, and none had a violation.

## Beside the limit

| | 0.7.0 | ddc947f1 | The limit | How that was counted |
|---|---|---|---|---|
| Sockets: matches a paid core | 85.9, 86.8, 94.8 | 83.5, 87.3†, 84.9 | About 245 | A busy core's limit, times 85% busy, times three survivors of four |
| Sockets: a busy core | 148, 156, 153 | 151, 160†, 148 | About 385 | Ten datagrams in and ten out by `recvmmsg` and `sendmmsg`, 43 µs, and nothing else |
| AF_XDP: a paid core | 120.9, 129.8, 118.5 | 120.4, 136.3, 115.6 | About 590 | As above |
| AF_XDP: a busy core | 229, 236, 234 | 209, 255, 215 | About 925 | 18 µs: 14 for those datagrams on a veth, and 4 for the cipher, the game, frames and waking |

The limits come from earlier trials of bare packet loops and a flat tick, on a machine of the same kind. So a paid core is 2.9 times short of its limit on sockets, and 4.9 times on AF_XDP.
The mends' cost is within the runs' spread, though two of three AF_XDP runs are 8 to 11% lower a busy core than any of 0.7.0's. `tidewater-lab compare` can tell.

† One relay's core was only 7% busy in this run while its matches played, so its thread had probably escaped the confinement. It is left out of the next table.

## What the cores did

Percent of each core, from the least to the most among the relays and runs of ddc947f1.

| | The relay's own code | Games' processes | Sending | Receiving | Other kernel | Disk | Idle |
|---|---|---|---|---|---|---|---|
| Sockets, in health | 16 to 24 | 3 to 4 | 18 to 27 | 5 to 8 | 3 to 4 | 0 to 1 | 35 to 54 |
| Sockets, survivors | 24 to 29 | 3 | 28 to 32 | 8 to 9 | 3 to 5 | 0 to 1 | 26 to 31 |
| AF_XDP, in health | 21 to 32 | 4 to 6 | 1 | 9 to 18 | 3 to 7 | 0 to 1 | 36 to 60 |
| AF_XDP, survivors | 36 to 43 | 4 to 5 | 1 to 4 | 17 to 22 | 4 to 7 | 0 to 1 | 25 to 37 |

Idle cores wait for the next beat. They are kept empty by admission, as a reserve for a site's loss and a margin for the scheduler.

## Single requests, and the phases of a failure

Milliseconds, as the median and the 99th percentile. Each cell has the three runs of ddc947f1.

| | Sockets | AF_XDP | 0.7.0's 99th, both ways | The least |
|---|---|---|---|---|
| An input's verdict, beyond the round trips | 14, 14, 14; 27, 27, 27 | 18, 15, 16; 34, 33, 34 | 27 to 34 | About half a tick, 8 |
| Its confirmation, likewise | 31, 31, 31; 116, 118, 117 | 35, 32, 33; 132, 120, 131 | 116 to 131 | The latest player's lateness, up to 150 |
| From the death until play resumes | 126, 127, 124; 190, 193, 218 | 149, 137, 131; 200, 219, 221 | 166 to 235 | The silence that proves a death, and a round of votes |
| Until a match has three seats again | 582, 614, 577; 715, 868, 766 | 590, 590, 580; 829, 726, 841 | 697 to 880 | Not counted |
| A creation that a full mesh took | None; 1,084 and 1,870; 102 and 114 | 135 and 902; 213 and 1,861; 1,124 and 2,352 | 650 to 3,880 | Two round trips |

The reports have no 90th percentile. The longest resumption was 269 ms, so the tail beyond the median is about as long again. Why those matches were last was not traced.

## What follows

1. **The cores are mostly held back, and not busy.** Survivors run at 63 to 75%. At 85% a paid core would hold about a fifth more, with no cheaper tick.
2. **On sockets, half of the busy time is the kernel's packets,** four fifths of that in sending. Only fewer datagrams or another way to send can touch it.
3. **On AF_XDP, the relay's own code is 55% of the busy time,** and the lab's veth much of the rest. That is where a row for each player pays.
4. **Disks and the game do not matter** for this game.

## After the first speed work

a7515b40's trained build and 0.7.0, in turn, three times each on a quiet 32-core EPYC virtual machine. Two houses ran side by side, but for `card`. No run was void or had a violation. Bold ones missed the service level, all for frames on time.

| Matches a paid core | 0.7.0 | a7515b40 | Its median over 0.7.0's best | The goal | Gap at p99, ms |
|---|---|---|---|---|---|
| Sockets | 74, 80, 80 | 90, 84, **88** | 1.09 | 1.4 | 154 to 180 |
| AF_XDP | **115**, 123, 126 | **150, 132**, 136 | 1.08 | 2 | 210 to 316 |
| `card` | 138, **130**, 140 | **141**, 174, **162** | 1.16 | 2 | 235 to 256 |
| Crates | **28, 29, 30** | **33, 34, 35** | 1.17 | 1.75 | 220 to 252 |
| Breach | 27, 26, 27 | 38, 40, 38 | 1.40 | 1.5 | 147 to 215 |
| `bench` on veth at 100, over ENet | 1.30, 1.36, 1.34 | 1.55, 1.33, 1.60 | | 2 | |

**Every goal is missed.** A paid core is 2.8 times short of its limit on sockets, and 4.3 times on AF_XDP. `compare` at 60 matches a relay shows why. These are µs a tick, the means of three comparisons:

| | Match threads | Games' processes | Kernel | Other threads | All | Each comparison's ratio |
|---|---|---|---|---|---|---|
| Loopback, 0.7.0 | 26.0 | 8.6 | 63.4 | 4.0 | 102.1 | |
| Loopback, now | 23.9 | 8.4 | 63.1 | 4.4 | 99.9 | 0.98, 0.97, 0.98 |
| veth, 0.7.0 | 29.1 | 8.7 | 29.5 | 4.3 | 71.6 | |
| veth, now | 26.2 | 8.5 | 29.5 | 4.7 | 68.9 | 0.96, 0.98, 0.95 |

The match threads' own time fell by a tenth, where the aim was four tenths. The single changes' gains, measured on a noisy machine, multiply to about a fifth, so some were noise or overlap. The mended losses had also added a little.
The kernel's share did not move, and is now the largest part by either I/O. On sockets, no relay code could give 1.4 times: only another way to send can.

**`launch-relay.toml`** collapses on AF_XDP with both builds, with bots 17 to 23 s late: 21 to 24% of frames on time, against 4 to 6%.
Three of those six runs had violations of the window at a takeover: 1, 0 and 0 for 0.7.0, and 3, 3 and 0 now. One input had come 465 ms before its tick was due, and another 41 ms after. That looks like F1460, which had stopped showing.
**Their records were not kept,** since I printed only the first lines from a machine that was then given back. So it is not known whether the relay or the checker is wrong.

## A region, on 20 machines

The largest run since is [one region](one-region.md), a thirteenth of the launch. Its relays took 57 cores for 7,346 matches, where 18 µs a tick would be 8. Times are seconds from each phase's start, by machine, and shares are of the machines' cores.

| Phase | Half | 90% | Last | Computing | Kernel and sending | Disk | Stolen | Idle | The last one, by its meters |
|---|---|---|---|---|---|---|---|---|---|
| Ramp to full load | Never | | | 43 | 30 | 0.2 | 8 | 19 | Gray |
| A surge starts | 3.5 | 5.4 | 5.4 | 45 | 31 | 0.2 | 9 | 15 | Full cores |
| Play resumes after the pause | 0.50 | 0.53 | 0.55 | 46 | 31 | 0.2 | 7 | 15 | Full cores |
| Play resumes after the site's death | 0.61 | 0.68 | 0.76 | 46 | 30 | 0.1 | 7 | 18 | Gray |
| Its matches are whole | 1.6 | 2.0 | 16.5 | 52 | 32 | 0.2 | 3 | 13 | More work |
| The site is back | 1.5 | 2.5 | 2.5 | 36 | 31 | 0.2 | 9 | 24 | Waiting for others |
| All matches end and are saved | 2.7 | 3.2 | 3.2 | 42 | 25 | 0.2 | 6 | 28 | Waiting for others |

A creation took 0.21 s at the median and 5.5 s at p99, and an ending 1.8 and 3.0. A wired player's verdict took 79 and 534 ms beyond the round trips.
The machines were busy, and only regrouping had a long tail. So each needs less to do, and the lab's own 47 cores are part of that.

## After the second speed work

a3e0c0ba's trained build and 0.7.0 ran in turn, six times each, on two EPYC machines whose speeds swung twofold. 29 of the 60 runs were void: 14 of the new build's, and 15 of 0.7.0's. [The manual of that day](figures-before-0.8.0.md#what-to-plan-for) has all the others.

| Matches a paid core | Its median over 0.7.0's best | After the first work | The goal | Runs that held; 0.7.0's | Gap at p99, ms |
|---|---|---|---|---|---|
| Sockets | 1.11 | 1.09 | 1.4 | 2 of 3; 3 of 3 | 188 to 251 |
| AF_XDP | 1.10 | 1.08 | 2 | 2 of 3; 2 of 2 | 174 to 207 |
| `card` | 1.24 | 1.16 | 2 | 1 of 4; 4 of 5 | 190 to 986 |
| Crates | 1.04 | 1.17 | 1.75 | 1 of 3; 0 of 3 | 204 to 233 |
| Breach | 1.37 | 1.40 | 1.5 | 2 of 3; 2 of 2 | 127 to 147 |

**Nothing moved beyond the runs' spread, and every goal is still missed.** [The tick's profile is flat](a-tick-by-its-stalls.md), and [the kernel's too](one-stall-cost-three-seconds.md).
Two runs on `card` had only 73 and 96% of frames on time, with nothing taken by the host. That machine's speed had just doubled, so it may have admitted in a fast spell and played in a slow one. A regression is not ruled out: 71acd346 was not run beside it.

Four void runs had violations. Only their first lines were kept, since those machines return no files.

| Build | Taken by the host | Violation | What it looks like |
|---|---|---|---|
| 0.7.0, twice | 19 and 25% | 161 and 21, of which those shown were `fairness` | That release has no such rule |
| a3e0c0ba, Crates on AF_XDP | 17% | An input that was delivered 141 ms after its tick was due lost that tick | [F343](violations-on-starved-hosts.md) |
| 0.7.0, Crates on AF_XDP | 5% | "head 1553 of epoch 1 lacks player 5's seq 1539 at tick 1551, which was already acknowledged" | F1860, **not traced**. The checker's rule for that had just changed, and 0.7.0 had never shown it |

## At full size

[One run](the-launch-at-0.8.0.md#the-fourth-question-for-256-machines) of `launch.toml` on 256 machines of 8 cores, with d094e38d. It was asked for 122,000 matches, and **collapsed**, so this is where the time goes in an overload.

**Beside the limit.** A tick needs at least 18 µs on AF_XDP, as counted above, which is 925 matches a busy core. The mean of 72,784 live matches would need 79 cores. The relays took 657, which is 8.3 times the limit.
Bots took 515 more, and tunnels and the rest 243. In the region that carried its load, the relays took 4.3 times the limit.

Times are seconds from each phase's start, by machine. Shares are percent of those machines' cores up to the 90%, by the kernel's counts. The least time for a resumption is the silence that proves a death and a round of votes, about 0.15 s.

| Phase | Half | 90% | Last | Computing | Kernel and sending | Disk | Stolen | Idle | The last one, by its meters |
|---|---|---|---|---|---|---|---|---|---|
| Ramp to full load | Never | | | 37 | 28 | 0.2 | 10 | 25 | A tie: 244 never got there |
| A surge starts | 5.7 | 6.9 | 15 | 43 | 31 | 0.1 | 9 | 17 | Waiting for others |
| Play resumes after the site's death | 21 | 41 | 55 | 31 | 27 | 0.1 | 10 | 32 | Waiting for others |
| Its matches are whole | 21 | 59 | 144 | 34 | 30 | 0.1 | 9 | 28 | More work: 261 matches, where the median had 97 |
| The site is back | 2.5 | 45 | 72 | 26 | 27 | 0.1 | 19 | 28 | Gray: its host took 73% |
| All matches end and are saved | 14 | 16 | Never | 30 | 23 | 0.3 | 12 | 34 | Five matches had no result |

| Single requests | Typical | Slowest 1% |
|---|---|---|
| A creation | 0.32 s | 13.5 s |
| Ending a match and reading its result | 4.1 s | 104 s |
| A wired player's verdict, beyond the round trips | 0.14 s | 6.9 s |

A sixth to a third of the cores were idle in every phase, while resumptions took a hundred times their least. So less work for each machine would not be enough, and the cure is in how they coordinate: [the storm](the-storm-at-full-size.md) says what they waited for.
