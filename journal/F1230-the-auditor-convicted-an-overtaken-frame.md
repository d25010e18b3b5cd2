# F1230: the auditor convicted a frame that was only overtaken

**Found by** tracing the simulator's seed 721007617 (`--entries`), a part of F1211. Frame 29 lacked an input that frame 31 had acknowledged 1 ms before.

**Cause.** After a pause the authority made four frames in 6 ms. The first went into the batch of a trunk whose far end had asked for rests of 8 ms. The others took another way, and left first.
The auditor dated each frame by its leaving. But this one was published before the verdict, within the lease, and a client shows no head of an overtaken frame. The network may reorder frames just so.

**Fix.** Against a verdict of its own epoch, a frame is dated no later than the first sight of a newer frame for the same player. Against a successor's verdict it is still dated by its leaving.

| Not chosen | Why |
|---|---|
| Flush resting trunks before each frame | It undoes the rests, and no player could tell |
| Excuse every frame whose head is older than the verdict's | A new frame with an old head would pass |

**Tests.** `AuditingFrames.F1230...` failed under the old rule. Three more of that suite must convict, and do under both rules. The wrong rules `no-lease`, `verdict-before-commit` and `verdict-before-replay` are still caught.

**Cost.** None: the product is unchanged.
