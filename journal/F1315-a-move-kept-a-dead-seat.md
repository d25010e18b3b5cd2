# F1315: a move gave up a live seat and kept a dead one

**How it showed.** Matches on a, b and c were moving to d when b crashed. Some gave up c, which answered, and kept b. When d crashed 0.55 s later, 9 to 21 of 44 were lost, though a and c ran throughout.

**Cause.** `Membership::begin_change` took a seat that was caught up for one that was alive. A dead seat seems caught up for as long as support lasts, which is up to 600 ms after a stall. F166 and F650 had mended that only for drains, by asking for news under 60 ms old.

**Fix.** Every choice of seats that leaves out one that answers goes through `is_borne_out`. The log's end is noted when the choice is first made, and the change begins only once each seat that stays, and passes for alive, has acknowledged a later record.
A seat that was dead at the choice never does. It falls silent instead, and is then the one to go. Dropping a silent or dead seat waits for nothing, so a failover is as quick as before.

| Also weighed | Why not |
|---|---|
| Each seat that stays was heard within 60 ms | It lost none of 285 matches, but leaves those 60 ms, and it is the shard that is heard, not the seat. |
| Wait in the joint seating, and go back if a seat fails | The joint seating already needs a majority of the new seats, so the second crash loses the match there too. |

## The other changes of seats

| Change | The same mistake? |
|---|---|
| A better standby, a drain's replacement, a courier's or a full link's replacement, five seats to three | Yes. All are `begin_change`. |
| The authority's seat gives way to one of its own site | Yes, and its own seat now counts as a live one that goes. |
| A leaver that nobody can replace (`release_a_leaver`) | Within 60 ms. It now waits for the same proof. |
| `bench`, `seek_a_third`, `reinforce`, a group that grows | No. They give up only a silent seat, or none. |
| A handoff, or a recruit that is sent away | No. No vote is given up. |

**Cost.** A move or a drain takes a tick or two and one round trip longer. Nothing more is sent. A seat that dies after its answer is one that died during the move, which no rule can foresee.

**Test.** `ANeededSeat.F1315...` lost the match at each of its three moments without the fix.
