# What the fixes of 0.7.0 cost

**On a quiet host, no cost shows on sockets.** By medians a paid core holds 0.99 of 0.6.0's Skyline Brawl. A busy core does 0.96 as much in that full house, and 1.03 in the benchmark.
The worst ratio is `failover.toml`'s gap, 1.10, with overlapping ranges. **AF_XDP and Box2D have no fair comparison**, since their runs met a busy host. None of the 60 trials had a violation.

**Method.** Release 0.6.0 (fbf41d8c) and the candidate took three turns each, 0.6.0 first, with no warm-up, on a 32-core virtual EPYC that ran nothing else. Each series had a fresh machine.
[Full houses](full-house.md) had seed 1. The benchmark was `tidewater-lab bench --contender tidewater --rounds 1 --seconds 6`, stopped after its first attempt.
No run was dropped. Cells give turns 1, 2 and 3, and bold runs missed the service level. Later commits were not measured.

## At dd0c01e6, on a busy host

On 16 cores each, the two full houses on sockets ran together, and then the one on AF_XDP beside the loopback benchmark. The veth benchmark ran alone.
The machine's CPUs waited 367, 268 and 193 s for the host in 0.6.0's turns, and 186, 179 and 0.4 s in the candidate's. A turn took 96 s. So these runs flatter the candidate, and give no ratio.

| Full house | Build | A paid core | A busy core | On time, % | Gap p99, ms | Wired players' other misses, ms |
|---|---|---|---|---|---|---|
| Skyline Brawl, 960 | 0.6.0 | 43.5, 55.2, 44.4 | 88.3, 102.3, 91.8 | **88.61, 92.32, 96.58** | 222, 204, 200 | Acknowledgements 74 and 67 in turns 1 and 2 |
| | dd0c01e6 | 54.8, 61.7, 78.6 | 113.1, 114.5, 145.6 | 99.97, **99.87**, 99.97 | 158, 225, 234 | |
| Crates (Box2D), 400 | 0.6.0 | 15.5, 21.0, 17.9 | 38.8, 44.0, 41.7 | **90.60, 93.05, 96.38** | 312, 296, 208 | Acknowledgements 66 in turn 1 |
| | dd0c01e6 | 20.8, 22.7, 27.0 | 42.5, 43.4, 50.3 | 99.91, **99.87**, 99.96 | 255, 212, 202 | |
| Skyline Brawl on AF_XDP, 1,400 | 0.6.0 | 51.2, 81.2, 94.2 | 108.8, 153.5, 190.5 | **91.08, 95.42**, 99.98 | 307, 171, 226 | Acknowledgements 84 and 73, and leads 25 and 24, in turns 1 and 2 |
| | dd0c01e6 | 86.5, 77.8, 121.5 | 158.4, 153.3, 240.7 | **99.68, 99.55**, 99.97 | 269, 200, 173 | |

| Benchmark | Build | A busy core | On time, % | Refused | Live | Regret p99, where over 10 ms |
|---|---|---|---|---|---|---|
| Loopback, 80 | 0.6.0 | **93, 109, 128** | 92.57, 94.40, 100 | 2,546, 1,836, 1,021 | 117, 147, 163 of 240 | -, -, 13.8 |
| | dd0c01e6 | **119, 107, 149** | 99.66, 99.55, 100 | 951, 1,427, 310 | 154, 132, 210 | 11.8, 13.8, 11.4 |
| veth, 160 | 0.6.0 | **184, 189, 276** | 99.78, 99.36, 100 | 3,376, 3,201, 978 | 280, 285, 410 of 480 | 11.8, -, 11.4 |
| | dd0c01e6 | **146, 182, 279** | 97.78, 98.49, 100 | 2,600, 1,693, 996 | 201, 274, 415 | 13.8, -, - |

## At 0ab271d5, on a quiet host

The three scenarios ran together on ten cores each, with measured round trips. Then the full house ran beside the benchmark, on 16 each.
The CPUs waited 3, 6 and 4 s in 0.6.0's turns, and 6, 5 and 2 s in the candidate's. No scenario lost a result or had an unprovoked takeover.

| Scenario | Build | On time, % | Refused | A busy core | Trunk bytes a match-second |
|---|---|---|---|---|---|
| `failover` | 0.6.0 | 99.985, **99.869**, 99.970 | 0, **2, 1** | 87.4, 86.5, 84.7 | 17,839, 18,255, 18,422 |
| | 0ab271d5 | **99.887**, 99.985, 99.982 | 0 | 86.5, 86.7, 87.0 | 18,558, 18,220, 18,978 |
| `crashes` | 0.6.0 | 99.985, 99.917, 99.995 | 0 | 99.4, 96.5, 96.8 | 14,708, 14,540, 14,826 |
| | 0ab271d5 | 99.922, 99.978, 99.998 | 0 | 99.0, 98.5, 98.4 | 14,337, 14,671, 15,503 |
| `restarts` | 0.6.0 | 99.973, 99.970, 99.999 | 0, **1, 2** | 77.8, 75.7, 76.1 | 24,248, 22,122, 23,641 |
| | 0ab271d5 | 99.955, 99.975, 99.996 | 0 | 76.8, 78.0, 75.9 | 23,429, 22,968, 23,182 |

| p99, ms | Build | Takeovers: frames | Verdicts | Gap | Handoffs: frames | Verdicts | Gap |
|---|---|---|---|---|---|---|---|
| `failover` | 0.6.0 | 184, 179, 182 | 185, 184, 188 | 232, 202, 189 | 53, 61, 105 | 106, 92, 136 | 120, 103, 142 |
| | 0ab271d5 | 201, 181, 178 | 201, 194, 197 | 232, 204, 222 | 53, 67, 51 | 86, 117, 109 | 102, 124, 120 |
| `crashes` | 0.6.0 | 90, 95, 102 | 93, 97, 102 | 165, 177, 163 | 44, 73, 47 | 61, 94, 62 | 76, 94, 84 |
| | 0ab271d5 | 84, 87, 96 | 84, 87, 97 | 167, 159, 162 | 37, 36, 41 | 48, 52, 60 | 70, 61, 60 |
| `restarts` | 0.6.0 | 179, 178, 173 | 179, 179, 173 | 238, 213, 229 | 92, 84, 93 | 124, 113, 116 | 135, 143, 126 |
| | 0ab271d5 | 177, 173, 181 | 177, 173, 183 | 219, 216, 216 | 98, 77, 85 | 129, 95, 102 | 134, 151, 117 |

| Full house of 960 | A paid core | A busy core | On time, % | Gap p99, ms |
|---|---|---|---|---|
| 0.6.0 | 86.5, 83.5, 80.8 | 160.0, 156.4, 153.5 | 99.97, 99.99, 99.99 | 157, 206, 234 |
| 0ab271d5 | 86.7, 81.2, 82.6 | 161.1, 149.1, 150.8 | 99.99, 100.00, 99.99 | 195, 256, 179 |

| Benchmark on loopback, 80 | A busy core | On time, % | Refused | Live, where under 228 | Regret p99, where over 10 ms |
|---|---|---|---|---|---|
| 0.6.0 | **163, 153, 145** | 100 | 142, 218, 312 | 227, 225, 219 | |
| 0ab271d5 | **158, 154**, 162 | 100 | 176, 193, 0 | 225, 222, - | 11.8, 11.8, - |

## What follows

- Verdicts in `failover.toml` are the one wait whose every run is worse than every run of 0.6.0: by 13 ms, or 7%, in the medians. They miss the goal of 190 ms, which 0.6.0 met. We have not looked for the cause.
- At its release 0.6.0 did 177, 169 and 185 on loopback, and here a median of 153. So the manual's fall from 177 to 158 is not the fixes'. Its failovers' frames and its handoffs were quicker then too.
- The manual still plans for 75, 115 and 25, just under the least that a quiet turn admitted. The last two rest on one such turn, and no run asked for just those loads.
- Not run again: Crates on AF_XDP, `heavy_brawl`, ENet, the floor, the idle relay, `entries`, `elastic`, `evening`, `burst` and `launch-relay`.
