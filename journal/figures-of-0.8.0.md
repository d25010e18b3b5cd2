# The figures of 0.8.0

**Every goal of the speed work is missed.** At the median, a paid core holds 1.14 to 1.47 times what 0.7.0's did beside it. Against 0.7.0's best run, which is what the goals ask, that is 0.96 to 1.39.
No run of the release's last three builds broke a promise. One run of an earlier build did, and [its evidence was lost](#the-benchmark-beside-enet).

**Method.** Trained builds ran in turn with 0.7.0 (93cdc66c), three times on each of four 32-core EPYC virtual machines that ran nothing else. The new lab ran both, with a measured table of round trips.
Bold runs missed the service level. A † marks a void run, in which the host took over 1%. Between 10280a80 and the release, no change to the code concerns a tick's cost or admission.

## The goals

| | 0.7.0: median; best | 0.8.0's median | Over 0.7.0's median | **Over its best** | The goal | Runs that held; 0.7.0's |
|---|---|---|---|---|---|---|
| A paid core on AF_XDP | 104; 136 | 132 | 1.27 | **0.97** | 2 | 6 of 6; 4 |
| The same on `card` | 130; 154 | 158 | 1.21 | **1.03** | 2 | 2 of 6; 4 |
| On sockets | 74; 88 | 85 | 1.14 | **0.96** | 1.4 | 6 of 6; 5 |
| Crates, by the better I/O | 26.0; 29.7 | 30.4 | 1.17 | **1.02** | 1.75 | 7 of 9; 7 |
| Breach, on AF_XDP | 24.7; 28.9 | 36.0 | 1.46 | **1.25** | 1.5 | 6 of 6; 6 |

| | 0.7.0 | 0.8.0 | The goal |
|---|---|---|---|
| The gap at p99 in the full houses, ms | 118 to 307 | 128 to 285, and 200 or less in 17 runs of 36 | 200 |
| `bench` on veth, over ENet's best | No run held; its best was 1.42 | 1.38, and 1.7 over ENet in the same turn | 2 |
| The same on `card` | 1.78 | 1.82, and 1.8 to 2.1 in the same turn | 2.5 |
| `launch-relay.toml`, sockets | 39 and 41% on time, gaps of 690 ms | 43 and 50%, gaps of 977 and 672 ms | Holds, under 250 ms |
| `burst.toml`, sockets | 986 to 1,028 refused, starts in 2.8 to 6.9 s | 823 to 879, in 4.2 to 5.3 s | None, within 1 s |

0.7.0's best on sockets, AF_XDP and Crates all came in one turn, in which its busy core also did a fifth to two fifths more than in the turn before. The next turn, 0.8.0's, was ordinary.
So the machine probably had a fast spell, and the ratio of medians is the likelier truth. The rule exists so that noise cannot flatter, and by it Skyline Brawl and Crates show no gain.

**What got worse.** `card` held less often, though it admits more. Breach's gap on AF_XDP rose from 131 to 168 ms at the median. In `launch-relay.toml` on sockets the largest relay took 1.6 to 2.0 GiB where 0.7.0's took 1.1 to 1.3, and a busy core did 151 to 157 matches against 159 to 164. None of these was traced here.

## The full house

Four relays on a core each are asked for 560 matches on sockets, 860 on AF_XDP, 960 on `card`, 240 of Crates or 200 of Breach, and the busiest is killed. Two houses ran at once on halves of the machine, but for `card`.
Semicolons part two machines: 851752e0 ran on the first, and a52bed38 on the second. The host took at most 0.1%, so none of the 72 runs was void, and none had a violation.

| | Build | A paid core | A busy core | On time, % | Gap at p99, ms |
|---|---|---|---|---|---|
| Sockets | 0.7.0 | 70.4, **72.9**, 88.0; 76.7, 74.0, 74.8 | 135, 138, 167; 141, 135, 140 | 99.97, **99.75**, 100; 100, 99.97, 99.92 | 220, 211, 219; 220, 204, 271 |
| | 0.8.0 | 91.0, 80.6, 84.8; 90.6, 84.9, 84.7 | 166, 150, 158; 159, 154, 161 | 99.90, 99.99, 100; 99.93, 100, 100 | 196, 217, 189; 168, 170, 217 |
| AF_XDP | 0.7.0 | 94.5, 106.1, 135.7; **116.2**, **102.2**, 101.2 | 189, 203, 274; 223, 190, 222 | 99.95, 99.99, 99.96; **99.87**, **97.04**, 99.97 | 186, 252, 235; 258, 266, 243 |
| | 0.8.0 | 133.9, 129.4, 129.8; 142.1, 125.0, 137.8 | 267, 251, 255; 270, 249, 264 | 99.91, 99.98, 99.97; 99.97, 99.97, 99.97 | 198, 214, 200; 248, 198, 233 |
| `card` | 0.7.0 | 122.7, 115.7, **136.7**; 143.9, **154.0**, 123.5 | 253, 233, 253; 289, 303, 247 | 99.92, 99.95, **99.86**; 99.95, **99.33**, 99.91 | 191, 247, 259; 272, 248, 207 |
| | 0.8.0 | 150.3, **158.0**, 160.8; **155.2**, **157.9**, **160.6** | 307, 308, 331; 297, 283, 335 | 99.95, **99.71**, 99.93; **99.83**, **99.33**, **99.87** | 271, 200, 205; 221, 221, 232 |
| Crates, AF_XDP | 0.7.0 | 24.0, 25.0, **29.7**; **28.5**, 24.0, 26.8 | 47, 48, 56; 56, 47, 52 | 99.91, 99.93, **99.61**; **99.85**, 99.91, 99.94 | 307, 292, 250; 225, 208, 176 |
| | 0.8.0 | 29.5, 29.1, **32.3**; **31.1**, 28.7, 32.4 | 55, 53, 58; 56, 52, 57 | 99.94, 99.94, **99.88**; **99.89**, 99.97, 99.93 | 227, 285, 227; 278, 184, 268 |
| Crates, sockets | 0.7.0 | 27.4, 26.0, 25.1 | 51, 47, 47 | 99.95, 99.90, 99.92 | 242, 173, 215 |
| | 0.8.0 | 29.9, 30.4, 31.9 | 53, 53, 56 | 99.96, 99.95, 99.96 | 203, 220, 219 |
| Breach, AF_XDP | 0.7.0 | 22.4, 23.2, 26.1; 28.9, 21.8, 26.3 | 53, 51, 61; 68, 51, 64 | 99.93, 99.99, 99.99; 99.90, 99.99, 100 | 128, 124, 133; 141, 178, 129 |
| | 0.8.0 | 34.4, 33.1, 38.5; 35.7, 36.3, 37.6 | 74, 72, 79; 77, 79, 75 | 100, 100, 100; 100, 99.99, 99.99 | 194, 143, 178; 180, 134, 158 |
| Breach, sockets | 0.7.0 | 20.1, 18.9, 19.0 | 45, 40, 43 | 100, 100, 100 | 214, 129, 118 |
| | 0.8.0 | 26.9, 27.9, 28.7 | 54, 55, 55 | 100, 100, 100 | 128, 241, 128 |

### The plan of `game check` beside it

It ran on the same machines after each of 0.8.0's turns. [Its model](the-plan-of-game-check.md) was fixed before these runs, from earlier ones.

| | `step`; `tick`, µs | The plan, in six runs | Held, at the median | The plan's error |
|---|---|---|---|---|
| Skyline Brawl, sockets | 0.4; 3.0 to 3.3 | 88 | 85 | +4% |
| AF_XDP | | 141 | 132, and 158 on `card` | +7%, and -11% |
| Crates, sockets | 46 to 47; 51 to 64 | 25 to 27 | 30.4 | -14% |
| AF_XDP | | 29 to 31 | 30.3 | +2% |
| Breach, sockets | 0.3; 13.5 to 13.7 | 29 | 27.9 | +4% |
| AF_XDP | | 40 | 36.0 | +11% |

Of the 36 single runs, one is outside a fifth: Breach at 33.1, where the plan is 21% too high.

## Failover and bytes

The three scenarios ran at once, on ten or eleven cores each. Times are ms at p99. The first 18 rows are from one machine, and the rest from another.

| Build | Scenario | Frames, verdicts, gap | The same for handoffs | On time, % | Trunks, kB | Host, % |
|---|---|---|---|---|---|---|
| 0.7.0 | crashes† | 3,329, 3,600, 3,600 | 682, 2,920, 2,920 | **43.56** | 19.3 | 21 |
| | failover† | 4,027, 5,751, 5,751 | 1,144, 3,763, 3,763 | **22.38** | 23.9 | 19 |
| | restarts† | 504, 519, 534 | 1,084, 1,307, 1,307 | **49.66** | 30.0 | 22 |
| 3a2e421f | crashes† | 89, 98, 163 | 51, 55, 91 | **99.60** | 18.2 | 1.5 |
| | failover† | 239, 239, 248 | 66, 108, 133 | **99.57** | 20.9 | 1.3 |
| | restarts† | 171, 173, 212 | 555, 675, 675 | **99.38** | 27.8 | 2.1 |
| 0.7.0 | crashes† | 146, 201, 216 | 45, 66, 101 | **97.64** | 17.8 | 2.3 |
| | failover† | 362, 374, 374 | 57, 138, 150 | **99.37** | 19.0 | 2.0 |
| | restarts† | 186, 186, 218 | 82, 111, 132 | **98.92** | 26.6 | 3.2 |
| 3a2e421f | crashes | 85, 85, 163 | 45, 51, 151 | 99.96 | 14.4 | 0.1 |
| | failover | 148, 190, 229 | 46, 73, 100 | 99.97 | 17.5 | 0.2 |
| | restarts | 162, 162, 179 | 69, 114, 115 | 99.97 | 22.9 | 0.2 |
| 0.7.0 | crashes | 182, 182, 200 | 74, 92, 100 | 99.94 | 14.1 | 0.2 |
| | failover | 174, 174, 212 | 47, 59, 72 | 99.96 | 16.3 | 0.2 |
| | restarts | 156, 156, 252 | 88, 106, 128 | 99.98 | 24.7 | 0.4 |
| 3a2e421f | crashes | 88, 96, 163 | 37, 56, 68 | 99.95 | 14.0 | 0.1 |
| | failover | 135, 189, 223 | 53, 84, 101 | **99.86** | 15.5 | 0.1 |
| | restarts | 158, 158, 218 | 70, 79, 84 | **99.89** | 24.5 | 0.1 |
| 0.7.0 | crashes† | 212, 212, 270 | 61, 89, 107 | **98.49** | 17.3 | 2.6 |
| | failover† | 180, 180, 212 | 55, 89, 102 | **99.28** | 18.6 | 2.3 |
| | restarts† | 305, 307, 309 | 89, 109, 136 | **98.67** | 26.5 | 3.6 |
| 10280a80 | crashes | 93, 100, 160 | 46, 78, 85 | 100 | 13.8 | 0.1 |
| | failover | 147, 167, 204 | 42, 99, 134 | 99.99 | 16.4 | 0.1 |
| | restarts | 169, 169, 217 | 67, 79, 95 | 100 | 23.5 | 0.1 |
| 0.7.0 | crashes | 169, 169, 217 | 54, 94, 94 | 99.98 | 14.7 | 0.6 |
| | failover | 183, 183, 215 | 49, 81, 101 | 99.98 | 18.2 | 0.5 |
| | restarts | 181, 181, 206 | 83, 116, 132 | 99.99 | 26.8 | 1.0 |
| 10280a80 | crashes | 88, 100, 161 | 49, 68, 71 | 100 | 13.8 | 0.1 |
| | failover | 142, 156, 200 | 38, 60, 101 | 100 | 16.4 | 0.1 |
| | restarts | 164, 164, 200 | 63, 102, 105 | 100 | 23.0 | 0.1 |
| 0.7.0 | crashes | 152, 152, 178 | 50, 66, 87 | 100 | 15.3 | 0.1 |
| | failover | 182, 185, 210 | 49, 88, 118 | 99.95 | 18.0 | 0.1 |
| | restarts | 169, 169, 218 | 60, 78, 82 | 100 | 24.8 | 0.2 |
| 10280a80 | crashes | 93, 92, 178 | 49, 71, 79 | 100 | 14.1 | 0.1 |
| | failover | 143, 178, 187 | 36, 68, 84 | 99.99 | 15.7 | 0.0 |
| | restarts | 177, 177, 223 | 68, 85, 98 | 99.99 | 21.9 | 0.1 |

After a silent death, frames resume about 35 ms sooner than in 0.7.0, and trunks carry up to a seventh less.
**The gain after a crash is doubtful.** 0.7.0's frames took 152 to 182 ms here, but [84 to 96 under its own lab](figures-before-0.8.0.md#failover). Something in running it under today's lab may slow its crashes, and I did not find what.

On the first machine 0.7.0 had 796, 157, 41 and 238 violations in its first turn (the last without faults), and one in its second. Only the first of each was printed. Those were all of `fairness`, a rule that it does not have.

## One machine at launch load

10280a80, with the whole machine for each trial. Every run missed the service level. `launch-relay.toml` on AF_XDP ran only once for each build, since it is known to collapse.

| | Build | On time, % | Refused | Starts at p99, s | Gap at p99, ms | Largest relay, MiB | A busy core |
|---|---|---|---|---|---|---|---|
| `burst`, sockets | 0.7.0 | 99.91, 99.87, 99.91 | 1,028, 1,004, 986 | 6.9, 2.8, 4.9 | | 324, 330, 333 | 102, 105, 106 |
| | 0.8.0 | 99.99, 100, 100 | 879, 823, 833 | 5.3, 4.2, 4.2 | | 357, 365, 369 | 116, 120, 120 |
| `burst`, AF_XDP | 0.7.0 | 94.15†, 99.23, 99.94 | 1,268†, 1,247, 1,387 | 39†, 13.6, 5.6 | | 371†, 369, 346 | 61†, 80, 73 |
| | 0.8.0 | 99.92, 99.10, 99.84 | 1,207, 1,184, 1,053 | 5.3, 10.5, 5.7 | | 440, 462, 414 | 85, 78, 94 |
| `launch-relay`, sockets | 0.7.0 | 34†, 39, 41 | 0 | | 1,062†, 692, 686 | 1,143†, 1,273, 1,282 | 159†, 164, 164 |
| | 0.8.0 | 43, 40†, 50 | 0 | | 977, 1,861†, 672 | 1,923, 2,076†, 1,632 | 151, 154†, 157 |
| `launch-relay`, AF_XDP | 0.7.0 | 4 | 108 | 8.8 | 48,157 | 1,139 | 138 |
| | 0.8.0 | 14 | 196 | 11.3 | 35,566 | 1,216 | 127 |

0.8.0 lost no match and had no violation. 0.7.0 had 130 to 3,963 violations in six of its ten runs, all of `fairness`, and its void burst reported 163 matches lost.
On a veth, this burst fits fewer matches by AF_XDP than by sockets.

## The benchmark, beside ENet

These are from 3a2e421f, a few hours before the release, and were not repeated on it. Each is `bench --matches N --rounds 1 --seconds 6`, two at once on halves of the machine, and a miss is repeated up to four times.
Semicolons part the three turns, and figures are matches a busy core. 0.7.0's first turn was void, with 19 to 44% taken by the host, and most of its lines were cut from the output. I kept `card`'s floor (1,680), the loopback's (307), and ENet on loopback (178†, 188†, 222).

| | N | 0.7.0, turns 2 and 3 | 3a2e421f |
|---|---|---|---|
| Tidewater, loopback | 70 | **163**, 146; 176 | 177; 159; **159**, 168 |
| ENet beside it | 140 | 222; 217 | 204; 198; 196 |
| Packets alone | 200 | 297; 294 | 301; 335; 269 |
| Tidewater, veth | 140 | **258, 266, 274, 232; 269, 276, 279, 293** | **302, 283, 289**, a violation; 285; **279**, 287 |
| ENet beside it | 140 | 203; 207 | Not run; 171; 166 |
| Packets alone | 300 | 959; 980 | 970; 919; 934 |
| Tidewater, `card` | 140 | **304**, 330; 320 | **342**, 333; 332; 342 |
| ENet beside it | 140 | 183; 179 | 171; 180; 165 |
| Packets alone | 300 | 1,605; 1,790 | 1,593; 1,715; **1,664**, 1,650 |

**ENet is the same program in both columns,** and on a veth it did a fifth more in 0.7.0's turns. Tidewater's repeats had delayed it there until the other half of the machine was quieter, which is my guess at the cause. So the goals below are judged against ENet's best.
ENet delivered over `card` in all five runs, so F1461 did not show.

**One run on veth broke a promise, and I do not know which.** No fault was injected. `bench` prints only the path of the report, my script did not print the report, and the machine returns no files.
Earlier in that turn the host had taken 1.3 to 2.1%, so it may be a core that the host stalled (F343), but that is a guess. `bench` now prints the evidence. I then ran the same command 41 times with the evidence printed, three at once, at 140 and 150 matches with an untrained build.
None had a violation. Twelve were void, all refused matches, and they did 204 to 286 a busy core. Thirteen more were cut off by my own time limit of 20 s.

## Beside the first version

`failover.toml` without its faults, for 20 s, on sockets. The [baseline](baseline.md), 0092964, ran under its own lab on the other half of the machine at the same moment. Its lab does not measure the host's share.

| Turn | Matches a busy core | The baseline beside it | Ratio | Trunks' bytes a match-second | The baseline's |
|---|---|---|---|---|---|
| 0.7.0 | **28†** | **90†** | | 27,464 | 15,100 |
| 3a2e421f | 107 | 122 | 0.88 | 9,932 | 11,310 |
| 0.7.0 | 102 | 125 | 0.82 | 10,505 | 11,316 |
| 3a2e421f | 112 | 131 | 0.85 | 10,015 | 11,333 |
| 0.7.0 | 112 | **140** | 0.80 | 10,489 | 11,362 |
| 3a2e421f | 107 | 126 | 0.85 | 9,896 | 11,264 |

**On lightly loaded sockets the first version is still the cheaper by a sixth.** It ran games inside the relay, and had none of the later guards. In the void turn its own checker convicted it five times, first with "head 196 of epoch 1 lacks player 0's seq 184 at tick 194, which was already acknowledged".

## What stands in the way

| Obstacle | The measurement that shows it |
|---|---|
| **Half of a paid core is reserve.** | A paid core held 0.51 of a busy one on AF_XDP, and 0.54 on sockets. Three survivors of four, booked to 76% less 2 for polling, allow 0.555. With no margin at all it would be 0.75, so no limit can give more than 1.5 times |
| **The margin cannot be spent.** | [82% admits 7 to 9% more, and held two runs of seven on AF_XDP](the-limit-that-held.md). Survivors are saturated for the second after a death, and one core of a shared host can run a quarter slower than another |
| **On sockets the kernel is the tick.** | Packets alone take 55 µs of 99. The goal of 1.4 times 0.7.0's best needs a tick 31% cheaper, which is 30 of the other 44 µs. [Raw sends](raw-sends.md) took 2 to 10% off a mesh |
| **On AF_XDP the relay's own code is, and its profile is flat.** | A tick takes 58 µs on a veth and 50 on `card`, where packets alone take 18 and 10. Twice 0.7.0's best needs about half of that. [No part of the other 40 is above 4 µs](a-tick-by-its-stalls.md), and all the ideas left there add up to about 5 |
| **Crates empties the caches.** | Its step takes 47 µs, and [its tick is booked at 260](the-plan-of-game-check.md), of which about 90 go with refilling caches. Heavy games are booked to only 60 to 70%. It holds 30 by either I/O |
| **Breach is packets and views.** | Its step takes 0.3 µs. It sends 128 frames a second, each with a view of its own, and AF_XDP gains it 1.3 times |
| **The burst does not fit.** | [The threads outside London need a match to cost 0.53% of one](what-a-burst-waits-for.md). At 120 a busy core it costs 0.83% |
| **`launch-relay.toml` does not fit.** | 2,500 matches at 155 a busy core are 16 cores, most of them on one relay's 14 threads, and the bots need about as many again |
