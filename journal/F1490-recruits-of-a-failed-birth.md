# F1490: recruits of a failed birth held ordinary drains for a day

**Found by** measuring what the author of [F706's cure](F706-cut-off-joined-relay-counted-as-dead.md) had feared. Four listed relays ran on loopback. Eight times, a joined relay was killed amid 20 creations, all of which succeeded in the end.
Of four routine drains that followed, three waited for "silent matches", which no player had ever had a ticket for.

**Cause.** A founder that dies while it seats its standbys leaves recruits with a snapshot and no quorum. Only a roll call freed those, and with joined relays a roll call now proves nothing. The homes could not help: the founder announces the match before it has a standby.

| Option | Verdict |
|---|---|
| Let every recruit in a birth's seating go | Unsafe. A standby that was cut off in mid-birth has the same log, and its match has tickets. With this alone, the test below loses the match at 3 of its 21 moments. |
| Ask the homes whether the match ever had a standby | Tickets would have to wait for a second note from homes that may be an ocean away, and a restarted home has forgotten it. Not built. |
| **Tickets wait until every standby holds the first settled seating** | Built. A recruit that lacks it then knows, from its own log, that no match with tickets counts on it. |

The founder names no standby to its control plane until then, and seats no later recruit that lacks that record. Its invitations say whether the birth is still open, since a match that was born with one seat has the same log.
Such a recruit leaves as a spare one does: after 17 s of silence in a drain, or else after five minutes. This replaces the rule that held back only a new pair's report.

**Cost.** A creation waits for its farthest standby, where it waited for the nearest. Over 60 seeds of the simulator, faults included, the median from birth to tickets rose from 149 to 170 ms.
If a standby falls silent in that last round trip and no relay can replace it, the founder gives up after 4 s and another is tried. That was read from the code, and not measured.

**Left.** If the founder and another standby both die just as one standby gets the seating, that one is the last seat of a lost match, and needs `--give-up-seats`.

**Tests.** `ABirth.*` fail a founder, or cut a standby off, at every 8 ms of a birth. The first held a drain at 8 of 21 moments without the recruit's rule, and the second lost its match at 3 without the founder's wait.
The simulator again demands that such recruits leave by themselves. On real relays, 28 kills amid 560 creations then held none of 8 drains, each of which took under 2 s.
