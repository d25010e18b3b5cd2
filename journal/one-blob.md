# One kind of blob between relays

Snapshots, checkpoints, spectators' keys and slices of records each had their own parts, bitmap and checks, and three had their own rule for sending a part again. They now share `trunk/blob.h`.

| Way | Before | Now |
|---|---|---|
| Snapshots and sheaves | One answer for each part. What was lost waited for the whole round and two answer times | An answer covers up to 32 parts and all before the first gap. A part goes again 15 ms after a later one is answered |
| Spectators' keys | Windows that the receiver grew and halved, and 200 ms for a lost request | As snapshots. The trunk's window is the only one |
| Checkpoints | The standby asks again with a bitmap | The same, in the common form |
| Slices | Never answered, since the log repeats them | The same, with the common receiver |

**Why not a service inside `Trunks`,** which would take whole blobs and pump them on every beat? Each user needs to see the parts go by: they fence an old authority, keep a recruit's seat alive, and tell a birth
how far it is. So the blob only decides what to send, and its user wraps that. Pacing is still by the trunk's window and the shard's budget for bulk.

**Not moved:** a trunk's own pieces, which are never answered, and the control plane's builds and recordings.

**A mistake on the way.** A checkpoint is marked as used before its bytes are read, and the shared receiver freed them at that point. Four stories caught it.

## What it did not cure

| Bug | Now |
|---|---|
| F423 | Play waited 100 ms or more on 2 of 12 seeds, and at most 144. About every second seed had. The trunks' other changes came at the same time, so the share of each is unknown. Matches were whole after 4.2 to 7.9 s |
| F229 | 8 of 32 seeds wait over 2.6 s, and at most 3.2, where the longest had been 4. **The key is not the cause:** it crosses in 65 to 535 ms, with no relation to the wait. Asking again for a missing reel after 30 ms gave 7 of 32, and was dropped |
| F157 | Still fails for eight and twelve at once |
