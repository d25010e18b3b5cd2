# F200: an uplink of 24 kbit/s loses ticks on some seeds

**Found by** `PlayersLine.ThatIsTooThinOnTheWayUp...`, when the knocks that were tried for [F189](F189-closed-shard-port.md) made its one seed another run.

**How it shows.** The story asks that over 59 of 60 inputs a second keep their ticks. Of 16 seeds, 6 miss that at 24 kbit/s without the knocks, and 7 with them. The worst has 55.1. At 28 kbit/s one misses, with 58.8.

**Still open.** It is not traced, and no fix was tried.

**Test.** `PlayersLine.ThatIsTooThinOnTheWayUpKeepsThemThereOnEverySeed` is expected to fail.
