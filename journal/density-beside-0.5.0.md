# Density beside 0.5.0

**Problem.** The manual's densities were those of 0.4.0, with advice to take a quarter off for games' processes. Nothing had shown that one factor fits every case. It does not.
The manual now has the figures of [the last measurement](#the-release-at-aebf6d5f).

**Method.** Release 0.5.0 (dfc599d) and b6083c5e took three turns each, 0.5.0 first, on an otherwise idle 32-core virtual EPYC (Zen 3). A turn was three
[full houses](full-house.md), all with seed 1, and two benchmarks. No run was dropped, and none of the full houses reported a violation.

- In the first turn the machine's CPUs waited for the host's: 22 s in all under 0.5.0, and 57 s under b6083c5e. Later turns waited under 1 s. So the first turn overstates the loss.
- b6083c5e still had [idle shards' sleep](idle-threads.md), since reverted. It lacked c3052472 and aa4b0bf1, which change when a shard runs in real time, and the lab's veths.

## Full houses

Bold runs missed the service level.

| Game, and matches asked of four cores | Build | Turn | Matches a paid core | A busy core | Frames on time, % | Gap p99, ms | Wired players' other misses |
|---|---|---|---|---|---|---|---|
| Skyline Brawl, 960 | 0.5.0 | 1 | 86.5 | 144.7 | 99.91 | 169 | |
| | | 2 | 94.8 | 172.7 | 99.99 | 146 | |
| | | 3 | 110.2 | 187.2 | **99.24** | 190 | |
| | b6083c5e | 1 | 81.1 | 149.0 | 99.99 | 282 | |
| | | 2 | 93.5 | 166.4 | 99.99 | 208 | |
| | | 3 | 94.5 | 150.4 | **97.01** | 197 | |
| Crates (Box2D), 400 | 0.5.0 | 1 | 32.0 | 58.0 | **99.87** | 186 | |
| | | 2 | 34.5 | 61.4 | 100.00 | 245 | |
| | | 3 | 36.5 | 64.7 | 100.00 | 266 | |
| | b6083c5e | 1 | 25.0 | 42.7 | **96.01** | 529 | |
| | | 2 | 30.7 | 56.0 | **99.50** | 438 | |
| | | 3 | 27.5 | 50.9 | **99.75** | 315 | |
| Skyline Brawl on AF_XDP, 1,400 | 0.5.0 | 1 | 200.9 | 297.0 | **87.47** | 290 | 56.8 frames a second; acknowledgements 108 ms extra at p99 |
| | | 2 | 202.8 | 312.3 | **96.61** | 255 | |
| | | 3 | 231.8 | 343.9 | **92.07** | 286 | 58.1 frames; acknowledgements 65 ms |
| | b6083c5e | 1 | 80.0 | 130.2 | **86.76** | 538 | 55.2 frames; acknowledgements 236 ms; confirmations 310 ms |
| | | 2 | 125.3 | 245.2 | 99.99 | 192 | |
| | | 3 | 114.4 | 202.1 | **99.70** | 260 | |

## The benchmark

`tidewater-lab bench --contender tidewater --rounds 1 --seconds 6`, stopped after its first attempt, so that a miss was not tried again. Every run had 100.000% of frames on time.

| Medium, and matches a server | Build | Turn | Matches a busy core | Refused | Other misses |
|---|---|---|---|---|---|
| Loopback, 80 | 0.5.0 | 1, 2, 3 | 186, 190, 199 | 0 | |
| | b6083c5e | 1 | **117** | 1,375 | 166 of 240 live |
| | | 2 | 188 | 0 | |
| | | 3 | **168** | 55 | |
| veth, 160 | 0.5.0 | 1 | **342** | 5 | Placement's regret 11.4 ms at p99 |
| | | 2, 3 | 360, 381 | 0 | |
| | b6083c5e | 1 | **203** | 2,136 | 273 of 480 live; regret 13.8 ms |
| | | 2 | **290** | 774 | 423 live |
| | | 3 | **267** | 1,020 | 395 live |

## What follows

- By medians, a paid core holds 0.99 of 0.5.0's Skyline Brawl on sockets, 0.80 of its Crates, and 0.56 on AF_XDP. Turn by turn the first is 0.94, 0.99 and 0.86.
- Crates is worse in every way: fewer matches, a miss in each run, and longer gaps, in the quiet turns too.
- 0.5.0 never held what it admitted on AF_XDP, so part of that fall is [meant](full-house-on-xdp.md). But it held 160 a server in two benchmarks of three, which b6083c5e always
  refused in part, and a busy core now does 0.74 as much. Lower loads batch less, so these runs cannot tell cost from admission.
- The manual then planned for the least that was admitted on sockets, 80 and 25, and for 110 on AF_XDP, just under the quiet turns. **No run asked for just those loads**, so they are ceilings.
- ENet and the floor were not run, so the ratios to them remain those of 0.4.0.

## Again, at 76b2e775

The method and the kind of machine were the same, with Crates on AF_XDP and `heavy_brawl` added. Each turn waited under 1 s for the host. No run was dropped. Cells give turns 1, 2 and 3.

| Full house | Build | A paid core | A busy core | On time, % | Gap p99, ms |
|---|---|---|---|---|---|
| Skyline Brawl, 960 | 0.5.0 | 96.2, 97.8, 94.8 | 164.5, 170.8, 165.8 | 99.96, **99.85**, 99.97 | 166, 178, 162 |
| | 76b2e775 | 84.8, 87.0, 89.3 | 154.0, 159.0, 168.7 | 99.92, 99.99, 99.99 | 186, 176, 197 |
| On AF_XDP, 1,400 | 0.5.0 | 223.3, 222.7, 224.8 | 323.7, 325.3, 322.7 | **54.26, 51.28, 50.36** | 433, 2,078, 2,680 |
| | 76b2e775 | 131.2, 144.1, 139.0 | 237.3, 264.6, 252.3 | 99.96, 99.96, 99.98 | 246, 222, 229 |
| Crates, 400 | 0.5.0 | 34.9, 33.2, 36.2 | 63.2, 59.0, 64.9 | 100.00 in each | 190, 203, 181 |
| | 76b2e775 | 28.9, 30.9, 29.5 | 53.3, 55.8, 53.2 | **99.79, 99.71, 99.87** | 366, 352, 302 |
| On AF_XDP, 400 | 0.5.0 | 54.8, 53.2, 54.0 | 89.9, 89.3, 85.5 | **99.77**, 99.99, **91.76** | 250, 306, 395 |
| | 76b2e775 | 29.9, 28.6, 29.3 | 55.8, 56.0, 55.4 | **99.63, 99.74, 99.58** | 507, 378, 407 |

With Skyline Brawl on AF_XDP, 0.5.0 had 149, 50 and 292 violations. The three of each run that we read were pauses of over a second. No other run had any, and 76b2e775 missed only by frames on time.

| Benchmark | Build | A busy core | Refused | Other misses |
|---|---|---|---|---|
| Loopback, 80 | 0.5.0 | 195, 192, 174 | 0 | |
| | 76b2e775 | **162, 184**, 171 | 66, 48, 0 | |
| veth, 160 | 0.5.0 | 343, **344**, 392 | 0, 49, 0 | |
| | 76b2e775 | **296, 267, 304** | 640, 910, 259 | 421, 410 and 446 of 480 live; regret 11.4 ms in the first |
| `heavy_brawl` of 150 KB, loopback, 40 | 0.5.0 | 106, 116, 115 | 0 | |
| | 76b2e775 | 122, 128, 133 | 0 | |

### Scenarios

These took turns on a second such machine. `burst` and `elastic` ran alone. `failover` and then the idle relay had 22 cores, while the narrow links had the other ten.
The turns waited 30, 1 and 2 s for the host under 0.5.0, and 4, 2 and **394 s** under 76b2e775.

| Scenario | Figure | 0.5.0 | 76b2e775 |
|---|---|---|---|
| `burst.toml` | Refused | **798, 678, 655** | **889, 872, 864** |
| | Start p99, s | 6.9, 6.6, 8.7 | 6.9, 8.9, 4.7 |
| | On time, % | **98.944**, 99.992, 100.000 | 99.931, **99.869, 99.896** |
| | Violations | **1 in each**, of the window | 0 |
| `failover.toml` | On time, % | 99.998, 100.000, 100.000 | 99.996, 99.999, 100.000 |
| | Frames' gap p99, ms | 137, 128, 130 | 148, 143, 134 |
| | Verdicts' gap p99 | 148, 164, 153 | 155, 149, 152 |
| | Gap p99 | 197, 212, 208 | 180, 169, 193 |
| | Longest gap | 254, 259, 309 | 274, 245, 262 |
| `elastic.toml`, which 0.5.0 lacks | On time, % | | 99.996, 99.996, **53.204** |
| | Refused | | 0, 0, **6,107** |
| | Gap p99, ms | | 170, 169, 754 |
| Narrow links | Last stall shared by three matches, s after the fault (at most 3) | **25**, 0, 0 | 0, **25**, 0 |
| | Moves a match (0.75) | 0.57, 0.57, 0.53 | 0.73, **0.78**, 0.60 |
| | Frames a second missing (4) | 2.78, 2.83, 2.78 | **4.03, 4.34**, 3.45 |
| | Longest stall, ms (999) | 331, 318, 361 | 281, 338, 349 |
| | Later traffic over steady (1.2) | 1.15, 1.14, 1.13 | 1.17, 1.15, 1.17 |
| An idle relay of 64 threads | Cores, with its children, over 10 s | 1.007, 1.011, 0.984 | 0.035, 0.034, 0.033 |
| | Its own resident MiB | 889, 883, 879 | 827, 825, 827 |

For the narrow links, four relays play 160 matches, the kernel limits each link to 1.25 times the busiest's traffic, and one relay is paused for 2 s. 76b2e775 had no violation in any run.

### What follows now

- By medians, a paid core holds 0.90 of 0.5.0's Skyline Brawl on sockets (goal 1.2), and 0.85 of its Crates (goal 1.5).
- On AF_XDP it holds 1.44 times the Skyline Brawl of 0.5.0's sockets (goal 3), and now keeps the service level. All of that gain is the change of I/O.
- AF_XDP gains Crates nothing, where it gained 0.5.0 a half. We have not looked for the cause.
- A burst is refused more than in 0.5.0, and narrow links cost more frames and moves in every turn.
- The third `elastic` probably met the host's stall. But the wait is known only for the whole turn, so that is not shown, and it was not run again.
- The manual plans for 80, 130 and 25. No run asked for just those loads, so **25 of Crates is not shown to hold**. ENet and the floor were again not run.

## The release, at aebf6d5f

[The manual](../docs/performance.md) has these runs. To fit half an hour, full houses and loopback benchmarks ran two at a time on 16 cores each, and the failover scenarios three at a time on ten.
So they are not comparable with the tables above. `launch-relay` was not run on AF_XDP, nor for 0.5.0. Two small mends followed this commit.

| Medians of three | 0.5.0 | aebf6d5f | Over 0.5.0's sockets | Goal |
|---|---|---|---|---|
| Skyline Brawl, a paid core | 97.8 | 84.7 | 0.87 | 1.2 |
| On AF_XDP | 225.7, never held | 128.5 | 1.31, all from the change of I/O | 3 |
| Crates | 34.2 | 28.5 | 0.83 | 1.5 |
| On AF_XDP | 54.8, never held | 28.9 | 0.85 | 2 |
| Skyline Brawl, a busy core of that full house | 172.7 | 147.6 | 0.85 | |

Eight of the release's twelve full houses held, and five of 0.5.0's. [The gap is the process boundary](the-gap-to-0.5.0.md). The manual plans for 75, 115 and 25, just under the least that was admitted. No run asked for just those loads.

**The third turn met a busy host.** The machine's CPUs waited 59 s for it during the release's densities, 421 s during 0.5.0's scenarios, and 1,634 s during the release's. No other part waited over 7 s.

| That turn | On time, % | Refused | Gap p99, ms | Unprovoked takeovers |
|---|---|---|---|---|
| 0.5.0: `entries` without faults; and without entry relays | 56; 62 | 4,834; 4,359 | | |
| The release, the same | 52; 57 | 4,405; 4,116 | | |
| `burst`: 0.5.0; the release | 79; 31 | 3,974; 1,841 | | |
| `crashes` | 36 | 11,320 | 1,272 | 0 |
| `restarts` | 36 | 8,513 | 258 | 0 |
| `elastic` | 20 | 9,946 | 882 | 2 |
| `entries` | 86 | 6,548 | 275 | 0 |
| `failover` | 80 | 6,188 | 563 | 0 |
| `launch-relay` | 2 | 24 | 24,310 | 5,294 |

None of those had a violation or lost a result.

A rehearsal of the method, one turn on another machine before the last two speed changes, was worse for a paid core: 76.2 against 0.5.0's 97.0 on sockets, and 118.0 on AF_XDP with 99.70% on time.

### Another busy host, and F641

`evening.toml` had not started, since the script had parted it from its trace. So it ran again beside `crashes` and `restarts`, in three turns of each build.
That machine waited 95 to 391 s for its host in every turn, and all 18 trials missed. They say nothing of a player's usual bytes, nor of whether handoffs have slowed since 0.5.0.

| On time, % | 0.5.0 | aebf6d5f |
|---|---|---|
| `crashes` | 59, 94, 79 | 43, 87, 91 |
| `restarts` | 67, 94, 84 | 56, 89, 93 |
| `evening` | 41, 82, 61 | 52, 76, 91 |

**F641.** The release's last `crashes` had two unprovoked takeovers, and nine violations of the window. Only the first was printed: an input reached the authority of epoch 3 45 ms after its tick was due, and lost that tick.
The record was not kept, so it is unknown whether the relay or the checker was wrong. No other of the 18 had a violation.
