# F651: a quick restart made a standby wait out two promises

**Found by** seed 612000721 with `--joined`, which resumed after 1,027 ms.

**Cause.** A standby that had stalled promised 590 ms of support. The authority crashed, and was back 340 ms later. A restart ends the term of support, so that the old promise can run out.
But it is noticed twice, by the trunk and by the first pulse, and between the two the standby had promised the *new* process another 590 ms. Only one time was kept for all ended terms, so the vote waited for that too.

| Option | Judgement |
|---|---|
| Notice a restart only once | Either sign can come alone, and each process would need a name that both share |
| **Keep the ends of the last two terms** | An authority counts only on the term that the seat pledged, so no lease outlasts that term's own end |

**Test.** `Support.F651...`. The seed passes. Two attempts at a story failed to show it: a datagram must be heard between the two signs, and in ten scripted runs none was.
