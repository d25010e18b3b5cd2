# The scale figures of earlier releases

These stood in the manual until 0.8.0. They were measured on the builds that they name, or before.

## Measured

Each column is one run, with a surge, a pause of 2 s, and the largest site's death and return with empty disks. Machines were virtual EPYCs on shared hosts,
whose speeds differ up to twofold. Each one's tunnel carries about 100,000 packets a second. Round trips were 15 to 44 ms inside a region, and 65 to 431 between them.

| | `crossing` | `launch`, asked for 61,440 | Asked for 107,520 |
|---|---|---|---|
| Machines | 6 of 4 cores, and 4 for players | 256 of 8 cores | The same |
| Mean live matches | 129 | 62,598 | 108,619 |
| Players' datagrams that crossed the network | All 12.6 million, at an MTU of 1,500 | None of 27 billion | None of 47 billion |
| Results read back | All 261 | All 130,098 | All 229,160 |
| Broken promises | None | None | **126** slow resumptions |
| Waits of a second that stalls explain; others | None | 632; **2** | 116,770; **46,625**; up to 43 s |
| Moves outside the struck cells after hosts' stalls; others | None | **4,293; 346** | **39,179; 31,808** |
| `own_late_pct` | 0.09 | 0.03 | **0.13** |
| `launch` | Held | **Did not hold** | **Did not hold** |

Some host stalled every ten seconds. In this table, stalls of 16 ms, stolen time and bots' own stalls explain a wait, so today's rule would count more among the others. [The journal](the-launch-again.md) has the other runs.

| The bill | Build | Relays' cores | With bots and tunnels | Each second |
|---|---|---|---|---|
| 62,598 matches | aa99c977 | 395 | 990 | 5.4 million packets, 2.1 GB, 211 results |
| 108,619 | c582ff58 | 590 | 1,456 | 8.1 million, 4.3 GB, 373 |

[One region](the-region-again.md) of 20 machines has been judged by the terms, and **did not hold**. Its hosts were gray for 20 to 47% of the time, and every result was read back.
At the launch's load (98fe0472) it was 72% busy, and 151 resumptions took over the promised second. At half that load (0aa5f055) ten did, 482 moves were needless, and 30 waits on sound machines reached a second.

### Cells

`lab/mock_mesh/mesh_scale launch --rtt-table FILE` runs real control planes and mock matches at 48 sites. Frankfurt, with five times the mean load on four times the relays,
dies and returns. Each row is the worst moment of one run. No match was lost, or refused but in the last row, and none moved outside the cells that were struck.

| Relays and matches | Most partners | Standbys over the best spread | Busiest relay | Mean regret without Frankfurt |
|---|---|---|---|---|
| 1,000 and 120,000 | 8 | 1.50 | 69% | 0.6 ms |
| 204 and 24,000 | 9 | **1.57** | 71% | 0.6 ms |
| Those, all pinned | 12 | 1.30 | 65% | 0.6 ms |
| With five seats, and a third more room | 11 | 1.38 | 73% | 0.6 ms |
| Each with four `sites`, on modelled round trips: 1,139 were refused | 9 | **1.81** | 73% | 0.2 ms |

### Smaller checks

| Run | Outcome |
|---|---|
| Four relays on 105 Mbit/s links, asked for 280 matches; one paused for 2 s, and then one killed | The longest gap was 219 ms. It admitted 268 on average |
| Four relays lose power at once while saving | All 724 saved results were read back unchanged |
| 1,000 relays on 500 nearly saturated one-core machines. A site of 21 was killed, and 30 disks emptied | 961 parts read back 3,610 of 3,611 results; **the cause is unknown**. 95 unprovoked takeovers; a 3.1 s stall. The control plane took 5.2% of a core, against a goal of 2% |
| `lab/mock_mesh/refill` refills a disk with 1 to 35 million results, over loopback | 61,000 to 88,000 a second, with at most 0.7% of ticks late. Endings are slower beyond five sites |

## Not run

At the [benchmark's](../docs/performance.md) cost, 120,000 matches of Skyline Brawl would keep about 430 cores busy on AF_XDP and 760 on sockets, before any [reserve](../docs/sizing.md) or entry relay. Physical network cards and runs of over ten minutes are untried.
