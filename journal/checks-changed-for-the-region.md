# The checks that changed for the region

**Problem.** The work on the region changed the traffic, which [redraws the stories' dice](stories-over-seeds.md). Ten stories then failed, and each was loosened by the author of the change.
Somebody else reviewed them, and asked two things. Does the story miss as often without the change? And does a missed promise now pass in silence?

## The stories

The review's counts are on fresh seeds, with `EVERY_MISS=1` and `SEED_SHIFT` from 201 or 301, at 71acd346 and at 995360b7. Where it has none, the author's were not repeated.

| Story | Author's misses, before and after | Review's | Verdict |
|---|---|---|---|
| `Overload.ATakeoverDoesNotToppleItsHeirs` | 4 and 7 of 64; 5 and 3 of 64 | 4 and 4 of 96 | No regression, but the second passed as an allowance. It is now known bug F1692, beside the allowance and the worst of 2 s. One seed took 1.56 s. The heirs are starved, which the promise leaves out, but the story has always asked for it. |
| `Starvation.MatchesPlayOnThoughEveryRelayIsShortOfTime` | 5 and 5 of 16 | 21 and 16 of 48 | No regression, and 10 misses fit that rate. But 5 s is the limit after any fault, and K26 admits only 4 s. It is now known bug F1830. |
| `Trouble.AnAuthorityWhoseShallowLine...` | 3 and 2 of 524 | | No frames in the fifth second passed with only a comment, and had no worst. It is now known bug F1733, and frames must come once the line is back. |
| `Bursts.F630MatchesThatEndAtOnce...` | 16 and 16 of 64; takeovers 2 and 3 | 4 and 7 of 24, of any kind | No promise, since links are full. But one mark hid both late saves and takeovers, and neither had a worst. Now all must be saved in 10 s and at most a quarter taken over. Takeovers have a mark of their own, with one miss. |
| `BadLines.FullMatchesTakeTurns...` | 2 and 6 of 96 | 2 and 0 of 96 over 2 s; 6 and 4 of any kind | The loss that its author feared did not show. Both marks now allow one miss, not two. A known bug's mark found nothing in 48 seeds, so it has none. |
| `Overload.F1590NorOneThatIsNearlyFull` | 8 and 8 of 16 | 15 and 17 of 32 | Accepted. The mark is on the set-up, and the recovery is demanded on every seed. |
| `WholeWorld.ALineThatViewsFill...` | 4 and 4 of 80 | 0 and 0 of 32 | Accepted. Its worst of 20 frames is wide. |
| `Links.ANarrowedLinkCosts...` | 1 and 0 of 12 | 1 and 1 of 24 | Accepted. Verdicts are still demanded on every seed. |
| `Resuming.K21FramesGoByTheOtherEntry...` | 18 and 19 of 32 | | Accepted. The second has no mark, and 450 ms is no promise. |
| `Collapse.NorWhereTheExcessIsDropped` | 8 and 8 of 12 | | Accepted. It has the right form: the old limit as F1732, and a worst. |

The known bugs F1692 and F1733 are rare, and are sought on only 48 tellings. So after a change of traffic, F1692 shows on none about one time in seven. Count its misses on more seeds before taking that for a cure.

## The promise that was narrowed

Commit 1070027f added a condition to the promised second: a poor link is left in time only for a standby that has room and a steady link. Release 0.7.0 has no such condition.
To see whether that was only wording, the authority's line lost 20% in bursts of five, with 8 to 24 ms of delay, on 60 seeds for each row. Full standbys had `crowding` 0.9. Jittery ones had up to 40 ms of jitter and lost 1%.

| Standbys | Seeds over a second at 71acd346, and the worst | At 995360b7 |
|---|---|---|
| Sound, near or far | Not run | 0, 677 ms |
| Full and near | 0, 571 ms | 0, 949 ms |
| Full and far | 0, 611 ms | 3, 1,060 ms |
| Jittery and near | 0, 861 ms | 4, 1,186 ms |
| Jittery and far | 1, 1,081 ms | 16, 1,654 ms |
| Full, with views of 12 KB and even loss, on 6 seeds | 0, 460 ms | 5, 1,664 ms |
| Jittery, with such views | 5, 1,940 ms | 6, 1,876 ms |

So it was a regression, and the simulator's own watchdog convicts the runs with full standbys. With small views, an even loss of 20% or a delay of 50 ms cost at most 633 ms.
The promise has its old words again, and the breach is F1831, with a story in `gaps_test.cpp`.

## The other checks

These were read, and no fault was planted in them.

| Check | Verdict |
|---|---|
| `Placement.AMatchWaitsForItsBestSite...` | It follows a change of behaviour. Release 0.7.0 moved a match to any of its six best sites that was clearly better, and now only to the best. The changelog must say so. |
| `AFullCell.LeavesANarrowLinkOnce...`, `SharedDatagrams`, `tests/house`, `LinkLimit.F1302`, `RawSends`, `Blame.LossTowardAPlayer...` | As strict, or stricter. |
| The checker's successions (F1460) | Right: it needs the earliest time of a delivery, and excuses only refusals as too far ahead. |
| The checker's frames and clocks, the simulator's auditor, and the audit (F1823) | Weaker, as frames that are held back require, and by at most a window. The audit also grants that window at a connection's last input and around a takeover, even if the player is punctual. |
