# Figures of 0.3.0

Two series of trials were run, each on an otherwise idle 32-core Zen 3 EPYC virtual machine. The first alternated 8fa1c15, shortly
before the release, with 0.2.1 (b719d7f). The second alternated the release candidate, 88c1e89, with the [baseline](baseline.md).
`docs/performance.md` quotes the second. Every run is below, and none was repeated or left out.

Each was `tidewater-lab trial SCENARIO --out DIR --rtt-table FILE` at full length, on sockets, with a table of measured round trips
and the seed changed. `evening` used a measured satellite trace in place of the repository's. Each version ran under its own lab.
Small trials ran side by side under `taskset`, on cores of their own:

| Trials that ran together | Their cores |
|---|---|
| `crashes`, `failover`, `restarts` (0.2.1 ran the last two, and the baseline `failover` alone) | 11, 11, 10 |
| `evening`, `multipath`, `first-match` | 16, 10, 6 |
| `evening`, `storm`, `overload` | 14, 13, 5 |
| `narrow`, `entries` | 16, 16 |
| `world`, `burst` and `launch-relay`, each alone | 32 |

## Beside the earlier versions

| `failover.toml`, three seeds | Baseline | 0.2.1 | 8fa1c15 | 88c1e89 |
|---|---|---|---|---|
| Runs that held | 1 | 3 | 3 | 3 |
| Takeover gap, median, ms | 194–197 | 192–194 | 124–125 | 124–125 |
| Takeover gap, p99 | 261–273 | 249–268 | 210–226 | 210–213 |
| Takeover verdicts, p99 | | 204–214 | 147–158 | 151–198 |
| Handoff gap, p99 | 207–226 | 84–117 | 79–90 | 72–89 |
| Matches per core | 121–140 | 139–141 | 118–124 | 119–129 |
| Trunk bytes for each match-second | 14,000–14,300 | 12,500–12,900 | 14,700–17,200 | 15,500–16,400 |

Takeovers are about 70 ms shorter at the median. **Two costs are higher than 0.2.1's.** In the first series, matches per core were
15% lower in `failover` and 12% lower in `restarts`, by the medians, and trunk bytes were 34% and 59% higher. The comparison of
CPU is not even, since the newer version had one more trial beside it;
[cost-since-the-controllers.md](cost-since-the-controllers.md) looks at that cost by itself.

## What did not hold

| Version | Run | What it missed |
|---|---|---|
| 88c1e89 | `launch-relay` | **Three violations**, all counted in `failover.window_losses`. In the one that was read, an input reached the successor 128 ms after its tick was due, and lost that tick. Also frames on time, and wired players' lead (25.5 ms at the median), frames (51.8 a second) and `ack_extra_ms` (82 at p99). The lab did not keep up. This run does not show whether the relay or the overloaded lab's timing was at fault. |
| 88c1e89 | `narrow` | Refusals, frames on time, and a mean of 285 live matches of 300. |
| 88c1e89 | `burst` | Refusals and frames on time. The lab did not keep up. |
| 88c1e89 | `evening`, seed 303 | Gated ticks, whose limit is 0.5%. The other three runs had 0.29 to 0.43%. |
| Both | `overload` | Frames on time, gated ticks and wired players' frames (38.7 a second; 42.6 at 8fa1c15) and waits. The scenario asks more of a core than it can do. |
| 0.2.1 | `restarts`, seed 203 | Placement's regret with room was 10.3 ms at p99, against 10. |
| Baseline | `failover`, seeds 302 and 303 | One unprovoked takeover, the only one of either series; frames on time, with a lab that did not keep up. |

## Every run

Trunk bytes are for each match-second. Up and down are a wired player's bytes a second. The lines recorded for 0.2.1 lacked the
scenario's name, so its two scenarios were told apart by their bytes and the order in which they finished.

| Version | Scenario | Seed | Held | Violations | Refused | On time, % | Gated, % | Matches per core | Trunk | Up | Down |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 88c1e89 | crashes | 301 | yes | 0 | 0 | 99.98 | 0 | 139 | 14377 | 2654 | 6725 |
| 88c1e89 | crashes | 302 | yes | 0 | 0 | 99.97 | 0 | 133 | 13226 | 2659 | 6757 |
| 88c1e89 | crashes | 303 | yes | 0 | 0 | 99.99 | 0 | 144 | 13833 | 2659 | 6761 |
| 88c1e89 | failover | 301 | yes | 0 | 0 | 99.99 | 0.02 | 123 | 15985 | 2661 | 6735 |
| 88c1e89 | failover | 302 | yes | 0 | 0 | 99.98 | 0.02 | 119 | 15452 | 2662 | 6756 |
| 88c1e89 | failover | 303 | yes | 0 | 0 | 99.99 | 0.03 | 129 | 16398 | 2662 | 6745 |
| 88c1e89 | restarts | 301 | yes | 0 | 0 | 99.99 | 0.01 | 112 | 23108 | 2659 | 6902 |
| 88c1e89 | restarts | 302 | yes | 0 | 0 | 100 | 0.02 | 109 | 22438 | 2649 | 6872 |
| 88c1e89 | restarts | 303 | yes | 0 | 0 | 100 | 0.03 | 117 | 22958 | 2651 | 6875 |
| 88c1e89 | world | 301 | yes | 0 | 0 | 99.96 | 0.27 | 98 | 14503 | 2875 | 7523 |
| 88c1e89 | entries | 301 | yes | 0 | 0 | 100 | 0.04 | 96 | 100254 | 2684 | 6796 |
| 88c1e89 | narrow | 301 | **no** | 0 | 1319 | 99.38 | 0.17 | 141 | 13192 | 2625 | 6583 |
| 88c1e89 | first-match | 302 | yes | 0 | 0 | 100 | 0 | 75 | 16753 | 2644 | 6824 |
| 88c1e89 | multipath | 302 | yes | 0 | 0 | 99.97 | 0 | 146 | 9199 | 2628 | 6544 |
| 88c1e89 | evening | 302 | yes | 0 | 0 | 99.99 | 0.39 | 134 | 10161 | 2683 | 6793 |
| 88c1e89 | evening | 303 | **no** | 0 | 0 | 99.93 | 0.64 | 152 | 10215 | 2691 | 6819 |
| 88c1e89 | storm | 303 | yes | 0 | 0 | 99.99 | 0.05 | 68 | 10787 | 2620 | 7088 |
| 88c1e89 | overload | 303 | **no** | 0 | 0 | 55.38 | 15.24 | 34 | 8314 | 2158 | 6531 |
| 88c1e89 | burst | 302 | **no** | 0 | 832 | 99.87 | 0.01 | 133 | 13963 | 2678 | 6989 |
| 88c1e89 | launch-relay | 303 | **no** | 3 | 0 | 79.27 | 0.31 | 187 | 8977 | 2329 | 6860 |
| baseline | failover | 301 | yes | 0 | 0 | 99.98 | 0.01 | 140 | 14036 | 2661 | 6739 |
| baseline | failover | 302 | **no** | 0 | 0 | 99.98 | 0.01 | 134 | 14043 | 2660 | 6709 |
| baseline | failover | 303 | **no** | 0 | 0 | 99.85 | 0.02 | 121 | 14318 | 2696 | 6991 |
| 8fa1c15 | crashes | 201 | yes | 0 | 0 | 99.98 | 0 | 134 | 13527 | 2664 | 6770 |
| 8fa1c15 | crashes | 202 | yes | 0 | 0 | 99.95 | 0 | 139 | 14549 | 2664 | 6769 |
| 8fa1c15 | crashes | 203 | yes | 0 | 0 | 99.98 | 0 | 134 | 13472 | 2664 | 6755 |
| 8fa1c15 | failover | 201 | yes | 0 | 0 | 99.97 | 0.04 | 119 | 17032 | 2667 | 6759 |
| 8fa1c15 | failover | 202 | yes | 0 | 0 | 99.99 | 0.03 | 124 | 17212 | 2671 | 6775 |
| 8fa1c15 | failover | 203 | yes | 0 | 0 | 99.98 | 0.02 | 118 | 14716 | 2666 | 6767 |
| 8fa1c15 | restarts | 201 | yes | 0 | 0 | 99.98 | 0.03 | 108 | 23204 | 2655 | 6890 |
| 8fa1c15 | restarts | 202 | yes | 0 | 0 | 100 | 0.04 | 115 | 21793 | 2651 | 6861 |
| 8fa1c15 | restarts | 203 | yes | 0 | 0 | 99.99 | 0.03 | 110 | 22886 | 2656 | 6891 |
| 8fa1c15 | world | 201 | yes | 0 | 0 | 99.93 | 0.31 | 99 | 15589 | 2872 | 7520 |
| 8fa1c15 | first-match | 202 | yes | 0 | 0 | 100 | 0.05 | 83 | 19560 | 2643 | 6815 |
| 8fa1c15 | multipath | 202 | yes | 0 | 0 | 100 | 0 | 156 | 9331 | 2634 | 6566 |
| 8fa1c15 | evening | 202 | yes | 0 | 0 | 99.98 | 0.43 | 145 | 10166 | 2692 | 6825 |
| 8fa1c15 | evening | 203 | yes | 0 | 0 | 99.98 | 0.29 | 140 | 10135 | 2689 | 6819 |
| 8fa1c15 | storm | 203 | yes | 0 | 0 | 99.98 | 0.07 | 64 | 10677 | 2618 | 7121 |
| 8fa1c15 | overload | 203 | **no** | 0 | 0 | 62.59 | 14.18 | 34 | 8448 | 2247 | 6574 |
| 0.2.1 | failover | 201 | yes | 0 | 0 | 99.98 | 0.01 | 141 | 12543 | 2666 | 6740 |
| 0.2.1 | failover | 202 | yes | 0 | 0 | 99.98 | 0.01 | 140 | 12716 | 2666 | 6750 |
| 0.2.1 | failover | 203 | yes | 0 | 0 | 99.98 | 0.01 | 139 | 12854 | 2660 | 6730 |
| 0.2.1 | restarts | 201 | yes | 0 | 0 | 99.93 | 0.01 | 125 | 14439 | 2652 | 6881 |
| 0.2.1 | restarts | 202 | yes | 0 | 0 | 99.98 | 0.01 | 125 | 14288 | 2651 | 6855 |
| 0.2.1 | restarts | 203 | **no** | 0 | 0 | 99.99 | 0.01 | 123 | 14723 | 2653 | 6877 |

The waits are in ms, as median/p99/longest. The older labs do not report every kind. In `entries`, the gap after losing an entry relay
was 132/237/276. The longest `recovery_ms` was 4 s in both runs of `world`, 1 s in `entries` and in `failover` with seeds 201 and 301,
and zero in the other runs of 0.3.

| Version | Scenario | Seed | Takeover: frames | Verdicts | Gap | Handoff: frames | Verdicts | Gap |
|---|---|---|---|---|---|---|---|---|
| 88c1e89 | crashes | 301 | 49/67/94 | 50/82/94 | 60/175/183 | 29/45/46 | 27/42/48 | 33/58/117 |
| 88c1e89 | crashes | 302 | 50/68/79 | 50/70/79 | 61/180/207 | 29/39/44 | 25/48/51 | 29/90/167 |
| 88c1e89 | crashes | 303 | 49/67/86 | 49/68/86 | 59/177/183 | 29/39/50 | 26/39/56 | 33/62/168 |
| 88c1e89 | failover | 301 | 119/146/166 | 122/151/166 | 124/212/261 | 30/54/88 | 31/50/88 | 35/89/168 |
| 88c1e89 | failover | 302 | 117/140/180 | 122/161/184 | 125/210/229 | 28/51/86 | 27/53/95 | 34/72/170 |
| 88c1e89 | failover | 303 | 117/183/185 | 122/198/199 | 124/213/279 | 29/51/93 | 29/54/93 | 34/89/151 |
| 88c1e89 | restarts | 301 | 126/183/184 | 126/199/212 | 127/199/221 | 31/51/64 | 28/51/97 | 32/89/156 |
| 88c1e89 | restarts | 302 | 123/183/188 | 124/188/200 | 126/220/268 | 30/48/50 | 28/46/58 | 32/118/171 |
| 88c1e89 | restarts | 303 | 124/183/183 | 124/198/200 | 127/236/259 | 30/50/168 | 28/46/182 | 32/83/182 |
| 88c1e89 | world | 301 | 222/627/662 | 222/627/662 | 222/627/662 | 34/75/75 | 33/75/75 | 34/167/167 |
| 88c1e89 | entries | 301 | 124/146/187 | 125/151/187 | 126/222/226 | 40/95/115 | 40/101/115 | 46/101/165 |
| 88c1e89 | narrow | 301 | 229/871/885 | 233/872/896 | 234/872/896 | 359/806/806 | 404/856/856 | 404/856/856 |
| 88c1e89 | first-match | 302 | 116/178/178 | 116/178/178 | 117/211/211 | 28/32/32 | 27/33/33 | 32/37/37 |
| 88c1e89 | burst | 302 |  |  |  | 25/37/37 | 25/37/37 | 25/37/37 |
| 88c1e89 | launch-relay | 303 | 153/350/377 | 162/350/383 | 183/365/450 |  |  |  |
| baseline | failover | 301 |  |  | 194/261/338 |  | 39/205/217 | 47/207/233 |
| baseline | failover | 302 |  |  | 195/273/306 |  | 34/211/398 | 44/226/398 |
| baseline | failover | 303 |  |  | 197/267/387 |  | 41/221/245 | 46/222/245 |
| 8fa1c15 | crashes | 201 | 49/68/87 | 49/68/87 | 58/176/196 | 30/41/72 | 27/48/58 | 33/59/102 |
| 8fa1c15 | crashes | 202 | 49/67/69 | 49/67/69 | 55/166/183 | 29/41/49 | 26/56/79 | 30/79/171 |
| 8fa1c15 | crashes | 203 | 48/68/82 | 48/74/82 | 57/181/202 | 29/39/49 | 28/50/50 | 33/72/105 |
| 8fa1c15 | failover | 201 | 117/144/149 | 122/149/180 | 125/226/275 | 30/53/103 | 30/52/103 | 35/79/168 |
| 8fa1c15 | failover | 202 | 118/147/162 | 119/158/179 | 124/214/270 | 30/54/72 | 32/53/54 | 34/79/166 |
| 8fa1c15 | failover | 203 | 117/142/147 | 122/147/182 | 125/210/262 | 30/51/73 | 29/50/52 | 34/90/168 |
| 8fa1c15 | restarts | 201 | 124/182/183 | 124/182/183 | 125/208/275 | 30/49/63 | 28/48/67 | 31/84/168 |
| 8fa1c15 | restarts | 202 | 123/180/182 | 123/180/182 | 125/216/236 | 30/48/53 | 27/46/52 | 30/60/184 |
| 8fa1c15 | restarts | 203 | 123/183/189 | 123/198/199 | 126/257/275 | 31/52/113 | 29/52/113 | 33/67/168 |
| 8fa1c15 | world | 201 | 144/676/695 | 144/676/695 | 145/676/695 | 34/73/73 | 33/73/73 | 34/106/106 |
| 8fa1c15 | first-match | 202 | 116/166/166 | 116/166/166 | 117/176/176 | 29/33/33 | 24/34/34 | 31/34/34 |
| 0.2.1 | failover | 201 |  | 190/204/208 | 192/266/348 |  | 36/66/83 | 38/117/168 |
| 0.2.1 | failover | 202 |  | 191/214/218 | 192/268/345 |  | 36/76/90 | 39/84/117 |
| 0.2.1 | failover | 203 |  | 194/214/227 | 194/249/365 |  | 36/65/66 | 40/117/145 |
| 0.2.1 | restarts | 201 |  | 197/217/224 | 198/294/300 |  | 38/61/66 | 39/70/170 |
| 0.2.1 | restarts | 202 |  | 196/216/224 | 198/286/312 |  | 38/54/61 | 39/85/152 |
| 0.2.1 | restarts | 203 |  | 197/217/224 | 199/301/350 |  | 41/60/232 | 42/100/232 |

## A mesh that is three quarters full, beside 0.2.1

Four sites with a core each, asked for 32 matches of the Box2D game a core or 75 of Skyline Brawl, and the busiest killed. The two games ran at once on 16 cores
each, and the releases in turn, 0.3.0 at 969e7c2. The host kept the machine waiting in the first pair, for 25 and 70 core-seconds, and for 14 in the last run.

| Game | Seed | 0.2.1: admitted, a busy core, on time, gap p99 | 0.3.0 |
|---|---|---|---|
| Box2D | 401 | 32, 49.9, 58.36%, 404 ms | 28, 57.8, 99.12%, 226 ms |
| | 402 | 32, 65.1, 99.85%, 249 ms | 32, 65.1, 99.84%, 217 ms |
| | 403 | 32, 56.0, 93.23%, 328 ms | 32, 65.2, 99.85%, 250 ms |
| Skyline Brawl | 401 | 75, 152.1, 97.79%, 218 ms | 60.2, 133.0, 99.46%, 152 ms |
| | 402 | 75, 218.3, 99.92%, 283 ms | 75, 178.5, 99.67%, 196 ms |
| | 403 | 75, 183.1, 99.83%, 310 ms | 74.7, 171.7, 99.81%, 188 ms |

With the real game the new release bends where the old one broke, but it held 99.9% in none of the six runs, and 0.2.1 did in one. So the goal of twice
0.2.1's held load is not shown. The light game is dearer in every pair.
