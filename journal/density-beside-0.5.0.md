# Density beside 0.5.0

**Problem.** The manual's densities were those of 0.4.0, with advice to take a quarter off for games' processes. Nothing had shown that one factor fits every case. It does not.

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
- The manual plans for the least that was admitted on sockets, 80 and 25, and for 110 on AF_XDP, just under the quiet turns. **No run asked for just those loads**, so they are ceilings.
- ENet and the floor were not run, so the ratios to them remain those of 0.4.0.
