# F200: an uplink of 24 kbit/s loses ticks on some seeds

**Found by** `PlayersLine.ThatIsTooThinOnTheWayUp...`, when the knocks that were tried for [F189](F189-closed-shard-port.md) made its one seed another run.

**How it shows.** The story asks that over 59 of 60 inputs a second keep their ticks. Of 16 seeds, 6 miss that at 24 kbit/s without the knocks, and 7 with them. The worst has 55.1. At 28 kbit/s one misses, with 58.8.

**Eased.** The uplink's controller lets a queue swing well past its target, and an input has only the window. Of 20 seeds at both rates, these many runs missed:

| The queue's target | 40 ms | **30 ms** | 22 ms | 15 ms |
|---|---|---|---|---|
| Runs | 13 | 6 | 5 | 9 |
| The worst, of 60 | 52.0 | 57.8 | 58.3 | 0 |

Stamping inputs 35 ms sooner while the uplink is paced gained nothing: 15 misses in 30 seeds.

**Test.** `PlayersLine.ThatIsTooThinOnTheWayUpKeepsThemThereOnEverySeed` is expected to fail.
