# Results under seeded churn

**Problem.** [Stand-ins](F239-drains-left-only-copies.md) and [`expired_through`](expiry-in-the-mesh-file.md) had only scripted tests, and the simulator neither edits the mesh file nor changes the retention.

**Decision.** `mesh_scale churn` does both to a mock mesh of two to eight sites, amid drains, crashes, partitions, emptied disks and restored backups. It runs the real control planes, and no shard, since minutes must pass for results to expire.
A seed has about 46 drains and takes about 2 s. It fails if a saved result is denied, expires early, comes back, misses the feed or is unreadable once all is calm, or if a drain exits 0 with the last copies.

| Build | Seeds | Failed | How |
|---|---|---|---|
| Before | 300 | 6 | A drain exited 0 with the last copies |
| Drains mostly mended; results with differing dates no longer excused | Under 300, stopped early | 11 | Ten expired results came back; one such drain |
| After, excusing the two limits below | 300 | 0 | |

None denied or lost a result. The last row's check is weaker than the second's, by just those limits. [F264](F264-copies-with-later-dates.md) and [F265](F265-a-silent-site-is-no-stop.md) have since replaced both rules, and the sweep excuses neither.

## Two drains behind a partition

Each saw the other drain after the rest had fallen silent, and took the mesh for stopping. Now the silent relays must also be few, by repair's measure: one site, or 5% of all. Otherwise the drain waits its minute and exits with 1.
My first version did not count relays that had never been heard, and my second left out site-mates. Seeds showed both.

**Limit.** One site that is cut off looks like one that is dead. Asking that none be silent would fail every stop of a mesh with a dead relay, so that was dropped on paper. The results are on the drained disks, and `unavailable` meanwhile.

## Copies with different dates

Each home dates its own copy, so they differ by a second, or by as long as the save took. The check first excused every such result, which hid the first and the last of these faults.

| Fault | Change |
|---|---|
| A copy one second younger outweighed those that were due, by [K8's rule](K8-wrong-dates.md) | Only a date over a minute later shows the others to be wrong |
| A read gave a result while homes that found it due had yet to answer | It waits for them, as for those that may have emptied it |
| A later copy was given while the homes that had emptied theirs were out of reach | Within a minute of expiry, or half of a shorter retention, it is `unavailable` unless two such homes can be ruled out |

Giving all copies the sender's date was dropped on paper: a home that misses the last message keeps its own, and that is the case at hand.

**Limit.** A copy still lives out its own time if it was dated later than that, as one is that was stored while calendars could not agree. So does one just beyond `expired_through`, once the earlier copies are gone.
Such a result can be read again after it was called expired.

## F251: a removed relay that returns

It judges the file by the homes that it last knew, and cannot know of its own removal. Its refusal now says so, and asks for a new id, with which it keeps its disk.
Letting it learn the missed edits from a running home was dropped on paper. It would have to run before the guard has passed it, and give up by a timer if nobody vouches for the file.
Bring it back only while the others are caught up: a relay whose disk is new takes the old homes for ones that it has yet to compare with, and waits for them.

**Tests.** `Churn.*`, `Drains.OfTwoRelaysThatAreCutOff...` and `Program.ARemovedRelay...`.
