# F976: recordings were evicted out of turn after a drain

**Found by** a tester, in one round of `recfuzz 6`. Four relays had 1 MiB each. One drained while another was killed and restarted, exited with 0, and got a new disk.
Then 52 of 400 recordings were `recording_evicted`, and the newest of them had 103 older ones kept.

**How it showed again.** With a list of each disk at each step, real relays lost recordings out of turn during the drain, and none in the mending after it. So did a story with 16 batches of recordings, 10 s apart,
and a drain during another relay's restart. In 15 of 80 seeds the drain made the newest loss two to six batches younger than the oldest survivor.

**Cause.** The drain took the relays that answered for the whole mesh.

| It did | Now |
|---|---|
| A full relay let an old recording go, though one with room was down. | It lets go only if every other relay that has a budget has said that it is too full. |
| It copied into full relays what a relay that was down also had, or had room for. They evicted last copies for that. | While a relay is down or silent, it copies only into spare room, or to complete a copy. |
| It counted a copy that was about to be evicted, and never asked about it again. | It watches that copy like any other, unless it would let the recording go anyway. |
| Among full relays it chose the first home, however young that one's oldest were. | It chooses the one with the oldest. So does the mender. |
| A full relay that stopped with its site let go of all that the other sites had evicted. | It lets go only of its own oldest eighth. |

Also, the last answer of a relay was judged with the age of another recording, so a relay that would have kept this one could go unasked.

**What was not enough.** With all but the second row, 4 of 80 seeds still lost two to five batches out of turn. Waiting some seconds for the absent relay, and then displacing, was left out:
a time-out proves nothing, and such a drain mostly ends with 1 anyway, so the eviction would be for nothing.

**Evidence.** Now no seed of 160 is made worse by more than one batch.

**Cost.** Once the mesh is full, a drain that holds a last copy waits for a relay that is down or short of disk, and exits with 1 after a minute, where it exited with 0. Removing a dead relay from the file ends the wait.
Stopping a full mesh one relay after another meets the same wait. A whole site whose full relays reach further back than the others exits with 1 after 10 s. These are [F120](F120-large-site-drains-slowly.md).

**Not changed.** A drain in a full mesh still costs recordings, even if the disk is then kept, since each relay evicts its own oldest for what it is handed. The order among relays holds only to an eighth
of the time that a relay's recordings span, and 2 s. The tester's recordings span under 10 s, so there that is about a hundred of them.

**Tests.** `FullMesh.*`. Without the fix all that begin with `ADrain` failed, but for `...WaitsForNoRelayThatHasNoBudget`, which guards against a needless wait. So did `ARelayThatStopsWithItsSite...` and each seed of `LosesOnlyItsOldest...`.
