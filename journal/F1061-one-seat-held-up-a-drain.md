# F1061: a match of one seat held up a drain, though its site had other relays

**Found by** a review, and shown in the simulator. The drain waited for the match to end.

**Cause.** A drain hands a match to a standby, and one that is limited to one site has none, nor did it recruit any. Matches on two sites did move.

**Fix.** Its authority invites a relay of its own site as the match's destination. From there it is the usual move within a site.

**Cost.** While it moves, the match needs both relays.

**Test.** `SiteMates.RelieveADrainingSeat...` failed without the fix.
