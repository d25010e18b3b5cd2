# F265: drains behind a partition took it for a stop of the mesh

**Problem.** A drain may leave the last copies of results on its disk if the whole mesh is stopping. It overlooked silent relays at one site, or 5% of all.
So in a mesh of three sites, two that were cut off together exited with 0, while the third served on without their results. [The churn sweep](results-under-churn.md) excused this.

**Fix.** The mesh is stopping only if every other relay that holds results drains, or has drained. The rule about few silent relays is gone.
A relay also stays until each that is up has answered a probe sent after its drain began. Otherwise one that missed the news would find it silent, and fail.

| Option | A stop with a dead relay | Two drains behind a partition |
|---|---|---|
| Overlook a few silent relays, as before | Exits with 0 at once | Exit with 0, which is wrong |
| **Overlook none** | Waits a minute, logs `drain_stuck`, exits with 1 | Exit with 1 |

The two cases look the same from inside, so one answer serves both. Status 1 only says to keep the disk, which an operator who stops a mesh does anyway. A second SIGINT ends the wait.

**Left, and [since mended](F266-a-stop-needs-witnesses.md).** Relays that drained, and started again beyond a partition, look like relays that stayed down. The last drain on this side then exits with 0. The results are on its disk, and `unavailable` beyond the partition.
The only other answer would fail the last drain of every stop.

**A second way**, found by reading. A relay that had heard no other site since its start exited with 0, on the ground that it had taken nothing new. But its last run may have crashed with the only copies,
and the unit restarts a drain that failed. That rule is gone, and so is the sweep's excuse for it. The price is a minute and status 1 for a relay with results that is started and stopped alone.

**Tests.** `Drains.OfTwoRelaysThatAreCutOff...`, `Drains.OfTheWholeMesh...`, `Drains.NorAreThey...` and `Churn.*`.
