# A link's limit that no probe can try

**How it showed.** One more byte in a beacon failed `Spectators.AreBackSoonAfterEveryRelayHasShedThem`. Two standbys still shed spectators 4 s after their links had recovered.

**Cause.** Each had one busy trunk, which is no evidence of its own link. So its probes were abandoned, and a limit of 9 or 14 kB/s stood until its 15 s ran out.

| Option | Seeds of that test that fail, of 400 |
|---|---|
| As it was | 19 |
| **Forget a limit that is no longer fresh when its probe is abandoned for want of evidence** | 0 |
| Let spectators try a higher limit, as thinned frames do | Not built. They would fill links that really are narrow, at the players' cost. |

**Cost.** If such a standby's link is still narrow, its spectators can fill it again after 2 s, and not 15.
